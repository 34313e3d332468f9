package home

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// This file has the home group's side of the checks of a cancellation, and participant/check.go the owner's.
//
// The home sends CHECK to each owner of a key on which the transaction waits, itself included. The first CHECKED of a
// group reports its cut. An answer is late if it follows that group's report that the wait is blocked, or if its message
// follows the cut of its origin. Streams are ordered, so both precede such an answer. The wait itself stays registered.
//
// An owner stores nothing. If an input before the cut may still reach the wait, the home repeats the check.
const (

	// A check is repeated after 1/checkIntervalDivisor of the cancellation's age, within the two limits.
	checkIntervalDivisor = 4
	minCheckInterval     = 10 * time.Millisecond
	MaxCheckInterval     = time.Second
)

func (t *Transaction) searchAwaited(id uint32) (index int, exists bool) {
	return slices.BinarySearchFunc(t.Cancellation.GetAwaited(), id, func(awaited *enginepb.AwaitedOperation, id uint32) int {
		return cmp.Compare(awaited.Id, id)
	})
}

// findAwaited returns nil unless a cancellation of t awaits the operation with the given id. t may be nil.
func (t *Transaction) findAwaited(id uint32) *enginepb.AwaitedOperation {
	if t == nil || t.Cancellation == nil {
		return nil
	}
	if index, exists := t.searchAwaited(id); exists {
		return t.Cancellation.Awaited[index]
	}
	return nil
}

func (t *Transaction) removeAwaitedOperation(id uint32) (wasAwaited bool) {
	index, exists := t.searchAwaited(id)
	if exists {
		t.Cancellation.Awaited = tables.DeleteElement(t.Cancellation.Awaited, index)
	}
	return exists
}

// listTopicOwners returns the owner of each topic key among the encoded cases.
func (s *State) listTopicOwners(cases []byte) (owners []uint32) {
	for c := range (&progress.Request{Cases: cases}).VisitCases {
		if progress.IsTopic(c.Address) {
			owners = append(owners, uint32(s.GetOwner(c.Address)))
		}
	}
	return owners
}

// awaitOperation returns nil unless pending is a wait. The caller sends its checks. cases includes those on topics.
func (s *State) awaitOperation(t *Transaction, pending *enginepb.PendingOperation, cases []byte, isPoll bool) *enginepb.AwaitedOperation {
	isSleep := len(pending.Groups) == 0
	if pending.Kind != progress.OperationSelect && pending.Kind != progress.OperationLock || isSleep && !isPoll && !s.isTimerDue(pending) {
		return nil
	}
	awaited := &enginepb.AwaitedOperation{Id: pending.Id, IsSelect: pending.Kind == progress.OperationSelect && !isSleep, IsPoll: isPoll}
	groups := s.listTopicOwners(cases)
	if len(groups) > 0 {
		awaited.Cases, awaited.ShardMapEpoch = bytes.Clone(cases), s.ShardMap.GetEpoch()
	}
	groups = append(groups, pending.Groups...)
	slices.Sort(groups)
	awaited.UncheckedGroups = slices.Compact(groups)
	index, _ := t.searchAwaited(pending.Id)
	t.Cancellation.Awaited = slices.Insert(t.Cancellation.Awaited, index, awaited)
	return awaited
}

// sendChecks has no effect if awaited is nil.
func (s *State) sendChecks(t *Transaction, awaited *enginepb.AwaitedOperation) {
	for _, group := range awaited.GetUncheckedGroups() {
		s.sendCheck(t, awaited, int(group))
	}
}

// addCheck asks group again, unless its answer is still awaited.
func (s *State) addCheck(t *Transaction, awaited *enginepb.AwaitedOperation, group int) {
	if !slices.Contains(awaited.UncheckedGroups, uint32(group)) {
		awaited.UncheckedGroups = append(awaited.UncheckedGroups, uint32(group))
		s.sendCheck(t, awaited, group)
	}
}

// isTimerDue reports whether the sleep pending has ended, or is a poll.
func (s *State) isTimerDue(pending *enginepb.PendingOperation) bool {
	return pending.TimeoutTime != 0 && !s.AreTimersStopped() && s.GetDelay(core.GetTimeout(pending)) <= progress.PollTimeout
}

func (s *State) sendCheck(t *Transaction, awaited *enginepb.AwaitedOperation, group int) {
	message := s.exchange.NewMessage(exchange.KindCheck, t.Number)
	message.Request = &progress.Request{ID: awaited.Id, Cases: awaited.Cases}
	message.Check = &enginepb.WaitCheck{Cancellation: t.Cancellation.Sequence, Cut: core.FindCut(t.Cancellation, group)}
	s.exchange.SendMessage(group, message)
}

// repeatAllChecks voids the answers in flight. An owner that has returned a request reports its wait as blocked.
func (s *State) repeatAllChecks(t *Transaction) {
	t.Cancellation.Sequence = s.TakeSequence()
	for _, awaited := range t.Cancellation.Awaited {
		s.sendChecks(t, awaited)
	}
}

// HandleChecked records an owner's answer to a CHECK.
func (s *State) HandleChecked(source int, message *exchange.Message) {
	t := s.expireOrModifyTransaction(message.Transaction)
	if t == nil || t.Cancellation == nil || t.Cancellation.Sequence != message.Check.Cancellation {
		return
	}
	c := t.Cancellation
	if core.FindCut(c, source) == nil {
		c.Cuts = append(c.Cuts, message.Check.Cut)
	}
	awaited := t.findAwaited(message.OperationID)
	index := slices.Index(awaited.GetUncheckedGroups(), uint32(source))
	if index < 0 {
		return
	}
	if !message.Check.IsBlocked {
		interval := min(max((s.Root.Time-c.StartTime)/checkIntervalDivisor, minCheckInterval.Microseconds()),
			MaxCheckInterval.Microseconds())
		s.timers.Insert(timers.New(s.Root.Time+interval, timers.Check, awaited.Id, core.NewReference(source, t.Number)))
		return
	}
	awaited.UncheckedGroups = slices.Delete(awaited.UncheckedGroups, index, index+1)
	s.scheduleReview(t)
	switch pending := t.FindPending(awaited.Id); {
	case len(awaited.Cases) > 0 && awaited.ShardMapEpoch != s.ShardMap.GetEpoch():
		// No move freezes the waiters of a topic, so its new owner may have accepted a publication before this group had the map.
		awaited.ShardMapEpoch = s.ShardMap.GetEpoch()
		for _, owner := range s.listTopicOwners(awaited.Cases) {
			s.addCheck(t, awaited, int(owner))
		}
	case source != s.Group && slices.Contains(s.listTopicOwners(awaited.Cases), uint32(source)):
		// The home group now has the copies of the earlier publications, whose wake-ups may be unfinished.
		s.addCheck(t, awaited, s.Group)
	case len(awaited.UncheckedGroups) > 0:
	case pending == nil && s.participant.HasEarlyPublication(c, awaited.Cases):
		s.countAsWork(t, awaited.Id)
	case pending == nil || !awaited.IsPoll && len(pending.Groups) > 0:
		t.removeAwaitedOperation(awaited.Id)
	}
}

// RepeatCheck handles a timers.Check, whose subject combines the owner and the transaction's number like a reference.
func (s *State) RepeatCheck(subject uint64, operationID uint32) {
	owner, number := core.SplitReference(subject)
	t := s.expireOrModifyTransaction(number)
	switch awaited := t.findAwaited(operationID); {
	case !slices.Contains(awaited.GetUncheckedGroups(), uint32(owner)):
	case t.FindPending(operationID) == nil:
		s.countAsWork(t, operationID)
	default:
		s.sendCheck(t, awaited, owner)
	}
}

// countAsWork lets the program consume the answer to a SELECT. A late message may have won against an earlier one that
// was in transit from another group. The program then runs on with the late one, as it would without the cancellation.
func (s *State) countAsWork(t *Transaction, operationID uint32) {
	t.removeAwaitedOperation(operationID)
	t.Cancellation.HasWork = true
	s.scheduleReview(t)
}

// observeGrant is called for each answer from source before it is recorded, even if another one has won. t may be nil.
func (s *State) observeGrant(t *Transaction, source int, choice *programpb.Choice, sequence uint64) {
	awaited := t.findAwaited(choice.Operation)
	if !awaited.GetIsSelect() || choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
		return
	}
	originGroup, originSequence := core.SplitReference(sequence)
	cut := core.FindCut(t.Cancellation, originGroup)
	isEarly := sequence == exchange.EarlyPublication || sequence != exchange.LatePublication &&
		slices.Contains(awaited.UncheckedGroups, uint32(source)) && (cut == nil || originSequence <= cut.Sequence)
	if isEarly && t.FindPending(awaited.Id) != nil { // Otherwise another answer has won.
		t.Cancellation.EarlyOperations = append(t.Cancellation.EarlyOperations, progress.GetOperationID(awaited.Id))
	}
	if isEarly || awaited.IsPoll {
		s.countAsWork(t, awaited.Id)
	}
}
