package replica

// Apply must follow the misread of a leader of the release of format version 3, which may have been acknowledged. While
// such a node leads, this replica attests the committed values instead, so that the mismatch aborts the transaction.
//
// It does so only before the transaction's first request to an endpoint. An abort leaves the value unreadable for that
// leader, so every retry would repeat the request.

import (
	"iter"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func (r *Replica) followsLeaderWithLostValues() bool {
	if !r.machine.state.HasLostMapValues() {
		return false
	}
	leaderSlot := r.consensus.GetStatus().LeaderSlot
	if leaderSlot == platform.NoSlot {
		return false
	}
	status := r.statuses.getStatus(leaderSlot)
	return status != nil && status.MaxFormatVersion < formatversion.Version4
}

// revertMisreads changes t.Record unless t may have issued more than maxFetchCount fetches.
func (r *Replica) revertMisreads(t *stateview.Transaction, maxFetchCount int) {
	state := r.machine.state
	if open := state.FindTransaction(t.Number); open != nil && open.CountPossibleFetches() <= maxFetchCount {
		t.Record = state.RevertMisreads(t.Number, t.Record)
	}
}

// revertMisreadsOfOldLeader prepares the replays of ended programs.
func (r *Replica) revertMisreadsOfOldLeader(replays iter.Seq2[int, stateview.Transaction]) iter.Seq2[int, stateview.Transaction] {
	if !r.followsLeaderWithLostValues() {
		return replays
	}
	return func(yield func(int, stateview.Transaction) bool) {
		for position, t := range replays {
			r.revertMisreads(&t, 0)
			if !yield(position, t) {
				return
			}
		}
	}
}

// revertMisreadsBeforeFetch prepares the replay of fetch.
func (r *Replica) revertMisreadsBeforeFetch(fetch stateview.Fetch) stateview.Fetch {
	if !fetch.IsClaimed && r.followsLeaderWithLostValues() {
		r.revertMisreads(&fetch.Transaction, 1)
	}
	return fetch
}
