package leader

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// firstSliceLength is the number of transactions that a new Leader copies at once.
const firstSliceLength = 1024

// resumer finds the work that an earlier leader has left, or that a pause has withheld. It loads one transaction for
// each slot that the scheduler grants, so no event and no queue grows with the backlog.
type resumer struct {
	link       term.StateLink
	startSlice func(*stateview.BacklogSlice)
	slots      *scheduler.Allowance
	// scan is nil unless transactions may wait for the leader without its knowledge.
	scan *resumptionScan
}

type resumptionScan struct {
	nextNumber uint64
	isQuerying bool
}

// restartScan looks for work in all open transactions.
func (r *resumer) restartScan() { r.scan = &resumptionScan{} }

func (r *resumer) handleApplied(entry *enginepb.Entry) {
	isResume := func(change *enginepb.DeploymentChange) bool {
		return change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_RESUME
	}
	if slices.ContainsFunc(entry.DeploymentChanges, isResume) {
		r.restartScan()
	}
}

func (r *resumer) flushQueries() {
	scan := r.scan
	if scan == nil || scan.isQuerying || r.slots.GetGrantedCount() == 0 {
		return
	}
	scan.isQuerying = true
	first, limit := scan.nextNumber, r.slots.TakeSlots()
	term.QueryState(r.link, func(copier *stateview.Copier) stateview.BacklogSlice {
		return copier.CopyBacklog(first, limit)
	}, func(slice stateview.BacklogSlice) {
		r.slots.ReleaseSlots(limit)
		r.handleSlice(scan, &slice)
	})
}

func (r *resumer) handleSlice(scan *resumptionScan, slice *stateview.BacklogSlice) {
	scan.isQuerying, scan.nextNumber = false, slice.NextNumber
	r.startSlice(slice)
	if slice.NextNumber == 0 && r.scan == scan {
		r.scan = nil
	}
}
