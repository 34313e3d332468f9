package socketloop

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
)

// tasksPerTurn consecutive tasks share a loop, so that a few concurrent requests wake only one thread.
const tasksPerTurn = 8

// Pool spreads tasks over a fixed set of loops. A task stays on its loop, and so its data in the cache of one core.
// It is safe for concurrent use.
type Pool struct {
	loops        []*loop
	startedCount atomic.Uint64
	goroutines   sync.WaitGroup
}

// NewPool starts maxLoopCount loops, or fewer on a small machine.
func NewPool(maxLoopCount int) (*Pool, error) {
	pool := &Pool{}
	for range min(maxLoopCount, max(1, runtime.GOMAXPROCS(0)/2)) {
		poller, err := newPoller()
		if err != nil {
			pool.Close()
			return nil, fmt.Errorf("create a poller: %w", err)
		}
		loop := &loop{poller: poller, sockets: map[int]*attachedSocket{}}
		pool.loops = append(pool.loops, loop)
		pool.goroutines.Go(loop.runRounds)
	}
	return pool, nil
}

// StartTask runs body as a task on one of the loops. After Close it has no effect.
func (p *Pool) StartTask(body func(*Task)) {
	loop := p.loops[(p.startedCount.Add(1)-1)/tasksPerTurn%uint64(len(p.loops))]
	loop.postCallback(func() { newTask(loop, body).continueTask() })
}

// Close ends every sleep, makes every socket operation fail with net.ErrClosed, and waits until all tasks have
// returned and all batches are processed. It does not resume suspended tasks.
func (p *Pool) Close() {
	for _, loop := range p.loops {
		loop.postCallback(loop.stopWaits)
	}
	p.goroutines.Wait()
}
