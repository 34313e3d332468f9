package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	rowRetryDelay = 2 * time.Second
	// The scrub reads 100 GB in a day.
	scrubBytesPerSecond = 1200 << 10
	minScrubInterval    = 5 * time.Second
)

// rowWriter runs the background jobs of the state's cell store, one at a time.
type rowWriter struct {
	environment
	machine     *stateMachine
	directories *rowDirectories
	// isStateUsable is false once the tables may be inconsistent. restart replaces the replica by a new one from its disk.
	isStateUsable func() bool
	restart       func(cause error)

	isRunning bool
	// onSpilled is the argument of spillRows, until its call.
	onSpilled func()
	// fault is the error of the last job, until its repetition is overdue.
	fault                error
	retryTime, scrubTime time.Duration
}

func (w *rowWriter) mayStartJob() bool {
	return !w.isRunning && w.machine.cells != nil && w.isStateUsable() && w.loop.Now() >= w.retryTime
}

// startDueSpill is cheap enough for each batch of events.
func (w *rowWriter) startDueSpill() {
	if !w.isRunning && w.machine.cells != nil && w.machine.cells.IsSpillDue() {
		w.startNextJob()
	}
}

func (w *rowWriter) handleTick() {
	// The cause is not wrapped, because the next start decides whether the snapshot is corrupt.
	if cause := w.directories.getCorruption(); cause != nil && w.machine.cells != nil {
		w.restart(fmt.Errorf("a segment is damaged: %v", cause))
	}
	if w.loop.Now() > w.retryTime+rowRetryDelay {
		w.fault = nil
	}
	w.startNextJob()
}

// spillRows calls done once the jobs of memory.CellStore.RequestSpill have ended or cannot start. A failure only leaves
// rows in memory.
func (w *rowWriter) spillRows(done func()) {
	w.machine.cells.RequestSpill()
	if !w.machine.cells.HasRequestedSpill() {
		done()
		return
	}
	w.onSpilled = done
	w.startNextJob()
}

func (w *rowWriter) startNextJob() {
	if done := w.onSpilled; done != nil && !w.isRunning && !(w.mayStartJob() && w.machine.cells.HasRequestedSpill()) {
		w.onSpilled = nil
		done()
	}
	if !w.mayStartJob() {
		return
	}
	store, job := w.machine.cells, memory.Job(nil)
	if now := w.loop.Now(); now >= w.scrubTime {
		var byteCount int
		job, byteCount = store.StartScrub()
		w.scrubTime = now + max(minScrubInterval, time.Duration(byteCount)*time.Second/scrubBytesPerSecond)
	}
	if job == nil {
		job = store.StartJob()
	}
	if job == nil {
		return
	}
	w.isRunning = true
	w.loop.Submit(platform.QueueRows, func() func() {
		err := job.Run()
		w.directories.markIfCorrupt(err)
		return func() {
			w.handleResult(err)
			w.completeJob(store, job)
		}
	})
}

func (w *rowWriter) handleResult(err error) {
	if errors.Is(err, platform.ErrDamagedMemory) {
		w.restart(err)
	} else if err != nil {
		w.logger.Error("cannot write or verify a segment; its rows stay where they are", "error", err)
		w.fault, w.retryTime = fmt.Errorf("a segment cannot be written or verified: %w", err), w.loop.Now()+rowRetryDelay
	}
}

// completeJob lets other events run between the steps. It abandons the job of a store that a snapshot has replaced.
func (w *rowWriter) completeJob(store *memory.CellStore, job memory.Job) {
	if store == w.machine.cells && w.isStateUsable() && !job.Complete() {
		w.loop.After(0, func() { w.completeJob(store, job) })
		return
	}
	w.isRunning = false
	w.startNextJob()
}
