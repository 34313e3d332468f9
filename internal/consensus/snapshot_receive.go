package consensus

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// incomingSnapshot is a leader's snapshot in flight into this replica. It is downloaded, verified,
// published and loaded before raft sees the MsgSnap, so nothing can fail once raft has accepted it. The
// application installs it when the log has been reset.
type incomingSnapshot struct {
	leaderID, term uint64
	remote         *snapshot.Manifest
	localName      string
	membership     membership
	// hasRequestedSync means that the stored entries are applied. download is nil until their results are durable.
	hasRequestedSync bool
	download         *snapshot.Download
	// manifest is set when the download has finished, and loaded when the application has loaded it.
	manifest  *snapshot.Manifest
	isLoading bool
	loaded    loadedSnapshot
	// isAccepted means that raft has replaced its log. The snapshot can no longer be canceled.
	isAccepted bool
	isCanceled bool
}

func (i *incomingSnapshot) cancelDownload() {
	i.isCanceled = true
	if i.download != nil {
		i.download.Cancel()
	}
}

func (n *Node) receiveSnapshotOffer(offer *consensuspb.RaftMessage) {
	// The offer's term and sender take effect now, as with a heartbeat.
	n.recordLeaderContact(offer.Term)
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &offer.From, To: new(n.identity.RaftId), Term: &offer.Term})
	n.flushBatch()
	snapshotMembership, err := decodeMembership(offer.Snapshot.GetMembership())
	if n.raft == nil || offer.Term != n.hardState.term || n.snapshots.incoming != nil || err != nil {
		return
	}
	incoming := &incomingSnapshot{
		leaderID: offer.From, term: offer.Term, remote: offer.Snapshot, membership: snapshotMembership,
		localName: n.generateSnapshotName(),
	}
	if offer.Snapshot.Index <= n.hardState.commit || n.writer.isIdle() && containsPosition(n.log, getSnapshotPosition(offer.Snapshot)) {
		// The leader continues with an append after the snapshot's index, which this log can accept.
		n.sendSnapshotReport(incoming, consensuspb.SnapshotReport_STATE_FINISHED)
		return
	}
	n.snapshots.incoming = incoming
	n.updateReadiness()
	n.prepareIncomingSnapshot()
}

func (n *Node) startDownload() {
	incoming := n.snapshots.incoming
	n.logger.Info("downloading snapshot", "from_slot", getSlot(incoming.leaderID), "index", incoming.remote.Index, "bytes", snapshot.GetTotalBytes(incoming.remote))
	incoming.download = snapshot.StartDownload(snapshot.DownloadConfig{
		Loop: n.stage, Transfer: n.transfer, Store: n.snapshots.store,
		From: n.getNodeID(getSlot(incoming.leaderID)), Remote: incoming.remote, Name: incoming.localName,
		Done: func(manifest *snapshot.Manifest, err error) {
			incoming.manifest = manifest
			if err != nil {
				n.dropIncomingSnapshot(err)
			} else {
				n.loadIncomingSnapshot()
			}
		},
	})
}

// loadIncomingSnapshot loads a downloaded snapshot, if any, unless the application is writing one.
func (n *Node) loadIncomingSnapshot() {
	incoming := n.snapshots.incoming
	if incoming == nil || incoming.manifest == nil || incoming.isLoading || n.snapshots.isWriting {
		return
	}
	if incoming.isCanceled {
		n.dropIncomingSnapshot(snapshot.ErrCanceled)
		return
	}
	incoming.isLoading = true
	n.loadSnapshot(n.snapshots.store.GetStateDirectory(incoming.localName), func(loaded loadedSnapshot, err error) {
		if err != nil {
			n.dropIncomingSnapshot(err)
			return
		}
		incoming.loaded = loaded
		n.stepIncomingSnapshot()
	})
}

func (n *Node) stepIncomingSnapshot() {
	incoming := n.snapshots.incoming
	// Raft refuses a snapshot whose configuration lacks the recipient, as one does that is older than
	// this learner. The entry that adds the learner follows in the log, and changes nothing then.
	confState := incoming.membership.buildConfState()
	if !incoming.membership.isMember(n.identity.RaftId) {
		confState.Learners = append(confState.Learners, n.identity.RaftId)
	}
	if !incoming.isCanceled {
		n.stepRaft(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: &incoming.leaderID, To: new(n.identity.RaftId), Term: &incoming.term,
			Snapshot: buildRaftSnapshot(incoming.manifest, confState),
		})
		n.flushBatch()
	}
	if !incoming.isAccepted {
		n.discardSnapshot(incoming.loaded)
		n.dropIncomingSnapshot(snapshot.ErrCanceled)
	}
}

// installIncomingSnapshot is called when the log has been reset to the snapshot.
func (n *Node) installIncomingSnapshot() {
	incoming := n.snapshots.incoming
	n.snapshots.incoming = nil
	if n.haltReason != "" {
		n.discardSnapshot(incoming.loaded)
		return
	}
	n.membership = incoming.membership
	n.setLatestSnapshot(incoming.manifest)
	n.logger.Info("installed snapshot", "index", incoming.manifest.Index)
	n.sendSnapshotReport(incoming, consensuspb.SnapshotReport_STATE_FINISHED)
	n.installSnapshot(incoming.loaded, incoming.manifest)
}

func (n *Node) dropIncomingSnapshot(cause error) {
	incoming := n.snapshots.incoming
	n.snapshots.incoming = nil
	n.removeSnapshot(incoming.localName)
	state := consensuspb.SnapshotReport_STATE_FAILED
	isMissingAtPeer := errors.Is(cause, snapshot.ErrMissingAtPeer)
	if isMissingAtPeer || errors.Is(cause, platform.ErrCorrupt) {
		state = consensuspb.SnapshotReport_STATE_CORRUPT
	}
	if isMissingAtPeer { // The peer verifies its files, and reports any damage itself.
		n.logger.Warn("the snapshot's download has ended; retrying", "error", cause)
		n.snapshots.retryTick = n.tickCount + n.config.countTicks(retryDelay)
	} else if !errors.Is(cause, snapshot.ErrCanceled) {
		n.recordSnapshotFault(cause)
	}
	n.sendSnapshotReport(incoming, state)
	if errors.Is(cause, platform.ErrUnsupportedFormat) {
		n.handleStorageError(cause) // Another download would have the same format.
	}
}

func (n *Node) reportIncomingProgress() {
	if incoming := n.snapshots.incoming; incoming != nil && !incoming.isCanceled && n.tickCount%heartbeatTicks == 0 {
		n.sendSnapshotReport(incoming, consensuspb.SnapshotReport_STATE_IN_PROGRESS)
	}
}

func (n *Node) sendSnapshotReport(incoming *incomingSnapshot, state consensuspb.SnapshotReport_State) {
	report := &consensuspb.SnapshotReport{RaftId: n.identity.RaftId, Name: incoming.remote.Name, State: state}
	n.sendPayload(getSlot(incoming.leaderID), n.encodeEnvelope(&consensuspb.Envelope{SnapshotReport: report}))
}
