package home

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

const (
	phaseRunning  = enginepb.Phase_PHASE_RUNNING
	phaseFinished = enginepb.Phase_PHASE_FINISHED
	phaseAborting = enginepb.Phase_PHASE_ABORTING
	phaseHeld     = enginepb.Phase_PHASE_HELD
)

// Transaction is an open transaction in its home group. Its record changes only in Apply, and only grows, except in
// retractMessages and compactRecord.
type Transaction struct {
	tables.RecordHeader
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
	local holds.Participation
	// endingStorage is last, because a running transaction does not load it; see runningTransactionBytes.
	endingStorage enginepb.Ending
}

// ClearFields lets a tables.RecordTable store the record.
func (t *Transaction) ClearFields() {
	t.Transaction, t.recordBuffer, t.stored = enginepb.Transaction{}, nil, transactionSummary{}
	t.runnableIndex, t.pendingStorage.Kind = 0, 0
	t.local.ClearFields()
}

// InitializeFields lets a tables.RecordTable store the record.
func (t *Transaction) InitializeFields() {
	t.Pending, t.Participants = t.pendingPointers[:0], t.participantStorage[:0]
	t.local.Transaction, t.local.Number = &t.Transaction, t.Number
	t.local.InitializeLists(&t.RecordHeader)
}

func (s *State) createTransaction(number uint64) *Transaction {
	t := s.transactions.CreateRecord(number)
	t.local.Home = s.Group
	return t
}

func (t *Transaction) resetEnding() *enginepb.Ending {
	t.endingStorage = enginepb.Ending{}
	return &t.endingStorage
}

// IsRunnable reports whether the transaction waits for a step.
func (t *Transaction) IsRunnable() bool {
	return !t.Deleted && t.Phase == phaseRunning && t.Runnable && !t.AwaitsArchivedAbort && t.permitsStep()
}

// IsSuspended reports whether the transaction waits for the answer to an operation.
func (t *Transaction) IsSuspended() bool { return !t.Deleted && t.Phase == phaseRunning && !t.Runnable }

// IsCold is false for a large record, as in RemoteParticipation.
func (t *Transaction) IsCold() bool {
	if len(t.Pending) > holds.MaxScannedHolds || len(t.local.Holds) > holds.MaxScannedHolds {
		return false
	}
	return t.IsSuspended() && !slices.ContainsFunc(t.Pending, func(operation *enginepb.PendingOperation) bool {
		return operation.Kind != progress.OperationSelect
	})
}

// GetRowBytes returns about the size of t, which each command on it loads.
func (t *Transaction) GetRowBytes() int {
	byteCount := len(t.Input) + len(t.Record) + len(t.Annotations) + len(t.RemoteReservations) + len(t.FollowUp.GetInput()) + len(t.Ending.GetCompletion()) + t.local.GetRowBytes()
	for _, pending := range t.Pending {
		byteCount += len(pending.Body)
	}
	return byteCount + holds.RowItemBytes*(len(t.Pending)+len(t.SentRequests)+len(t.TopicCursors)+len(t.DeadlineExtensions))
}

// MayReceive reports whether the program of t, or that of a later stage, can still receive a message.
func (t *Transaction) MayReceive() bool {
	return t.CanMigrate() || t.Phase == phaseFinished && t.Ending.HasContinuation
}

// NeedsDecision reports whether the program has ended and the log has no decision on its replays.
func (t *Transaction) NeedsDecision() bool {
	return !t.Deleted && t.Phase == phaseFinished && t.Ending.GetAttesters() == 0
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

// GetDeadline returns a time of the timer clock.
func (t *Transaction) GetDeadline() int64 { return t.StartTime + t.Duration }

// IsHeld reports whether the transaction waits for a migration after a panic.
func (t *Transaction) IsHeld() bool { return !t.Deleted && t.Phase == phaseHeld }

// addParticipant is called before group gets a hold or an effect of t for which it has to prepare, unless it is the home.
func (t *Transaction) addParticipant(group int) {
	if group != t.local.Home {
		t.requirePrepare()
	}
	t.insertParticipant(group)
}

func (t *Transaction) insertParticipant(group int) {
	if position, exists := slices.BinarySearch(t.Participants, uint32(group)); !exists {
		t.Participants = slices.Insert(t.Participants, position, uint32(group))
	}
}

// FindTransaction returns an open transaction, or nil. It is valid until the next Apply, and the caller
// must not modify it.
func (s *State) FindTransaction(number uint64) *Transaction { return s.transactions.FindRecord(number) }

// expireOrModifyTransaction returns a transaction that may still commit for writing, or nil. It handles a
// deadline that has passed, so that the outcome does not depend on a backlog of timers.
func (s *State) expireOrModifyTransaction(number uint64) *Transaction {
	return s.expireTransaction(s.transactions.ModifyRecord(number))
}

// expireTransaction is expireOrModifyTransaction for a modified transaction, or nil.
func (s *State) expireTransaction(t *Transaction) *Transaction {
	if t == nil || t.Deleted || t.Phase == phaseAborting || s.stallIfFrozen(t) {
		return nil
	}
	if s.HasEmptyGroups {
		s.removeEmptyParticipants(t)
	}
	if s.timers.IsMonotonicTimerDue(timers.Deadline, t.Number) {
		s.RemoveDeadlineMargin(t.Number)
	}
	if s.GetTimerTime() >= t.GetDeadline() {
		s.passDeadline(t)
		if t.Phase == phaseAborting {
			return nil
		}
	}
	return t
}

// Digest is a SHA-256 hash.
type Digest = [sha256.Size]byte

// HashExecution returns the hash of everything that determines an execution: the executable's digest,
// the transaction's ID, program and input, and its choice record.
func HashExecution(deploymentDigest []byte, id, program string, input, record []byte) Digest {
	var storage [1024]byte
	buffer, hash := storage[:0], sha256.New()
	for _, field := range [...][]byte{deploymentDigest, []byte(id), []byte(program)} {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
	}
	for _, field := range [...][]byte{input, record} {
		buffer = binary.AppendUvarint(buffer, uint64(len(field)))
		// Short fields share one call of Write, and long ones are not copied.
		if len(buffer)+len(field) <= len(storage) {
			buffer = append(buffer, field...)
			continue
		}
		hash.Write(buffer)
		hash.Write(field)
		buffer = buffer[:0]
	}
	hash.Write(buffer)
	return Digest(hash.Sum(storage[:0]))
}

// HashTransaction returns the hash that a replica attests: the execution's hash together with its
// encoded completion, which holds the effects and the result.
func HashTransaction(execution Digest, completion []byte) Digest {
	var storage [512]byte
	return sha256.Sum256(append(append(storage[:0], execution[:]...), completion...))
}

// HashExecution is the function HashExecution for the present record of t.
func (s *State) HashExecution(t *Transaction) Digest {
	return HashExecution(s.catalog.GetDeployment(t.Deployment).GetDigest(), t.Id, t.Program, t.Input, t.Record)
}

// deleteTransaction removes the record of t, which has no timer and no hold any more. The caller frees or moves its ID.
func (s *State) deleteTransaction(t *Transaction) {
	s.catalog.CountTransaction(&t.Transaction, -1)
	s.transactions.DeleteRecord(t)
	if s.laterStages.GetCount() > 0 {
		s.laterStages.Delete(t.Number)
	}
}
