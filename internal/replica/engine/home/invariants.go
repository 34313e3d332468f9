package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// CheckInvariants checks those of the package comment, and returns what the transactions hold in this group.
// reservedCounts has the number of reserved starts of each deployment.
func (s *State) CheckInvariants(c *core.Checker, reservedCounts map[uint32]uint64) (participations []*holds.Participation) {
	var transactions []*enginepb.Transaction
	var deadlines, abortedDeadlines memory.Timeline
	var cancellationCount, overdueCount uint64
	var awaitingNumbers []uint64
	participationCount := 0
	for _, t := range s.transactions.ListRecords() {
		transactions, participations = append(transactions, &t.Transaction), append(participations, &t.local)
		participationCount += int(t.stored.participationCount)
		if t.Cancellation != nil {
			cancellationCount++
		}
		if deadline := (memory.Event{Time: uint64(t.GetDeadline()), Subject: t.Number}); t.Phase == phaseAborting {
			abortedDeadlines.Insert(deadline)
		} else {
			deadlines.Insert(deadline)
			if t.MissedDeadline != 0 {
				overdueCount++
			}
		}
		if t.Ending.GetAwaitsIntents() {
			awaitingNumbers = append(awaitingNumbers, t.Number)
			c.Require(t.NeedsDecision(), "transaction %q awaits intents in %v", t.Id, t.Phase)
		}
		s.checkTransaction(c, t)
	}
	s.intents.CheckInvariants(c, awaitingNumbers)
	c.Require(s.localParticipationCount == participationCount,
		"%d local participations are counted, expected %d", s.localParticipationCount, participationCount)
	c.Require(cancellationCount == s.Root.CancellationCount && overdueCount == s.Root.OverdueTransactionCount,
		"%d cancellations and %d overdue transactions are counted, expected %d and %d",
		s.Root.CancellationCount, s.Root.OverdueTransactionCount, cancellationCount, overdueCount)
	c.Require(s.transactionNumbers.GetCount() == len(transactions),
		"%d IDs are open, but %d transactions", s.transactionNumbers.GetCount(), len(transactions))
	s.timers.RequireDeadlines(c, &deadlines)
	c.RequireEqual("home.abortedDeadlines", &s.abortedDeadlines, &abortedDeadlines)
	s.catalog.CheckInvariants(c, transactions, reservedCounts)
	return participations
}

func (s *State) checkTransaction(c *core.Checker, t *Transaction) {
	number, _ := s.FindTransactionNumber(t.Id)
	c.Require(number == t.Number, "ID %q leads to transaction %d, expected %d", t.Id, number, t.Number)
	c.Require(s.HasContinued(t.Number) == (t.GetCommittedStageCount() > 0),
		"the index of later stages contradicts transaction %q with %d committed ones", t.Id, t.GetCommittedStageCount())
	c.Require(s.extensions.followUps.Contains(t.getScanNumber()) == (len(t.ParentAbort) > 0), "the index of follow-ups contradicts transaction %q", t.Id)
	for timer := range t.visitTimers {
		s.timers.RequireTimer(c, timer)
	}
	deadline := t.GetDeadline()
	for _, extension := range slices.Backward(t.DeadlineExtensions) {
		c.Require(extension.PreviousDeadline != deadline,
			"the deadline of transaction %q was extended from %d to %d", t.Id, extension.PreviousDeadline, deadline)
		deadline = extension.PreviousDeadline
	}
	c.Require(len(t.Pending) == 0 || t.CanMigrate(), "transaction %q has %d pending operations in %v", t.Id, len(t.Pending), t.Phase)
	c.Require(t.Cancellation == nil || t.MayReceive() && (t.Runnable || !t.Cancellation.HasWork),
		"transaction %q has a cancellation in %v with runnable=%t", t.Id, t.Phase, t.Runnable)
	c.Require(s.leaderWork.Contains(t.Number) == t.stored.needsLeader,
		"the leader's work contradicts transaction %q with needsLeader=%t", t.Id, t.stored.needsLeader)
	c.Require(s.claimed.Contains(t.Number) == t.stored.hasClaim, "the index of claims contradicts transaction %q with hasClaim=%t", t.Id, t.stored.hasClaim)
	c.Require(t.local.Home == s.Group && t.local.PrepareTimestamp == 0,
		"transaction %q has home=%d and prepareTimestamp=%d", t.Id, t.local.Home, t.local.PrepareTimestamp)
	c.Require(t.Phase != phaseAborting || t.stored.participationCount == 0 || slices.Contains(t.Ending.Awaited, uint32(t.local.Home)),
		"transaction %q is aborted, but has %d holds", t.Id, len(t.local.Holds))
}

// visitTimers is an iterator over the timers of t, apart from the monotonic ones.
func (t *Transaction) visitTimers(yield func(timers.Timer) bool) {
	for _, pending := range t.Pending {
		isRunning := pending.TimeoutTime != 0 && len(pending.Groups) == 0
		if isRunning && !yield(t.newOperationTimer(pending)) {
			return
		}
	}
	if dueTime := t.Ending.GetWithdrawalTime(); dueTime != 0 && !yield(timers.New(dueTime, timers.Withdrawal, 0, t.Number)) {
		return
	}
	if t.AwaitsArchive() {
		yield(t.getArchivalTimer())
	} else if t.Phase == phaseAborting {
		yield(timers.New(t.Ending.ReleaseTimeoutTime, timers.Release, 0, t.Number))
	}
}
