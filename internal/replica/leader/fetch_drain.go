package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

const (
	// maxIdempotentDrain bounds the delay that one slow idempotent request causes for all other requests.
	// maxDrainWithTimeouts replaces it while one of those has a timeout.
	maxIdempotentDrain   = time.Second
	maxDrainWithTimeouts = 250 * time.Millisecond
	// maxIdempotentPause ends the pause if no change of leader has followed the drain.
	maxIdempotentPause = 3 * time.Second
	// maxReleasesPerTick keeps the backlog of an unavailable endpoint from delaying the handover.
	maxReleasesPerTick = 1000
)

// idempotentDrain follows the replies to claimed requests, from format version 4. A later leader must assume that a
// request with a FirstSendTime was processed, and would report its rejection as an unknown outcome. So this leader
// pauses idempotent requests, finishes those in flight, and releases the claims of the others.
type idempotentDrain struct {
	startTime time.Duration
	// hasAllJobs is set once the entries without RequiresFetchClaims are applied.
	hasAllJobs bool
}

// PauseClaims is like DrainFetches, but lasts only until ResumeClaims. done gets true once the reply to every claimed
// request is in the log.
func (l *Leader) PauseClaims(done func(isApplied bool)) {
	callScheduler(l, func(s *scheduler, answer func(bool)) {
		s.fetches.isClaimingPaused = true
		s.fetches.awaitClaims(answer)
	}, done)
}

// ResumeClaims ends PauseClaims.
func (l *Leader) ResumeClaims() {
	l.postToScheduler(func(s *scheduler) {
		s.fetches.isClaimingPaused = false
		if !s.fetches.isDraining {
			s.fetches.idempotentDrain = nil
		}
	})
}

// beginDrain implements Leader.DrainFetches.
func (f *fetchScheduler) beginDrain(done func(isApplied bool)) {
	f.isDraining = true
	f.awaitClaims(done)
}

func (f *fetchScheduler) awaitClaims(done func(isApplied bool)) {
	if !f.pausesIdempotentRequests() {
		f.idempotentDrain = nil
	}
	f.drainCallbacks = append(f.drainCallbacks, done)
	f.continueDrain()
}

func (f *fetchScheduler) continueDrain() {
	if len(f.drainCallbacks) == 0 || f.hasClaims() || !f.drainIdempotentRequests() {
		return
	}
	for _, done := range f.drainCallbacks {
		// Entries are applied in order, so this one follows every reply.
		f.proposals.reserveEntryWithCallback(0, done)
	}
	f.drainCallbacks = nil
}

// drainIdempotentRequests reports whether the idempotentDrain has ended. No claim may be queued or exclusive.
func (f *fetchScheduler) drainIdempotentRequests() (hasEnded bool) {
	if !f.state.HasVersion4 || !f.isDraining && !f.isClaimingPaused {
		return true
	}
	if f.idempotentDrain == nil {
		drain := &idempotentDrain{startTime: f.loop.Now()}
		f.idempotentDrain = drain
		f.proposals.reserveEntryWithCallback(0, func(bool) { drain.hasAllJobs = true })
	}
	hasEnded, timeout, releaseCount := f.idempotentDrain.hasAllJobs, maxIdempotentDrain, 0
	f.jobs.ForEach(func(job *fetchJob) {
		switch {
		case job.hasEnded || job.mayBeProcessed():
		case job.attempt != nil || job.unconfirmedStatus != 0:
			hasEnded = false
		default:
			if job.HasTimeout {
				timeout = maxDrainWithTimeouts
			}
			if job.FirstSendTime != 0 && !job.isReleasePending && releaseCount < maxReleasesPerTick {
				releaseCount++
				f.proposeRelease(job)
			}
		}
	})
	return hasEnded && releaseCount < maxReleasesPerTick || f.loop.Now()-f.idempotentDrain.startTime >= timeout
}

// mayBeProcessed does not cover an attempt in flight, or one with an unconfirmedStatus.
func (j *fetchJob) mayBeProcessed() bool {
	return j.firstSendTime != 0 || j.SourceSendTime != 0 || j.hasUnknownHistory || j.IsClaimed
}

func (f *fetchScheduler) proposeRelease(job *fetchJob) {
	job.isReleasePending = true
	update := &enginepb.FetchUpdate{Transaction: job.Transaction.Number, Operation: job.Operation, ReleasesClaim: true}
	entry := f.proposals.reserveEntryWithCallback(update.SizeVT(), func(isApplied bool) { job.isReleasePending = !isApplied })
	entry.FetchUpdates = append(entry.FetchUpdates, update)
}

func (f *fetchScheduler) pausesIdempotentRequests() bool {
	return f.idempotentDrain != nil && f.loop.Now()-f.idempotentDrain.startTime < maxIdempotentPause
}

// isPausedByDrain reports whether job may be neither claimed nor sent.
func (f *fetchScheduler) isPausedByDrain(job *fetchJob) bool {
	return job.isReleasePending || f.pausesIdempotentRequests() && !job.mayBeProcessed() && job.unconfirmedStatus == 0
}

// getLastClaimTime returns when this leader last had a claim, or zero.
func (f *fetchScheduler) getLastClaimTime() time.Duration {
	if f.hasClaims() {
		return f.loop.Now()
	}
	return f.lastClaimEndTime
}

func (f *fetchScheduler) hasClaims() bool { return f.claims.Len()+f.ownedClaimCount > 0 }
