package consensus

import "go.etcd.io/raft/v3/raftpb"

// DeferCommitNotices tells whether a further proposal is due. While one is, followers learn of a commit only from the
// next append or heartbeat, unless the entry's notifiedSlots has them. That saves a frame and a wake-up on both nodes.
func (p *Proposer) DeferCommitNotices(isProposalDue bool) {
	if p.gate != nil {
		p.gate.defersNotices.Store(isProposalDue)
	}
}

// getDeferredSlots returns the bit mask of the followers that get no notice of the commits after previousCommit.
func (n *Node) getDeferredSlots(previousCommit uint64) uint32 {
	q := &n.proposals
	if n.hardState.commit <= previousCommit || q.gate == nil || !q.gate.defersNotices.Load() {
		return 0
	}
	// An undelivered membership change shifts the indexes, which at worst delays a notice until the next append.
	notifiedSlots := uint32(0)
	for position, proposal := range q.undelivered {
		if index := n.applied.index + 1 + uint64(position); index > previousCommit && index <= n.hardState.commit {
			notifiedSlots |= proposal.notifiedSlots
		}
	}
	return ^notifiedSlots
}

// isDeferredCommitNotice is false for the empty append that resumes the replication to a lagging follower.
func (n *Node) isDeferredCommitNotice(message *raftpb.Message, deferredSlots uint32) bool {
	return message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && message.GetIndex() >= n.hardState.commit &&
		deferredSlots&(1<<getSlot(message.GetTo())) != 0
}
