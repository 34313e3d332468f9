package scheduler

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// resumptionsPerTick is the number of transactions, and of child starts, in one slice.
	resumptionsPerTick = 1024
	// maxResumptionDelay is how long a slice waits for room in WakeWindow, which may be full of work that cannot finish.
	maxResumptionDelay = time.Second
	// MaxAdmittedChildStarts keeps the largest inputs below maxUnfinishedBytes.
	MaxAdmittedChildStarts = 512
)

// InheritedWork is what a Leader copies from the state at the beginning of its term.
type InheritedWork struct {
	firstSlice stateview.BacklogSlice
	// startChecks and scheduledStarts hold sequences.
	startChecks, scheduledStarts []uint64
}

func CopyInheritedWork(copier *stateview.Copier) InheritedWork {
	state := copier.GetState()
	return InheritedWork{
		copier.CopyBacklog(0, resumptionsPerTick), state.ListStartChecks(), state.ListScheduledStarts(),
	}
}

type ResumerConfig struct {
	Link term.StateLink
	// GetBusyCount returns the number of transactions and starts that wait for the workers of any replica.
	GetBusyCount func() int
	// GetHeldFetchCount returns the number of fetches that wait for attestations.
	GetHeldFetchCount func() int
	// GetChildCapacity returns how many more child starts admission may get now.
	GetChildCapacity func() int
	StartSlice       func(*stateview.BacklogSlice)
	AdmitChildStarts func(checkSequences, scheduledSequences []uint64)
}

// Resumer schedules the work that an earlier leader has left, or that a pause has withheld. It loads that work in
// slices, at the rate at which the workers finish it, so no event and no queue grows with the backlog. New child
// starts are paced with the inherited ones.
type Resumer struct {
	ResumerConfig
	// scan is nil unless transactions may wait for the leader without its knowledge.
	scan *resumptionScan
	// startChecks and scheduledStarts hold the sequences that are not yet admitted.
	startChecks, scheduledStarts []uint64
	lastSliceTime                time.Duration
	// lastStartTime is when a child start was last admitted, or none was waiting.
	lastStartTime time.Duration
}

type resumptionScan struct {
	nextNumber uint64
	isQuerying bool
	// fetchCount and otherCount cover the work in all slices so far. startTime is that of the first with any.
	fetchCount, otherCount int
	startTime              time.Duration
}

func NewResumer(config ResumerConfig) *Resumer { return &Resumer{ResumerConfig: config} }

func (r *Resumer) TakeOverWork(work *InheritedWork, now time.Duration) {
	r.startChecks, r.scheduledStarts, r.lastSliceTime = work.startChecks, work.scheduledStarts, now
	r.lastStartTime = now
	r.AdmitStarts(now)
	r.scan = &resumptionScan{}
	r.handleSlice(r.scan, &work.firstSlice)
}

func (r *Resumer) HandleApplied(entry *enginepb.Entry) {
	isResume := func(change *enginepb.DeploymentChange) bool {
		return change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_RESUME
	}
	if slices.ContainsFunc(entry.DeploymentChanges, isResume) {
		r.scan = &resumptionScan{}
	}
}

// RestartScan looks for work in all open transactions.
func (r *Resumer) RestartScan() { r.scan = &resumptionScan{} }

func (r *Resumer) HandleTick(now time.Duration) {
	scan := r.scan
	if scan != nil && scan.isQuerying {
		return
	}
	limit := min(resumptionsPerTick, WakeWindow-r.GetBusyCount()-r.GetHeldFetchCount())
	if now-r.lastSliceTime >= maxResumptionDelay {
		limit = resumptionsPerTick
	} else if limit <= 0 {
		return
	}
	r.lastSliceTime = now
	if scan == nil {
		return
	}
	scan.isQuerying = true
	first := scan.nextNumber
	term.QueryState(r.Link, func(copier *stateview.Copier) stateview.BacklogSlice {
		return copier.CopyBacklog(first, limit)
	}, func(slice stateview.BacklogSlice) { r.handleSlice(scan, &slice) })
}

func (r *Resumer) handleSlice(scan *resumptionScan, slice *stateview.BacklogSlice) {
	scan.isQuerying, scan.nextNumber = false, slice.NextNumber
	if scan.fetchCount+scan.otherCount == 0 {
		scan.startTime = r.lastSliceTime
	}
	scan.fetchCount += len(slice.Fetches)
	scan.otherCount += len(slice.Runnable) + len(slice.Undecided)
	r.StartSlice(slice)
	if slice.NextNumber == 0 && r.scan == scan {
		r.scan = nil
	}
}

// GetStartGauge limits starts to half of WakeWindow once a scan of mostly fetches has lasted for backlogGracePeriod.
// They would otherwise keep that window full, which leaves the scan one slice per maxResumptionDelay. Inherited steps
// and decisions do not count, because those of one slow program would refuse the starts of all others. The value
// omits GetHeldFetchCount, because the scan itself fills the window with those fetches.
func (r *Resumer) GetStartGauge(now time.Duration) (value, limit int) {
	if scan := r.scan; scan != nil && scan.fetchCount > scan.otherCount && now-scan.startTime >= backlogGracePeriod {
		value = r.GetBusyCount()
	}
	return value, WakeWindow / 2
}

func (r *Resumer) AddChildStarts(checkSequences, scheduledSequences []uint64) {
	r.startChecks = append(r.startChecks, checkSequences...)
	r.scheduledStarts = append(r.scheduledStarts, scheduledSequences...)
}

func (r *Resumer) GetWaitingStartCount() int { return len(r.startChecks) + len(r.scheduledStarts) }

// AdmitStarts divides the capacity between the checks and the scheduled starts.
func (r *Resumer) AdmitStarts(now time.Duration) {
	if r.GetWaitingStartCount() == 0 {
		r.startChecks, r.scheduledStarts, r.lastStartTime = nil, nil, now
		return
	}
	limit := r.GetChildCapacity()
	if limit <= 0 && now-r.lastStartTime >= maxResumptionDelay {
		limit = MaxAdmittedChildStarts / 8
	} else if limit <= 0 {
		return
	}
	r.lastStartTime = now
	checkCount := min(len(r.startChecks), max(limit/2, limit-len(r.scheduledStarts)))
	startCount := min(limit-checkCount, len(r.scheduledStarts))
	r.AdmitChildStarts(r.startChecks[:checkCount], r.scheduledStarts[:startCount])
	r.startChecks, r.scheduledStarts = r.startChecks[checkCount:], r.scheduledStarts[startCount:]
}
