package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/snapshot"
)

// snapshotConfirmation holds a snapshot back until a peer has had the same state hash after its index.
// Otherwise a leader whose state is damaged could copy that state to two lagging followers, and the sound
// replicas would be the minority that is rebuilt. One peer suffices: since no unconfirmed state is ever
// copied, two replicas are damaged only independently, and then differently.
type snapshotConfirmation struct {
	// done is nil unless the snapshot at index waits.
	index uint64
	done  func(error)
}

// confirmSnapshot calls done once the present state is confirmed.
func (g *groupMonitor) confirmSnapshot(done func(error)) {
	g.confirmation.index, g.confirmation.done = g.consensus.GetStatus().AppliedIndex, done
}

// checkConfirmation cancels the snapshot if the leader's is arriving: consensus loads that one only afterwards,
// and until then this replica applies no entry that could be confirmed.
func (g *groupMonitor) checkConfirmation() {
	c := &g.confirmation
	switch done := c.done; {
	case done == nil:
	case g.isConfirmedAfter(c.index):
		c.done = nil
		done(nil)
	case g.consensus.GetStatus().IsReceivingSnapshot:
		c.done = nil
		done(snapshot.ErrCanceled)
	}
}

func (g *groupMonitor) isConfirmedAfter(index uint64) bool {
	for _, own := range slices.Backward(g.members[g.config.Self.Slot].stateHashes) {
		// The hash of the entry at index was taken before the snapshot, and the damage may lie in between.
		if own.Index <= index {
			break
		}
		if g.isConfirmedAt(own.Index) {
			return true
		}
	}
	return false
}

// isConfirmedAt reports whether a peer has had this replica's state hash after the entry at index.
func (g *groupMonitor) isConfirmedAt(index uint64) bool {
	ownHash, hasOwnHash := g.members[g.config.Self.Slot].findStateHash(index)
	for slot := range g.members {
		if hash, exists := g.members[slot].findStateHash(index); exists && hasOwnHash && hash == ownHash && slot != g.config.Self.Slot {
			return true
		}
	}
	return false
}
