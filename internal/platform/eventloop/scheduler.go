package eventloop

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// scheduler runs the loops and the background queues of one replica instance, and stops them together.
type scheduler struct {
	origin time.Time
	loops  [platform.StageCount]*Loop
	queues [platform.QueueCount]*jobQueue
	// stateRunner passes the state stage to runStateStage, and acquiredLoops the other loops to runLoops. There is a
	// runner and a buffer element for each loop, so no loop waits for another.
	stateRunner   *wakeSignal
	acquiredLoops chan *Loop

	isStopped atomic.Bool
	// stopCauses receives the cause that has set isStopped.
	stopCauses chan error
	done       chan struct{}
}

// newScheduler acquires every loop, so that none runs before runUntilStopped.
func newScheduler() *scheduler {
	s := &scheduler{
		origin: time.Now(), stateRunner: newWakeSignal(), acquiredLoops: make(chan *Loop, platform.StageCount),
		stopCauses: make(chan error, 1), done: make(chan struct{}),
	}
	for id := range platform.StageCount {
		s.loops[id] = &Loop{id: id, scheduler: s, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
		s.loops[id].callbacks.putItems()
	}
	for queue := range s.queues {
		s.queues[queue] = newJobQueue()
	}
	return s
}

func (s *scheduler) runUntilStopped(ctx context.Context) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer context.AfterFunc(ctx, func() { s.stopStages(ctx.Err()) })()
	for _, queue := range s.queues {
		goroutines.Go(func() { queue.runJobs(s.done) })
	}
	for _, loop := range s.loops {
		var err error
		loop.alarm, err = newAlarm(func() { loop.Dispatch(func() {}) })
		if err != nil {
			s.stopStages(err)
		}
		if loop.hasOwnRunner() {
			goroutines.Go(s.runStateStage)
		} else {
			goroutines.Go(s.runLoops)
		}
		s.wakeRunner(loop)
	}
	cause := <-s.stopCauses
	for _, loop := range s.loops {
		loop.closeLoop()
	}
	s.stateRunner.sendSignal()
	close(s.done)
	return cause
}

func (s *scheduler) stopStages(cause error) {
	if !s.isStopped.Swap(true) {
		s.stopCauses <- cause
	}
}

// wakeRunner passes on a loop that the caller has acquired. It never blocks.
func (s *scheduler) wakeRunner(acquired *Loop) {
	if acquired.hasOwnRunner() {
		s.stateRunner.sendSignal()
	} else {
		s.acquiredLoops <- acquired
	}
}

// runStateStage returns at the first signal after the stages have stopped, at the latest.
func (s *scheduler) runStateStage() {
	// A preemption would otherwise move the goroutine to another thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for !s.isStopped.Load() {
		s.stateRunner.waitForSignal()
		for loop := s.loops[platform.StageState]; loop != nil && !s.isStopped.Load(); {
			loop = loop.runBatch()
		}
	}
}

// runLoops is a runner. It outlives its batches, because a new goroutine would have to grow its stack each time.
func (s *scheduler) runLoops() {
	for {
		select {
		case loop := <-s.acquiredLoops:
			for loop != nil {
				loop = loop.runBatch()
			}
		case <-s.done:
			return
		}
	}
}
