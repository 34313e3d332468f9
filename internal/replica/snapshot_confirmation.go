package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
)

// snapshotConfirmation delays a snapshot until a peer has had the same state hash after its index.
// Otherwise a leader whose state is damaged could copy that state to two lagging followers, and the healthy
// replicas would be the minority that is rebuilt. One peer suffices: since no unconfirmed state is ever
// copied, two replicas are damaged only independently, and then differently.
//
// Only the hash of a full audit covers the open transactions, so no other confirms a snapshot.
type snapshotConfirmation struct {
	isConfirmedAt func(index uint64) bool
	// done is nil unless a snapshot waits.
	done func(error)
	// auditIndexes lists the latest full audits since the snapshot. The hash of the snapshot's own entry was taken
	// before the snapshot, and the damage may lie in between.
	auditIndexes []uint64
}

func newSnapshotConfirmation(isConfirmedAt func(index uint64) bool) *snapshotConfirmation {
	return &snapshotConfirmation{isConfirmedAt: isConfirmedAt}
}

// awaitConfirmation calls done once the present state is confirmed.
func (c *snapshotConfirmation) awaitConfirmation(done func(error)) {
	c.done, c.auditIndexes = done, nil
}

// awaitsFullAudit stays true after the first audit, whose hashes the statuses may have missed.
func (c *snapshotConfirmation) awaitsFullAudit() bool { return c.done != nil }

func (c *snapshotConfirmation) recordFullAudit(index uint64) {
	if c.done != nil {
		c.auditIndexes = append(getLastElements(c.auditIndexes, retainedHashCount-1), index)
	}
}

// checkConfirmation cancels the snapshot if the leader's is arriving: consensus loads the leader's only afterwards,
// and until then this replica applies no entry that could be confirmed.
func (c *snapshotConfirmation) checkConfirmation(isReceivingSnapshot bool) {
	switch done := c.done; {
	case done == nil:
	case slices.ContainsFunc(c.auditIndexes, c.isConfirmedAt):
		c.done = nil
		done(nil)
	case isReceivingSnapshot:
		c.done = nil
		done(snapshot.ErrCanceled)
	}
}
