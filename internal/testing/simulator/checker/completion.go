package checker

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// ObserveHistory checks what the history of a replica holds for a finished transaction.
func (c *Checker) ObserveHistory(node platform.NodeID, id string, outcome *historypb.Outcome, audit *historypb.Audit) {
	t := c.transactions[id]
	if outcome.GetOriginTime() != 0 {
		outcome = proto.CloneOf(outcome)
		outcome.OriginTime, outcome.OriginGroup = 0, 0
		c.countEvent("copied outcome")
	}
	if !bytes.Equal(wire.Encode(outcome), wire.Encode(t.outcome)) || !bytes.Equal(wire.Encode(audit), wire.Encode(t.audit)) {
		Fail(CheckStateHash, "the history of node %v has the outcome {%v} for transaction %q, but the log has {%v} or another audit", node, outcome, id, t.outcome)
	}
}

// HasOutlastedRetention reports whether a transaction has committed more than the default retention ago.
func (c *Checker) HasOutlastedRetention(id string) bool {
	timestamp := int64(c.transactions[id].outcome.GetTimestamp())
	return timestamp != 0 && c.getTrueTime()-timestamp > topology.DefaultRetention.Microseconds()
}

// ListTransactionIDs returns the ID of every committed start, in order.
func (c *Checker) ListTransactionIDs() []string { return c.transactionIDs }

// GetOutcomeCount returns the number of outcomes in the log of a group.
func (c *Checker) GetOutcomeCount(group int) int { return len(c.groups[group].outcomes) }

// DescribeUnfinishedWork returns something that the groups still hold or have to do, or "".
func (c *Checker) DescribeUnfinishedWork() string {
	if reason := c.describeUnfinishedMove(); reason != "" {
		return reason
	}
	for _, g := range c.groups {
		if len(g.openTransactions) > 0 {
			t := g.openTransactions[0]
			number, _ := g.state.FindTransactionNumber(t.id)
			stored := g.state.FindTransaction(number)
			return fmt.Sprintf("transaction %q of group %d is open in %v with the pending operations %v", t.id, g.group, stored.Phase, stored.Pending)
		}
	}
	for _, g := range c.groups {
		if usage := g.state.GetUsage(); usage.ParticipationCount+usage.LeaderWorkCount > 0 || g.state.HasBacklog() {
			return fmt.Sprintf("group %d has wake-ups or the usage %+v", g.group, usage)
		}
	}
	for _, effect := range c.requestedStarts {
		if c.getTransaction(effect.Id).start == nil {
			return fmt.Sprintf("transaction %q, which a committed transaction requested, has not started", effect.Id)
		}
	}
	return ""
}

// DescribeLeak returns something that an idle cluster must eventually drop, or "". Topic subscriptions last
// 10 s longer than the rest, so they count only if includeSubscriptions is set.
func (c *Checker) DescribeLeak(includeSubscriptions bool) string {
	for _, g := range c.groups {
		if usage := g.state.GetUsage(); usage.OutboxBytes > 0 || (includeSubscriptions && usage.RecordBytes > usage.MessageBytes) {
			return fmt.Sprintf("group %d has the usage %+v", g.group, usage)
		}
	}
	return cmp.Or(c.describeLiveIntents(), c.DescribeUnfinishedWork())
}

// DescribeOpenTransactions returns one line for each, and one for each request to a lock that has waiters.
func (c *Checker) DescribeOpenTransactions() (lines []string) {
	for _, g := range c.groups {
		for _, t := range g.openTransactions {
			stored := t.findOpen(g.state)
			lines = append(lines, fmt.Sprintf("%q is number %d of group %d in %v, runnable = %t, with the participants %v and the pending operations %v",
				t.id, stored.Number, g.group, stored.Phase, stored.Runnable, stored.Participants, stored.Pending))
		}
		requests, _ := g.state.ScanLockRequests(nil, math.MaxInt, 0)
		for _, request := range requests {
			lines = append(lines, fmt.Sprintf("lock request {%v}", request))
		}
	}
	return lines
}
