package pebblekv

import "github.com/cockroachdb/pebble/v2"

// compactionScheduler starts no compaction before startCompactions. A pebble.Open that fails closes its caches
// without waiting for compactions, which then panic.
type compactionScheduler struct {
	pebble.CompactionScheduler
	// openGrant occupies the only slot for a compaction.
	openGrant pebble.CompactionGrantHandle
}

func newCompactionScheduler() *compactionScheduler {
	// The default scheduler wakes up every 100 ms to sample the concurrency limit, which is constant here.
	return &compactionScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// Register implements pebble.CompactionScheduler.
func (s *compactionScheduler) Register(goroutineCount int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, db)
	_, s.openGrant = s.TrySchedule()
}

// startCompactions is called once, after pebble.Open has succeeded.
func (s *compactionScheduler) startCompactions() { s.openGrant.Done() }
