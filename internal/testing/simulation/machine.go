package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Process is the code that a machine runs.
type Process interface {
	// Receive is called on the stage of channel.
	Receive(from platform.NodeID, channel platform.Channel, payload []byte)
	// Flush is called after each event or batch of events of the state stage.
	Flush()
}

// Factory opens a process. It runs on the new state stage, and must call Machine.GetFileSystem and
// Machine.GetMarkerFileSystem each time, because those of an earlier process no longer work.
type Factory func(loop platform.Loop, network platform.Network) (Process, error)

// ErrCrashed is matched by the errors of a file system or file whose process has ended.
var ErrCrashed = errors.New("simulated process has crashed")

// StartTime is the wall time of a machine without clock offset at virtual time 0.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Machine is a node's hardware and operating system. It runs at most one process.
type Machine struct {
	world *World
	id    platform.NodeID
	index int    // In world.machines.
	links []link // Outgoing, by the index of the destination.

	disk          *Disk
	markerDisk    *Disk
	bootID        string
	clockOffset   time.Duration
	isDiskStalled bool
	diskDelay     time.Duration
	logDelay      time.Duration
	// jobDuration is the sum of the arguments of ExtendJob in the present job.
	jobDuration time.Duration

	factory Factory
	process *process // Nil if none is running.
	// lifecycleCount changes with every start and stop, which cancels a pending Loop.Restart.
	lifecycleCount int
	startCount     int
	lastError      error
}

// GetMachine returns the machine of id. The first call creates it, with an empty disk and no process.
func (w *World) GetMachine(id platform.NodeID) *Machine {
	if m := w.machineByID[id]; m != nil {
		return m
	}
	m := &Machine{world: w, id: id, index: len(w.machines)}
	m.disk = NewDisk(w.random.Uint64())
	m.disk.digest = &w.digest
	m.disk.onCrash = m.handleCrash
	m.markerDisk = newVolatileDisk(m.disk)
	m.assignBootID()
	w.machines = append(w.machines, m)
	w.machineByID[id] = m
	return m
}

// ExtendJob delays the completion of the running job, and the next job of its queue. The job itself still runs in one instant.
func (m *Machine) ExtendJob(duration time.Duration) { m.jobDuration += duration }

// GetID returns the machine's node ID.
func (m *Machine) GetID() platform.NodeID { return m.id }

// GetDisk returns the disk, for injecting faults. Whatever invalidates its mounts also ends the process.
func (m *Machine) GetDisk() *Disk { return m.disk }

// GetFileSystem mounts the disk. The result works until the next crash, restart or power loss.
func (m *Machine) GetFileSystem() platform.FileSystem { return m.disk.Mount() }

// GetMarkerFileSystem is like GetFileSystem for a memory-backed file system that a power loss empties.
func (m *Machine) GetMarkerFileSystem() platform.FileSystem { return m.markerDisk.Mount() }

// GetBootID returns a string that changes with every power loss.
func (m *Machine) GetBootID() string { return m.bootID }

// SetClockOffset sets the difference between this machine's wall clock and the true time.
func (m *Machine) SetClockOffset(offset time.Duration) { m.clockOffset = offset }

// GetWallTime returns this machine's wall clock.
func (m *Machine) GetWallTime() time.Time { return StartTime.Add(m.world.now + m.clockOffset) }

// Start crashes the running process, if any, and runs factory at once. If factory fails, the machine
// stays without a process.
func (m *Machine) Start(factory Factory) error {
	if m.process != nil {
		m.Crash()
	}
	m.factory = factory
	m.lifecycleCount++
	m.startCount++
	p := newProcess(m)
	m.process = p
	var err error
	state := p.stages[platform.StageState]
	state.SetFlush(func() { p.handler.Flush() })
	state.handleEvent(func() {
		p.handler, err = factory(state, state)
		if err == nil && m.process != p {
			err = ErrCrashed
		}
		if err != nil {
			m.lastError = err
			m.Crash()
		}
	})
	return err
}

// Restart calls Start with the most recent factory.
func (m *Machine) Restart() error { return m.Start(m.factory) }

// IsRunning reports whether the machine has a process, which may be paused.
func (m *Machine) IsRunning() bool { return m.process != nil }

// GetProcess returns what the factory returned for the running process, or nil.
func (m *Machine) GetProcess() Process {
	if m.process == nil {
		return nil
	}
	return m.process.handler
}

// GetStartCount returns how often a factory has run.
func (m *Machine) GetStartCount() int { return m.startCount }

// GetLastError returns the most recent factory error or cause of a Loop.Restart.
func (m *Machine) GetLastError() error { return m.lastError }

// Crash kills the process. Unsynced writes, the marker file system and the boot ID stay.
// The machine has no process until Start or Restart.
func (m *Machine) Crash() { m.disk.Crash() }

// LosePower kills the process and reboots the machine; see Disk.LosePower.
// The machine has no process until Start or Restart.
func (m *Machine) LosePower() { m.disk.LosePower() }

// CrashAfter is Disk.CrashAfter. Operations on the marker file system count too.
func (m *Machine) CrashAfter(operationCount int) { m.disk.CrashAfter(operationCount) }

// LosePowerAfter is Disk.LosePowerAfter. Operations on the marker file system count too.
func (m *Machine) LosePowerAfter(operationCount int) { m.disk.LosePowerAfter(operationCount) }

// Pause suspends the process and its jobs. Time passes, and its events queue up until Resume.
func (m *Machine) Pause() {
	if m.process != nil {
		m.process.isPaused = true
	}
}

// Resume ends a pause.
func (m *Machine) Resume() {
	if m.process != nil {
		m.process.resumeCallbacks()
	}
}

// IsPaused reports whether the machine has a paused process.
func (m *Machine) IsPaused() bool { return m.process != nil && m.process.isPaused }

// SetDiskDelay adds delay to each job of every queue.
func (m *Machine) SetDiskDelay(delay time.Duration) { m.diskDelay = delay }

// SetLogDelay adds delay to each job of platform.QueueLog.
func (m *Machine) SetLogDelay(delay time.Duration) { m.logDelay = delay }

// SetDiskStalled stops or continues the jobs of all queues. File operations on the loop do not stall.
func (m *Machine) SetDiskStalled(isStalled bool) {
	m.isDiskStalled = isStalled
	if m.process != nil {
		for queue := range m.process.queues {
			m.process.scheduleJob(&m.process.queues[queue])
		}
	}
}

// GetStages returns the stages of the running process. A Factory may call it.
func (m *Machine) GetStages() (stages platform.Stages) {
	for id, running := range m.process.stages {
		stages[id] = running
	}
	return stages
}

// StallStage makes one stage of the current process handle no event for duration, as if a callback took that long.
func (m *Machine) StallStage(id platform.StageID, duration time.Duration) {
	if m.process != nil {
		m.process.stages[id].stallFor(duration)
	}
}

// Post is PostOn for the state stage.
func (m *Machine) Post(delay time.Duration, callback func()) {
	m.PostOn(platform.StageState, delay, callback)
}

// PostOn runs callback on a stage of the current process once delay has passed. The callback is dropped
// if there is no process or if that process ends first.
func (m *Machine) PostOn(id platform.StageID, delay time.Duration, callback func()) {
	if m.process != nil {
		m.process.stages[id].After(delay, callback)
	}
}

// Call is CallOn for the state stage.
func (m *Machine) Call(callback func()) bool { return m.CallOn(platform.StageState, callback) }

// CallOn runs callback on a stage at once and returns true, unless the process is missing or paused, or the stage is
// stalled. It must not be called from that stage.
func (m *Machine) CallOn(id platform.StageID, callback func()) bool {
	if m.process == nil || m.process.isPaused || m.process.stages[id].isStalled() {
		return false
	}
	m.process.stages[id].handleEvent(callback)
	return true
}

// handleCrash runs whenever the disk has invalidated its mounts.
func (m *Machine) handleCrash(isPowerLoss bool) {
	m.lifecycleCount++
	if m.process != nil {
		m.process.isStopped = true
		m.process = nil
		if !isPowerLoss {
			m.world.ReportUnreachable(m.id)
		}
	}
	if isPowerLoss {
		m.markerDisk.root = newDirectory()
		m.assignBootID()
	}
}

func (m *Machine) assignBootID() { m.bootID = fmt.Sprintf("%016x", m.world.random.Uint64()) }

// scheduleRestart ends the process and starts another after a delay, unless the test intervenes.
func (m *Machine) scheduleRestart() {
	m.Crash()
	expectedCount := m.lifecycleCount
	m.world.After(m.world.drawDelay(m.world.timing.MaxRestartDelay), func() {
		if m.lifecycleCount == expectedCount {
			_ = m.Restart() // GetLastError reports a failure.
		}
	})
}
