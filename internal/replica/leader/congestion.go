package leader

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// congestionControl bounds the outbox to a group that acknowledges nothing, without affecting the transactions
// that do not involve it. A group is congested while its outbox has Settings.MaxOutboxBytes. A start whose first
// step names a key of such a group is refused. A later step that does is not proposed: stepScheduler blocks
// its transaction, and executes it again once the congestion has ended, unless its deadline comes first.
type congestionControl struct {
	state                 *stateview.Summary
	shardMap              *keyspace.ShardMap
	group, maxOutboxBytes int
	// largestGroup has the largest outbox.
	largestGroup int
}

func newCongestionControl(
	state *stateview.Summary, shardMap *keyspace.ShardMap, group, maxOutboxBytes int,
) *congestionControl {
	c := &congestionControl{state: state, group: group, shardMap: shardMap, maxOutboxBytes: maxOutboxBytes}
	c.handleApplied()
	return c
}

func (c *congestionControl) handleApplied() {
	for group := range c.state.Streams {
		if c.getOutboxBytes(group) > c.getOutboxBytes(c.largestGroup) {
			c.largestGroup = group
		}
	}
}

func (c *congestionControl) getOutboxBytes(group int) int {
	return int(c.state.Streams[group].UnacknowledgedBytes)
}

func (c *congestionControl) isCongested(group int) bool {
	return c.getOutboxBytes(group) >= c.maxOutboxBytes
}

// checkOutbox returns an error if the outbox to group has factor times its limit.
func (c *congestionControl) checkOutbox(group, factor int) *request.Error {
	if c.getOutboxBytes(group)/factor < c.maxOutboxBytes {
		return nil
	}
	return request.NewError(request.Overloaded,
		"group %d is overloaded: it has %d bytes of messages that group %d has not acknowledged, and the limit is %d",
		c.group, c.getOutboxBytes(group), group, factor*c.maxOutboxBytes)
}

// checkLargestOutbox is checkOutbox for the group with the largest outbox.
func (c *congestionControl) checkLargestOutbox(factor int) *request.Error {
	return c.checkOutbox(c.largestGroup, factor)
}

// findCongestedGroup returns a congested group that owns a key of one of the step's operations or effects.
func (c *congestionControl) findCongestedGroup(step *enginepb.Step) (group int, exists bool) {
	if !c.isCongested(c.largestGroup) {
		return 0, false
	}
	for _, group := range engine.ListInvolvedGroups(c.shardMap, step.Progress) {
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
