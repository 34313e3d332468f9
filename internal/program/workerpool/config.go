package workerpool

import (
	"cmp"
	"log/slog"
	"runtime"
	"time"

	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// A task in a batch gets 1/sharedTimeDivisor of the CPU limit before it is isolated. That of an expensive program gets
// timeLimitFactor times as long as an earlier one has needed, up to 1/expensiveTimeDivisor.
const (
	sharedTimeDivisor    = 20
	expensiveTimeDivisor = 4
	timeLimitFactor      = 3
)

// Config configures a Pool. Every field except Post has a default.
type Config struct {
	// Post runs a function on the loop. The pool calls it from its own goroutines only.
	Post   func(func())
	Logger *slog.Logger
	// OnWorkerFailure is called, with the pool locked, when a worker does not start or ends without being told to.
	OnWorkerFailure func()
	// VerifyExecutable, unless nil, is called before each start of a worker, which an error prevents. It may block.
	VerifyExecutable func(path string) error

	// CPULimit bounds the CPU time, and the blocked time, of one task. The default is 1 s.
	CPULimit time.Duration
	// MemoryLimitBytes bounds the memory of one worker. The default is 512 MiB.
	MemoryLimitBytes int64
	// StackLimitBytes bounds the stack of one branch. The default is 16 MiB.
	StackLimitBytes int

	// MaxSharedWorkers bounds the workers that execute ordinary batches, except that every executable
	// may have one. The default is the number of cores, and at least 2.
	MaxSharedWorkers int
	// MaxIsolatedWorkers bounds the workers that execute suspected tasks, and separately those that try the rest of
	// their batches. The default is half the number of cores, from 1 to 8.
	MaxIsolatedWorkers int
	// MaxBatches bounds the batches in progress. Further ones fail. The default is 4,096.
	MaxBatches int

	// GrowthDelay is how long a batch waits in the queue before another worker starts, per worker that its
	// executable already has. The default is 1 ms.
	GrowthDelay time.Duration
	// IdleTimeout is how long an executable's additional workers stay idle. The default is 10 s.
	IdleTimeout time.Duration
	// StartTimeout bounds the time until a worker's manifest. The default is 20 s.
	StartTimeout time.Duration
	// HeartbeatTimeout is how long a busy worker may write nothing before it is replaced, as when it
	// has been stopped. The default is 3 s.
	HeartbeatTimeout time.Duration
}

func (c Config) applyDefaults() Config {
	coreCount := runtime.GOMAXPROCS(0)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.OnWorkerFailure == nil {
		c.OnWorkerFailure = func() {}
	}
	c.CPULimit = cmp.Or(c.CPULimit, time.Second)
	c.MemoryLimitBytes = cmp.Or(c.MemoryLimitBytes, 512<<20)
	c.StackLimitBytes = cmp.Or(c.StackLimitBytes, 16<<20)
	c.MaxSharedWorkers = cmp.Or(c.MaxSharedWorkers, max(2, coreCount))
	c.MaxIsolatedWorkers = cmp.Or(c.MaxIsolatedWorkers, min(max(1, coreCount/2), 8))
	c.MaxBatches = cmp.Or(c.MaxBatches, 4096)
	c.GrowthDelay = cmp.Or(c.GrowthDelay, time.Millisecond)
	c.IdleTimeout = cmp.Or(c.IdleTimeout, 10*time.Second)
	c.StartTimeout = cmp.Or(c.StartTimeout, 20*time.Second)
	c.HeartbeatTimeout = cmp.Or(c.HeartbeatTimeout, 3*time.Second)
	return c
}

// getSettings returns the limits of a worker that executes one task alone, or several tasks.
func (c Config) getSettings(isSingleTask bool) protocol.Settings {
	settings := protocol.Settings{TimeLimit: c.CPULimit, MemoryLimitBytes: c.MemoryLimitBytes, StackLimitBytes: c.StackLimitBytes}
	// A task may repeat all earlier steps of its transaction. Their sum must isolate it, but must not fail it.
	settings.IsTimeLimitPerStep = isSingleTask
	settings.ReportsLookAhead = isSingleTask
	if !isSingleTask {
		settings.TimeLimit /= sharedTimeDivisor
	}
	return settings
}
