package fetches

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func (f *Scheduler) proposeClaim(job *Job) {
	job.queue.proposedClaimCount++
	f.claims.Push(job)
	claim := f.newClaims.New()
	claim.Transaction, claim.Operation, claim.Claimant = job.Transaction.Number, job.Operation, f.ensureLedger().claimant
	entry := f.Proposals.ReserveEntry(0)
	entry.FetchClaims = append(entry.FetchClaims, claim)
	f.Proposals.AddRow(job.Transaction.Number, job.Transaction.RowBytes)
}

// startClaimedFetches handles the claims of an applied entry. claimed lists those that Apply has granted, in order.
func (f *Scheduler) startClaimedFetches(claims []*enginepb.FetchClaim, claimed []stateview.FetchKey) {
	for _, claim := range claims {
		job, key := f.claims.Pop(), stateview.FetchKey{Transaction: claim.Transaction, Operation: claim.Operation}
		if key != job.GetKey() {
			panic(fmt.Sprintf("leader: the claim %+v is applied, expected %+v", key, job.GetKey()))
		}
		job.queue.proposedClaimCount--
		if len(claimed) == 0 || claimed[0] != key {
			f.ensureRetry(job)
			f.postponeJob(job)
			continue
		}
		claimed = claimed[1:]
		if job.IsClaimed {
			f.ownClaim(job)
		}
		job.queue.claimed.Push(job)
		endpoint := f.getEndpoint(job.queue.name)
		f.startClaimedJobs(job.queue, &endpoint)
	}
}

func (f *Scheduler) startClaimedJobs(queue *endpointQueue, endpoint *platform.Endpoint) {
	maxConcurrency := f.getLimits(endpoint).maxConcurrency
	for queue.claimed.Len() > 0 && (queue.countInFlight() < maxConcurrency || endpoint.Problem != "") {
		f.startFetch(queue.claimed.Pop(), endpoint)
	}
}

func (f *Scheduler) ownClaim(job *Job) {
	job.ownsClaim = true
	f.ownedClaimCount++
}

func (f *Scheduler) disownClaim(job *Job) {
	if job.ownsClaim {
		job.ownsClaim = false
		f.ownedClaimCount--
	}
}

// PauseClaims starts no request with effects until ResumeClaims. done gets true once the result of every claimed attempt
// is in the log, so that processes may stop.
func (f *Scheduler) PauseClaims(done func(isApplied bool)) {
	f.isClaimingPaused, f.pauseCallbacks = true, append(f.pauseCallbacks, done)
	f.completePause()
}

// ResumeClaims ends PauseClaims.
func (f *Scheduler) ResumeClaims() { f.isClaimingPaused = false }

func (f *Scheduler) completePause() {
	if f.claims.Len()+f.ownedClaimCount > 0 {
		return
	}
	for _, done := range f.pauseCallbacks {
		// Entries are applied in order, so this one follows every reply.
		f.Proposals.ReserveEntryWithCallback(0, done)
	}
	f.pauseCallbacks = nil
}
