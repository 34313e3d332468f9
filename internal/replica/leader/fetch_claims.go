package leader

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func (f *fetchScheduler) proposeClaim(job *fetchJob) {
	job.queue.proposedClaimCount++
	f.claims.Push(job)
	claim := f.newClaims.New()
	claim.Transaction, claim.Operation, claim.Claimant = job.Transaction.Number, job.Operation, f.ensureLedger().claimant
	entry := f.proposals.reserveEntry(0)
	entry.FetchClaims = append(entry.FetchClaims, claim)
}

// startClaimedFetches handles the claims of an applied entry. claimed lists those that Apply has granted, in order.
func (f *fetchScheduler) startClaimedFetches(claims []*enginepb.FetchClaim, claimed []stateview.FetchKey) {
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

func (f *fetchScheduler) startClaimedJobs(queue *endpointQueue, endpoint *platform.Endpoint) {
	for queue.claimed.Len() > 0 && (queue.usedSlotCount < endpoint.MaxConcurrency || endpoint.Problem != "") {
		f.startFetch(queue.claimed.Pop(), endpoint)
	}
}

func (f *fetchScheduler) ownClaim(job *fetchJob) {
	job.ownsClaim = true
	f.ownedClaimCount++
}

func (f *fetchScheduler) disownClaim(job *fetchJob) {
	if job.ownsClaim {
		job.ownsClaim = false
		f.ownedClaimCount--
	}
}

// PauseClaims starts no request with effects until ResumeClaims. done gets true once the result of every claimed attempt
// is in the log, so that processes may stop.
func (l *Leader) PauseClaims(done func(isApplied bool)) {
	callScheduler(l, func(s *scheduler, answer func(bool)) {
		s.fetches.isClaimingPaused, s.fetches.pauseCallbacks = true, append(s.fetches.pauseCallbacks, answer)
		s.fetches.completePause()
	}, done)
}

// ResumeClaims ends PauseClaims.
func (l *Leader) ResumeClaims() {
	l.postToScheduler(func(s *scheduler) { s.fetches.isClaimingPaused = false })
}

func (f *fetchScheduler) completePause() {
	if f.claims.Len()+f.ownedClaimCount > 0 {
		return
	}
	for _, done := range f.pauseCallbacks {
		// Entries are applied in order, so this one follows every reply.
		f.proposals.reserveEntryWithCallback(0, done)
	}
	f.pauseCallbacks = nil
}
