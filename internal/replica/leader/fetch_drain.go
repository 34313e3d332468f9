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

// drainFetches implements Leader.DrainFetches.
func (f *fetchScheduler) drainFetches() (isDrained bool) {
	if f.drain <= drainAwaitingReplies {
		f.drain = drainAwaitingReplies
		if !f.hasClaims() {
			f.drain = drainAwaitingLog
			// Entries are applied in order, so this one follows every reply.
			f.proposals.reserveEntryWithCallback(0, func(bool) { f.drain = drainFinished })
		}
	}
	return f.drain == drainFinished
}

func (f *fetchScheduler) hasClaimedFetchWithin(period time.Duration) bool {
	return f.hasClaims() || (f.lastClaimEndTime != 0 && f.loop.Now()-f.lastClaimEndTime < period)
}

func (f *fetchScheduler) hasClaims() bool { return f.claims.Len()+f.ownedClaimCount > 0 }
