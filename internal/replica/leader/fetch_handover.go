package leader

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// A node finishes its attempts after its term has ended. A later leader that finds a claim asks that node for the result,
// and logs it like one of its own. The attempt is lost only if the node has restarted or stays silent.
const (
	attemptQueryInterval = 50 * time.Millisecond
	// minClaimantTimeout is the silence after which an attempt counts as lost. If no retry can replace the attempt, the
	// leader waits for the endpoint's timeout.
	minClaimantTimeout = 500 * time.Millisecond
	// maxAttemptQueries bounds the size of the answer to one round of queries.
	maxAttemptQueries = 128
)

var lostWithLeader = platform.FetchResult{
	Status: platform.FetchLost, Detail: "the leader changed while the request may have been in flight",
}

// inheritedClaims holds the jobs whose attempts one earlier leader has claimed, in the order of their next queries.
type inheritedClaims struct {
	jobs []*fetchJob
	// lastContactTime is that of the node's last report, or of the last job's arrival.
	lastContactTime, nextQueryTime time.Duration
}

func (f *fetchScheduler) inheritClaim(job *fetchJob) {
	f.ownClaim(job)
	claims := &f.inherited[getClaimantSlot(job.Claimant)]
	claims.jobs, claims.lastContactTime, job.awaitsReport = append(claims.jobs, job), f.loop.Now(), true
}

// getClaimantSlots returns a bit for each node whose reports this leader waits for.
func (f *fetchScheduler) getClaimantSlots() (slots uint32) {
	for slot := range f.inherited {
		if len(f.inherited[slot].jobs) > 0 {
			slots |= 1 << slot
		}
	}
	return slots
}

func (f *fetchScheduler) queryClaimants() {
	for slot := range f.inherited {
		if claims := &f.inherited[slot]; len(claims.jobs) > 0 && f.loop.Now() >= claims.nextQueryTime {
			claims.nextQueryTime = f.loop.Now() + attemptQueryInterval
			f.expireClaims(claims)
			f.queryClaimant(slot, claims)
		}
	}
}

func (f *fetchScheduler) expireClaims(claims *inheritedClaims) {
	silence := f.loop.Now() - claims.lastContactTime
	claims.jobs = slices.DeleteFunc(claims.jobs, func(job *fetchJob) bool {
		if job.awaitsReport && (job.isOperationEnded || silence >= minClaimantTimeout) {
			if endpoint := f.getEndpoint(job.queue.name); job.isOperationEnded || endpoint.Idempotent || silence >= endpoint.Timeout {
				f.completeInheritedAttempt(job, lostWithLeader)
			}
		}
		return !job.awaitsReport
	})
}

func (f *fetchScheduler) queryClaimant(slot int, claims *inheritedClaims) {
	queried := claims.jobs[:min(len(claims.jobs), maxAttemptQueries)]
	claims.jobs = append(claims.jobs[len(queried):], queried...)
	frame := &peerpb.Frame{}
	for _, job := range queried {
		attempt := &peerpb.AttemptReference{
			Transaction: job.Transaction.Number, Operation: job.Operation, Claimant: job.Claimant, ClaimCount: job.ClaimCount,
		}
		if slot == f.self.Slot {
			f.receiveReport(f.archive.reportAttempt(attempt))
		} else {
			frame.AttemptQueries = append(frame.AttemptQueries, attempt)
		}
	}
	if len(frame.AttemptQueries) > 0 {
		f.sendFrame(platform.NodeID{Group: f.self.Group, Slot: slot}, frame)
	}
}

func (f *fetchScheduler) receiveReport(report *peerpb.AttemptReport) {
	job := f.findJob(getFetchKey(report.Attempt))
	if job == nil || !job.awaitsReport || job.Claimant != report.Attempt.Claimant || job.ClaimCount != report.Attempt.ClaimCount {
		return
	}
	f.inherited[getClaimantSlot(job.Claimant)].lastContactTime = f.loop.Now()
	if !report.IsInFlight {
		f.completeInheritedAttempt(job, convertReport(report))
	}
}

func (f *fetchScheduler) completeInheritedAttempt(job *fetchJob, result platform.FetchResult) {
	job.awaitsReport = false
	f.handleResult(job, result, "")
}
