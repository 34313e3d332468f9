package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/abortcode"
	"github.com/gendry-freight/reprise/internal/keyspace"
	"github.com/gendry-freight/reprise/internal/limits"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
	"github.com/gendry-freight/reprise/internal/wire"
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
}

// IsRunnable reports whether the transaction waits for a step.
func (t *Transaction) IsRunnable() bool { return !t.deleted && t.Phase == phaseRunning && t.Runnable }

// IsSuspended reports whether the transaction waits for the answer to an operation.
func (t *Transaction) IsSuspended() bool { return !t.deleted && t.Phase == phaseRunning && !t.Runnable }

func (t *Transaction) isDormant(*State) bool {
	return t.IsSuspended() && !slices.ContainsFunc(t.Pending, func(operation *enginepb.PendingOperation) bool {
		return operation.Kind != operationSelect
	})
}

// NeedsVerdict reports whether the program has ended and its replays have not been judged.
func (t *Transaction) NeedsVerdict() bool {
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

// ExtendRecord returns a copy of the record with the answer to a pending operation appended.
// It completes choice with the operation's kind and digest.
func (t *Transaction) ExtendRecord(operation *enginepb.PendingOperation, choice *programpb.Choice) []byte {
	choice.Kind, choice.Digest = operation.Kind, operation.Digest
	record := make([]byte, 0, len(t.Record)+choice.SizeVT()+1+binary.MaxVarintLen32)
	return wire.AppendField(append(record, t.Record...), recordChoicesField, choice)
}

// HashRecord returns the record_hash of a step of the transaction that runs on record.
func (t *Transaction) HashRecord(record []byte) uint64 {
	return xxh3.Hash(record) + uint64(t.OperationCount)<<32 + uint64(t.CancellationCount)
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
func (s *State) FindTransaction(number uint64) *Transaction { return s.transactions.find(number) }

// FindTransactionNumber returns the number of the open transaction with the given id.
func (s *State) FindTransactionNumber(id string) (number uint64, isOpen bool) {
	encoded, isOpen := s.transactionNumbers.Get([]byte(id))
	number, _ = binary.Uvarint(encoded)
	return number, isOpen
}

// modifyUndecided returns a transaction that may still commit, or nil. It aborts one whose deadline has
// passed, so that the outcome does not depend on a backlog of timers.
func (s *State) modifyUndecided(number uint64) *Transaction {
	t := s.transactions.modify(number)
	if t == nil || t.Phase == phaseAborting {
		return nil
	}
	if s.getExpiryTime() >= t.getDeadline() {
		s.abort(t, abortcode.Deadline, fmt.Sprintf("the deadline of %d ms has passed", t.Duration/1000))
		return nil
	}
	return t
}

func (s *State) startTransaction(start *enginepb.Start) {
	if _, isOpen := s.FindTransactionNumber(start.Id); isOpen {
		return
	}
	t := s.transactions.create(s.takeSequence())
	t.Id, t.Program, t.Deployment, t.Input = start.Id, start.Program, start.Deployment, start.Input
	t.StartTime, t.Duration = s.root.Time, s.addMargin(getDuration(start.Duration, limits.DefaultDeadline), timerDeadline, 0, t.Number)
	var key numberKey
	s.transactionNumbers.Put([]byte(t.Id), key.encode(t.Number))
	s.timers.Insert(newTimer(t.getDeadline(), timerDeadline, 0, t.Number))
	if deployment := s.GetDeployment(t.Deployment); deployment != nil {
		deployment.OpenTransactionCount++
		if s.isPaused(deployment) && start.Step.Failure == nil {
			// Another transaction requested the start, or it was admitted before the pause. The step is
			// executed again later, but a program that begins by disabling cancellation can never be cancelled.
			t.Runnable, t.CancellationDisabled = true, s.decodeProgress(start.Step).GetCancellationDisabled()
			return
		}
	}
	s.advance(t, start.Step.Failure, s.decodeProgress(start.Step))
}

func (s *State) cancelTransaction(id string) {
	status := CancelNotOpen
	if number, isOpen := s.FindTransactionNumber(id); isOpen {
		if t := s.modifyUndecided(number); t != nil && t.CancellationDisabled {
			status = CancelDisabled
		} else if t != nil {
			status = CancelAccepted
			s.abort(t, abortcode.Cancelled, "a client cancelled the transaction")
		}
	}
	s.result.Cancellations = append(s.result.Cancellations, status)
}

// decodeProgress returns nil for a step that does not decode.
func (s *State) decodeProgress(step *enginepb.Step) *programpb.Step {
	progress := s.scratch.steps.allocate()
	if progress.UnmarshalVTUnsafe(step.Progress) != nil {
		return nil
	}
	return progress
}

func (s *State) applySteps(steps []*enginepb.Step) {
	var decoded [PrefetchBatchSize]*programpb.Step
	for batch := range slices.Chunk(steps, len(decoded)) {
		for i, step := range batch {
			decoded[i] = s.decodeProgress(step)
			s.addStepPrefetch(step, decoded[i])
		}
		s.prefetchRecords()
		for i, step := range batch {
			s.applyStep(step, decoded[i])
			s.drainLocalQueue()
		}
	}
}

func (s *State) applyStep(step *enginepb.Step, progress *programpb.Step) {
	t := s.modifyUndecided(step.Transaction)
	if t == nil || !t.IsRunnable() || s.IsPaused(t.Deployment) {
		return
	}
	if step.Deployment == t.Deployment && step.RecordHash == t.HashRecord(t.Record) {
		s.advance(t, step.Failure, progress)
	} else {
		s.result.Runnable = append(s.result.Runnable, t)
	}
}

// advance applies a step that ran on the transaction's present record.
func (s *State) advance(t *Transaction, failure *enginepb.Failure, progress *programpb.Step) {
	t.Runnable = false
	if failure != nil {
		s.abort(t, failure.Code, failure.Message)
		return
	}
	if progress == nil {
		s.abort(t, abortcode.WorkerCrash, "the worker returned a step that does not decode")
		return
	}
	t.CancellationDisabled = t.CancellationDisabled || progress.CancellationDisabled
	if progress.Held {
		t.Phase, t.Ending = phaseHeld, &enginepb.Ending{Diagnostic: progress.Diagnostic}
		s.GetDeployment(t.Deployment).HeldTransactionCount++
		s.result.LastHeld = t
		return
	}
	for _, operation := range progress.Operations {
		if t.Phase == phaseRunning {
			s.issueOperation(t, operation)
		}
	}
	if t.Phase != phaseRunning {
		return
	}
	for _, id := range progress.CancelledOperations {
		s.cancelOperation(t, id)
	}
	if len(progress.Completion) > 0 {
		// The counts stay as they were, so that every replay is the same task as this step.
		s.finish(t, progress)
		return
	}
	t.OperationCount += uint32(len(progress.Operations))
	t.CancellationCount += uint32(len(progress.CancelledOperations))
	t.CancellationHash = extendCancellationHash(t.CancellationHash, progress.CancelledOperations)
}

func (s *State) issueOperation(t *Transaction, operation *programpb.Operation) {
	pending := &enginepb.PendingOperation{Id: operation.Id, Kind: operation.Kind, Digest: operation.Digest}
	t.Pending = append(t.Pending, pending)
	if operation.Timeout > 0 {
		pending.TimeoutTime = s.root.Time + s.addMargin(operation.Timeout, timerOperation, pending.Id, t.Number)
		s.timers.Insert(newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number))
	}
	// Participants need neither field, and would store them.
	operation.Digest, operation.Timeout = 0, 0

	switch operation.Kind {
	case operationReserve, operationLock, operationRead:
		s.sendRequest(t, pending, keyspace.GetOwner(operation.Address, s.groupCount), operation)
	case operationSelect:
		s.sendSelectRequests(t, pending, operation)
	case operationFetch:
		pending.Endpoint, pending.Body = operation.Endpoint, operation.Body
		s.result.Fetches = append(s.result.Fetches, Fetch{t, pending})
	case operationNow:
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Number: s.root.Time})
	case operationRandom:
		seed := sha256.Sum256(fmt.Appendf(slices.Clone(s.randomSeed), "/%d/%d", t.Number, pending.Id))
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Value: seed[:]})
	default:
		s.abort(t, abortcode.InvalidArgument, fmt.Sprintf("operation %d has the unknown kind %d", operation.Id, operation.Kind))
	}
}

func (s *State) sendRequest(t *Transaction, pending *enginepb.PendingOperation, group int, operation *programpb.Operation) {
	t.addParticipant(group)
	pending.Groups = append(pending.Groups, uint32(group))
	request := s.newGroupMessage(kindRequest, t.Number)
	request.Operation = operation
	s.send(group, request)
}

// sendSelectRequests sends each group its share of the cases. A topic's waiters stay in the home group.
func (s *State) sendSelectRequests(t *Transaction, pending *enginepb.PendingOperation, operation *programpb.Operation) {
	cases := operation.Cases
	getGroup := func(selectCase *programpb.SelectCase) int {
		if isTopic(selectCase.Address) {
			return s.group
		}
		return keyspace.GetOwner(selectCase.Address, s.groupCount)
	}
	for i, first := range cases {
		group := getGroup(first)
		if slices.Contains(pending.Groups, uint32(group)) {
			continue
		}
		if i == 0 && !slices.ContainsFunc(cases[1:], func(other *programpb.SelectCase) bool { return getGroup(other) != group }) {
			s.sendRequest(t, pending, group, operation)
			return
		}
		share := &programpb.Operation{Id: pending.Id, Kind: operationSelect, Cases: make([]*programpb.SelectCase, 0, len(cases)-i)}
		for _, selectCase := range cases[i:] {
			if getGroup(selectCase) == group {
				share.Cases = append(share.Cases, selectCase)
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
// is still on its way.
func (s *State) sendReleases(t *Transaction, id uint32, groups []uint32, exceptGroup int) {
	for _, group := range groups {
		if int(group) != exceptGroup {
			release := s.newGroupMessage(kindRelease, t.Number)
			release.OperationId = id
			s.send(int(group), release)
		}
	}
}

func (s *State) removePending(t *Transaction, pending *enginepb.PendingOperation) {
	if pending.TimeoutTime != 0 {
		s.deleteTimer(newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number))
	}
	position := slices.Index(t.Pending, pending)
	t.Pending = slices.Delete(t.Pending, position, position+1)
}

// handleAnswer records the first answer to an operation. A later one has already been released.
func (s *State) handleAnswer(source int, number uint64, choice *programpb.Choice) {
	t := s.modifyUndecided(number)
	if t == nil {
		return
	}
	if pending := t.FindPending(choice.Operation); pending != nil {
		s.sendReleases(t, pending.Id, pending.Groups, source)
		s.recordChoice(t, pending, choice)
	}
}

func (s *State) recordFetchReply(reply *enginepb.FetchReply) {
	s.handleAnswer(noGroup, reply.Transaction, reply.Choice)
}

func (s *State) recordChoice(t *Transaction, pending *enginepb.PendingOperation, choice *programpb.Choice) {
	record := t.ExtendRecord(pending, choice)
	if len(record) > limits.MaxRecordBytes {
		s.abort(t, abortcode.LimitExceeded,
			fmt.Sprintf("the choice record has %d bytes; the limit MaxRecordBytes is %d", len(record), limits.MaxRecordBytes))
		return
	}
	s.removePending(t, pending)
	t.Record, t.Runnable = record, true
	s.result.Runnable = append(s.result.Runnable, t)
	if choice.Kind == operationSelect {
		s.result.Resumed = append(s.result.Resumed, t)
	}
}

func (s *State) claimFetch(claim *enginepb.FetchClaim) {
	t := s.modifyUndecided(claim.Transaction)
	if t == nil {
		return
	}
	if pending := t.FindPending(claim.Operation); pending != nil && !pending.Claimed {
		pending.Claimed = true
		s.result.Claimed = append(s.result.Claimed, Fetch{t, pending})
	}
}
