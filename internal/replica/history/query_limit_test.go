package history

import (
	"errors"
	"slices"
	"testing"
)

func TestFindOutcomesStopsAtItsByteLimit(t *testing.T) {
	g := newGroup(t, 1)
	id := g.addBlock(1).Outcomes[0].Id
	r := g.startSyncedReplica(0)
	findOutcomes := func(idCount, maxBytes int) ([]Entry, error) {
		return waitForResult(r, func(done func([]Entry, error)) {
			r.store.FindOutcomesUpTo(slices.Repeat([]string{id}, idCount), true, maxBytes, nil, done)
		})
	}
	entries, err := findOutcomes(1, 0) // A single entry has no limit.
	r.checkError(err)
	const idCount = maxIDsPerStep + 1
	totalBytes := idCount * (entries[0].Outcome.SizeVT() + entries[0].Audit.SizeVT())
	_, err = findOutcomes(idCount, totalBytes)
	r.checkError(err)
	if _, err := findOutcomes(idCount, totalBytes-1); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("the error is %v, expected ErrTooLarge", err)
	}
}
