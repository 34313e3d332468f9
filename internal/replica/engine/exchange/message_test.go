package exchange

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestMessageMatchesGeneratedCode(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		sent := testkit.NewRandomMessage(random, &enginepb.GroupMessage{})
		if sent.Operation != nil {
			testkit.TrimToRequest(sent.Operation)
		}
		var message Message
		message.DecodeFields(wire.Encode(sent), &State{Shared: core.NewShared(0, 1, nil)})
		if !bytes.Equal(message.EncodeStored(),
			wire.Encode(&enginepb.ChunkContent{Messages: []*enginepb.GroupMessage{sent}})) {
			t.Fatalf("seed %d: the group message %v changes its encoding", seed, sent)
		}
	}
}
