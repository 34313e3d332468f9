package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

func newSleepingCluster(t testing.TB, transactionCount int) *cluster {
	c := newCluster(t, 1)
	c.runtime = newRuntime(func(tx *reprise.Tx) { tx.Sleep(time.Hour) })
	for number := range transactionCount {
		c.startTransaction(fmt.Sprint("t-", number), "program", 0, 0)
		if number%1000 == 999 {
			c.runUntilIdle()
		}
	}
	c.runUntilIdle()
	return c
}

func TestCopyScannedTransactionsVisitsEachOnceAndCachesNone(t *testing.T) {
	const transactionCount = 500
	c := newSleepingCluster(t, transactionCount-1)
	// This one waits for its decision, and exists only in the cache.
	c.withholdDecisions = true
	c.depositFunds("account", 1)
	s := c.states[0]
	cachedCount := getTransactions(s).Cached.GetCount()
	for _, limits := range [][2]int{{1, 1 << 20}, {7, 1 << 20}, {100, 300}, {5000, 1 << 20}} {
		var ids []string
		for cursor, isComplete := s.home.BeginScan(), false; !isComplete; {
			var scanned []home.ScannedTransaction
			scanned, isComplete = s.home.CopyScannedTransactions(&cursor, limits[0], limits[1])
			for _, next := range scanned {
				var decoded enginepb.Transaction
				tables.DecodeMessage(next.Encoded, &decoded)
				ids = append(ids, decoded.Id)
				if s.home.CopyTransaction(next.Timer.Value).Id != decoded.Id {
					t.Fatalf("the copy of %q has another ID", decoded.Id)
				}
			}
		}
		slices.Sort(ids)
		if len(ids) != transactionCount || len(slices.Compact(ids)) != transactionCount {
			t.Errorf("limits %v: the scan returned %d IDs, expected %d distinct ones", limits, len(ids),
				transactionCount)
		}
	}
	if count := getTransactions(s).Cached.GetCount(); count != cachedCount {
		t.Errorf("the cache has %d records, expected %d", count, cachedCount)
	}
}

// BenchmarkScanSlice times the loop's share of one slice of a list.
func BenchmarkScanSlice(b *testing.B) {
	s := newSleepingCluster(b, 3_000_000).states[0]
	// The timers of the sleeps precede the deadlines.
	first := s.home.BeginScan()
	first.Next.Key = uint64(s.GetTime() + 2*time.Hour.Microseconds())
	for cursor := first; b.Loop(); {
		if _, isComplete := s.home.CopyScannedTransactions(&cursor, 4096, 1<<20); isComplete {
			cursor = first
		}
	}
}
