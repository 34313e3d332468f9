package counter

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/intents"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A home with an intent may have reported a commit that has not arrived. No outcome need follow, so a request that such a commit
// would change sends a barrier at once.

// awaitedHome is a counter whose waiters are resumed when home has answered a barrier or raised its floor. key is that of its
// address in State.awaitedAddresses.
type awaitedHome struct{ home, key uint64 }

// awaitsRemoteCommits reports whether a commit of another group on a may have been decided before the clock passed timestamp, and
// has not arrived. It then arranges a call of ResumeBlockedWaiters.
func (s *State) awaitsRemoteCommits(a *accounts.Account, timestamp int64) bool {
	awaitsIntent := false
	for home := range s.intents.VisitHomes(a.Address) {
		if !s.exchange.MayCommitBy(home, timestamp) {
			continue
		}
		s.exchange.SendBarrier(home)
		if !awaitsIntent {
			key := hashAddressUniquely(a.Address) + uint64(home)
			s.awaitedHomes.Insert(awaitedHome{uint64(home), key})
			s.awaitedAddresses.Put(key, a.Address)
		}
		awaitsIntent = true
	}
	_, awaitsPrepare := a.FindBlockingPrepare(timestamp, s.exchange.MayCommitBy)
	return awaitsIntent || awaitsPrepare
}

// ListAwaitedHomes returns the homes with an intent for which a request with blockingTimestamp on address waits.
func (s *State) ListAwaitedHomes(address []byte, blockingTimestamp int64) (homes []uint32) {
	for home := range s.intents.VisitHomes(address) {
		if s.exchange.MayCommitBy(home, blockingTimestamp) {
			homes = append(homes, uint32(home))
		}
	}
	return homes
}

// ResumeIntentWaiters is called when home has answered a barrier or raised its floor.
func (s *State) ResumeIntentWaiters(home int) {
	var addresses [][]byte
	for s.awaitedHomes.HasKey(uint64(home)) {
		row, _ := s.awaitedHomes.SeekKey(uint64(home), 0)
		address, _ := s.awaitedAddresses.Get(row.key)
		addresses = append(addresses, bytes.Clone(address))
		s.awaitedHomes.Delete(row)
		s.awaitedAddresses.Delete(row.key)
	}
	for _, address := range addresses {
		s.ResumeBlockedWaiters(tasks.NewContinuation(tasks.BlockedWaiters, address))
	}
}

// isAwaitingIntent reports whether ResumeIntentWaiters for any home would visit address.
func (s *State) isAwaitingIntent(address []byte) bool {
	addressKey := hashAddressUniquely(address)
	for home := range uint64(s.GroupCount) {
		if s.awaitedHomes.Contains(awaitedHome{home, addressKey + home}) {
			return true
		}
	}
	return false
}

// AwaitsIntentEnd is called if checkEffects has passed. It reports whether a credit among effects would take the room that the
// intents on its counter need, and then arranges a timers.OverflowCheck.
func (s *State) AwaitsIntentEnd(p *holds.Participation, effects []progress.Effect) (isWaiting bool) {
	for i := range effects {
		if e := &effects[i]; e.Kind == progress.EffectAdd && e.Delta > 0 {
			if a := s.accounts.GetAccount(e.Address); e.Delta >= intents.CounterLimit-a.Amount-a.PreparedCredit && s.awaitIntentEnd(p, a) {
				isWaiting = true
			}
		}
	}
	return isWaiting
}

// awaitIntentEnd reports whether a has an intent. It then stops their renewal, and repeats the check of p after a barrier.
func (s *State) awaitIntentEnd(p *holds.Participation, a *accounts.Account) bool {
	for home := range s.intents.VisitHomes(a.Address) {
		s.intents.SuspendGrants(a.Address)
		s.exchange.AwaitBarrier(home, s.Root.Clock, timers.OverflowCheck, 0, p.GetReference())
		return true
	}
	return false
}
