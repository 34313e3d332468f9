package admission

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// A shard can move while one of its writes is in admission. A look-up proves that an ID is new only if this group has served the
// shard from then until the write is applied.

// shardTracker follows the shard map from entry to entry.
type shardTracker struct {
	// previous is the state before the entry that is being acknowledged, and otherwise the present one.
	previous stateview.Summary
	// moveEpochs has, for each shard, the first epoch after its last move in this term.
	moveEpochs [keyspace.ShardCount]uint64
}

func (t *shardTracker) followState(state *stateview.Summary) {
	if before, after := t.previous.ShardMap, state.ShardMap; before != after {
		// This group votes in a later entry than it learns of a move, so one entry cannot undo a move.
		for shard := range keyspace.ShardCount {
			if before.GetGroup(shard) != after.GetGroup(shard) {
				t.moveEpochs[shard] = after.GetEpoch()
			}
		}
	}
	t.previous = *state
}

func (w *write) getShard() int {
	if w.message != nil {
		return keyspace.GetShard(w.message.Content.Address)
	}
	return keyspace.GetTransactionShard(w.getTransactionID())
}

// refuseIfMoved sets w.refusal unless this group serves the shard of w, and has done so since the first call for w.
func (a *Controller) refuseIfMoved(w *write) {
	if w.firstEpoch != 0 && !a.State.HasSeenMove {
		return
	}
	epoch, shard := a.State.ShardMap.GetEpoch(), w.getShard()
	w.firstEpoch = cmp.Or(w.firstEpoch, epoch)
	redirect := a.State.CheckShard(shard)
	if redirect == nil && a.shards.moveEpochs[shard] > w.firstEpoch {
		redirect = request.NewRedirect(epoch, "shard %d has moved during the admission of the write", shard)
	}
	if redirect != nil {
		// No result of a look-up holds either: the original may have left before it was compared.
		w.refusal, w.conflict, w.isDuplicate, w.original, w.hasEndedRecipient = redirect, nil, false, nil, false
	}
}

// finishAppliedWrite refuses a start or a message that a move has made void.
func (a *Controller) finishAppliedWrite(w *write) {
	if previous := &a.shards.previous; previous.HasSeenMove {
		w.refusal = previous.CheckShard(w.getShard())
		w.isProposed = w.refusal == nil
		w.prediction = nil
	}
	a.finishWrite(w)
}
