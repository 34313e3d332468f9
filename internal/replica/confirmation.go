package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// maxApplyPause is longer than the time between the entries of an idle group.
const maxApplyPause = 1500 * time.Millisecond

var errUnconfirmed = errors.New("the replica applies no entries, so no peer can confirm its state hash")

// snapshotConfirmation holds a snapshot back until a peer has had the same state hash after its index.
// Otherwise a leader whose state is damaged could copy that state to two lagging followers, and the sound
// replicas would be the minority that is rebuilt. One peer suffices: since no unconfirmed state is ever
// copied, two replicas are damaged only independently, and then differently.
type snapshotConfirmation struct {
	// done is nil unless the snapshot at index waits.
	index uint64
	done  func(error)
	// appliedIndex has been the replica's since progressTime.
	appliedIndex uint64
	progressTime time.Duration
}

// confirmSnapshot calls done once the present state is confirmed.
func (g *groupMonitor) confirmSnapshot(done func(error)) {
	g.confirmation.index, g.confirmation.done = g.consensus.GetStatus().AppliedIndex, done
}

// checkConfirmation gives up if there is a leader but no progress: this replica then needs the leader's
// snapshot, which consensus does not load while it waits for this one.
func (g *groupMonitor) checkConfirmation() {
	c, status, now := &g.confirmation, g.consensus.GetStatus(), g.config.Loop.Now()
	if status.AppliedIndex != c.appliedIndex {
		c.appliedIndex, c.progressTime = status.AppliedIndex, now
	}
	switch done := c.done; {
	case done == nil:
	case g.isConfirmedAfter(c.index):
		c.done = nil
		done(nil)
	case status.LeaderSlot != platform.NoSlot && now-c.progressTime > maxApplyPause:
		c.done = nil
		done(errUnconfirmed)
	}
}

func (g *groupMonitor) isConfirmedAfter(index uint64) bool {
	for _, own := range slices.Backward(g.members[g.config.Self.Slot].stateHashes) {
		// The hash of the entry at index was taken before the snapshot, and the damage may lie in between.
		if own.Index <= index {
			break
		}
		for slot := range g.members {
			if hash, exists := g.members[slot].findStateHash(own.Index); exists && hash == own.Hash && slot != g.config.Self.Slot {
				return true
			}
		}
	}
	return false
}
