package streams

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// CongestionControl bounds the outbox to a group that acknowledges nothing, without affecting the transactions
// that do not involve it. A group is congested while its outbox has Settings.MaxOutboxBytes. A start whose first
// step names a key of such a group is refused. A later step that does is not proposed: steps.Runner blocks
// its transaction, and executes it again once the congestion has ended, unless its deadline comes first.
type CongestionControl struct {
	state                 *stateview.Summary
	group, maxOutboxBytes int
	// largestGroup has the largest outbox.
	largestGroup int
	// startRefusals is nil, or has for each group the refusal that its queue delay causes.
	startRefusals []*request.Error
}

// NewCongestionControl measures the outboxes of group.
func NewCongestionControl(state *stateview.Summary, group, maxOutboxBytes int) *CongestionControl {
	c := &CongestionControl{state: state, group: group, maxOutboxBytes: maxOutboxBytes}
	c.HandleApplied()
	return c
}

// HandleApplied measures the outboxes again.
func (c *CongestionControl) HandleApplied() {
	for group := range c.state.Streams {
		if c.getOutboxBytes(group) > c.getOutboxBytes(c.largestGroup) {
			c.largestGroup = group
		}
	}
}

func (c *CongestionControl) getOutboxBytes(group int) int {
	return int(c.state.Streams[group].UnacknowledgedBytes)
}

// IsCongested reports whether the outbox to group has reached its limit.
func (c *CongestionControl) IsCongested(group int) bool {
	return c.getOutboxBytes(group) >= c.maxOutboxBytes
}

// CheckOutbox returns an error if the outbox to group has factor times its limit.
func (c *CongestionControl) CheckOutbox(group, factor int) *request.Error {
	if c.getOutboxBytes(group)/factor < c.maxOutboxBytes {
		return nil
	}
	return newDestinationError(group, 0,
		"group %d is overloaded: it has %d bytes of messages that group %d has not acknowledged, and the limit is %d",
		c.group, c.getOutboxBytes(group), group, factor*c.maxOutboxBytes)
}

// CheckLargestOutbox is CheckOutbox for the group with the largest outbox.
func (c *CongestionControl) CheckLargestOutbox(factor int) *request.Error {
	return c.CheckOutbox(c.largestGroup, factor)
}

// FindCongestedGroup returns a congested group that owns a key of one of the step's operations or effects.
func (c *CongestionControl) FindCongestedGroup(step *enginepb.Step) (group int, exists bool) {
	if !c.IsCongested(c.largestGroup) {
		return 0, false
	}
	for _, group := range engine.ListInvolvedGroups(c.state.ShardMap, step.Progress) {
		if c.IsCongested(group) {
			return group, true
		}
	}
	return 0, false
}

func newDestinationError(group int, retryAfter time.Duration, format string, arguments ...any) *request.Error {
	err := request.NewOverloadError(request.ScopeDestination, retryAfter, format, arguments...)
	err.DestinationGroup = group
	return err
}

// UpdateQueueDelays makes CheckStart refuse the starts that name a group whose queue delay exceeds maxDelay.
func (c *CongestionControl) UpdateQueueDelays(getQueueDelay func(group int) time.Duration, maxDelay time.Duration) {
	c.startRefusals = nil
	for group := range c.state.Streams {
		if delay := getQueueDelay(group); delay > maxDelay {
			if c.startRefusals == nil {
				c.startRefusals = make([]*request.Error, len(c.state.Streams))
			}
			c.startRefusals[group] = newDestinationError(group, min(delay-maxDelay, maxDelay),
				"group %d is overloaded: the messages of group %d wait there for %v, and the limit is %v",
				group, c.group, delay.Round(time.Millisecond), maxDelay.Round(time.Millisecond))
		}
	}
}

// CheckStart returns the refusal of a start with the given first step, or nil.
func (c *CongestionControl) CheckStart(step *enginepb.Step) *request.Error {
	if group, exists := c.FindCongestedGroup(step); exists {
		return c.CheckOutbox(group, 1)
	}
	if c.startRefusals != nil {
		for _, group := range engine.ListInvolvedGroups(c.state.ShardMap, step.Progress) {
			if refusal := c.startRefusals[group]; refusal != nil {
				return refusal
			}
		}
	}
	return nil
}
