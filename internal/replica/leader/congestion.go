package leader

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

// blockedChecksPerTick is the number of blocked transactions that one tick looks at.
const blockedChecksPerTick = 256

// congestionControl bounds the outbox to a group that acknowledges nothing, without affecting the transactions
// that do not involve it. A group is congested while its outbox has Settings.MaxOutboxBytes. A start whose first
// step names a key of such a group is refused. A later step that does is not proposed: its transaction is
// blocked, and is executed again once the congestion has ended, unless its deadline comes first.
type congestionControl struct {
	*Leader
	// largestGroup has the largest outbox.
	largestGroup int
	// blockingGroups holds, for each transaction in blocked, the group that it waits for.
	blocked        fifo.Queue[uint64]
	blockingGroups map[uint64]int
}

func (c *congestionControl) attachLeader(l *Leader) {
	c.Leader, c.blockingGroups = l, map[uint64]int{}
	c.handleApplied()
}

func (c *congestionControl) handleApplied() {
	for group := range c.GroupCount {
		if c.getOutboxBytes(group) > c.getOutboxBytes(c.largestGroup) {
			c.largestGroup = group
		}
	}
}

func (c *congestionControl) getOutboxBytes(group int) int {
	return int(c.State.GetStream(group).UnacknowledgedBytes)
}

func (c *congestionControl) isCongested(group int) bool {
	return c.getOutboxBytes(group) >= c.Settings.MaxOutboxBytes
}

// checkOutbox returns an error if the outbox to group has factor times its limit.
func (c *congestionControl) checkOutbox(group, factor int) *request.Error {
	if c.getOutboxBytes(group)/factor < c.Settings.MaxOutboxBytes {
		return nil
	}
	return request.NewError(request.Overloaded,
		"group %d is overloaded: it has %d bytes of messages that group %d has not acknowledged, and the limit is %d",
		c.Self.Group, c.getOutboxBytes(group), group, factor*c.Settings.MaxOutboxBytes)
}

// findCongestedGroup returns a congested group that owns a key of one of the step's operations or effects.
func (c *congestionControl) findCongestedGroup(step *enginepb.Step) (group int, exists bool) {
	if !c.isCongested(c.largestGroup) {
		return 0, false
	}
	for _, group := range c.State.ListInvolvedGroups(step.Progress) {
		if c.isCongested(group) {
			return group, true
		}
	}
	return 0, false
}

// checkStart returns the refusal of a start with the given first step, or nil.
func (c *congestionControl) checkStart(step *enginepb.Step) *request.Error {
	if group, exists := c.findCongestedGroup(step); exists {
		return c.checkOutbox(group, 1)
	}
	return nil
}

// tryBlock blocks the step's transaction if the step involves a congested group, and reports whether it does.
func (c *congestionControl) tryBlock(step *enginepb.Step) bool {
	group, exists := c.findCongestedGroup(step)
	if exists && !c.isBlocked(step.Transaction) {
		c.blocked.Push(step.Transaction)
		c.blockingGroups[step.Transaction] = group
	}
	return exists
}

func (c *congestionControl) isBlocked(transaction uint64) bool {
	_, isBlocked := c.blockingGroups[transaction]
	return isBlocked
}

// handleTick rotates the queue, so that it drops ended transactions and resumes the others at a bounded rate.
func (c *congestionControl) handleTick() {
	for range min(c.blocked.Len(), blockedChecksPerTick) {
		number := c.blocked.Pop()
		if t := c.State.FindTransaction(number); t != nil && c.isCongested(c.blockingGroups[number]) {
			c.blocked.Push(number)
		} else {
			delete(c.blockingGroups, number)
			c.steps.scheduleStep(t)
		}
	}
}
