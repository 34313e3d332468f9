package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// stage implements platform.Stage for a process.
type stage struct {
	process *process
	world   *World
	flush   func()
	// lastPosts holds the latest batch for each target.
	lastPosts        [platform.StageCount]*postBatch
	isFlushScheduled bool

	// stallCount is the number of calls of Machine.StallStage that are in effect.
	stallCount int
	// stalledCallbacks holds the callbacks that became due during a stall, or while earlier ones were still waiting.
	stalledCallbacks []func()
}

// postBatch holds the callbacks that one event has posted to one stage, where they are one event too.
type postBatch struct {
	eventNumber uint64
	dueTime     time.Duration
	callbacks   []func()
}

func (s *stage) Now() time.Duration    { return s.world.now - s.process.startTime }
func (s *stage) WallTime() time.Time   { return s.process.machine.GetWallTime() }
func (s *stage) Random() *rand.Rand    { return s.process.random }
func (s *stage) Restart(cause error)   { s.process.requestRestart(cause) }
func (s *stage) SetFlush(flush func()) { s.flush = flush }

// FlushOutput has nothing to release, because Send and PostTo draw their own delays.
func (s *stage) FlushOutput() {}

func (s *stage) After(delay time.Duration, callback func()) {
	s.process.scheduleCallback(max(delay, 0), func() { s.deliverEvent(callback) })
}

func (s *stage) PostTo(target platform.StageID, callback func()) {
	previous := s.lastPosts[target]
	if previous != nil && previous.eventNumber == s.world.eventCount {
		previous.callbacks = append(previous.callbacks, callback)
		return
	}
	batch := &postBatch{s.world.eventCount, s.world.now + s.world.drawSkewedDelay(s.world.timing.MaxPostDelay), nil}
	if previous != nil {
		// Events with equal times run in the order of their creation.
		batch.dueTime = max(batch.dueTime, previous.dueTime)
	}
	batch.callbacks, s.lastPosts[target] = []func(){callback}, batch
	s.process.stages[target].After(batch.dueTime-s.world.now, func() {
		for _, callback := range batch.callbacks {
			if !s.process.isStopped {
				callback()
			}
		}
	})
}

func (s *stage) Submit(queue platform.Queue, run func() func()) {
	s.process.submitJob(queue, func() func() {
		s.world.isInJob = true
		completion := run()
		s.world.isInJob = false
		if completion == nil {
			return nil
		}
		return func() { s.deliverEvent(completion) }
	})
}

func (s *stage) Send(to platform.NodeID, channel platform.Channel, payload []byte) {
	if machine := s.process.machine; !s.process.isStopped {
		s.world.sendMessage(machine, Message{From: machine.id, To: to, Channel: channel, Payload: payload})
	}
}

func (s *stage) isStalled() bool { return s.stallCount > 0 || len(s.stalledCallbacks) > 0 }

// deliverEvent calls handleEvent now, or after the present stall.
func (s *stage) deliverEvent(callback func()) {
	if s.isStalled() {
		s.stalledCallbacks = append(s.stalledCallbacks, callback)
	} else {
		s.handleEvent(callback)
	}
}

func (s *stage) stallFor(duration time.Duration) {
	s.stallCount++
	s.process.scheduleCallback(duration, func() {
		s.stallCount--
		s.handleStalledEvent()
	})
}

// handleStalledEvent handles one callback per event of the world, because each may pause or stop the process.
func (s *stage) handleStalledEvent() {
	if s.stallCount == 0 && len(s.stalledCallbacks) > 0 {
		s.process.scheduleCallback(0, s.handleStalledEvent)
		s.handleEvent(popFirst(&s.stalledCallbacks))
	}
}

// handleEvent runs callback on the loop, and calls flush either at once or after a delay.
func (s *stage) handleEvent(callback func()) {
	defer platform.RestartOnDamagedMemory(s)
	callback()
	p := s.process
	if !p.isStopped && s.flush != nil && !s.isFlushScheduled {
		s.isFlushScheduled = true
		if p.isPaused || s.world.drawChance(0.5) {
			p.scheduleCallback(s.world.drawDelay(s.world.timing.MaxFlushDelay), s.runFlush)
		} else {
			s.runFlush()
		}
	}
	p.restartIfRequested()
}

func (s *stage) runFlush() {
	defer platform.RestartOnDamagedMemory(s)
	s.isFlushScheduled = false
	if s.stallCount > 0 {
		s.deliverEvent(func() {})
		return
	}
	s.flush()
	s.process.restartIfRequested()
}
