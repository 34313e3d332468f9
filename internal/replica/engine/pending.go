package engine

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A transaction's pending operations are sorted by ID.

const noGroup = -1

// allocatePending returns a zero operation.
func (t *Transaction) allocatePending() *enginepb.PendingOperation {
	if len(t.Pending) > 0 || t.pendingStorage.Kind == operationFetch {
		return &enginepb.PendingOperation{}
	}
	t.pendingStorage = enginepb.PendingOperation{Groups: t.groupStorage[:0]}
	return &t.pendingStorage
}

func (t *Transaction) addPending(issued *operation) *enginepb.PendingOperation {
	pending := t.allocatePending()
	pending.Id, pending.Kind, pending.Digest = issued.id, issued.kind, issued.digest
	t.Pending = insertSorted(t.Pending, pending, func(other *enginepb.PendingOperation) bool {
		return other.Id > issued.id
	})
	return pending
}

// searchPending returns the index of the first pending operation whose ID is at least id.
func (t *Transaction) searchPending(id uint32) int {
	return sort.Search(len(t.Pending), func(i int) bool { return t.Pending[i].Id >= id })
}

// FindPending returns the pending operation with the given id, or nil.
func (t *Transaction) FindPending(id uint32) *enginepb.PendingOperation {
	if index := t.searchPending(id); index < len(t.Pending) && t.Pending[index].Id == id && !t.deleted {
		return t.Pending[index]
	}
	return nil
}

func (s *State) issueOperation(t *Transaction, issued *operation) {
	if issued.timeoutTime > s.root.Time+limits.MaxDuration.Microseconds() {
		s.failTransaction(t, abortcode.LimitExceeded, fmt.Sprintf("the time of Until is %s, beyond the limit MaxDuration = %v",
			programtext.FormatTime(issued.timeoutTime), limits.MaxDuration))
		return
	}
	pending := t.addPending(issued)
	if issued.timeout > 0 || issued.timeoutTime > 0 {
		s.startTimeout(t, pending, issued)
		s.extendDefaultDeadline(t, getTimeout(pending))
	}
	switch issued.kind {
	case operationReserve, operationLock, operationRead:
		s.sendRequest(t, pending, s.getOwner(issued.address), &issued.request, nil)
	case operationSelect:
		s.sendSelectRequests(t, pending, issued)
	case operationFetch:
		s.issueFetch(t, pending, issued)
	case operationNow:
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Number: s.root.Time})
	case operationRandom:
		seed := sha256.Sum256(fmt.Appendf(slices.Clone(s.randomSeed), "/%d/%d", t.Number, pending.Id))
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Value: seed[:]})
	case operationStartOnAbort:
		s.setFollowUp(t, pending, issued)
	case operationParentAbort:
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Value: t.ParentAbort})
	default:
		s.failTransaction(t, abortcode.InvalidArgument,
			fmt.Sprintf("operation %d has the unknown kind %d", issued.id, issued.kind))
	}
}

func (s *State) sendRequest(
	t *Transaction, pending *enginepb.PendingOperation, group int, requested *request, cases []selectCase,
) {
	t.addParticipant(group)
	pending.Groups = append(pending.Groups, uint32(group))
	if group == s.group {
		s.handleRequest(&t.local, requested, cases, s.getLocalTimeout(pending), 0)
	} else {
		s.sendRemoteRequest(t, pending, group, requested)
	}
}

func (s *State) sendRemoteRequest(t *Transaction, pending *enginepb.PendingOperation, group int, requested *request) {
	message := s.newGroupMessage(kindRequest, t.Number)
	message.request = requested
	if requested.isWait() {
		s.writeTimeout(message, pending)
		message.timeToDeadline = s.getTimeToDeadline(t)
	}
	s.sendMessage(group, message)
}

// sendSelectRequests sends each group its share of the cases. A topic's waiters stay in the home group.
func (s *State) sendSelectRequests(t *Transaction, pending *enginepb.PendingOperation, whole *operation) {
	var ownerBuffer [8]int
	owners := ownerBuffer[:0]
	for i := range whole.decodedCases {
		if c := &whole.decodedCases[i]; isTopic(c.address) {
			owners = append(owners, s.group)
		} else {
			owners = append(owners, s.getOwner(c.address))
		}
	}
	if len(owners) > 0 && slices.Min(owners) == slices.Max(owners) {
		s.sendRequest(t, pending, owners[0], &whole.request, whole.decodedCases)
		return
	}
	for _, group := range owners {
		if slices.Contains(pending.Groups, uint32(group)) {
			continue
		}
		share := &request{id: pending.Id, kind: operationSelect, exclusive: true} // See needsConfirmation.
		share.amount = whole.amount
		for i, cases := 0, wire.NewReader(whole.cases); cases.Next(); i++ {
			if owners[i] == group {
				share.cases = append(share.cases, whole.cases[cases.Start:cases.End]...)
			}
		}
		s.sendRequest(t, pending, group, share, s.scratch.decodeCases(share))
	}
}

// cancelKnownOperations cancels the operations of earlier steps among ids, so that their grants do not affect the new
// requests of the step. It returns the IDs to cancel after those requests.
func (s *State) cancelKnownOperations(t *Transaction, ids []uint32) (remainingIDs []uint32) {
	for _, id := range ids {
		if GetOperationID(id) >= t.OperationCount {
			remainingIDs = append(remainingIDs, id)
		} else if t.Phase == phaseRunning {
			s.cancelOperation(t, id)
		}
	}
	slices.Sort(remainingIDs)
	return remainingIDs
}

// isWithdrawnRequest reports whether issued asks for a grant, but is among the cancelledIDs of its own step.
func (s *State) isWithdrawnRequest(issued *operation, cancelledIDs []uint32) bool {
	_, isCancelled := slices.BinarySearch(cancelledIDs, issued.id)
	return isCancelled &&
		(issued.kind == operationReserve || issued.kind == operationLock || issued.kind == operationSelect)
}

// cancelOperation releases whatever an operation was granted or still waits for.
func (s *State) cancelOperation(t *Transaction, id uint32) {
	groups := t.Participants
	if pending := t.FindPending(id); pending != nil {
		groups = pending.Groups
		if pending.FetchId != 0 {
			t.CancelledFetches = append(t.CancelledFetches, &enginepb.PendingOperation{Id: id, FetchId: pending.FetchId})
		}
		if isHeldByRestore(pending) {
			s.continueDeadline(t, pending)
		}
		t.abandonRequest(pending)
		s.removePending(t, pending)
	} else {
		t.abandonReply(id)
	}
	s.sendReleases(t, id, groups, noGroup)
}

// sendReleases follows the operation's request in each stream, so it also undoes a grant whose answer
// is still in flight.
func (s *State) sendReleases(t *Transaction, id uint32, groups []uint32, exceptGroup int) {
	for _, group := range groups {
		switch int(group) {
		case exceptGroup:
		case s.group:
			s.handleRelease(&t.local, id)
		default:
			s.sendOperationMessage(int(group), kindRelease, t.Number, id)
		}
	}
}

func (s *State) removePending(t *Transaction, pending *enginepb.PendingOperation) {
	if pending.TimeoutTime != 0 && len(pending.Groups) == 0 {
		s.deleteTimer(t.newOperationTimer(pending))
	}
	first := t.searchPending(pending.Id)
	t.Pending = deleteElement(t.Pending, first+slices.Index(t.Pending[first:], pending))
	if len(t.Pending) == 0 {
		s.cancelDeadlockProbe(t)
	}
	if IsFetch(pending) {
		s.result.EndedFetches = append(s.result.EndedFetches, Fetch{t, pending})
	}
}

// handleAnswer handles an ANSWER with its flags and its sequence. A grant that follows another answer has already been
// released. t is a result of expireTransaction.
func (s *State) handleAnswer(source int, t *Transaction, choice *programpb.Choice, flags uint32, sequence uint64) {
	if t == nil {
		return
	}
	s.observeGrant(t, source, choice, sequence)
	pending := t.FindPending(choice.Operation)
	if pending == nil {
		return
	}
	if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT {
		s.handleTimeout(t, pending, source)
		return
	}
	isFirstChoice := !t.Runnable && t.Phase == phaseRunning
	s.sendReleases(t, pending.Id, pending.Groups, source)
	s.recordChoice(t, pending, choice)
	if t.Phase == phaseAborting {
		return
	}
	if flags&withdrawableAnswer != 0 {
		s.scheduleReceipt(t, source, choice.Operation, isFirstChoice)
	}
	if flags&tentativeAnswer != 0 {
		s.sendOperationMessage(source, kindConfirmGrant, t.Number, choice.Operation)
	}
}

// extendRecord appends encoded choices to the record of t, or fails t if the record would exceed its limit.
func (s *State) extendRecord(t *Transaction, encoded []byte) {
	size := len(t.Record) + len(encoded)
	if size > limits.MaxRecordBytes {
		if s.compactRecord(t, encoded) {
			return
		}
		s.failTransaction(t, abortcode.LimitExceeded,
			fmt.Sprintf("the choice record has %d bytes; the limit MaxRecordBytes is %d", size, limits.MaxRecordBytes))
		// The excess keeps a held transaction from continuing without this answer.
		if !t.IsHeld() || size > maxUncheckedRecordBytes {
			return
		}
	}
	s.appendToRecord(t, encoded)
}

func (s *State) appendToRecord(t *Transaction, encoded []byte) {
	// The capacity grows geometrically, so that many choices take linear time.
	if size := len(t.Record) + len(encoded); size > cap(t.recordBuffer) {
		t.recordBuffer = append(s.recordBytes.New(size+len(t.Record)/4), t.Record...)
	}
	t.recordBuffer = append(t.recordBuffer, encoded...)
	t.Record = slices.Clip(t.recordBuffer)
}

func (s *State) recordChoice(t *Transaction, pending *enginepb.PendingOperation, choice *programpb.Choice) {
	s.observeChoice(t, pending, choice)
	s.encodeBuffer = appendChoice(s.encodeBuffer[:0], pending, choice)
	if s.mayDeferRecordLimit(t, choice, len(s.encodeBuffer)) {
		s.appendToRecord(t, s.encodeBuffer)
	} else {
		s.extendRecord(t, s.encodeBuffer)
	}
	if t.Phase == phaseAborting {
		return
	}
	if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK {
		if choice.Kind == operationSelect && pending.TimeoutTime != 0 {
			t.saveTimeout(pending)
		} else if choice.Kind == operationLock && t.DeadlockCheck == nil {
			t.DeadlockCheck = &enginepb.DeadlockCheck{}
		} else if choice.Kind == operationLock {
			t.DeadlockCheck.HasNewLock = t.DeadlockCheck.Depth != 0
		}
	}
	s.removePending(t, pending)
	t.Runnable = true
	s.reportRunnable(t)
	if choice.Kind == operationSelect {
		s.result.Resumed = append(s.result.Resumed, t)
	}
}
