package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

const (
	phaseRunning  = enginepb.Phase_PHASE_RUNNING
	phaseFinished = enginepb.Phase_PHASE_FINISHED
	phaseAborting = enginepb.Phase_PHASE_ABORTING
	phaseHeld     = enginepb.Phase_PHASE_HELD

	operationReserve = programpb.OperationKind_OPERATION_KIND_RESERVE
	operationSelect  = programpb.OperationKind_OPERATION_KIND_SELECT
	operationFetch   = programpb.OperationKind_OPERATION_KIND_FETCH
	operationLock    = programpb.OperationKind_OPERATION_KIND_LOCK
	operationRead    = programpb.OperationKind_OPERATION_KIND_READ
	operationNow     = programpb.OperationKind_OPERATION_KIND_NOW
	operationRandom  = programpb.OperationKind_OPERATION_KIND_RANDOM

	// recordChoicesField is the field number of Record.choices.
	recordChoicesField = 1
)

// Transaction is an open transaction in its home group. Its record only ever grows, and only in Apply.
type Transaction struct {
	recordHeader
	enginepb.Transaction

	// The remaining fields back the lists and messages of enginepb.Transaction at their usual sizes, so that one
	// prefetch reaches them. Once pendingStorage has held a fetch it is not reused, because a Result may point to it.
	pendingPointers                    [1]*enginepb.PendingOperation
	participantStorage, awaitedStorage [3]uint32
	groupStorage                       [2]uint32
	pendingStorage                     enginepb.PendingOperation
	endingStorage                      enginepb.Ending
}

func (t *Transaction) initializeFields() {
	t.pendingPointers[0], t.pendingStorage.Groups = &t.pendingStorage, t.groupStorage[:0]
	t.Pending, t.Participants = t.pendingPointers[:0], t.participantStorage[:0]
}

func (t *Transaction) appendEncoding(buffer []byte) []byte {
	return wire.Append(buffer, &t.Transaction)
}

func (t *Transaction) decodeFields(encoded []byte) { decodeMessage(encoded, &t.Transaction) }

func (t *Transaction) addPending(issued *operation) (pending *enginepb.PendingOperation) {
	if len(t.Pending) == 0 && t.pendingStorage.Kind != operationFetch {
		pending = &t.pendingStorage
		pending.Groups, pending.TimeoutTime, pending.Claimed = t.groupStorage[:0], 0, false
		pending.UnconfirmedGroups = nil
	} else {
		pending = &enginepb.PendingOperation{}
	}
	pending.Id, pending.Kind, pending.Digest = issued.id, issued.kind, issued.digest
	t.Pending = append(t.Pending, pending)
	return pending
}

// IsRunnable reports whether the transaction waits for a step.
func (t *Transaction) IsRunnable() bool { return !t.deleted && t.Phase == phaseRunning && t.Runnable }

// IsSuspended reports whether the transaction waits for the answer to an operation.
func (t *Transaction) IsSuspended() bool { return !t.deleted && t.Phase == phaseRunning && !t.Runnable }

func (t *Transaction) isCold(*State) bool {
	return t.IsSuspended() && !slices.ContainsFunc(t.Pending, func(operation *enginepb.PendingOperation) bool {
		return operation.Kind != operationSelect
	})
}

// NeedsDecision reports whether the program has ended and the log has no decision on its replays.
func (t *Transaction) NeedsDecision() bool {
	return !t.deleted && t.Phase == phaseFinished && t.Ending.Attesters == 0
}

// FindPending returns the pending operation with the given id, or nil.
func (t *Transaction) FindPending(id uint32) *enginepb.PendingOperation {
	for _, operation := range t.Pending {
		if operation.Id == id && !t.deleted {
			return operation
		}
	}
	return nil
}

// appendChoice appends the answer to a pending operation to record. It completes choice with the operation's kind
// and digest.
func appendChoice(record []byte, operation *enginepb.PendingOperation, choice *programpb.Choice) []byte {
	choice.Kind, choice.Digest = operation.Kind, operation.Digest
	return wire.AppendField(record, recordChoicesField, choice)
}

// HashRecord returns the record_hash of a step of the transaction that runs on record.
func (t *Transaction) HashRecord(record []byte) uint64 {
	return HashTask(t.NewTask(record))
}

// HashTask returns the record_hash of the step that task produces.
func HashTask(task *programpb.Task) uint64 {
	return xxh3.Hash(task.Record) + uint64(task.KnownOperationCount)<<32 + uint64(task.KnownCancellationCount)
}

// NewTask returns the task that executes the transaction on record.
func (t *Transaction) NewTask(record []byte) *programpb.Task {
	return &programpb.Task{
		TransactionId:          t.Id,
		Name:                   t.Program,
		Input:                  t.Input,
		Record:                 record,
		KnownOperationCount:    t.OperationCount,
		KnownCancellationCount: t.CancellationCount,
	}
}

func (t *Transaction) getDeadline() int64 { return t.StartTime + t.Duration }

func (t *Transaction) addParticipant(group int) {
	if position, exists := slices.BinarySearch(t.Participants, uint32(group)); !exists {
		t.Participants = slices.Insert(t.Participants, position, uint32(group))
	}
}

// FindTransaction returns an open transaction, or nil. It is valid until the next Apply, and the caller
// must not modify it.
func (s *State) FindTransaction(number uint64) *Transaction { return s.transactions.findRecord(number) }

// FindTransactionNumber returns the number of the open transaction with the given id.
func (s *State) FindTransactionNumber(id string) (number uint64, isOpen bool) {
	encoded, isOpen := s.transactionNumbers.Get([]byte(id))
	number, _ = binary.Uvarint(encoded)
	return number, isOpen
}

// expireOrModifyTransaction returns a transaction that may still commit for writing, or nil. It aborts one whose
// deadline has passed, so that the outcome does not depend on a backlog of timers.
func (s *State) expireOrModifyTransaction(number uint64) *Transaction {
	t := s.transactions.modifyRecord(number)
	if t == nil || t.Phase == phaseAborting {
		return nil
	}
	if s.isMonotonicTimerDue(timerDeadline, number) {
		s.removeDeadlineMargin(t)
	}
	if s.getExpiryTime() >= t.getDeadline() {
		s.abortTransaction(t, abortcode.Deadline, fmt.Sprintf("the deadline of %d ms has passed", t.Duration/1000))
		return nil
	}
	return t
}

func (s *State) applyStarts(starts []*enginepb.Start) {
	for batch := range slices.Chunk(starts, PrefetchBatchSize) {
		for i, start := range batch {
			s.scratch.steps[i].decodeFields(start.Step.GetProgress())
			s.addStepPrefetch(&s.scratch.steps[i])
		}
		s.PrefetchStarts(batch)
		s.prefetchRecords()
		for i, start := range batch {
			s.startTransaction(start, &s.scratch.steps[i])
			s.finishCommand()
		}
	}
}

func (s *State) startTransaction(start *enginepb.Start, step *decodedStep) {
	if _, isOpen := s.FindTransactionNumber(start.Id); isOpen {
		return
	}
	t := s.transactions.createRecord(s.takeSequence())
	t.Id, t.Program, t.Deployment, t.Input = start.Id, start.Program, start.Deployment, start.Input
	t.MayHaveRunInSource = start.MayHaveRunInSource
	t.StartTime, t.Duration = s.root.Time, s.addMargin(getDuration(start.Duration, limits.DefaultDeadline), timerDeadline, 0, t.Number)
	var key numberKey
	s.transactionNumbers.Put([]byte(t.Id), key.encodeKey(t.Number))
	s.timers.Insert(newTimer(t.getDeadline(), timerDeadline, 0, t.Number))
	if deployment := s.GetDeployment(t.Deployment); deployment != nil {
		deployment.OpenTransactionCount++
		if s.isPaused(deployment) && start.Step.Failure == nil {
			// Another transaction requested the start, or it was admitted before the pause. The step is
			// executed again later, but a program that begins by disabling cancellation can never be cancelled.
			t.Runnable, t.CancellationDisabled = true, step.cancellationDisabled && !step.isMalformed
			return
		}
	}
	s.advanceTransaction(t, start.Step.Failure, step)
}

func (s *State) cancelTransaction(id string) {
	status := CancelNotOpen
	if number, isOpen := s.FindTransactionNumber(id); isOpen {
		if t := s.expireOrModifyTransaction(number); t != nil && t.CancellationDisabled {
			status = CancelDisabled
		} else if t != nil {
			status = CancelAccepted
			s.abortTransaction(t, abortcode.Cancelled, "a client cancelled the transaction")
		}
	}
	s.result.Cancellations = append(s.result.Cancellations, status)
}

func (s *State) applySteps(steps []*enginepb.Step) {
	for batch := range slices.Chunk(steps, PrefetchBatchSize) {
		for i, step := range batch {
			s.addWaiterPrefetch(newReference(s.group, step.Transaction))
			s.scratch.steps[i].decodeFields(step.Progress)
			s.addStepPrefetch(&s.scratch.steps[i])
		}
		s.prefetchRecords()
		for i, step := range batch {
			s.applyStep(step, &s.scratch.steps[i])
			s.finishCommand()
		}
	}
}

func (s *State) applyStep(step *enginepb.Step, decoded *decodedStep) {
	t := s.expireOrModifyTransaction(step.Transaction)
	if t == nil || !t.IsRunnable() || s.IsPaused(t.Deployment) {
		return
	}
	if step.Deployment == t.Deployment && t.matchesInputHash(step) && step.RecordHash == t.HashRecord(t.Record) {
		s.advanceTransaction(t, step.Failure, decoded)
	} else {
		s.result.Runnable = append(s.result.Runnable, t)
	}
}

// advanceTransaction applies a step that ran on the transaction's present record.
func (s *State) advanceTransaction(t *Transaction, failure *enginepb.Failure, step *decodedStep) {
	t.Runnable = false
	if failure != nil {
		s.abortTransaction(t, failure.Code, failure.Message)
		return
	}
	if step.isMalformed {
		s.abortTransaction(t, abortcode.WorkerCrash, "the worker returned a step that does not decode")
		return
	}
	if s.hasOrdering() && !step.hasValidAddresses() {
		s.abortTransaction(t, abortcode.WorkerCrash, "the worker returned a step with an invalid or repeated address")
		return
	}
	t.CancellationDisabled = t.CancellationDisabled || step.cancellationDisabled
	if step.held {
		t.Phase, t.Ending = phaseHeld, &enginepb.Ending{Diagnostic: string(step.diagnostic)}
		s.GetDeployment(t.Deployment).HeldTransactionCount++
		s.result.LastHeld = t
		return
	}
	// An owner must learn of a rejection before the request that continues the wait.
	s.rejectMessages(t, step.rejections)
	for i := range step.operations {
		if t.Phase == phaseRunning {
			s.issueOperation(t, &step.operations[i])
		}
	}
	t.StoppedTimers = nil
	if t.Phase != phaseRunning {
		return
	}
	for _, id := range step.cancelledOperations {
		s.cancelOperation(t, id)
	}
	if len(step.completion) > 0 {
		// The counts stay as they were, so that every replay is the same task as this step.
		s.finishTransaction(t, step)
		return
	}
	t.OperationCount += uint32(len(step.operations))
	t.CancellationCount += uint32(len(step.cancelledOperations))
	t.CancellationHash = extendCancellationHash(t.CancellationHash, step.cancelledOperations)
	s.scheduleDeadlockProbe(t, firstProbeInterval)
}

func (s *State) issueOperation(t *Transaction, issued *operation) {
	pending := t.addPending(issued)
	if issued.timeout > 0 {
		s.startOperationTimer(t, pending, issued)
	}
	switch issued.kind {
	case operationReserve, operationLock, operationRead:
		s.sendRequest(t, pending, s.getOwner(issued.address), &issued.request)
	case operationSelect:
		s.sendSelectRequests(t, pending, &issued.request)
	case operationFetch:
		s.issueFetch(t, pending, issued)
	case operationNow:
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Number: s.root.Time})
	case operationRandom:
		seed := sha256.Sum256(fmt.Appendf(slices.Clone(s.randomSeed), "/%d/%d", t.Number, pending.Id))
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Value: seed[:]})
	default:
		s.abortTransaction(t, abortcode.InvalidArgument, fmt.Sprintf("operation %d has the unknown kind %d", issued.id, issued.kind))
	}
}

func (s *State) sendRequest(t *Transaction, pending *enginepb.PendingOperation, group int, requested *request) {
	t.addParticipant(group)
	pending.Groups = append(pending.Groups, uint32(group))
	message := s.newGroupMessage(kindRequest, t.Number)
	message.request, message.timestamp = requested, s.getRequestTimeoutTime(pending, group)
	s.sendMessage(group, message)
}

// sendSelectRequests sends each group its share of the cases. A topic's waiters stay in the home group.
func (s *State) sendSelectRequests(t *Transaction, pending *enginepb.PendingOperation, whole *request) {
	var ownerBuffer [8]int
	owners := ownerBuffer[:0]
	for c := range whole.visitCases {
		if isTopic(c.address) {
			owners = append(owners, s.group)
		} else {
			owners = append(owners, s.getOwner(c.address))
		}
	}
	if len(owners) > 0 && slices.Min(owners) == slices.Max(owners) {
		s.sendRequest(t, pending, owners[0], whole)
		return
	}
	for _, group := range owners {
		if slices.Contains(pending.Groups, uint32(group)) {
			continue
		}
		share := &request{id: pending.Id, kind: operationSelect}
		for i, cases := 0, wire.NewReader(whole.cases); cases.Next(); i++ {
			if owners[i] == group {
				share.cases = append(share.cases, whole.cases[cases.Start:cases.End]...)
			}
		}
		s.sendRequest(t, pending, group, share)
	}
}

// cancelOperation releases whatever an operation was granted or still waits for.
func (s *State) cancelOperation(t *Transaction, id uint32) {
	groups := t.Participants
	if pending := t.FindPending(id); pending != nil {
		groups = pending.Groups
		s.removePending(t, pending)
	}
	s.sendReleases(t, id, groups, noGroup)
}

const noGroup = -1

// sendReleases follows the operation's request in each stream, so it also undoes a grant whose answer
// is still in flight.
func (s *State) sendReleases(t *Transaction, id uint32, groups []uint32, exceptGroup int) {
	for _, group := range groups {
		if int(group) != exceptGroup {
			s.sendOperationMessage(int(group), kindRelease, t.Number, id)
		}
	}
}

func (s *State) removePending(t *Transaction, pending *enginepb.PendingOperation) {
	if pending.TimeoutTime != 0 {
		s.deleteTimer(newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number))
	}
	position := slices.Index(t.Pending, pending)
	t.Pending = slices.Delete(t.Pending, position, position+1)
	if len(t.Pending) == 0 {
		s.cancelDeadlockProbe(t)
	}
	if IsFetch(pending) {
		s.result.EndedFetches = append(s.result.EndedFetches, Fetch{t, pending})
	}
}

// handleAnswer records the first answer to an operation. A later one has already been released.
func (s *State) handleAnswer(source int, number uint64, choice *programpb.Choice) {
	t := s.expireOrModifyTransaction(number)
	if t == nil {
		return
	}
	if pending := t.FindPending(choice.Operation); pending != nil {
		s.sendReleases(t, pending.Id, pending.Groups, source)
		s.recordChoice(t, pending, choice)
	}
}

// extendRecord appends encoded choices to the record of t, or aborts t if the record would exceed its limit.
func (s *State) extendRecord(t *Transaction, encoded []byte) {
	size := len(t.Record) + len(encoded)
	if size > limits.MaxRecordBytes {
		s.abortTransaction(t, abortcode.LimitExceeded,
			fmt.Sprintf("the choice record has %d bytes; the limit MaxRecordBytes is %d", size, limits.MaxRecordBytes))
		return
	}
	t.Record = append(append(s.recordBytes.New(size), t.Record...), encoded...)
}

func (s *State) recordChoice(t *Transaction, pending *enginepb.PendingOperation, choice *programpb.Choice) {
	s.encodeBuffer = appendChoice(s.encodeBuffer[:0], pending, choice)
	s.extendRecord(t, s.encodeBuffer)
	if t.Phase == phaseAborting {
		return
	}
	if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK && s.hasOrdering() {
		if choice.Kind == operationSelect && pending.TimeoutTime != 0 {
			s.saveOperationTimer(t, pending)
		} else if choice.Kind == operationLock && t.DeadlockCheck == nil {
			t.DeadlockCheck = &enginepb.DeadlockCheck{}
		}
	}
	s.removePending(t, pending)
	t.Runnable = true
	s.result.Runnable = append(s.result.Runnable, t)
	if choice.Kind == operationSelect {
		s.result.Resumed = append(s.result.Resumed, t)
	}
}
