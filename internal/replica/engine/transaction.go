package engine

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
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

// Transaction is an open transaction in its home group. Its record changes only in Apply, and only grows, except in
// retractMessages and compactRecord.
type Transaction struct {
	recordHeader
	enginepb.Transaction
	// recordBuffer is nil, or Record with spare capacity. Record itself has none, so that a caller's append cannot
	// overwrite a later choice.
	recordBuffer []byte
	// stored summarizes the transaction's cell.
	stored transactionSummary
	// runnableIndex is the index at which Result.Runnable may have the transaction.
	runnableIndex uint32

	// The remaining fields back the lists and messages of enginepb.Transaction at their usual sizes, so that one
	// prefetch reaches them. Once pendingStorage has held a fetch it is not reused, because a Result may point to it.
	pendingPointers                    [1]*enginepb.PendingOperation
	participantStorage, awaitedStorage [3]uint32
	groupStorage                       [2]uint32
	pendingStorage                     enginepb.PendingOperation
	// local is what the transaction holds and waits for in this group.
	local participation
	// endingStorage is last, because a running transaction does not load it; see runningTransactionBytes.
	endingStorage enginepb.Ending
}

func (t *Transaction) clearFields() {
	t.Transaction, t.recordBuffer, t.stored = enginepb.Transaction{}, nil, transactionSummary{}
	t.runnableIndex, t.pendingStorage.Kind = 0, 0
	t.local.clearFields()
}

func (t *Transaction) initializeFields() {
	t.Pending, t.Participants = t.pendingPointers[:0], t.participantStorage[:0]
	t.local.transaction, t.local.number = t, t.Number
	t.local.initializeLists(&t.recordHeader)
}

func (s *State) createTransaction(number uint64) *Transaction {
	t := s.transactions.createRecord(number)
	t.local.home = s.group
	return t
}

func (t *Transaction) resetEnding() *enginepb.Ending {
	t.endingStorage = enginepb.Ending{}
	return &t.endingStorage
}

// IsRunnable reports whether the transaction waits for a step.
func (t *Transaction) IsRunnable() bool {
	return !t.deleted && t.Phase == phaseRunning && t.Runnable && t.permitsStep()
}

// IsSuspended reports whether the transaction waits for the answer to an operation.
func (t *Transaction) IsSuspended() bool { return !t.deleted && t.Phase == phaseRunning && !t.Runnable }

// isCold is false for a large record, as in remoteParticipation.
func (t *Transaction) isCold() bool {
	if len(t.Pending) > maxScannedHolds || len(t.local.holds) > maxScannedHolds {
		return false
	}
	return t.IsSuspended() && !slices.ContainsFunc(t.Pending, func(operation *enginepb.PendingOperation) bool {
		return operation.Kind != operationSelect
	})
}

// NeedsDecision reports whether the program has ended and the log has no decision on its replays.
func (t *Transaction) NeedsDecision() bool {
	return !t.deleted && t.Phase == phaseFinished && t.Ending.GetAttesters() == 0
}

// appendChoice appends the answer to a pending operation to record. It completes choice with the operation's kind
// and digest.
func appendChoice(record []byte, operation *enginepb.PendingOperation, choice *programpb.Choice) []byte {
	choice.Kind, choice.Digest, choice.FetchId = operation.Kind, operation.Digest, operation.FetchId
	choice.KeyHasDigest = operation.Fetch.GetKeyHasDigest()
	requestID := choice.Operation
	choice.Operation = GetOperationID(requestID)
	record = AppendChoice(record, choice)
	choice.Operation = requestID
	return record
}

// AppendChoice appends a choice that has the kind and the digest of its operation to record.
func AppendChoice(record []byte, choice *programpb.Choice) []byte {
	return wire.AppendField(record, recordChoicesField, choice)
}

// HashRecord returns the record_hash of a step of the transaction that runs on record.
func (t *Transaction) HashRecord(record []byte) uint64 {
	return hashRecord(record, t.OperationCount, t.CancellationCount)
}

// HashTask returns the record_hash of the step that task produces.
func HashTask(task *programpb.Task) uint64 {
	return hashRecord(task.Record, task.KnownOperationCount, task.KnownCancellationCount)
}

func hashRecord(record []byte, operationCount, cancellationCount uint32) uint64 {
	return xxh3.Hash(record) + uint64(operationCount)<<32 + uint64(cancellationCount)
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

func (t *Transaction) getDeadlineEvent() memory.Event {
	return memory.Event{Time: uint64(t.getDeadline()), Subject: t.Number}
}

func (t *Transaction) addParticipant(group int) {
	if position, exists := slices.BinarySearch(t.Participants, uint32(group)); !exists {
		t.Participants = slices.Insert(t.Participants, position, uint32(group))
	}
}

// FindTransaction returns an open transaction, or nil. It is valid until the next Apply, and the caller
// must not modify it.
func (s *State) FindTransaction(number uint64) *Transaction { return s.transactions.findRecord(number) }

// expireOrModifyTransaction returns a transaction that may still commit for writing, or nil. It handles a
// deadline that has passed, so that the outcome does not depend on a backlog of timers.
func (s *State) expireOrModifyTransaction(number uint64) *Transaction {
	return s.expireTransaction(s.transactions.modifyRecord(number))
}

// expireTransaction is expireOrModifyTransaction for a modified transaction, or nil.
func (s *State) expireTransaction(t *Transaction) *Transaction {
	if t == nil || t.deleted || t.Phase == phaseAborting {
		return nil
	}
	if s.isMonotonicTimerDue(timerDeadline, t.Number) {
		s.removeDeadlineMargin(t)
	}
	if s.getTimerTime() >= t.getDeadline() {
		s.passDeadline(t)
		if t.Phase == phaseAborting {
			return nil
		}
	}
	return t
}
