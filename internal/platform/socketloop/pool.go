package socketloop

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
)

// tasksPerTurn consecutive tasks share a loop, so that a few concurrent requests wake only one thread.
const tasksPerTurn = 8

// Pool spreads tasks over a fixed set of loops. It is safe for concurrent use.
type Pool[State any] struct {
	loops []*Loop
	// states has the same indexes as loops.
	states       []State
	startedCount atomic.Uint64
	goroutines   sync.WaitGroup
}

// NewPool starts maxLoopCount loops, or fewer on a small machine. newState returns the value that the tasks of one
// loop share, which needs no lock.
func NewPool[State any](maxLoopCount int, newState func(*Loop) State) (*Pool[State], error) {
	pool := &Pool[State]{}
	for range min(maxLoopCount, max(1, runtime.GOMAXPROCS(0)/2)) {
		poller, err := newPoller()
		if err != nil {
			pool.Close()
			return nil, fmt.Errorf("create a poller: %w", err)
		}
		loop := &Loop{poller: poller, sockets: map[int]*attachedSocket{}}
		pool.loops, pool.states = append(pool.loops, loop), append(pool.states, newState(loop))
		pool.goroutines.Go(loop.runRounds)
	}
	return pool, nil
}

// StartTask runs body as a task on one of the loops. After Close it has no effect.
func (p *Pool[State]) StartTask(body func(*Task, State)) {
	index := (p.startedCount.Add(1) - 1) / tasksPerTurn % uint64(len(p.loops))
	loop, state := p.loops[index], p.states[index]
	loop.Post(func() { newTask(loop, func(task *Task) { body(task, state) }).continueTask() })
}

// Close ends every sleep, makes every socket operation fail with net.ErrClosed, and waits until all tasks have
// returned and all callbacks have run. It does not resume suspended tasks.
func (p *Pool[State]) Close() {
	for _, loop := range p.loops {
		loop.Post(loop.stopWaits)
	}
	p.goroutines.Wait()
}
