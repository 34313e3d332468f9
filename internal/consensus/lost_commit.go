package consensus

// recovery.go assumes that a node with a marker has a current disk, and that at most two disks are old. A restored virtual
// machine or a false vouch breaks that assumption. A peer that has applied the lost entries is then the only evidence:
//
//   - A candidate that hears of such an entry in time gives up.
//   - A node whose committed entries a leader contradicts halts, and keeps its data. If the leader's log has reused
//     their term, only the termDigests show that.
//
// Neither rule changes an execution within the assumption, since every later leader has each committed entry.

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

func isVoteResponse(messageType raftpb.MessageType) bool {
	return messageType == raftpb.MsgPreVoteResp || messageType == raftpb.MsgVoteResp
}

// recordPeerCommit takes the applied position of a peer.
func (n *Node) recordPeerCommit(applied logPosition) {
	if n.election.peerCommit.isBefore(applied) {
		n.election.peerCommit = applied
	}
}

// acceptsVoteResponse is false for a grant to this node while its log lacks an entry that a peer has applied.
func (n *Node) acceptsVoteResponse(response *consensuspb.RaftMessage) bool {
	n.recordPeerCommit(logPosition{term: response.LogTerm, index: response.Commit})
	return response.Reject || !n.writer.isIdle() || !n.writer.durableLast.isBefore(n.election.peerCommit)
}

// checkLeaderLog reports whether raft may see an append, a heartbeat or an offer of a snapshot.
func (n *Node) checkLeaderLog(message *consensuspb.RaftMessage) bool {
	// The leader of an earlier term may lack an entry that has committed after that term.
	if message.Term < max(n.hardState.term, n.recovery.highestTerm) {
		return true
	}
	digests := message.TermDigests
	if message.Snapshot != nil {
		digests = message.Snapshot.TermDigests
	}
	if term, isReused := n.snapshots.termDigests.findReusedTerm(digests); isReused {
		n.haltForLostCommits(message.Term, fmt.Sprint("of an earlier leader of term ", term))
		return false
	}
	committed := n.applied
	if commitIndex := n.hardState.commit; commitIndex > committed.index && n.writer.isIdle() && commitIndex <= n.writer.durableLast.index {
		if term, err := n.log.GetTerm(commitIndex); err == nil {
			committed = logPosition{term: term, index: commitIndex}
		}
	}
	index, exists := findLaterTermIndex(message, committed.term)
	if !exists || index > committed.index {
		return true
	}
	n.haltForLostCommits(message.Term, fmt.Sprintf("from index %d to %d", index, committed.index))
	return false
}

func (n *Node) haltForLostCommits(leaderTerm uint64, entryDescription string) {
	n.haltReplica(fmt.Errorf("%w: the group has lost commits: the leader of term %d lacks the committed entries %s, which this node has; "+
		"see docs/recovery.md", platform.ErrIrreproducibleState, leaderTerm, entryDescription), 0)
}

// findLaterTermIndex returns the lowest index at which message shows the leader's log to have a term above term.
func findLaterTermIndex(message *consensuspb.RaftMessage, term uint64) (index uint64, exists bool) {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgHeartbeat:
		return message.Commit, message.LogTerm > term
	case raftpb.MsgSnap:
		index = message.Snapshot.GetIndex()
		for _, end := range message.Snapshot.GetTermEnds() {
			if end.Term <= term {
				index = end.Index + 1
			}
		}
		return index, message.Snapshot.GetTerm() > term
	}
	if message.LogTerm > term {
		return message.Index, true
	}
	for offset, appended := range message.Entries {
		if appended.Term > term {
			return message.Index + 1 + uint64(offset), true
		}
	}
	return 0, false
}
