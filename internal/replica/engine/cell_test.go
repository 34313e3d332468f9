package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A field that is added to state.proto fails this test until the cells keep it.
func TestCellsKeepEveryField(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := newRandomMessage(random, &enginepb.Transaction{})
		expectedLocal := newRandomMessage(random, &enginepb.Participation{})
		original := &Transaction{}
		proto.Merge(&original.Transaction, expected)
		original.local.prepareTimestamp = expectedLocal.PrepareTimestamp
		for _, effect := range expectedLocal.Effects {
			original.local.effects = appendEffect(original.local.effects, wire.Encode(effect))
		}
		for _, stored := range expectedLocal.Holds {
			stored.Operation = trimToRequest(stored.Operation)
			h := &hold{selectors: "selectors"}
			if stored.Position == 0 {
				stored.Operation.Cases, stored.TimeoutTime, stored.BlockingTimestamp, h.selectors = nil, 0, 0, ""
			}
			h.request, h.position = decodeRequest(wire.Encode(stored.Operation)), stored.Position
			h.blockingTimestamp, h.message = stored.BlockingTimestamp, stored.Message
			h.timeoutTime, h.isRejected = stored.TimeoutTime, stored.IsRejected
			if random.IntN(2) == 0 {
				content := newRandomMessage(random, &enginepb.MessageContent{})
				h.owned = ownedMessage{content, random.Int64(), random.Int64(), random.IntN(2) == 0}
			}
			original.local.holds = append(original.local.holds, h)
		}

		decoded := decodeRecord(&Transaction{}, 1, original.appendCell(nil))
		local := exportParticipation(&decoded.local)
		if !proto.Equal(&decoded.Transaction, expected) || !proto.Equal(local, expectedLocal) {
			t.Fatalf("seed %d: the cell has %v and %v, expected %v and %v", seed, decoded, local, expected,
				expectedLocal)
		}
		if id := readTransactionID(original.appendCell(nil)); id != expected.Id {
			t.Fatalf("seed %d: readTransactionID returned %q, expected %q", seed, id, expected.Id)
		}
		describeHold := func(h *hold) string {
			m := h.owned
			return fmt.Sprintln(h.selectors, wire.Encode(m.content), m.expiryTime, m.acceptTime, m.hasDefaultTTL)
		}
		for i, h := range decoded.local.holds {
			if actual, expected := describeHold(h), describeHold(original.local.holds[i]); actual != expected {
				t.Fatalf("seed %d: hold %d has %s, expected %s", seed, i, actual, expected)
			}
		}
	}
}

func exportParticipation(p *participation) *enginepb.Participation {
	exported := &enginepb.Participation{PrepareTimestamp: p.prepareTimestamp}
	for _, h := range p.holds {
		exported.Holds = append(exported.Holds, h.copyFields())
	}
	for _, e := range p.effects {
		exported.Effects = append(exported.Effects, e.decodeDetails())
	}
	return exported
}
