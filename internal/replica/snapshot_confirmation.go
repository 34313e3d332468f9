package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

// snapshotConfirmation delays a snapshot until a peer has had the snapshot's state hash at the snapshot's index.
// Otherwise a leader whose state is damaged could copy that state to two lagging followers, and the healthy
// replicas would be the minority that is rebuilt. One peer suffices: since no unconfirmed state is ever
// copied, two replicas are damaged only independently, and then differently.
//
// Peers hash their whole state only at a full audit, so a snapshot is taken at one. A damaged record may have been
// deleted by a later audit, whose hash therefore counts only if the output chain includes the snapshot's hash.
type snapshotConfirmation struct {
	hasPeerHash func(index, hash uint64) bool
	// done is nil unless a snapshot waits: for a full audit if hashes is empty, and otherwise for a peer.
	done func(error)
	// hashes has the hash of the snapshot, followed by those of the latest full audits since.
	hashes []*peerpb.StateHash
	// chainedHash is the hash of the last full audit, which the output chain covers.
	// isChained is set if the snapshot has that hash.
	chainedHash uint64
	isChained   bool
}

func newSnapshotConfirmation(hasPeerHash func(index, hash uint64) bool) *snapshotConfirmation {
	return &snapshotConfirmation{hasPeerHash: hasPeerHash}
}

// awaitFullAudit calls done at the next full audit.
func (c *snapshotConfirmation) awaitFullAudit(done func(error)) { c.done, c.hashes = done, nil }

// awaitConfirmation calls done once a peer has reported hash for the full audit at index.
func (c *snapshotConfirmation) awaitConfirmation(index, hash uint64, done func(error)) {
	c.done, c.hashes = done, []*peerpb.StateHash{{Index: index, Hash: hash}}
	c.isChained = hash == c.chainedHash
}

// awaitsFullAudit stays true after the snapshot's audit, whose hashes the statuses may have missed.
func (c *snapshotConfirmation) awaitsFullAudit() bool { return c.done != nil }

func (c *snapshotConfirmation) recordFullAudit(index, hash uint64) {
	c.chainedHash = hash
	switch {
	case c.done == nil:
	case len(c.hashes) == 0:
		c.endWait(nil)
	default:
		c.hashes = append(c.hashes, &peerpb.StateHash{Index: index, Hash: hash})
		if len(c.hashes) > retainedHashCount {
			c.hashes = slices.Delete(c.hashes, 1, 2)
		}
	}
}

// checkConfirmation cancels an unchained snapshot, which consensus then repeats, if only a later audit is confirmed:
// the peers' hashes for it differ or were missed. It cancels any snapshot if the leader's is arriving: consensus loads
// the leader's only afterwards, and until then this replica applies no entry.
func (c *snapshotConfirmation) checkConfirmation(isReceivingSnapshot bool) {
	if c.done == nil {
		return
	}
	isConfirmed := func(own *peerpb.StateHash) bool { return c.hasPeerHash(own.Index, own.Hash) }
	switch position := slices.IndexFunc(c.hashes, isConfirmed); {
	case position == 0, position > 0 && c.isChained:
		c.endWait(nil)
	case position > 0 || isReceivingSnapshot:
		c.endWait(snapshot.ErrCanceled)
	}
}

func (c *snapshotConfirmation) endWait(err error) {
	done := c.done
	c.done, c.hashes = nil, nil
	done(err)
}
