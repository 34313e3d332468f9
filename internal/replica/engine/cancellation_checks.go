package engine

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// This file has the home group's side of the checks of a cancellation, and cancellation_owner.go the owner's.
//
// The home sends CHECK to each owner of a key on which the transaction waits, itself included. The first CHECKED of a
// group reports its cut. An answer is late if it follows that group's report that the wait is blocked, or if its message
// follows the cut. Streams are ordered, so both precede such an answer. The wait itself stays registered.
//
// An owner stores nothing. If an input before the cut may still reach the wait, the home repeats the check.
const (
	kindCheck   = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_CHECK
	kindChecked = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_CHECKED

	// A check is repeated after 1/checkIntervalDivisor of the cancellation's age, within the two limits.
	checkIntervalDivisor = 4
	minCheckInterval     = 10 * time.Millisecond
	maxCheckInterval     = time.Second

	// pollTimeout is Operation.timeout for After(0).
	pollTimeout = 1

	// The waiters of a topic are in the home group, which compares a publication with the cut at the grant. These values
	// of GroupMessage.sequence carry the result.
	earlyPublication = 0
	latePublication  = math.MaxUint64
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
		t.Cancellation.Awaited = deleteElement(t.Cancellation.Awaited, index)
	}
	return exists
}

// findCut returns nil until group has answered a check of c. c may be nil.
func findCut(c *enginepb.Cancellation, group int) *enginepb.GroupCut {
	for _, cut := range c.GetCuts() {
		if int(cut.Group) == group {
			return cut
		}
	}
	return nil
}

// listTopicOwners returns the owner of each topic key among the encoded cases.
func (s *State) listTopicOwners(cases []byte) (owners []uint32) {
	for c := range (&request{cases: cases}).visitCases {
		if isTopic(c.address) {
			owners = append(owners, uint32(s.getOwner(c.address)))
		}
	}
	return owners
}

// awaitOperation begins the checks of pending if that is a wait. cases includes those on topics.
func (s *State) awaitOperation(t *Transaction, pending *enginepb.PendingOperation, cases []byte, isPoll bool) {
	isSleep := len(pending.Groups) == 0
	if pending.Kind != operationSelect && pending.Kind != operationLock || isSleep && !isPoll && !s.isTimerDue(pending) {
		return
	}
	awaited := &enginepb.AwaitedOperation{Id: pending.Id, IsSelect: pending.Kind == operationSelect && !isSleep, IsPoll: isPoll}
	groups := s.listTopicOwners(cases)
	if len(groups) > 0 {
		awaited.Cases = bytes.Clone(cases)
	}
	groups = append(groups, pending.Groups...)
	slices.Sort(groups)
	awaited.UncheckedGroups = slices.Compact(groups)
	index, _ := t.searchAwaited(pending.Id)
	t.Cancellation.Awaited = slices.Insert(t.Cancellation.Awaited, index, awaited)
	for _, group := range awaited.UncheckedGroups {
		s.sendCheck(t, awaited, int(group))
	}
}

// isTimerDue reports whether the sleep pending has ended, or is a poll.
func (s *State) isTimerDue(pending *enginepb.PendingOperation) bool {
	return pending.TimeoutTime != 0 && !s.AreTimersStopped() && s.getDelay(getTimeout(pending)) <= pollTimeout
}

func (s *State) sendCheck(t *Transaction, awaited *enginepb.AwaitedOperation, group int) {
	message := s.newGroupMessage(kindCheck, t.Number)
	message.request = &request{id: awaited.Id, cases: awaited.Cases}
	message.check = &enginepb.WaitCheck{Cancellation: t.Cancellation.Sequence, Cut: findCut(t.Cancellation, group)}
	s.sendMessage(group, message)
}

func (s *State) handleChecked(source int, message *groupMessage) {
	t := s.expireOrModifyTransaction(message.transaction)
	if t == nil || t.Cancellation.GetSequence() != message.check.Cancellation {
		return
	}
	c := t.Cancellation
	if findCut(c, source) == nil {
		c.Cuts = append(c.Cuts, message.check.Cut)
	}
	awaited := t.findAwaited(message.operationID)
	index := slices.Index(awaited.GetUncheckedGroups(), uint32(source))
	if index < 0 {
		return
	}
	if !message.check.IsBlocked {
		interval := min(max((s.root.Time-c.StartTime)/checkIntervalDivisor, minCheckInterval.Microseconds()),
			maxCheckInterval.Microseconds())
		s.timers.Insert(newTimer(s.root.Time+interval, timerCheck, awaited.Id, newReference(source, t.Number)))
		return
	}
	awaited.UncheckedGroups = slices.Delete(awaited.UncheckedGroups, index, index+1)
	s.scheduleReview(t)
	switch pending := t.FindPending(awaited.Id); {
	case source != s.group && slices.Contains(s.listTopicOwners(awaited.Cases), uint32(source)):
		// The home group now has the copies of the earlier publications, whose wake-ups may be unfinished.
		if !slices.Contains(awaited.UncheckedGroups, uint32(s.group)) {
			awaited.UncheckedGroups = append(awaited.UncheckedGroups, uint32(s.group))
			s.sendCheck(t, awaited, s.group)
		}
	case len(awaited.UncheckedGroups) > 0:
	case pending == nil && s.hasEarlyPublication(c, awaited.Cases):
		s.countAsWork(t, awaited.Id)
	case pending == nil || !awaited.IsPoll && len(pending.Groups) > 0:
		t.removeAwaitedOperation(awaited.Id)
	}
}

// repeatCheck handles a timerCheck, whose subject combines the owner and the transaction's number like a reference.
func (s *State) repeatCheck(subject uint64, operationID uint32) {
	owner, number := splitReference(subject)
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

// getAnswerSequence returns GroupMessage.sequence for the grant of m to p.
func (s *State) getAnswerSequence(p *participation, m *storedMessage) uint64 {
	if !m.isCopy() {
		return m.Number
	}
	if c := p.transaction.Cancellation; c != nil {
		if cut := findCut(c, s.getOwner(m.Content.Address)); cut != nil && m.OriginSequence > cut.PublicationSequence {
			return latePublication
		}
	}
	return earlyPublication
}

// observeGrant is called for each answer from source before it is recorded, even if another one has won. t may be nil.
func (s *State) observeGrant(t *Transaction, source int, choice *programpb.Choice, sequence uint64) {
	awaited := t.findAwaited(choice.Operation)
	if !awaited.GetIsSelect() || choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
		return
	}
	cut := findCut(t.Cancellation, source)
	if awaited.IsPoll || sequence == earlyPublication ||
		slices.Contains(awaited.UncheckedGroups, uint32(source)) && (cut == nil || sequence <= cut.Sequence) {
		s.countAsWork(t, awaited.Id)
	}
}

// hasEarlyPublication reports whether one of the encoded cases matches the copy of a publication before the cuts of c.
func (s *State) hasEarlyPublication(c *enginepb.Cancellation, cases []byte) bool {
	copies := &s.indexes.messages.copies
	for selected := range (&request{cases: cases}).visitCases {
		lastSequence := findCut(c, s.getOwner(selected.address)).GetPublicationSequence()
		item, exists := copies.SeekKey(s.hashAddress(selected.address), uint64(selected.afterSequence)+1)
		for ; exists && item.Rank <= lastSequence; item, exists = copies.Seek(getSuccessor(item)) {
			s.usedWork++
			if matchesCase(s.messages.findRecord(item.Value).Content, &selected) {
				return true
			}
		}
	}
	return false
}
