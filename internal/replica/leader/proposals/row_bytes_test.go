package proposals

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
)

func TestEntryIsSealedByTheRowsThatItsCommandsLoad(t *testing.T) {
	q := NewQueue(&leadertest.ManualLoop{}, time.Millisecond)
	for range 6 {
		q.ReserveEntry(1)
		q.AddRowBytes(maxEntryRowBytes / 2)
	}
	if entryCount := len(takeEntries(q)); entryCount != 3 {
		t.Errorf("six commands are in %d entries, expected 3", entryCount)
	}
}

func TestRowCountsOncePerEntry(t *testing.T) {
	q := NewQueue(&leadertest.ManualLoop{}, time.Millisecond)
	for _, transaction := range []uint64{1, 1, 1, 2, 1, 1, 3, 4} {
		q.ReserveEntry(1)
		q.AddRow(transaction, maxEntryRowBytes/2)
	}
	if entryCount := len(takeEntries(q)); entryCount != 3 {
		t.Errorf("the commands are in %d entries, expected 3", entryCount)
	}
}
