package consensus

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// outgoingSnapshot is a snapshot that a follower was told to download. Raft sends that follower no
// entries until the outcome is reported, so a follower that stops reporting counts as a failure.
type outgoingSnapshot struct {
	raftID uint64
	// manifest is nil if the snapshot was deleted before the offer was sent.
	manifest   *snapshot.Manifest
	reportTick int
}

// pinSnapshot records a MsgSnap and returns the manifest to send with it, or nil.
func (n *Node) pinSnapshot(offer *raftpb.Message) *snapshot.Manifest {
	s := &n.snapshots
	outgoing := &outgoingSnapshot{raftID: offer.GetTo(), reportTick: n.tickCount}
	for _, manifest := range append(slices.Clip(s.retired), s.latest) {
		if manifest.Name == string(offer.GetSnapshot().GetData()) {
			outgoing.manifest = manifest
		}
	}
	s.outgoing = append(slices.DeleteFunc(s.outgoing, func(o *outgoingSnapshot) bool { return o.raftID == outgoing.raftID }), outgoing)
	n.logger.Info("offering snapshot", "to_slot", getSlot(outgoing.raftID), "index", outgoing.manifest.GetIndex())
	return outgoing.manifest
}

func (n *Node) receiveSnapshotReport(report *consensuspb.SnapshotReport) {
	index := slices.IndexFunc(n.snapshots.outgoing, func(o *outgoingSnapshot) bool { return o.raftID == report.RaftId })
	if index < 0 {
		return
	}
	outgoing := n.snapshots.outgoing[index]
	if outgoing.manifest.GetName() != report.Name {
		return // The follower ignored the offer while it was busy. The offer times out and is repeated.
	}
	switch report.State {
	case consensuspb.SnapshotReport_STATE_IN_PROGRESS:
		outgoing.reportTick = n.tickCount
	case consensuspb.SnapshotReport_STATE_FINISHED:
		n.endOutgoingSnapshot(outgoing, raft.SnapshotFinish)
	case consensuspb.SnapshotReport_STATE_CORRUPT:
		n.verifySuspectSnapshot(outgoing.manifest)
		n.endOutgoingSnapshot(outgoing, raft.SnapshotFailure)
	default:
		// The timeout is the pause before the next attempt.
	}
}

func (n *Node) expireOutgoingSnapshots() {
	for _, outgoing := range slices.Clone(n.snapshots.outgoing) {
		if n.tickCount-outgoing.reportTick > n.electionTicks {
			n.endOutgoingSnapshot(outgoing, raft.SnapshotFailure)
		}
	}
}

func (n *Node) endOutgoingSnapshot(outgoing *outgoingSnapshot, status raft.SnapshotStatus) {
	n.snapshots.outgoing = slices.DeleteFunc(n.snapshots.outgoing, func(o *outgoingSnapshot) bool { return o == outgoing })
	n.callRaft(func(r *raft.RawNode) { r.ReportSnapshot(outgoing.raftID, status) })
}

// verifySuspectSnapshot handles a snapshot that a follower found corrupt. If its files are damaged, the
// live data that they are linked to may be as well. If not, a new snapshot replaces it.
func (n *Node) verifySuspectSnapshot(manifest *snapshot.Manifest) {
	s := &n.snapshots
	if manifest != s.latest || s.isSuspect || s.isVerifying {
		return
	}
	s.isSuspect, s.isVerifying = true, true
	store := s.store
	n.stage.Submit(platform.QueueSnapshot, func() func() {
		err := store.Verify(manifest)
		return func() {
			s.isVerifying, s.retryTick = false, n.tickCount+n.config.countTicks(retryDelay)
			// A snapshot that was replaced meanwhile may have been deleted.
			if errors.Is(err, platform.ErrCorrupt) && manifest == s.latest {
				n.reportDamage(err)
			}
		}
	})
}
