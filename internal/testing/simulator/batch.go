package simulator

import (
	"sync"
	"sync/atomic"
)

// RunSchedules runs the seeds from firstSeed to firstSeed+count-1 on workerCount goroutines. It passes each
// result to handle, one at a time and in any order, and starts no further seed once handle has returned false.
func RunSchedules(firstSeed, count uint64, workerCount int, handle func(seed uint64, result Result) bool) {
	var (
		startedCount atomic.Uint64
		mutex        sync.Mutex
		workers      sync.WaitGroup
	)
	for range workerCount {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				result := RunSchedule(firstSeed+offset, nil)
				mutex.Lock()
				if !handle(firstSeed+offset, result) {
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}
