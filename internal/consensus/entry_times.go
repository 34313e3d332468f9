package consensus

import "time"

// EntryTimes tells when an entry of this leader has passed each point on its way to Apply, as values of Stage.Now. A
// membership change in flight can make CommitTime early, so only measurements may use them.
type EntryTimes struct {
	// ProposeTime is the call of Propose, and AppendTime is when the log stage had compressed the entry and passed it to Raft.
	ProposeTime, AppendTime time.Duration
	// SyncTime is when the leader's own log had the entry. It is zero if a majority of the followers was faster.
	SyncTime, CommitTime time.Duration
	// ApplyTime is the call of Application.Apply.
	ApplyTime time.Duration
}

// GetEntryTimes returns the times of the entry that is being applied. Unless this node has proposed it in the present term, only
// ApplyTime is set.
func (c *Client) GetEntryTimes() EntryTimes { return c.entryTimes }

func (c *Client) setEntryTimes(times *EntryTimes, applyTime time.Duration) {
	c.entryTimes = EntryTimes{}
	if times != nil {
		c.entryTimes = *times
	}
	c.entryTimes.ApplyTime = applyTime
}

// listAppended returns the undelivered proposals that Raft has taken.
func (q *proposalQueue) listAppended() []acceptedProposal {
	return q.undelivered[:len(q.undelivered)-len(q.buffers)]
}

// recordAppend follows the removal of the first buffer.
func (q *proposalQueue) recordAppend(now time.Duration) {
	appended := q.listAppended()
	appended[len(appended)-1].times.AppendTime = now
}

// recordSync is called for a write of the log, which has all proposals that Raft had taken at its startTime.
func (q *proposalQueue) recordSync(startTime, duration time.Duration) {
	for _, proposal := range q.listAppended() {
		if times := proposal.times; times.AppendTime <= startTime && times.SyncTime == 0 && times.CommitTime == 0 {
			times.SyncTime = startTime + duration
		}
	}
}

// recordCommits precedes the delivery of the committed entries, which can wait for the state stage.
func (n *Node) recordCommits() {
	for position, proposal := range n.proposals.listAppended() {
		if n.applied.index+uint64(position) < n.hardState.commit && proposal.times.CommitTime == 0 {
			proposal.times.CommitTime = n.stage.Now()
		}
	}
}
