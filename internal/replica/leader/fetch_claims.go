package leader

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func (f *fetchScheduler) proposeClaim(job *fetchJob) {
	if f.isDraining {
		f.endJob(job) // The next leader claims it.
		return
	}
	job.queue.proposedClaimCount++
	f.claims.Push(job)
	claim := f.newClaims.New()
	claim.Transaction, claim.Operation = job.Transaction.Number, job.Operation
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
			f.endJob(job)
			continue
		}
		job.ownsClaim, claimed = job.IsClaimed, claimed[1:]
		if job.ownsClaim {
			f.ownedClaimCount++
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

func (f *fetchScheduler) disownClaim(job *fetchJob) {
	if job.ownsClaim {
		job.ownsClaim = false
		f.ownedClaimCount--
		f.lastClaimEndTime = f.loop.Now()
	}
}
