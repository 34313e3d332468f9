package leader

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// claimWindow sizes the number of claims that an endpoint may have beyond its free slots, so that a slot does not
// stay empty for the log round of a claim. By Little's law, that is the number of attempts that end in such a round.
// It is no larger, because a change of leader gives every claimed request an unknown outcome.
type claimWindow struct {
	// These are moving averages, or zero before the first sample.
	claimDuration, attemptDuration time.Duration
}

func (w *claimWindow) recordClaim(duration time.Duration) { updateAverage(&w.claimDuration, duration) }
func (w *claimWindow) recordAttempt(duration time.Duration) {
	updateAverage(&w.attemptDuration, duration)
}

func updateAverage(average *time.Duration, sample time.Duration) {
	const sampleCount = 8
	*average = ((sampleCount-1)*cmp.Or(*average, sample) + sample) / sampleCount
}

// getSize returns at most endpoint.MaxConcurrency.
func (w *claimWindow) getSize(endpoint *platform.Endpoint) int {
	if endpoint.Idempotent || w.attemptDuration == 0 {
		return 0
	}
	return int(float64(endpoint.MaxConcurrency) * min(1, float64(w.claimDuration)/float64(w.attemptDuration)))
}

// proposedClaim is a claim that is not yet applied.
type proposedClaim struct {
	job         *fetchJob
	proposeTime time.Duration
}

func (f *fetchScheduler) proposeClaim(job *fetchJob) {
	if f.isDraining {
		f.endJob(job) // The next leader claims it.
		return
	}
	job.queue.proposedClaimCount++
	f.claims.Push(proposedClaim{job, f.loop.Now()})
	claim := f.newClaims.New()
	claim.Transaction, claim.Operation = job.Transaction.Number, job.Operation
	entry := f.proposals.reserveEntry(0)
	entry.FetchClaims = append(entry.FetchClaims, claim)
}

// startClaimedFetches handles the claims of an applied entry. claimed lists those that Apply has granted, in order.
func (f *fetchScheduler) startClaimedFetches(claims []*enginepb.FetchClaim, claimed []stateview.FetchKey) {
	for _, claim := range claims {
		proposed := f.claims.Pop()
		job, key := proposed.job, stateview.FetchKey{Transaction: claim.Transaction, Operation: claim.Operation}
		if key != job.GetKey() {
			panic(fmt.Sprintf("leader: the claim %+v is applied, expected %+v", key, job.GetKey()))
		}
		job.queue.proposedClaimCount--
		job.queue.claimWindow.recordClaim(f.loop.Now() - proposed.proposeTime)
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
