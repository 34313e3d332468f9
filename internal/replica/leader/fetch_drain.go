package leader

import "time"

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
	l.postToScheduler(func(s *scheduler) { s.fetches.isClaimingPaused = false })
}

// beginDrain implements Leader.DrainFetches.
func (f *fetchScheduler) beginDrain(done func(isApplied bool)) {
	f.isDraining = true
	f.awaitClaims(done)
}

func (f *fetchScheduler) awaitClaims(done func(isApplied bool)) {
	f.drainCallbacks = append(f.drainCallbacks, done)
	f.continueDrain()
}

func (f *fetchScheduler) continueDrain() {
	if f.hasClaims() {
		return
	}
	for _, done := range f.drainCallbacks {
		// Entries are applied in order, so this one follows every reply.
		f.proposals.reserveEntryWithCallback(0, done)
	}
	f.drainCallbacks = nil
}

// getLastClaimTime returns when this leader last had a claim, or zero.
func (f *fetchScheduler) getLastClaimTime() time.Duration {
	if f.hasClaims() {
		return f.loop.Now()
	}
	return f.lastClaimEndTime
}

func (f *fetchScheduler) hasClaims() bool { return f.claims.Len()+f.ownedClaimCount > 0 }
