package read

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/request"
)

var mapEntries = [][]byte{keyspace.NewAddress(keyspace.Map, "values", "0"), keyspace.NewAddress(keyspace.Map, "values", "1")}

// startLargeReads starts reads that can each return 8 MiB from both groups. It returns the count of their results by code.
func (f *fixture) startLargeReads(readCount int) map[request.Code]int {
	countsByCode := map[request.Code]int{}
	for range readCount {
		f.coordinator.Read(slices.Repeat(mapEntries, 200), func(_ *Snapshot, err *request.Error) { countsByCode[err.GetCode()]++ })
	}
	return countsByCode
}

func (f *fixture) requireEmptyBudgets() {
	f.Helper()
	for _, budget := range []*memoryBudget{&f.coordinator.initialBudget, &f.coordinator.delayedBudget} {
		if budget.reservedBytes != 0 || budget.queuedAddressCount != 0 {
			f.Errorf("a budget keeps %d bytes and %d addresses", budget.reservedBytes, budget.queuedAddressCount)
		}
	}
}

func TestReadsOfUnavailableGroupDelayNoOthers(t *testing.T) {
	for name, blockGroup := range map[string]func(*fakeGroup){
		"no leader": func(g *fakeGroup) { g.hasLeader = false },
		"no answer": func(g *fakeGroup) { g.isSilent = true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			blockGroup(&f.groups[1])
			countsByCode := f.startLargeReads(64)
			f.startRead(slices.Repeat(mapEntries[:1], 9), 5*messageDelay)
			if f.snapshot == nil {
				t.Fatalf("a small read of group 0 has no snapshot, and the error %v", f.err)
			}
			f.world.RunFor(3 * readResendInterval)
			f.snapshot = nil
			f.startRead(slices.Repeat(mapEntries[:1], 200), 5*messageDelay)
			if f.snapshot == nil {
				t.Fatalf("a large read of group 0 has no snapshot, and the error %v", f.err)
			}
			f.world.RunFor(readTimeout + readAttemptTimeout)
			if countsByCode[request.Unavailable] != 64 {
				t.Errorf("the blocked reads have the codes %v, expected 64 times Unavailable", countsByCode)
			}
			f.requireEmptyBudgets()
		})
	}
}

func TestReadsThatWaitForAGroupAreBounded(t *testing.T) {
	f := newFixture(t)
	f.groups[1].hasLeader = false
	failureCount := 0
	for range maxDelayedReads + 10 {
		f.coordinator.Read(mapEntries, func(*Snapshot, *request.Error) { failureCount++ })
	}
	f.world.RunFor(readResendInterval)
	if failureCount != 10 {
		t.Errorf("%d reads have failed after %v, expected 10", failureCount, readResendInterval)
	}
	f.world.RunFor(readTimeout + readAttemptTimeout)
	if count := f.coordinator.delayedCount; count != 0 {
		t.Errorf("%d reads still count as delayed, expected 0", count)
	}
}

func TestLargeReadsWaitForTheBudget(t *testing.T) {
	f := newFixture(t)
	countsByCode := f.startLargeReads(200)
	for range time.Second / messageDelay {
		if attemptCount := len(f.coordinator.attempts); attemptCount*2*limits.MaxRequestBytes > budgetBytes {
			t.Fatalf("%d reads of up to 16 MiB are in progress", attemptCount)
		}
		f.world.RunFor(messageDelay)
	}
	if len(countsByCode) != 1 || countsByCode[0] != 200 {
		t.Errorf("the reads have the codes %v, expected 200 snapshots", countsByCode)
	}
	f.requireEmptyBudgets()
}
