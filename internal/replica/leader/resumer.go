package leader

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// resumptionsPerTick is the number of transactions, and of child starts, in one slice.
	resumptionsPerTick = 1024
	// maxResumptionDelay is how long a slice waits for room in wakeWindow, which may be full of work that cannot finish.
	maxResumptionDelay = time.Second
	// maxAdmittedChildStarts keeps the largest inputs below maxUnfinishedBytes.
	maxAdmittedChildStarts = 512
)

// inheritedWork is what a Leader copies from the state at the beginning of its term.
type inheritedWork struct {
	firstSlice stateview.BacklogSlice
	// startChecks and scheduledStarts hold sequences.
	startChecks, scheduledStarts []uint64
}

func copyInheritedWork(copier *stateview.Copier) inheritedWork {
	state := copier.GetState()
	return inheritedWork{
		copier.CopyBacklog(0, resumptionsPerTick), state.ListStartChecks(), state.ListScheduledStarts(),
	}
}

type resumerConfig struct {
	link stateLink
	// getBusyCount returns the number of transactions and starts that wait for the workers of any replica.
	getBusyCount func() int
	// getHeldFetchCount returns the number of fetches that wait for attestations.
	getHeldFetchCount func() int
	// getChildCapacity returns how many more child starts admission may get now.
	getChildCapacity func() int
	startSlice       func(*stateview.BacklogSlice)
	admitChildStarts func(checkSequences, scheduledSequences []uint64)
}

// resumer schedules the work that an earlier leader has left, or that a pause has withheld. It loads that work in
// slices, at the rate at which the workers finish it, so no event and no queue grows with the backlog. New child
// starts are paced with the inherited ones.
type resumer struct {
	resumerConfig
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

func newResumer(config resumerConfig) *resumer { return &resumer{resumerConfig: config} }

func (r *resumer) takeOverWork(work *inheritedWork, now time.Duration) {
	r.startChecks, r.scheduledStarts, r.lastSliceTime = work.startChecks, work.scheduledStarts, now
	r.lastStartTime = now
	r.admitStarts(now)
	r.scan = &resumptionScan{}
	r.handleSlice(r.scan, &work.firstSlice)
}

func (r *resumer) handleApplied(entry *enginepb.Entry) {
	isResume := func(change *enginepb.DeploymentChange) bool {
		return change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_RESUME
	}
	if slices.ContainsFunc(entry.DeploymentChanges, isResume) {
		r.scan = &resumptionScan{}
	}
}

func (r *resumer) handleTick(now time.Duration) {
	scan := r.scan
	if scan != nil && scan.isQuerying {
		return
	}
	limit := min(resumptionsPerTick, wakeWindow-r.getBusyCount()-r.getHeldFetchCount())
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
	queryState(r.link, func(copier *stateview.Copier) stateview.BacklogSlice {
		return copier.CopyBacklog(first, limit)
	}, func(slice stateview.BacklogSlice) { r.handleSlice(scan, &slice) })
}

func (r *resumer) handleSlice(scan *resumptionScan, slice *stateview.BacklogSlice) {
	scan.isQuerying, scan.nextNumber = false, slice.NextNumber
	if scan.fetchCount+scan.otherCount == 0 {
		scan.startTime = r.lastSliceTime
	}
	scan.fetchCount += len(slice.Fetches)
	scan.otherCount += len(slice.Runnable) + len(slice.Undecided)
	r.startSlice(slice)
	if slice.NextNumber == 0 && r.scan == scan {
		r.scan = nil
	}
}

// getStartGauge limits starts to half of wakeWindow once a scan of mostly fetches has lasted for backlogGracePeriod.
// They would otherwise keep that window full, which leaves the scan one slice per maxResumptionDelay. Inherited steps
// and decisions do not count, because those of one slow program would refuse the starts of all others. The value
// omits getHeldFetchCount, because the scan itself fills the window with those fetches.
func (r *resumer) getStartGauge(now time.Duration) gauge {
	g := gauge{name: "transactions ahead of inherited fetches", limit: wakeWindow / 2}
	if scan := r.scan; scan != nil && scan.fetchCount > scan.otherCount && now-scan.startTime >= backlogGracePeriod {
		g.value = r.getBusyCount()
	}
	return g
}

func (r *resumer) addChildStarts(checkSequences, scheduledSequences []uint64) {
	r.startChecks = append(r.startChecks, checkSequences...)
	r.scheduledStarts = append(r.scheduledStarts, scheduledSequences...)
}

func (r *resumer) getWaitingStartCount() int { return len(r.startChecks) + len(r.scheduledStarts) }

// admitStarts divides the capacity between the checks and the scheduled starts.
func (r *resumer) admitStarts(now time.Duration) {
	if r.getWaitingStartCount() == 0 {
		r.startChecks, r.scheduledStarts, r.lastStartTime = nil, nil, now
		return
	}
	limit := r.getChildCapacity()
	if limit <= 0 && now-r.lastStartTime >= maxResumptionDelay {
		limit = maxAdmittedChildStarts / 8
	} else if limit <= 0 {
		return
	}
	r.lastStartTime = now
	checkCount := min(len(r.startChecks), max(limit/2, limit-len(r.scheduledStarts)))
	startCount := min(limit-checkCount, len(r.scheduledStarts))
	r.admitChildStarts(r.startChecks[:checkCount], r.scheduledStarts[:startCount])
	r.startChecks, r.scheduledStarts = r.startChecks[checkCount:], r.scheduledStarts[startCount:]
}
