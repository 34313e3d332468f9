// Package parallel divides loops over large tables among goroutines.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// VisitRanges divides the indexes below count into ranges of at most rangeLength, and calls visit for each on at most
// goroutineCount goroutines. Ranges start in ascending order.
func VisitRanges(count, rangeLength, goroutineCount int, visit func(start, end int)) {
	var nextRange atomic.Int64
	var goroutines sync.WaitGroup
	for range min(goroutineCount, (count+rangeLength-1)/rangeLength) {
		goroutines.Go(func() {
			for {
				start := int(nextRange.Add(1)-1) * rangeLength
				if start >= count {
					return
				}
				visit(start, min(start+rangeLength, count))
			}
		})
	}
	goroutines.Wait()
}

// VisitIndexes calls visit for each index below count, on all CPUs. One goroutine takes rangeLength indexes at a time.
func VisitIndexes(count, rangeLength int, visit func(index int)) {
	VisitRanges(count, rangeLength, runtime.GOMAXPROCS(0), func(start, end int) {
		for index := start; index < end; index++ {
			visit(index)
		}
	})
}

// RunTasks runs tasks concurrently, and returns when all have returned.
func RunTasks(tasks ...func()) {
	VisitIndexes(len(tasks), 1, func(index int) { tasks[index]() })
}
