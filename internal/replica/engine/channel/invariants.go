package channel

import (
	"fmt"
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// invariantChecker derives the indexes and counts of a State from the holds and messages.
type invariantChecker struct {
	*core.Checker
	actual, expected *State
	// heldCounts and withdrawableHolders are keyed by message sequence, and topicWaiterCounts by address.
	heldCounts          map[uint64]uint32
	withdrawableHolders map[uint64][]core.Reference
	topicWaiterCounts   map[string]uint64
}

// CheckInvariants checks those of the package comment against all participations in this group.
func (s *State) CheckInvariants(checker *core.Checker, participations []*holds.Participation) {
	expected := &State{Shared: s.Shared}
	expected.waiters.hasher, expected.listed.hasher = &s.AddressHasher, &s.AddressHasher
	c := &invariantChecker{checker, s, expected, map[uint64]uint32{}, map[uint64][]core.Reference{}, map[string]uint64{}}
	for _, p := range participations {
		for _, h := range p.Holds {
			if h.Kind == progress.OperationSelect && h.Position == 0 {
				c.checkGrant(p, h)
			} else if h.Kind == progress.OperationSelect {
				c.checkWaiter(p, h)
			}
		}
	}
	c.checkMessages()
	c.checkSubscriptions()
	c.RequireEqual("channel.fences", &s.fences, &expected.fences)
	c.RequireEqual("channel.withdrawableGrants", &s.withdrawableGrants, &expected.withdrawableGrants)
	c.RequireEqual("channel.scanningWaiters", &s.scanningWaiters, &expected.scanningWaiters)
	c.RequireEqual("channel.scannedAddresses", &s.scannedAddresses, &expected.scannedAddresses)
	for i, index := range s.listIndexes() {
		c.RequireEqual(fmt.Sprint("channel index ", i), index, expected.listIndexes()[i])
	}
}

func (c *invariantChecker) checkGrant(p *holds.Participation, h *holds.Hold) {
	if h.DefersTimeouts() {
		c.actual.timers.RequireTimer(c.Checker, timers.New(h.Amount, timers.Deferral, h.ID, p.GetReference()))
		c.withdrawableHolders[h.Message] = append(c.withdrawableHolders[h.Message], p.GetReference())
	}
	if h.Owned.Content != nil {
		c.Require(c.actual.messages.FindRecord(h.Message) == nil,
			"message %d has a record, although reference %#x owns it", h.Message, p.GetReference())
	} else if !h.IsRejected {
		c.heldCounts[h.Message]++
	}
}

// checkWaiter also requires that nothing is available for the waiter, since no later event would grant it.
func (c *invariantChecker) checkWaiter(p *holds.Participation, h *holds.Hold) {
	s := c.actual
	c.expected.IndexHold(p, h)
	if h.IsScanning() {
		c.Require(s.tasks.Contains(tasks.New(tasks.Scans, 0, 0)), "reference %#x is scanning without a task", p.GetReference())
		c.expected.updateScanItems(p, h, h.AppendCases(nil), tables.Insert)
	}
	for selected := range h.VisitCases {
		if progress.IsTopic(selected.Address) {
			c.topicWaiterCounts[string(selected.Address)]++
		}
		s.scans, s.RemainingSeekCount = scanState{}, math.MaxInt
		m, _, _ := s.findMessage(p, h, &selected, 0)
		if m == nil || h.IsScanning() || (m.Number < h.Position && s.hasExpired(m)) {
			continue // A monotonic timer may have ended the TTL before the wait began.
		}
		m, _, _ = s.findEarliestOnAddress(p, h, h.AppendCases(nil), selected.Address)
		isDelayed := m.isFenceFor(p) || s.keyFlags.HasKey(s.GetCaseKey(&selected)) || (!m.isCopy() && s.findCompetitor(h, m) != 0)
		c.Require(s.tasks.HasTasks(tasks.Backlog) || isDelayed,
			"reference %#x waits although %s has a message for it", p.GetReference(), core.DescribeAddress(selected.Address))
	}
}

func (c *invariantChecker) checkMessages() {
	s, heldMessageCount, queuedCount := c.actual, 0, 0
	s.messages.ScanRecords(func(m *StoredMessage) {
		c.Require(m.HeldCount == c.heldCounts[m.Number], "message %d counts %d grants, expected %d", m.Number, m.HeldCount, c.heldCounts[m.Number])
		c.Require(m.Listed || m.Waking || m.HeldCount > 0, "message %d is neither listed, waking nor held", m.Number)
		if m.Listed {
			c.expected.listed.addMessage(m)
		}
		if m.HeldCount > 0 {
			heldMessageCount++
		}
		if m.Waking && !m.isCopy() {
			queuedCount++
		}
		for _, holder := range c.withdrawableHolders[m.Number] {
			c.expected.updateWithdrawableGrant(holder, m, tables.Insert)
		}
		if s.isUndecided(m) {
			c.expected.fences.Insert(s.newFence(m))
		}
		isRetained := m.IsPrepared || (m.AwaitsOwner && m.ExpiryTime <= s.GetTimerTime()) ||
			(s.hasExpired(m) && (m.Retention.GetCause() == retainedByWait || s.isUndecided(m)))
		if m.Listed && !m.Waking && !isRetained && (!m.HasDefaultTtl || m.ExpiryTime > s.Root.Time) {
			s.timers.RequireTimer(c.Checker, timers.New(m.ExpiryTime, timers.Message, 0, m.Number))
		}
	})
	c.Require(heldMessageCount == len(c.heldCounts), "%d messages are granted, but %d of them exist", len(c.heldCounts), heldMessageCount)
	c.Require(queuedCount == s.wakingMessages.GetCount(),
		"%d channel messages are waking, but %d are queued", queuedCount, s.wakingMessages.GetCount())
}

func (c *invariantChecker) checkSubscriptions() {
	activeCount := 0
	for _, address := range c.actual.subscriptions.ListKeys() {
		var subscription enginepb.Subscription
		c.actual.subscriptions.Read(address, &subscription)
		expectedCount := c.topicWaiterCounts[string(address)]
		c.Require(subscription.WaiterCount == expectedCount,
			"the subscription to %s counts %d waiters, expected %d", core.DescribeAddress(address), subscription.WaiterCount, expectedCount)
		if expectedCount > 0 {
			activeCount++
		} else {
			c.actual.timers.RequireTimer(c.Checker, timers.New(subscription.IdleTimeoutTime, timers.Subscription, 0, subscription.Generation))
		}
	}
	c.Require(activeCount == len(c.topicWaiterCounts),
		"%d topic keys have waiters, but %d of them a subscription", len(c.topicWaiterCounts), activeCount)
}
