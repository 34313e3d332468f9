package leader

import "time"

// drainState is the progress of DrainFetches.
type drainState uint8

const (
	drainNotStarted drainState = iota
	drainAwaitingReplies
	drainAwaitingLog
	drainFinished
)

// DrainFetches stops claiming requests for the rest of the term, which the caller must end. It reports whether the
// reply to every claimed request is in the log, so that the next leader records no OUTCOME_UNKNOWN. Call it
// repeatedly.
func (l *Leader) DrainFetches() (isDrained bool) {
	f := &l.fetches
	if f.drain <= drainAwaitingReplies {
		f.drain = drainAwaitingReplies
		if !f.hasClaims() {
			f.drain = drainAwaitingLog
			// Entries are applied in order, so this one follows every reply.
			l.proposer.reserveWithCallback(func(bool) { f.drain = drainFinished })
		}
	}
	return f.drain == drainFinished
}

// HasClaimedFetchWithin reports whether a request to an endpoint that is not idempotent is in progress, or has
// ended less than period ago.
func (l *Leader) HasClaimedFetchWithin(period time.Duration) bool {
	f := &l.fetches
	return f.hasClaims() || (f.lastClaimEndTime != 0 && l.Loop.Now()-f.lastClaimEndTime < period)
}

func (f *fetchScheduler) hasClaims() bool { return f.claims.Len()+f.ownedClaimCount > 0 }
