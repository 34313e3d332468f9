package worker

import (
	"os"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

const (
	sampleInterval = 10 * time.Millisecond
	// maxSampleCPUTime is the most that one sample charges. The scheduler preempts a looping task sooner.
	// More appears when a hypervisor or the kernel stalls the thread, which then counts as running.
	maxSampleCPUTime = 3 * sampleInterval
	// A task that holds more than 1/largeMemoryDivisor of the memory limit gets largeMemoryTimeFactor
	// times the CPU time. Page faults and garbage collection would otherwise end unbounded allocation
	// at the CPU limit, under the wrong code.
	largeMemoryDivisor    = 8
	largeMemoryTimeFactor = 4
)

// watchdog samples the task in progress, and ends the process if it exceeds a limit. The Go scheduler
// preempts a looping task in its favor.
//
// It never uses elapsed time. CPU time and samples both stand still while the process is stopped, and
// a task that waits for a core is runnable, so neither SIGSTOP nor overload is charged to a task.
type watchdog struct {
	worker   *worker
	settings protocol.Settings
	// samples holds the runnable goroutine count, the mapped memory and the released memory.
	samples []metrics.Sample

	// observing is false if no task was in progress at the previous sample.
	observing bool
	// progressCount counts the finished tasks, the look-aheads into a next stage and, with IsTimeLimitPerStep, the delivered
	// choices. The time limits apply between two of them.
	progressCount uint64
	// processCPUTime is the previous sample's. cpuTime and blockedTime count from the last progress.
	processCPUTime time.Duration
	cpuTime        time.Duration
	blockedTime    time.Duration
	lastHeartbeat  time.Time
}

func newWatchdog(w *worker, settings protocol.Settings) *watchdog {
	return &watchdog{worker: w, settings: settings, samples: []metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}}
}

// watchTasks sleeps without a timer while the worker is idle.
func (d *watchdog) watchTasks() {
	for range d.worker.batchStarted {
		d.lastHeartbeat = time.Now()
		for busy := true; busy; busy = d.inspectWorker() {
			time.Sleep(sampleInterval)
		}
	}
}

// inspectWorker takes one sample and reports whether a batch is in progress.
func (d *watchdog) inspectWorker() bool {
	w := d.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pendingCount == 0 {
		d.observing = false
		return false
	}
	processCPUTime := getCPUTime()
	count := w.finishedCount + w.runtime.GetLookAheadCount()
	if d.settings.IsTimeLimitPerStep {
		count += w.runtime.GetDeliveredCount()
	}
	if !d.observing || d.progressCount != count {
		d.observing, d.progressCount = true, count
		d.processCPUTime, d.cpuTime, d.blockedTime = processCPUTime, 0, 0
	}
	d.cpuTime += min(processCPUTime-d.processCPUTime, maxSampleCPUTime)
	d.processCPUTime = processCPUTime
	if failure := d.checkLimits(); failure != nil {
		w.flushResultsLocked()
		w.writeMessage(protocol.KindFailure, failure)
		os.Exit(exitFailure)
	}
	if time.Since(d.lastHeartbeat) >= protocol.HeartbeatInterval {
		d.lastHeartbeat = time.Now()
		w.flushResultsLocked() // It also ends the process if the node has ended.
	}
	return true
}

// checkLimits returns the failure of the task in progress, or nil.
func (d *watchdog) checkLimits() *programpb.TaskResult {
	metrics.Read(d.samples)
	if runnableCount := d.samples[0].Value.Uint64(); runnableCount == 0 {
		d.blockedTime += sampleInterval
	}
	memoryBytes := int64(d.samples[1].Value.Uint64() - d.samples[2].Value.Uint64())
	cpuLimit := d.settings.TimeLimit
	if memoryBytes > d.settings.MemoryLimitBytes/largeMemoryDivisor {
		cpuLimit *= largeMemoryTimeFactor
	}
	switch {
	case memoryBytes > d.settings.MemoryLimitBytes:
		return d.settings.NewMemoryFailure()
	case d.cpuTime > cpuLimit:
		return d.settings.NewCPUFailure()
	case d.blockedTime > d.settings.TimeLimit:
		return d.settings.NewBlockedFailure()
	}
	return nil
}

// getCPUTime returns the user time of the process. System time depends on the machine: one that is short of memory
// reclaims pages in the faulting thread. A task that stays in system calls reaches the limit of blocked time.
func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano())
}
