package version2

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

const (
	phaseRunning  = version2pb.Phase_PHASE_RUNNING
	phaseFinished = version2pb.Phase_PHASE_FINISHED
	phaseAborting = version2pb.Phase_PHASE_ABORTING
	phaseHeld     = version2pb.Phase_PHASE_HELD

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

// openTransaction is an open transaction in its home group. Its record only ever grows, and only in Apply.
type openTransaction struct {
	recordHeader
	version2pb.Transaction
}

func (t *openTransaction) appendEncoding(buffer []byte) []byte {
	return wire.Append(buffer, &t.Transaction)
}

func (t *openTransaction) decodeFields(encoded []byte) { decodeMessage(encoded, &t.Transaction) }

func (t *openTransaction) addPending(issued *operation) *version2pb.PendingOperation {
	pending := &version2pb.PendingOperation{Id: issued.id, Kind: issued.kind, Digest: issued.digest}
	t.Pending = append(t.Pending, pending)
	return pending
}

// isRunnable reports whether the transaction waits for a step.
func (t *openTransaction) isRunnable() bool {
	return !t.deleted && t.Phase == phaseRunning && t.Runnable
}

// isHeld reports whether the transaction waits for a migration after a panic.
func (t *openTransaction) isHeld() bool { return !t.deleted && t.Phase == phaseHeld }

// findPending returns the pending operation with the given id, or nil.
func (t *openTransaction) findPending(id uint32) *version2pb.PendingOperation {
	for _, operation := range t.Pending {
		if operation.Id == id && !t.deleted {
			return operation
		}
	}
	return nil
}

// appendChoice appends the answer to a pending operation to record. It completes choice with the operation's kind
// and digest.
func appendChoice(record []byte, operation *version2pb.PendingOperation, choice *programpb.Choice) []byte {
	choice.Kind, choice.Digest = operation.Kind, operation.Digest
	return wire.AppendField(record, recordChoicesField, choice)
}

// hashRecord returns the record_hash of a step that runs on the present record.
func (t *openTransaction) hashRecord() uint64 {
	return xxh3.Hash(t.Record) + uint64(t.OperationCount)<<32 + uint64(t.CancellationCount)
}

func (t *openTransaction) getDeadline() int64 { return t.StartTime + t.Duration }

func (t *openTransaction) addParticipant(group int) {
	if position, exists := slices.BinarySearch(t.Participants, uint32(group)); !exists {
		t.Participants = slices.Insert(t.Participants, position, uint32(group))
	}
}

// findTransactionNumber returns the number of the open transaction with the given id.
func (s *State) findTransactionNumber(id string) (number uint64, isOpen bool) {
	encoded, isOpen := s.transactionNumbers.Get([]byte(id))
	number, _ = binary.Uvarint(encoded)
	return number, isOpen
}

// findUndecided returns a transaction that may still commit, or nil. It aborts one whose deadline has
// passed, so that the outcome does not depend on a backlog of timers.
func (s *State) findUndecided(number uint64) *openTransaction {
	t := s.transactions.findRecord(number)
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

func (s *State) startTransaction(start *version2pb.Start, step *progress) {
	if _, isOpen := s.findTransactionNumber(start.Id); isOpen {
		return
	}
	t := s.transactions.createRecord(s.takeSequence())
	t.Id, t.Program, t.Deployment, t.Input = start.Id, start.Program, start.Deployment, start.Input
	t.StartTime = s.root.Time
	t.Duration = s.addMargin(getDuration(start.Duration, defaultDeadline), timerDeadline, 0, t.Number)
	var key numberKey
	s.transactionNumbers.Put([]byte(t.Id), key.encodeKey(t.Number))
	s.timers.Insert(newTimer(t.getDeadline(), timerDeadline, 0, t.Number))
	if deployment := s.getDeployment(t.Deployment); deployment != nil {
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
	if number, isOpen := s.findTransactionNumber(id); isOpen {
		if t := s.findUndecided(number); t != nil && !t.CancellationDisabled {
			s.abortTransaction(t, abortcode.Cancelled, "a client cancelled the transaction")
		}
	}
}

func (s *State) applyStep(step *version2pb.Step, decoded *progress) {
	t := s.findUndecided(step.Transaction)
	if t == nil || !t.isRunnable() || s.isPaused(s.getDeployment(t.Deployment)) {
		return
	}
	if step.Deployment == t.Deployment && step.RecordHash == t.hashRecord() {
		s.advanceTransaction(t, step.Failure, decoded)
	}
}

// advanceTransaction applies a step that ran on the transaction's present record.
func (s *State) advanceTransaction(t *openTransaction, failure *version2pb.Failure, step *progress) {
	t.Runnable = false
	if failure != nil {
		s.abortTransaction(t, failure.Code, failure.Message)
		return
	}
	if step.isMalformed {
		s.abortTransaction(t, abortcode.WorkerCrash, "the worker returned a step that does not decode")
		return
	}
	t.CancellationDisabled = t.CancellationDisabled || step.cancellationDisabled
	if step.held {
		t.Phase, t.Ending = phaseHeld, &version2pb.Ending{Diagnostic: string(step.diagnostic)}
		s.getDeployment(t.Deployment).HeldTransactionCount++
		return
	}
	for i := range step.operations {
		if t.Phase == phaseRunning {
			s.issueOperation(t, &step.operations[i])
		}
	}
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
}

func (s *State) issueOperation(t *openTransaction, issued *operation) {
	pending := t.addPending(issued)
	if issued.timeout > 0 {
		pending.TimeoutTime = s.root.Time + s.addMargin(issued.timeout, timerOperation, pending.Id, t.Number)
		s.timers.Insert(newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number))
	}
	switch issued.kind {
	case operationReserve, operationLock, operationRead:
		s.sendRequest(t, pending, s.getOwner(issued.address), &issued.request)
	case operationSelect:
		s.sendSelectRequests(t, pending, &issued.request)
	case operationFetch:
		pending.Endpoint, pending.Body = string(issued.endpoint), issued.body
	case operationNow:
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Number: s.root.Time})
	case operationRandom:
		seed := sha256.Sum256(fmt.Appendf(slices.Clone(s.randomSeed), "/%d/%d", t.Number, pending.Id))
		s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Value: seed[:]})
	default:
		s.abortTransaction(t, abortcode.InvalidArgument,
			fmt.Sprintf("operation %d has the unknown kind %d", issued.id, issued.kind))
	}
}

func (s *State) sendRequest(t *openTransaction, pending *version2pb.PendingOperation, group int, requested *request) {
	t.addParticipant(group)
	pending.Groups = append(pending.Groups, uint32(group))
	message := newGroupMessage(kindRequest, t.Number)
	message.request = requested
	s.sendMessage(group, message)
}

// sendSelectRequests sends each group its share of the cases. A topic's waiters stay in the home group.
func (s *State) sendSelectRequests(t *openTransaction, pending *version2pb.PendingOperation, whole *request) {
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
func (s *State) cancelOperation(t *openTransaction, id uint32) {
	groups := t.Participants
	if pending := t.findPending(id); pending != nil {
		groups = pending.Groups
		s.removePending(t, pending)
	}
	s.sendReleases(t, id, groups, noGroup)
}

const noGroup = -1

// sendReleases follows the operation's request in each stream, so it also undoes a grant whose answer
// is still on its way.
func (s *State) sendReleases(t *openTransaction, id uint32, groups []uint32, exceptGroup int) {
	for _, group := range groups {
		if int(group) != exceptGroup {
			release := newGroupMessage(kindRelease, t.Number)
			release.operationID = id
			s.sendMessage(int(group), release)
		}
	}
}

func (s *State) removePending(t *openTransaction, pending *version2pb.PendingOperation) {
	if pending.TimeoutTime != 0 {
		s.deleteTimer(newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number))
	}
	position := slices.Index(t.Pending, pending)
	t.Pending = slices.Delete(t.Pending, position, position+1)
}

// handleAnswer records the first answer to an operation. A later one has already been released.
func (s *State) handleAnswer(source int, number uint64, choice *programpb.Choice) {
	t := s.findUndecided(number)
	if t == nil {
		return
	}
	if pending := t.findPending(choice.Operation); pending != nil {
		s.sendReleases(t, pending.Id, pending.Groups, source)
		s.recordChoice(t, pending, choice)
	}
}

func (s *State) recordFetchReply(reply *version2pb.FetchReply) {
	s.handleAnswer(noGroup, reply.Transaction, reply.Choice)
}

func (s *State) recordChoice(t *openTransaction, pending *version2pb.PendingOperation, choice *programpb.Choice) {
	record := appendChoice(slices.Clip(t.Record), pending, choice)
	if len(record) > maxRecordBytes {
		s.abortTransaction(t, abortcode.LimitExceeded,
			fmt.Sprintf("the choice record has %d bytes; the limit MaxRecordBytes is %d", len(record), maxRecordBytes))
		return
	}
	s.removePending(t, pending)
	t.Record, t.Runnable = record, true
}

func (s *State) claimFetch(claim *version2pb.FetchClaim) {
	t := s.findUndecided(claim.Transaction)
	if t == nil {
		return
	}
	if pending := t.findPending(claim.Operation); pending != nil {
		pending.Claimed = true
	}
}
