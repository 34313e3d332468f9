package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/platform"
)

// snapshotConfirmation holds a snapshot back until a peer has had the same state hash after its index.
// Otherwise a leader whose state is damaged could copy that state to two lagging followers, and the sound
// replicas would be the minority that is rebuilt. One peer suffices: since no unconfirmed state is ever
// copied, two replicas are damaged only independently, and then differently.
//
// Only the hash of a full audit covers the open transactions, so no other confirms a snapshot.
type snapshotConfirmation struct {
	// done is nil unless a snapshot waits.
	done func(error)
	// auditIndexes lists the latest full audits since the snapshot. The hash of the snapshot's own entry was taken
	// before the snapshot, and the damage may lie in between.
	auditIndexes []uint64
}

// awaitsFullAudit stays true after the first audit, whose hashes the statuses may have missed.
func (c *snapshotConfirmation) awaitsFullAudit() bool { return c.done != nil }

// confirmSnapshot calls done once the present state is confirmed.
func (g *groupMonitor) confirmSnapshot(done func(error)) {
	g.confirmation = snapshotConfirmation{done: done}
	if leaderSlot := g.consensus.GetStatus().LeaderSlot; g.leader != nil {
		g.leader.RequestFullAudit()
	} else if leaderSlot != platform.NoSlot && leaderSlot != g.config.Self.Slot {
		g.sendStatus(leaderSlot)
	}
}

func (g *groupMonitor) recordFullStateHash(index, hash uint64) {
	g.recordStateHash(index, hash)
	if c := &g.confirmation; c.done != nil {
		c.auditIndexes = append(c.auditIndexes[max(0, len(c.auditIndexes)+1-retainedHashCount):], index)
	}
}

// checkConfirmation cancels the snapshot if the leader's is arriving: consensus loads that one only afterwards,
// and until then this replica applies no entry that could be confirmed.
func (g *groupMonitor) checkConfirmation() {
	c := &g.confirmation
	switch done := c.done; {
	case done == nil:
	case slices.ContainsFunc(c.auditIndexes, g.isConfirmedAt):
		c.done = nil
		done(nil)
	case g.consensus.GetStatus().IsReceivingSnapshot:
		c.done = nil
		done(snapshot.ErrCanceled)
	}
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
