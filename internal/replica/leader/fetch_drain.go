package leader

import "time"

// beginDrain implements Leader.DrainFetches.
func (f *fetchScheduler) beginDrain(done func(isApplied bool)) {
	f.isDraining, f.handleDrained = true, done
	f.continueDrain()
}

func (f *fetchScheduler) continueDrain() {
	if f.handleDrained != nil && !f.hasClaims() {
		// Entries are applied in order, so this one follows every reply.
		f.proposals.reserveEntryWithCallback(0, f.handleDrained)
		f.handleDrained = nil
	}
}

// getLastClaimTime returns when this leader last had a claim, or zero.
func (f *fetchScheduler) getLastClaimTime() time.Duration {
	if f.hasClaims() {
		return f.loop.Now()
	}
	return f.lastClaimEndTime
}

func (f *fetchScheduler) hasClaims() bool { return f.claims.Len()+f.ownedClaimCount > 0 }
