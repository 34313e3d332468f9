package consensus

// On a slow link, heartbeats wait behind a large append for longer than the election timeout. If only the leader's links are slow,
// an election is the remedy. If all are, each new leader would be deposed in turn. So a follower counts the arrival of a part
// of an append as contact only if another leader has recently been that slow too.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/platform"
)

// slowLinkMemoryTimeouts is the number of election timeouts for which a slow leader excuses the others.
const slowLinkMemoryTimeouts = 32

type slowLinkState struct {
	// memoryEndTicks is indexed by the slot of the slow leader.
	memoryEndTicks [platform.GroupSize]int
	// contactEndTick ends the period in which a partial message makes the node ignore pre-votes, as Raft does after a heartbeat.
	contactEndTick int
}

// handlePartialMessage confirms no read and grants no lease.
func (n *Node) handlePartialMessage(slot int) {
	leaderID, links := n.softState.Lead, &n.slowLinks
	if n.raft == nil || n.haltReason != "" || leaderID == raft.None || getSlot(leaderID) != slot {
		return
	}
	if n.election.leaderlessTicks >= n.electionTicks*2/3 {
		links.memoryEndTicks[slot] = n.tickCount + slowLinkMemoryTimeouts*n.electionTicks
	}
	isExcused := false
	for otherSlot, endTick := range links.memoryEndTicks {
		isExcused = isExcused || otherSlot != slot && n.tickCount < endTick
	}
	if !isExcused {
		return
	}
	n.recordLeaderContact(n.hardState.term)
	links.contactEndTick = n.tickCount + n.electionTicks
	// The leader only counts the sender of an outdated rejection as active. The response to a heartbeat would make it repeat the append.
	rejection := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(n.identity.RaftId), Term: new(n.hardState.term), Reject: new(true)}
	n.sendRaftMessage(rejection, []uint64{leaderID})
}
