package proposals

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
)

// takeEntries proposes the entries that are due, and returns them.
func takeEntries(q *Queue) (entries []*enginepb.Entry) {
	q.FlushEntries(func(entry *enginepb.Entry, _ int, _ time.Duration) bool {
		entries = append(entries, entry)
		return true
	})
	return entries
}

func TestQueueLimitsUnappliedEntriesAndReportsEachResult(t *testing.T) {
	loop := &leadertest.ManualLoop{}
	q := NewQueue(loop, time.Millisecond)
	var results []bool
	for range MaxUnappliedEntries + 2 {
		q.ReserveEntryWithCallback(EntryTargetBytes, func(isApplied bool) { results = append(results, isApplied) })
	}
	entries := takeEntries(q)
	loop.Time += time.Second
	if len(entries) != MaxUnappliedEntries || q.GetCommitDelay() != time.Second {
		t.Fatalf("%d entries are unapplied for %v, expected %d for 1s",
			len(entries), q.GetCommitDelay(), MaxUnappliedEntries)
	}
	q.handleApplied(entries[0].RandomSeed)
	q.FailProposals()
	expected := make([]bool, MaxUnappliedEntries+2)
	expected[0] = true
	if !slices.Equal(results, expected) {
		t.Errorf("the callbacks got %v, expected %v", results, expected)
	}
}

func TestOpenEntryGrowsWhileCommittedEntriesAwaitApply(t *testing.T) {
	loop := &leadertest.ManualLoop{}
	q := NewQueue(loop, time.Millisecond)
	var entries []*enginepb.Entry
	for range MaxUnappliedEntries {
		q.ReserveEntry(0)
		entries = append(entries, takeEntries(q)...)
		q.committedCount, loop.Time = len(entries), loop.Time+time.Second
	}
	if len(entries) != maxCommittedEntries {
		t.Fatalf("%d entries are proposed, expected %d", len(entries), maxCommittedEntries)
	}
	q.handleApplied(entries[0].RandomSeed)
	if count := len(takeEntries(q)); count != 1 || q.GetOpenEntry() != nil {
		t.Errorf("%d entries follow an applied one, expected 1 with all commands", count)
	}
}

func TestQueueRepeatsRefusedEntry(t *testing.T) {
	q := NewQueue(&leadertest.ManualLoop{}, time.Millisecond)
	refused := q.ReserveEntry(0)
	q.FlushEntries(func(*enginepb.Entry, int, time.Duration) bool { return false })
	expected := []*enginepb.Entry{refused, q.ReserveEntry(0)}
	entries := takeEntries(q)
	if !slices.Equal(entries, expected) {
		t.Errorf("%d entries are proposed, expected the refused one and then a new one", len(entries))
	}
}

func TestQueuePanicsForEntryThatItHasNotProposed(t *testing.T) {
	q := NewQueue(&leadertest.ManualLoop{}, time.Millisecond)
	q.ReserveEntry(0).RandomSeed = []byte("proposed")
	takeEntries(q)
	defer func() {
		cause := recover()
		if cause == nil {
			t.Error("an entry with another seed was accepted, expected a panic")
		}
	}()
	q.handleApplied([]byte("other"))
}

func TestOnlyADistantGroupSpacesItsEntriesByTheirDelay(t *testing.T) {
	const interval, step = 2 * time.Millisecond, 100 * time.Microsecond
	for _, test := range []struct {
		isDistant                  bool
		applyDelay, expectedPeriod time.Duration
	}{
		{false, 5 * time.Millisecond, interval},
		{true, time.Millisecond, interval},
		{true, 5 * time.Millisecond, 2 * interval},
	} {
		loop := &leadertest.ManualLoop{}
		q := NewQueue(loop, interval)
		q.SetDistant(test.isDistant)
		for ; loop.Time < 4*time.Second; loop.Time += step {
			for q.GetCommitDelay() >= test.applyDelay {
				q.committedCount++
				q.handleApplied(nil)
			}
			for range 8 {
				q.ReserveEntry(0)
			}
			takeEntries(q)
		}
		_, entryCount := q.GetProposalCounts()
		if period := loop.Time / time.Duration(entryCount); (period - test.expectedPeriod).Abs() > step {
			t.Errorf("%+v: the entries are %v apart", test, period)
		}
	}
}
