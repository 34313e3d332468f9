package leader

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestLeaderRepairsConvertedMessagesInSlices(t *testing.T) {
	const messageCount, expiryTime = repairTimersPerSlice + 2, 1000
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	importer := state.BeginImport(&enginepb.Root{
		FormatVersion: formatversion.MinActive, Streams: []*enginepb.Stream{{}},
		Sequence: messageCount, LastVersion2Sequence: messageCount,
	})
	for sequence := uint64(1); sequence <= messageCount; sequence++ {
		// The last message has another expiry time than the receipt of its ID.
		importer.AddMessage(sequence, &enginepb.StoredMessage{
			Content:    &enginepb.MessageContent{Address: keyspace.NewAddress(keyspace.Channel, "proofs", "key"), Id: fmt.Sprint(sequence)},
			ExpiryTime: expiryTime + int64(sequence/messageCount), RemainingCount: 1, Listed: true,
		})
	}
	testkit.RequireNoError(t, importer.Finish())
	state.Apply(&enginepb.Entry{FormatVersion: formatversion.Version4, TimerBudget: 1})

	copier, store := stateview.NewCopier(state, 1), &fakeHistory{}
	repairer := &messageRepairer{
		state: new(copier.GetSummary()), link: newDirectLink(copier), history: store,
		proposals: newProposalQueue(&manualLoop{}, time.Millisecond),
	}
	repairer.handleTick()
	store.answerLookup(nil, nil, errors.New("the history is incomplete"))
	for _, sliceSize := range []int{repairTimersPerSlice, 2} {
		repairer.handleTick()
		store.answerLookup(nil, slices.Repeat([]history.Receipt{{Exists: true, AcceptTime: 1, ExpiryTime: expiryTime}}, sliceSize), nil)
		state.Apply(takeEntries(repairer.proposals)[0])
		repairer.proposals.handleApplied(nil)
	}
	remaining := state.ListConvertedMessages(memory.Item{}, 2*messageCount).Sequences
	if state.NeedsMessageRepair() || !slices.Equal(remaining, []uint64{messageCount}) {
		t.Errorf("NeedsMessageRepair is %t and the messages %v are unrepaired, expected only the last", state.NeedsMessageRepair(), remaining)
	}
}
