package eventloop

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var errFinished = errors.New("finished")

// runUntilFinished requires a callback to call Restart with errFinished.
func runUntilFinished(t testing.TB, loop *Loop, flush func()) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := loop.Run(ctx, flush); err != errFinished {
		t.Fatalf("Run = %v, expected %v", err, errFinished)
	}
}

func TestPostKeepsOrderOfEachGoroutine(t *testing.T) {
	const producerCount, callbackCount = 8, 20_000
	loop := New()
	var nextIndexes [producerCount]int
	remainingCount := producerCount * callbackCount
	for producer := range producerCount {
		go func() {
			for index := range callbackCount {
				loop.Post(func() {
					if nextIndexes[producer] != index {
						t.Errorf("producer %d: callback %d ran, expected %d", producer, index, nextIndexes[producer])
					}
					nextIndexes[producer]++
					remainingCount--
					if remainingCount == 0 {
						loop.Restart(errFinished)
					}
				})
			}
		}()
	}
	runUntilFinished(t, loop, nil)
}

func TestFlushFollowsEachBatchExceptTheOneThatRestarts(t *testing.T) {
	loop := New()
	var events []string
	record := func(event string) func() { return func() { events = append(events, event) } }
	loop.Post(record("first"))
	loop.Post(func() {
		loop.Post(func() {
			loop.After(0, record("timer"))
			loop.Restart(errFinished)
			loop.Restart(errors.New("second cause"))
			if loop.IsStopped() {
				record("stopped")()
			}
		})
		loop.Post(record("after restart"))
	})
	loop.Post(record("second"))
	runUntilFinished(t, loop, record("flush"))
	loop.Post(record("after run"))
	if expected := []string{"first", "second", "flush", "stopped"}; !slices.Equal(events, expected) {
		t.Fatalf("events = %q, expected %q", events, expected)
	}
	if retainedCount := len(loop.callbacks.items); retainedCount != 0 {
		t.Fatalf("a stopped loop retains %d callbacks", retainedCount)
	}
}

func TestTimersNeverRunEarlyAndKeepOrder(t *testing.T) {
	const timerCount = 500
	loop := New()
	loop.After(math.MaxInt64, func() { t.Error("the deadline of a distant timer overflowed") })
	var lastIndexes [10]int
	remainingCount := timerCount
	for index := range timerCount {
		delayClass := loop.Random().IntN(len(lastIndexes))
		delay := time.Duration(delayClass-1) * time.Millisecond
		earliestTime := loop.Now() + delay
		loop.After(delay, func() {
			if now := loop.Now(); now < earliestTime || index < lastIndexes[delayClass] {
				t.Errorf("timer %d ran at %v after timer %d, expected %v or later", index, now, lastIndexes[delayClass], earliestTime)
			}
			lastIndexes[delayClass] = index
			remainingCount--
			if remainingCount == 0 {
				loop.Restart(errFinished)
			}
		})
	}
	runUntilFinished(t, loop, nil)
}

func TestEarlierTimerWakesIdleLoop(t *testing.T) {
	loop := New()
	loop.After(time.Hour, func() { t.Error("the distant timer ran") })
	loop.After(20*time.Millisecond, func() {
		time.AfterFunc(5*time.Millisecond, func() {
			loop.Post(func() { loop.After(5*time.Millisecond, func() { loop.Restart(errFinished) }) })
		})
	})
	runUntilFinished(t, loop, nil)
}

func TestTimersAndCallbacksDoNotStarveEachOther(t *testing.T) {
	loop := New()
	var repeatTimer, repeatPost func()
	repeatTimer = func() { loop.After(0, repeatTimer) }
	repeatPost = func() { loop.Post(repeatPost) }
	repeatTimer()
	repeatPost()
	loop.After(time.Millisecond, func() { loop.Post(func() { loop.Restart(errFinished) }) })
	runUntilFinished(t, loop, nil)
}

func TestQueuesAreOrderedAndIndependent(t *testing.T) {
	loop := New()
	unblock := make(chan struct{})
	var completions []int
	for index := range 3 {
		loop.Submit(platform.QueueSnapshot, func() func() {
			<-unblock
			return func() { completions = append(completions, index) }
		})
	}
	loop.Submit(platform.QueueSnapshot, func() func() { return nil })
	loop.Submit(platform.QueueSnapshot, func() func() { return func() { loop.Restart(errFinished) } })
	loop.Submit(platform.QueueLog, func() func() { return func() { close(unblock) } })
	runUntilFinished(t, loop, nil)
	if !slices.Equal(completions, []int{0, 1, 2}) {
		t.Fatalf("completions = %v", completions)
	}
}

func TestCancellationWaitsForRunningJobAndDropsQueuedJobs(t *testing.T) {
	loop := New()
	ctx, cancel := context.WithCancel(t.Context())
	hasJobReturned := false
	loop.Submit(platform.QueueLog, func() func() {
		cancel()
		<-loop.Done()
		time.Sleep(10 * time.Millisecond)
		hasJobReturned = true
		return func() { t.Error("a completion ran after cancellation") }
	})
	loop.Submit(platform.QueueLog, func() func() {
		t.Error("a queued job ran after cancellation")
		return nil
	})
	if err := loop.Run(ctx, nil); err != context.Canceled || !hasJobReturned {
		t.Fatalf("Run = %v with hasJobReturned = %t", err, hasJobReturned)
	}
}

func BenchmarkPost(b *testing.B) {
	loop := New()
	var producer sync.WaitGroup
	producer.Go(func() {
		for range b.N {
			loop.Post(func() {})
		}
		loop.Post(func() { loop.Restart(errFinished) })
	})
	runUntilFinished(b, loop, nil)
	producer.Wait()
}

// BenchmarkIdleTimer measures how late a timer wakes an idle process, and at what CPU cost.
func BenchmarkIdleTimer(b *testing.B) {
	for _, delay := range []time.Duration{100 * time.Microsecond, 1500 * time.Microsecond} {
		b.Run(delay.String(), func(b *testing.B) {
			loop := New()
			var latenesses []time.Duration
			var schedule func()
			schedule = func() {
				deadline := loop.Now() + delay
				loop.After(delay, func() {
					latenesses = append(latenesses, loop.Now()-deadline)
					if len(latenesses) == b.N {
						loop.Restart(errFinished)
					}
					schedule()
				})
			}
			schedule()
			startCPUTime := testkit.GetCPUTime()
			runUntilFinished(b, loop, nil)
			testkit.ReportCPUTime(b, startCPUTime, b.N)
			testkit.ReportPercentiles(b, latenesses)
		})
	}
}
