package home

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/intents"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// A transaction's pending operations are sorted by ID.

const NoGroup = -1

// allocatePending returns a zero operation.
func (t *Transaction) allocatePending() *enginepb.PendingOperation {
	if len(t.Pending) > 0 || t.pendingStorage.Kind == progress.OperationFetch {
		return &enginepb.PendingOperation{}
	}
	t.pendingStorage = enginepb.PendingOperation{Groups: t.groupStorage[:0]}
	return &t.pendingStorage
}

func (t *Transaction) addPending(issued *progress.Operation) *enginepb.PendingOperation {
	pending := t.allocatePending()
	pending.Id, pending.Kind, pending.Digest = issued.ID, issued.Kind, issued.Digest
	t.Pending = tables.InsertSorted(t.Pending, pending, func(other *enginepb.PendingOperation) bool {
		return other.Id > issued.ID
	})
	return pending
}

// FindPending returns the pending operation with the given id, or nil.
func (t *Transaction) FindPending(id uint32) *enginepb.PendingOperation {
	if t.Deleted {
		return nil
	}
	return progress.FindPending(t.Pending, id)
}

// checkOperations returns why one of operations cannot be issued, or nil.
func (s *State) checkOperations(operations []progress.Operation) *enginepb.Failure {
	for i := range operations {
		issued := &operations[i]
		if issued.TimeoutTime > s.Root.Time+limits.MaxDuration.Microseconds() {
			return &enginepb.Failure{Code: abortcode.LimitExceeded, Message: fmt.Sprintf("the time of Until is %s, beyond the limit MaxDuration = %v",
				programtext.FormatTime(issued.TimeoutTime), limits.MaxDuration)}
		}
		switch issued.Kind {
		case progress.OperationReserve, progress.OperationLock, progress.OperationRead, progress.OperationSelect, progress.OperationFetch,
			progress.OperationNow, progress.OperationRandom, progress.OperationStartOnAbort, progress.OperationPatch, progress.OperationParentAbort:
		default:
			return &enginepb.Failure{Code: abortcode.InvalidArgument, Message: fmt.Sprintf("operation %d has the unknown kind %d", issued.ID, issued.Kind)}
		}
	}
	return nil
}

// issueOperation takes an operation that has passed checkOperations.
func (s *State) issueOperation(t *Transaction, issued *progress.Operation) {
	pending := t.addPending(issued)
	if issued.Timeout > 0 || issued.TimeoutTime > 0 {
		s.startTimeout(t, pending, issued)
		s.extendDefaultDeadline(t, core.GetTimeout(pending))
	}
	switch issued.Kind {
	case progress.OperationReserve, progress.OperationLock, progress.OperationRead:
		s.sendRequest(t, pending, s.GetOwner(issued.Address), &issued.Request, nil)
	case progress.OperationSelect:
		s.sendSelectRequests(t, pending, issued)
	case progress.OperationFetch:
		s.issueFetch(t, pending, issued)
	case progress.OperationNow:
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Number: s.Root.Time})
	case progress.OperationRandom:
		seed := sha256.Sum256(fmt.Appendf(slices.Clone(s.randomSeed), "/%d/%d", t.Number, pending.Id))
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Value: seed[:]})
	case progress.OperationStartOnAbort:
		s.setFollowUp(t, pending, issued)
	case progress.OperationPatch:
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Detail: string(issued.Endpoint)})
	case progress.OperationParentAbort:
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Value: t.ParentAbort})
	}
}

func (s *State) sendRequest(
	t *Transaction, pending *enginepb.PendingOperation, group int, requested *progress.Request, cases []progress.SelectCase,
) {
	t.addRequestParticipant(group, requested)
	pending.Groups = append(pending.Groups, uint32(group))
	if group == s.Group {
		s.participant.HandleRequest(&t.local, requested, cases, s.getLocalTimeout(pending), 0, 0)
	} else {
		s.exchange.SendMessage(group, s.newRemoteRequest(t, pending, group, requested))
	}
}

func (s *State) newRemoteRequest(t *Transaction, pending *enginepb.PendingOperation, owner int, requested *progress.Request) *exchange.Message {
	message := s.exchange.NewMessage(exchange.KindRequest, t.Number)
	message.Sequence = t.findPendingRelease(owner)
	message.Request, message.Priority = requested, uint32(t.local.GetPriority())
	if requested.IsWait() {
		s.exchange.WriteTimeout(message, pending)
		message.TimeToDeadline = s.getTimeToDeadline(t)
	}
	if requested.Kind == progress.OperationSelect {
		message.StartTime = s.GetIssueTime()
	}
	return message
}

// sendSelectRequests sends each group its share of the cases. A topic's waiters stay in the home group.
func (s *State) sendSelectRequests(t *Transaction, pending *enginepb.PendingOperation, whole *progress.Operation) {
	var ownerBuffer [8]int
	owners := ownerBuffer[:0]
	for i := range whole.DecodedCases {
		if c := &whole.DecodedCases[i]; progress.IsTopic(c.Address) {
			owners = append(owners, s.Group)
		} else {
			owners = append(owners, s.GetOwner(c.Address))
		}
	}
	if len(owners) > 0 && slices.Min(owners) == slices.Max(owners) {
		s.sendRequest(t, pending, owners[0], &whole.Request, whole.DecodedCases)
		return
	}
	for _, group := range owners {
		if slices.Contains(pending.Groups, uint32(group)) {
			continue
		}
		share := &progress.Request{ID: pending.Id, Kind: progress.OperationSelect, Exclusive: true} // See NeedsConfirmation.
		share.Amount = whole.Amount
		for i, cases := 0, wire.NewReader(whole.Cases); cases.Next(); i++ {
			if owners[i] == group {
				share.Cases = append(share.Cases, whole.Cases[cases.Start:cases.End]...)
			}
		}
		s.sendRequest(t, pending, group, share, s.DecodeCases(share))
	}
}

// cancelKnownOperations cancels the operations of earlier steps among ids, so that their grants do not affect the new
// requests of the step. It returns the IDs to cancel after those requests.
func (s *State) cancelKnownOperations(t *Transaction, ids []uint32) (remainingIDs []uint32) {
	for _, id := range ids {
		if progress.GetOperationID(id) >= t.OperationCount {
			remainingIDs = append(remainingIDs, id)
		} else if t.Phase == phaseRunning {
			s.cancelOperation(t, id)
		}
	}
	slices.Sort(remainingIDs)
	return remainingIDs
}

// isWithdrawnRequest reports whether issued asks for a grant, but is among the cancelledIDs of its own step.
func (s *State) isWithdrawnRequest(issued *progress.Operation, cancelledIDs []uint32) bool {
	_, isCancelled := slices.BinarySearch(cancelledIDs, issued.ID)
	return isCancelled &&
		(issued.Kind == progress.OperationReserve || issued.Kind == progress.OperationLock || issued.Kind == progress.OperationSelect)
}

// cancelOperation releases whatever an operation was granted or still waits for.
func (s *State) cancelOperation(t *Transaction, id uint32) {
	t.forgetEarlyMessage(id)
	groups := t.Participants
	if pending := t.FindPending(id); pending != nil {
		groups = pending.Groups
		if pending.FetchId != 0 {
			t.CancelledFetches = append(t.CancelledFetches, &enginepb.PendingOperation{Id: id, FetchId: pending.FetchId})
		}
		if isHeldByRestore(pending) {
			s.continueDeadline(t, pending.Fetch.Hold.DeadlineDelay)
		}
		t.abandonRequest(pending)
		s.removePending(t, pending)
	} else {
		t.abandonReply(id)
	}
	s.sendReleases(t, id, groups, NoGroup)
}

// sendReleases follows the operation's request in each stream, so it also undoes a grant whose answer
// is still in flight.
func (s *State) sendReleases(t *Transaction, id uint32, groups []uint32, exceptGroup int) {
	for _, group := range groups {
		switch int(group) {
		case exceptGroup:
			continue
		case s.Group:
			s.participant.HandleRelease(&t.local, id)
		default:
			s.exchange.SendOperationMessage(int(group), exchange.KindRelease, t.Number, id)
		}
		t.advanceReservation(id, intents.Released)
	}
}

func (s *State) removePending(t *Transaction, pending *enginepb.PendingOperation) {
	if pending.TimeoutTime != 0 && len(pending.Groups) == 0 {
		s.timers.DeleteTimer(t.newOperationTimer(pending))
	}
	first := progress.SearchPending(t.Pending, pending.Id)
	t.Pending = tables.DeleteElement(t.Pending, first+slices.Index(t.Pending[first:], pending))
	if IsFetch(pending) {
		s.report.EndedFetches = append(s.report.EndedFetches, Fetch{t, pending})
	}
}

// HandleAnswer handles an ANSWER with its flags and its sequence. A grant that follows another answer has already been
// released.
func (s *State) HandleAnswer(source int, number uint64, choice *programpb.Choice, flags uint32, sequence uint64) {
	t := s.expireOrModifyTransaction(number)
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
	if s.mustPostponeMessage(t, pending, choice) {
		s.postponeMessage(t, pending, choice.CaseIndex)
		return
	}
	if pending.Kind == progress.OperationReserve && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK {
		t.advanceReservation(pending.Id, intents.Granted)
	}
	isFirstChoice := !t.Runnable && t.Phase == phaseRunning
	s.sendReleases(t, pending.Id, pending.Groups, source)
	s.recordChoice(t, pending, choice)
	if t.Phase == phaseAborting {
		return
	}
	if flags&exchange.WithdrawableAnswer != 0 {
		s.scheduleReceipt(t, source, choice.Operation, isFirstChoice)
	}
	if flags&exchange.TentativeAnswer != 0 {
		s.exchange.SendOperationMessage(source, exchange.KindConfirmGrant, t.Number, choice.Operation)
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
		t.recordBuffer = append(s.recordBytes.New(size+size/4), t.Record...)
	}
	t.recordBuffer = append(t.recordBuffer, encoded...)
	t.Record = slices.Clip(t.recordBuffer)
}

func (s *State) recordChoice(t *Transaction, pending *enginepb.PendingOperation, choice *programpb.Choice) {
	s.observeChoice(t, pending, choice)
	s.recordChoiceTime(t, pending)
	s.EncodeBuffer = progress.AppendAnswer(s.EncodeBuffer[:0], pending, choice)
	if s.mayDeferRecordLimit(t, choice, len(s.EncodeBuffer)) {
		s.appendToRecord(t, s.EncodeBuffer)
	} else {
		s.extendRecord(t, s.EncodeBuffer)
	}
	if t.Phase == phaseAborting {
		return
	}
	if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK && choice.Kind == progress.OperationSelect && pending.TimeoutTime != 0 {
		t.saveTimeout(pending)
	}
	s.removePending(t, pending)
	t.Runnable = true
	t.UnconsumedAnswerCount++
	s.reportRunnable(t)
	if choice.Kind == progress.OperationSelect {
		s.report.Resumed = append(s.report.Resumed, t)
	}
}

// HandleLocalAnswer records an answer from this group.
func (s *State) HandleLocalAnswer(answer exchange.LocalAnswer) {
	s.HandleAnswer(s.Group, answer.Number, answer.Choice, answer.Flags, answer.Sequence)
}

// markWithdrawableWaits precedes the operations of a step. No step can cancel the sole operation of a transaction.
func (s *State) markWithdrawableWaits(t *Transaction, operations []progress.Operation) {
	for i := range operations {
		if operations[i].Kind == progress.OperationSelect && len(t.Pending)+len(operations) > 1 {
			operations[i].Amount = progress.WithdrawableAmount
		}
	}
}

// scheduleReceipt follows the recording of a withdrawable grant from owner. A program always receives the first choice
// since its last step, but that may make it cancel the waits of the later ones. No timeout is deferred for the step of a
// held transaction or of a paused deployment.
func (s *State) scheduleReceipt(t *Transaction, owner int, operationID uint32, isFirstChoice bool) {
	if isFirstChoice {
		s.exchange.SendOperationMessage(owner, exchange.KindConfirmReceipt, t.Number, operationID)
		return
	}
	t.UnconfirmedReceipts = append(t.UnconfirmedReceipts, &enginepb.UnconfirmedReceipt{Operation: operationID, Owner: uint32(owner)})
	if t.IsHeld() || s.catalog.IsPaused(t.Deployment) {
		message := s.exchange.NewMessage(exchange.KindConfirmReceipt, t.Number)
		message.OperationID, message.Timestamp = operationID, exchange.PostponedReceiptTimestamp
		s.exchange.SendMessage(owner, message)
	}
}

// sendReceipts follows the cancellations and rejections of a step, whose grants have thus ended before their confirmation.
func (s *State) sendReceipts(t *Transaction) {
	for _, receipt := range t.UnconfirmedReceipts {
		s.exchange.SendOperationMessage(int(receipt.Owner), exchange.KindConfirmReceipt, t.Number, receipt.Operation)
	}
	t.UnconfirmedReceipts = nil
}
