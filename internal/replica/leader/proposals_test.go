package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// manualLoop has a clock that the test advances, and drops timers.
type manualLoop struct {
	platform.Loop
	now time.Duration
}

func (l *manualLoop) Now() time.Duration        { return l.now }
func (*manualLoop) After(time.Duration, func()) {}

// takeEntries proposes the entries that are due, and returns them.
func takeEntries(q *proposalQueue) (entries []*enginepb.Entry) {
	q.flushEntries(func(entry *enginepb.Entry, _ int, _ time.Duration) bool {
		entries = append(entries, entry)
		return true
	})
	return entries
}

func TestQueueLimitsUnappliedEntriesAndReportsEachResult(t *testing.T) {
	loop := &manualLoop{}
	q := newProposalQueue(loop, time.Millisecond)
	var results []bool
	for range maxUnappliedEntries + 2 {
		q.reserveEntryWithCallback(entryTargetBytes, func(isApplied bool) { results = append(results, isApplied) })
	}
	entries := takeEntries(q)
	loop.now += time.Second
	if len(entries) != maxUnappliedEntries || q.getCommitDelay() != time.Second {
		t.Fatalf("%d entries are unapplied for %v, expected %d for 1s",
			len(entries), q.getCommitDelay(), maxUnappliedEntries)
	}
	q.handleApplied(entries[0].RandomSeed)
	q.failProposals()
	expected := make([]bool, maxUnappliedEntries+2)
	expected[0] = true
	if !slices.Equal(results, expected) {
		t.Errorf("the callbacks got %v, expected %v", results, expected)
	}
}

func TestQueueRepeatsRefusedEntry(t *testing.T) {
	q := newProposalQueue(&manualLoop{}, time.Millisecond)
	refused := q.reserveEntry(0)
	q.flushEntries(func(*enginepb.Entry, int, time.Duration) bool { return false })
	expected := []*enginepb.Entry{refused, q.reserveEntry(0)}
	entries := takeEntries(q)
	if !slices.Equal(entries, expected) {
		t.Errorf("%d entries are proposed, expected the refused one and then a new one", len(entries))
	}
}

func TestQueuePanicsForEntryThatItHasNotProposed(t *testing.T) {
	q := newProposalQueue(&manualLoop{}, time.Millisecond)
	q.reserveEntry(0).RandomSeed = []byte("proposed")
	takeEntries(q)
	defer func() {
		cause := recover()
		if cause == nil {
			t.Error("an entry with another seed was accepted, expected a panic")
		}
	}()
	q.handleApplied([]byte("other"))
}
