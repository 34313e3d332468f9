package leader

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// resumptionsPerTick is the number of transactions that one tick visits after a pause.
const resumptionsPerTick = 1024

// resumer schedules the steps that a pause has withheld. It is paced like a mass wake-up.
type resumer struct {
	link                    stateLink
	steps                   *stepScheduler
	getBusyTransactionCount func() int
	// scan is nil unless transactions may be runnable without a scheduled step.
	scan *resumptionScan
}

type resumptionScan struct {
	nextNumber uint64
	isQuerying bool
}

func newResumer(link stateLink, steps *stepScheduler, getBusyTransactionCount func() int) *resumer {
	return &resumer{link: link, steps: steps, getBusyTransactionCount: getBusyTransactionCount}
}

func (r *resumer) handleApplied(entry *enginepb.Entry) {
	isResume := func(change *enginepb.DeploymentChange) bool {
		return change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_RESUME
	}
	if entry.Resumption != nil || slices.ContainsFunc(entry.DeploymentChanges, isResume) {
		r.scan = &resumptionScan{}
	}
}

func (r *resumer) handleTick() {
	scan := r.scan
	if scan == nil || scan.isQuerying {
		return
	}
	scan.isQuerying = true
	first, limit := scan.nextNumber, min(resumptionsPerTick, max(minWakeItems, wakeWindow-r.getBusyTransactionCount()))
	queryState(r.link, func(copier *stateview.Copier) []uint64 {
		return copier.GetState().ListTransactionWork(first, limit)
	}, func(numbers []uint64) {
		scan.isQuerying = false
		for _, number := range numbers {
			r.steps.deferStep(number)
			scan.nextNumber = number + 1
		}
		if len(numbers) < limit && r.scan == scan {
			r.scan = nil
		}
	})
}
