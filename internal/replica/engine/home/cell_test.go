package home

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A field that is added to state.proto fails this test until the cells keep it.
func TestCellsKeepEveryField(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := testkit.NewRandomMessage(random, &enginepb.Transaction{})
		expectedLocal := testkit.NewRandomMessage(random, &enginepb.Participation{})
		original := &Transaction{}
		proto.Merge(&original.Transaction, expected)
		original.local.PrepareTimestamp = expectedLocal.PrepareTimestamp
		for _, effect := range expectedLocal.Effects {
			original.local.Effects = progress.AppendEffect(original.local.Effects, wire.Encode(effect))
		}
		for _, stored := range expectedLocal.Holds {
			stored.Operation = testkit.TrimToRequest(stored.Operation)
			h := &holds.Hold{Selectors: "selectors"}
			if stored.Position == 0 {
				stored.Operation.Cases, stored.TimeoutTime, stored.BlockingTimestamp, h.Selectors = nil, 0, 0, ""
			}
			h.Request, h.Position = progress.DecodeRequest(wire.Encode(stored.Operation)), stored.Position
			h.BlockingTimestamp, h.Message = stored.BlockingTimestamp, stored.Message
			h.TimeoutTime, h.IsRejected = stored.TimeoutTime, stored.IsRejected
			if random.IntN(2) == 0 {
				content := testkit.NewRandomMessage(random, &enginepb.MessageContent{})
				h.Owned = holds.OwnedMessage{Content: content, ExpiryTime: random.Int64(), AcceptTime: random.Int64(), HasDefaultTTL: random.IntN(2) == 0}
			}
			original.local.Holds = append(original.local.Holds, h)
		}

		decoded := &Transaction{}
		decoded.InitializeFields()
		decoded.DecodeCell(original.AppendCell(nil))
		local := convertParticipation(&decoded.local)
		if !proto.Equal(&decoded.Transaction, expected) || !proto.Equal(local, expectedLocal) {
			t.Fatalf("seed %d: the cell has %v and %v, expected %v and %v", seed, decoded, local, expected,
				expectedLocal)
		}
		if id := readTransactionID(original.AppendCell(nil)); id != expected.Id {
			t.Fatalf("seed %d: readTransactionID returned %q, expected %q", seed, id, expected.Id)
		}
		describeHold := func(h *holds.Hold) string {
			m := h.Owned
			return fmt.Sprintln(h.Selectors, wire.Encode(m.Content), m.ExpiryTime, m.AcceptTime, m.HasDefaultTTL)
		}
		for i, h := range decoded.local.Holds {
			if actual, expected := describeHold(h), describeHold(original.local.Holds[i]); actual != expected {
				t.Fatalf("seed %d: hold %d has %s, expected %s", seed, i, actual, expected)
			}
		}
	}
}

func convertParticipation(p *holds.Participation) *enginepb.Participation {
	exported := &enginepb.Participation{PrepareTimestamp: p.PrepareTimestamp}
	for _, h := range p.Holds {
		exported.Holds = append(exported.Holds, h.CopyFields())
	}
	for _, e := range p.Effects {
		exported.Effects = append(exported.Effects, e.DecodeDetails())
	}
	return exported
}
