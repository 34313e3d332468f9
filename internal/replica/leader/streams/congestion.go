package streams

import (
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// minLagBytes is an outbox that its receiver applies without delaying other work.
	minLagBytes = 256 << 10
	// bytesPerMessage is about the size of a prepare or a commit.
	bytesPerMessage = 64
	// From maxQueueLag on, a stream counts as interrupted, and no longer slows down background work.
	maxQueueLag = time.Second
)

// CongestionControl bounds the outbox to a group that acknowledges nothing, without affecting the transactions
// that do not involve it. A group is congested while its outbox has Settings.MaxOutboxBytes. A start whose first
// step names a key of such a group is refused. A later step that does is not proposed: steps.Runner blocks
// its transaction, and executes it again once the congestion has ended, unless its deadline comes first.
//
// A stream is ordered, so a backlog in it delays every new transaction across groups. The records of those then leave
// the caches, which lowers the capacity and prolongs the backlog. Completions cause most messages, and have no timeout
// of their own to start. They are therefore blocked as soon as a group lags, and resume as background work.
type CongestionControl struct {
	state                 *stateview.Summary
	group, maxOutboxBytes int
	// largestGroup has the largest outbox.
	largestGroup int
	// startRefusals is nil, or has for each group the refusal that its queue delay causes.
	startRefusals []*request.Error
	laggingGroups []int
	// queuedBytes is the largest outbox with a lag below maxQueueLag.
	queuedBytes int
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

// CheckOutbox returns an error if the outbox to group, with addedBytes, has factor times its limit.
func (c *CongestionControl) CheckOutbox(group, factor, addedBytes int) *request.Error {
	outboxBytes := c.getOutboxBytes(group) + addedBytes
	if outboxBytes/factor < c.maxOutboxBytes {
		return nil
	}
	return newDestinationError(group, 0,
		"group %d is overloaded: it has %d bytes of messages that group %d has not acknowledged, and the limit is %d",
		c.group, outboxBytes, group, factor*c.maxOutboxBytes)
}

// GetFreeOutboxBytes returns by how much the largest outbox is below factor times its limit.
func (c *CongestionControl) GetFreeOutboxBytes(factor int) int {
	return min(c.maxOutboxBytes, math.MaxInt/factor)*factor - c.getOutboxBytes(c.largestGroup)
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

// UpdateLags takes Manager.GetLag, and the value from which a group lags.
func (c *CongestionControl) UpdateLags(getLag func(group int) time.Duration, maxLag time.Duration) {
	c.laggingGroups, c.queuedBytes = c.laggingGroups[:0], 0
	for group := range c.state.Streams {
		lag, byteCount := getLag(group), c.getOutboxBytes(group)
		if byteCount >= minLagBytes && lag >= maxLag {
			c.laggingGroups = append(c.laggingGroups, group)
		} else if lag < maxQueueLag {
			c.queuedBytes = max(c.queuedBytes, byteCount)
		}
	}
}

// GetQueuedMessageCount estimates the unacknowledged messages of the longest stream that advances, as of UpdateLags.
func (c *CongestionControl) GetQueuedMessageCount() int { return c.queuedBytes / bytesPerMessage }

// IsBlocking reports whether group may block a step.
func (c *CongestionControl) IsBlocking(group int) bool {
	return c.IsCongested(group) || slices.Contains(c.laggingGroups, group)
}

// FindBlockingGroup returns a group for which step has to wait.
func (c *CongestionControl) FindBlockingGroup(step *enginepb.Step) (group int, exists bool) {
	if len(c.laggingGroups) > 0 && engine.IsCompletion(step.Progress) {
		for _, group := range engine.ListInvolvedGroups(c.state.ShardMap, step.Progress) {
			if slices.Contains(c.laggingGroups, group) {
				return group, true
			}
		}
	}
	return c.FindCongestedGroup(step)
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
		return c.CheckOutbox(group, 1, 0)
	}
	if c.startRefusals != nil {
		for _, group := range engine.ListInvolvedGroups(c.state.ShardMap, step.Progress) {
			if group < len(c.startRefusals) && c.startRefusals[group] != nil { // A group may have been added since.
				return c.startRefusals[group]
			}
		}
	}
	return nil
}
