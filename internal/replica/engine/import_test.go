package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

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

// importAsVersion2 replaces the state of a group as an upgrade does. Like format version 2, the imported records have
// no timeout times in holds and no start checks.
func (c *cluster) importAsVersion2(group int) {
	c.Helper()
	source, destination, data := c.states[group], New(group, len(c.states)), mapData{}
	source.flushRecords()
	for address := range source.data.(mapData) {
		data[address] = source.GetValue([]byte(address))
	}
	destination.AttachData(data)
	copyParameters(destination, source)
	root := proto.CloneOf(source.root)
	root.LastVersion2Sequence = root.Sequence
	importer := destination.BeginImport(root)
	exportRecords(source, importer)
	exportContainers(source, importer)
	testkit.RequireNoError(c, importer.Finish())
	testkit.RequireNoError(c, destination.CheckInvariants())
	if actual, expected := data.GetHash(), source.data.GetHash(); actual != expected {
		c.Fatalf("the import has led to the data hash %016x, expected %016x", actual, expected)
	}
	c.states[group] = destination

	// Version 2 confirms a prepare at once.
	for _, sequence := range source.ListStartChecks() {
		destination.confirmPrepare(destination.findParticipation(source.findPreparedStart(sequence).Parent))
	}
}

func copyParameters(destination, source *State) {
	destination.SetAddressHashBits(64 - int(source.addressHasher.shift))
	destination.workBudget, destination.scanBudget = source.workBudget, source.scanBudget
}

func exportRecords(source *State, importer *Importer) {
	exportHolds := func(p *participation) *enginepb.Participation {
		for _, h := range p.holds {
			h.timeoutTime = 0
			if m := h.owned; m.content != nil {
				importer.AddMessage(h.message, &enginepb.StoredMessage{
					Content: m.content, ExpiryTime: m.expiryTime, HeldCount: 1,
				})
			}
		}
		return exportParticipation(p)
	}
	source.messages.scanRecords(func(m *storedMessage) { importer.AddMessage(m.Number, &m.StoredMessage) })
	source.transactions.scanRecords(func(t *Transaction) {
		local := wire.Encode(exportHolds(&t.local))
		importer.AddTransactions([]uint64{t.Number}, [][]byte{wire.Encode(&t.Transaction)}, [][]byte{local})
	})
	source.participations.scanRecords(func(p *remoteParticipation) {
		importer.AddParticipation(p.home, p.number, wire.Encode(exportHolds(&p.participation)))
	})
}

func exportContainers(source *State, importer *Importer) {
	source.subscriptions.Scan(func(address, encoded []byte) {
		subscription := &enginepb.Subscription{}
		decodeMessage(encoded, subscription)
		importer.AddSubscription(address, subscription)
	})
	source.subscribers.Scan(func(address, encoded []byte) {
		subscribers := &enginepb.Subscribers{}
		decodeMessage(encoded, subscribers)
		importer.AddSubscribers(address, subscribers)
	})
	for turn := range source.wakeUps.Scan {
		importer.AddWakeUp(turn.Key, turn.Rank, turn.Value)
	}
	// In version 2 each waking message has a turn.
	for queued := range source.wakingMessages.Scan {
		importer.AddWakeUp(queued.Rank, queued.Rank, queued.Value)
	}
	for group, stream := range source.root.Streams {
		for sequence := stream.LastAcknowledged + 1; sequence <= stream.LastSent; sequence++ {
			importer.AddChunk(group, sequence, source.GetChunk(group, sequence))
		}
	}
	for _, sequence := range source.listWork(workScheduledStart) {
		importer.AddScheduledStart(sequence, source.GetScheduledStart(sequence))
	}
	for timer := range source.timers.Scan {
		if timer.Key >= monotonicKeyBase && timer.Key < subjectKeyBase {
			kind := uint32(timer.Rank &^ monotonicRankFlag >> 32)
			importer.AddMonotonicTimer(kind, uint32(timer.Rank), timer.Value, int64(timer.Key-monotonicKeyBase))
		}
	}
}

func TestRandomStepsContinueAfterImports(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			// An import leads to format version 3. Its groups may raise that version before their transactions end.
			for _, finalVersion := range []uint32{formatversion.MinActive, formatversion.Latest} {
				generator := stepGenerator{Rand: rand.New(rand.NewPCG(seed, 1)), initialVersion: formatversion.MinActive}
				c := runRandomSteps(t, generator, defaultWorkBudget, func(c *cluster) {
					if group := generator.IntN(len(c.states)); c.states[group].startReservations.GetCount() == 0 {
						c.importAsVersion2(group)
					}
				})
				c.setFormatVersion(finalVersion)
				c.requireNoLeak()
			}
		})
	}
}
