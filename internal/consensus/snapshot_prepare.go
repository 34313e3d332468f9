package consensus

// A leader's snapshot replaces the log, but does not contain everything that the application derives from entries.
// This node may be one of the three that have acknowledged an entry, and the log its only durable copy. So before the
// download begins, the node applies each stored entry that is committed, and the application makes the results durable.

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
)

// maxTermEndCount limits SnapshotManifest.TermEnds, and thereby the elections that a node can miss and still tell
// which of its entries were committed.
const maxTermEndCount = 16 << 10

// recordTermEnd is called before the first entry of a term is applied.
func (n *Node) recordTermEnd() {
	s := &n.snapshots
	s.termEnds = s.termEnds[max(0, len(s.termEnds)+1-maxTermEndCount):]
	s.termEnds = append(s.termEnds, &consensuspb.LogPosition{Term: n.applied.term, Index: n.applied.index})
}

func (n *Node) listTermEndsBefore(term uint64) []*consensuspb.LogPosition {
	return slices.DeleteFunc(slices.Clone(n.snapshots.termEnds), func(end *consensuspb.LogPosition) bool { return end.Term >= term })
}

// findCommitIndex returns the last stored entry that manifest proves to be committed. A committed entry commits the
// earlier ones of its term.
func (n *Node) findCommitIndex(manifest *snapshot.Manifest) uint64 {
	commitIndex := n.hardState.commit
	return commitIndex + uint64(sort.Search(int(n.log.GetLastIndex()-commitIndex), func(offset int) bool {
		stored := getPosition(n.log, commitIndex+1+uint64(offset))
		coversEntry := func(end *consensuspb.LogPosition) bool { return end.Term == stored.term && end.Index >= stored.index }
		return !coversEntry(&consensuspb.LogPosition{Term: manifest.Term, Index: manifest.Index}) && !slices.ContainsFunc(manifest.TermEnds, coversEntry)
	}))
}

// prepareIncomingSnapshot takes the next step toward the download. It is called for the offer, and at each tick.
func (n *Node) prepareIncomingSnapshot() {
	incoming := n.snapshots.incoming
	if incoming == nil || incoming.hasRequestedSync || !n.writer.isIdle() {
		return
	}
	if incoming.isCanceled {
		n.dropIncomingSnapshot(snapshot.ErrCanceled)
		return
	}
	// Raft may hold a truncation of the log that the writer has not seen yet.
	n.flushBatch()
	if incoming.isCanceled || !n.writer.isIdle() {
		return
	}
	commitIndex := n.findCommitIndex(incoming.remote)
	if commitIndex > n.hardState.commit {
		n.stepRaft(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: &incoming.leaderID, To: new(n.identity.RaftId), Term: &incoming.term, Commit: &commitIndex,
		})
		n.flushBatch()
	}
	if n.applied.index < commitIndex {
		return
	}
	incoming.hasRequestedSync = true
	n.deliverCallback(func(c *Client) {
		c.syncApplication(func(err error) {
			switch {
			case incoming.isCanceled:
				n.dropIncomingSnapshot(snapshot.ErrCanceled)
			case err != nil:
				// The cause is not wrapped, because corruption here says nothing about the leader's snapshot.
				n.dropIncomingSnapshot(fmt.Errorf("the applied entries cannot be made durable: %v", err))
			default:
				n.startDownload()
			}
		})
	})
}
