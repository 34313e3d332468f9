package consensus

import "go.etcd.io/raft/v3/raftpb"

// DeferCommitNotices announces a further proposal, unless slots is zero. Until the next call, each follower with the bit
// 1<<slot learns of a commit only from the next append or heartbeat. That saves a frame and a wake-up on both nodes.
func (p *Proposer) DeferCommitNotices(slots uint32) {
	if p.gate != nil {
		p.gate.deferredSlots.Store(slots)
	}
}

// isDeferredCommitNotice requires that the commit index has advanced in the Ready of message. It is false for the empty
// append that resumes the replication to a lagging follower.
func (n *Node) isDeferredCommitNotice(message *raftpb.Message) bool {
	gate := n.proposals.gate
	return message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && message.GetIndex() >= n.hardState.commit &&
		gate != nil && gate.deferredSlots.Load()&(1<<getSlot(message.GetTo())) != 0
}
