package engine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

// A step that this replica accepts may have been void for a majority of the previous release:
//   - Only its leader had lost a value, or only its leader had not. A leader of a later term then repeats the step.
//   - It was predicted for a granted reservation, which an overwritten counter refused. Its leader then repeats it.
//
// The repetition precedes the transaction's Decision, so the replica restarts or stops before it has an outcome.

// stepHistory exists for an open transaction with a suspect choice.
type stepHistory struct {
	// steps has each accepted step that was the first to run on a suspect choice.
	steps []acceptedStep
	// reservationIDs has the operations that were granted an amount of a suspect counter.
	reservationIDs []uint32
	// coveredLength is the length of the record, and term the Raft term, of the last accepted step.
	coveredLength int
	term          uint64
	// isContradicted is set if no leader that has accepted the same steps can log a Decision next.
	isContradicted bool
	// hasUnverifiableGrant is set if a step on a suspect reservation has cancelled pending operations. The hash of a
	// repetition may cover their answers, which this replica lacks.
	hasUnverifiableGrant bool
	// hasUnexplainedStep is set from a void step that is not merely stale to the next accepted step.
	hasUnexplainedStep bool
	// supersededTerm is the latest term whose leader was outvoted, or zero. All its further steps are void.
	supersededTerm uint64
	// abortedOperationCount is the number of operations of a transaction whose record has exceeded its limit, or zero.
	abortedOperationCount uint32
}

type acceptedStep struct {
	id StepID
	// start and end are the offsets of the choices on which no earlier step ran. originalChoices is nil unless a misread
	// has replaced them.
	start, end      int
	originalChoices []byte
	// The counts are those of the transaction before the step.
	operationCount, cancellationCount uint32
}

// removeCounts returns the xxh3 hash of the record of a step with recordHash and the counts of a.
func (a *acceptedStep) removeCounts(recordHash uint64) uint64 {
	return recordHash - (hashRecord(nil, a.operationCount, a.cancellationCount) - hashRecord(nil, 0, 0))
}

// SetLogTerm sets the Raft term of the entries that follow. Only the checks for lost map values use it.
func (s *State) SetLogTerm(term uint64) {
	if tracker := s.getLostValueTracker(); tracker != nil {
		tracker.term = term
	}
}

// findStepHistory may return nil.
func (s *State) findStepHistory(number uint64) *stepHistory {
	if tracker := s.getLostValueTracker(); tracker != nil {
		return tracker.stepHistories[number]
	}
	return nil
}

func (l *lostValueTracker) findOrCreateHistory(number uint64) *stepHistory {
	if l.stepHistories[number] == nil {
		l.stepHistories[number] = &stepHistory{term: l.term}
	}
	return l.stepHistories[number]
}

// deleteStepHistory is called for a transaction with an outcome. It keeps what checkDecision and
// checkAbortedTransactions need.
func (s *State) deleteStepHistory(number uint64) {
	s.checkUnverifiedFailure(number)
	if tracker := s.getLostValueTracker(); tracker != nil {
		delete(tracker.successorHashes, number)
		delete(tracker.verifiedRecords, number)
	}
	history := s.findStepHistory(number)
	if history != nil && !history.isContradicted && history.abortedOperationCount == 0 {
		delete(s.accounts.lostValues.stepHistories, number)
	}
}

// observeReservation is called when the RESERVE h of p is granted.
func (s *State) observeReservation(p *participation, h *hold) {
	if l := s.getLostValueTracker(); l != nil && p.transaction != nil && l.suspectCounters[string(h.address)] {
		history := l.findOrCreateHistory(p.number)
		history.reservationIDs = append(history.reservationIDs, h.id)
	}
}

// reconcileRecord reports whether step ran on the record of t, which has not ended. Before format version 4 it changes
// the record to the misread that has the hash of step, if there is one, and returns false for a superseded step.
func (s *State) reconcileRecord(t *Transaction, step *enginepb.Step) (isAccepted bool) {
	tracker, isMatch := s.getLostValueTracker(), step.RecordHash == t.HashRecord(t.Record)
	if tracker == nil {
		// The step of applyMigration has no Transaction. A leader that has inherited the failure can log a migration.
		if l := s.accounts.lostValues; l != nil && isMatch && step.Transaction == t.Number {
			delete(l.unverifiedFailures, t.Number)
		}
		return isMatch
	}
	accepted := acceptedStep{
		id:             StepID{t.Number, step.RecordHash, s.root.Time},
		operationCount: t.OperationCount, cancellationCount: t.CancellationCount,
	}
	if tracker.handler.IsStepSuperseded(accepted.id) {
		tracker.findOrCreateHistory(t.Number).supersededTerm = tracker.term
		return false
	}
	var reservationIDs []uint32
	history := tracker.stepHistories[t.Number]
	if history != nil {
		if history.supersededTerm != 0 && history.supersededTerm == tracker.term {
			return false
		}
		accepted.start, reservationIDs = history.coveredLength, history.reservationIDs
	}
	if isMatch || step.Failure == nil {
		delete(tracker.unverifiedFailures, t.Number)
	}
	isSuspect := tracker.hasSuspectChoice(t.Record[accepted.start:], reservationIDs)
	if !isMatch {
		if !isSuspect && !tracker.isSuspect {
			return false
		}
		// Most void steps ran before the latest answers.
		if length := findRecordPrefix(t.Record, accepted.start, accepted.removeCounts(step.RecordHash)); length > 0 {
			if isSuspect {
				tracker.observeStaleStep(t, t.Record[:length], step.Progress)
			}
			return false
		}
	}
	if !isMatch && (!isSuspect || !tracker.adoptMisreadRecord(t, &accepted, reservationIDs, step.Failure)) {
		tracker.findOrCreateHistory(t.Number).hasUnexplainedStep = true
		return false
	}
	delete(tracker.verifiedRecords, t.Number)
	if isSuspect {
		history, accepted.end = tracker.findOrCreateHistory(t.Number), len(t.Record)
		history.steps = append(history.steps, accepted)
	}
	if history != nil {
		history.coveredLength, history.term, history.isContradicted = len(t.Record), tracker.term, step.Failure != nil
		history.hasUnexplainedStep = false
		if len(history.steps)+len(history.reservationIDs) == 0 && history.supersededTerm == 0 {
			delete(tracker.stepHistories, t.Number)
		}
	}
	return true
}

// applyMigration reconciles the record as for a step, because a migration can be the first command with the hash of a
// misread.
func (s *State) applyMigration(migration *enginepb.Migration) {
	t := s.expireOrModifyTransaction(migration.Transaction)
	if t != nil && t.CanMigrate() && t.Deployment == migration.Source &&
		s.reconcileRecord(t, &enginepb.Step{RecordHash: migration.RecordHash}) {
		s.migrateTransaction(migration)
	}
}

// observeCancellation is called when a step of t cancels a pending operation.
func (s *State) observeCancellation(t *Transaction) {
	if history := s.findStepHistory(t.Number); history != nil && len(history.reservationIDs) > 0 {
		history.hasUnverifiableGrant = true
	}
}

// adoptMisreadRecord reports whether it has replaced the record of t by a variant with the hash of step.
func (l *lostValueTracker) adoptMisreadRecord(
	t *Transaction, step *acceptedStep, reservationIDs []uint32, failure *enginepb.Failure,
) bool {
	choices := l.listSuspectChoices(t.Record, step.start, reservationIDs)
	variant, hasRefusal, isTruncated := findVariant(t.Record, choices, 1, func(variant []byte) bool {
		return t.HashRecord(variant) == step.id.RecordHash
	})
	if hasRefusal {
		l.failForOverwrittenCounter(t)
	}
	if isTruncated && failure != nil && l.isSuspect && !l.verifiedRecords[t.Number] && !l.isMispredictedStep(t, step) {
		l.addUnverifiedFailure(t.Number, failure.Code, failure.Message)
	}
	if variant == nil || hasRefusal {
		return false
	}
	delete(l.unverifiedFailures, t.Number)
	step.originalChoices = bytes.Clone(t.Record[step.start:])
	t.Record, t.recordBuffer = slices.Clip(variant), nil
	l.isDamaged, l.isSuspect = true, true
	l.handler.ReportMisread(t.Id)
	return true
}

func (l *lostValueTracker) failForOverwrittenCounter(t *Transaction) {
	l.state.failAssertion("the previous release has overwritten a counter, which refused a reservation of transaction %q; "+
		"restore a backup, and %s", t.Id, LostMapValuesRemedy)
}

// checkRepeatedStep is called for a void step of t, which may be nil. It panics if the step repeats an accepted one with
// other suspect choices. For a map value, the replica then restarts from its snapshot and voids the accepted step.
func (s *State) checkRepeatedStep(t *Transaction, recordHash uint64) {
	if t == nil {
		return
	}
	tracker, history := s.accounts.lostValues, s.findStepHistory(t.Number)
	if history == nil || history.term == tracker.term && len(history.reservationIDs) == 0 {
		return
	}
	// A leader applies all earlier terms first, so it logs no step for a program that has ended in one of them.
	if history.term != tracker.term || history.hasUnverifiableGrant {
		history.isContradicted = true
	}
	for index := range history.steps {
		if !tracker.isStepRepeated(t, history, index, recordHash) {
			continue
		}
		if tracker.handler.IsStepSuperseded(history.steps[index].id) {
			s.failAssertion("the snapshot has the first of two competing steps of transaction %q, so this replica cannot "+
				"derive the values that it has read; restore a backup, and %s", t.Id, LostMapValuesRemedy)
		}
		if err := tracker.handler.RecordSupersededStep(history.steps[index].id); err != nil {
			panic(fmt.Errorf("%w: recording a superseded step of transaction %q: %w", platform.ErrDamagedMemory, t.Id, err))
		}
		panic(fmt.Errorf("%w: the log repeats a step of transaction %q with another map value; the next replay voids the first",
			platform.ErrDamagedMemory, t.Id))
	}
}

// isStepRepeated reports whether recordHash is that of a replica whose record first differs in history.steps[index].
func (l *lostValueTracker) isStepRepeated(t *Transaction, history *stepHistory, index int, recordHash uint64) bool {
	step, record := &history.steps[index], history.restoreRecord(t.Record, index)
	expectedHash, length := step.removeCounts(recordHash), 0
	isMatch := func(variant []byte) bool {
		length = findRecordPrefix(variant, step.start, expectedHash)
		return length > 0
	}
	if !isMatch(record) {
		var hasRefusal bool
		choices := l.listSuspectChoices(record, step.start, history.reservationIDs)
		record, hasRefusal, _ = findVariant(record, choices, len(history.steps), isMatch)
		if hasRefusal {
			l.failForOverwrittenCounter(t)
			return false
		}
	}
	return !bytes.HasPrefix(t.Record, record[:min(length, step.end)])
}

// restoreRecord returns record as if h.steps[index] and all later steps had been void: without their misreads, and
// without the answers to their operations.
func (h *stepHistory) restoreRecord(record []byte, index int) []byte {
	record = revertMisreads(record, h.steps[index:])
	first := &h.steps[index]
	restored, choices := slices.Clip(record[:first.start]), record[first.start:]
	for reader := wire.NewReader(choices); reader.Next(); {
		if decodeChoice(&reader).Operation < first.operationCount {
			restored = append(restored, choices[reader.Start:reader.End]...)
		}
	}
	return restored
}

func revertMisreads(record []byte, steps []acceptedStep) []byte {
	for _, step := range slices.Backward(steps) {
		if step.originalChoices != nil {
			record = slices.Concat(record[:step.start], step.originalChoices, record[step.end:])
		}
	}
	return record
}

// RevertMisreads returns record, which is that of the open transaction with the given number, with the committed values
// in place of those that it has misread.
func (s *State) RevertMisreads(number uint64, record []byte) []byte {
	if history := s.findStepHistory(number); history != nil {
		return revertMisreads(record, history.steps)
	}
	return record
}

// checkDecision stops the replica if a Decision may concern another execution than the one that it has accepted. Of
// two competing steps, the second is certain to be the majority's only if its own leader has collected the attestations.
func (s *State) checkDecision(number uint64) {
	history := s.findStepHistory(number)
	if history != nil && (history.isContradicted || history.supersededTerm != 0 && history.term != s.accounts.lostValues.term) {
		s.failAssertion("the log has competing steps of transaction number %d, so this replica cannot derive the values "+
			"that it has read; restore a backup, and %s", number, LostMapValuesRemedy)
	}
}

// checkProgramEnded is called for a command that a leader logs only after the program of t has ended. t may be nil. If
// the program still runs, a step was void that was accepted before, and executing it again could change its outcome.
func (s *State) checkProgramEnded(t *Transaction) {
	if t != nil && t.Phase == phaseRunning && s.mayHaveLostMapValues() {
		s.failAssertion("the log ends transaction %q, but this replica cannot derive the values that it has read; "+
			"restore a backup, and %s", t.Id, LostMapValuesRemedy)
	}
}

// checkFetchIssued is called for a command on a fetch of t, which may be nil. A leader logs it only after it has applied
// the step that issues the fetch. If that step was void here, executing it again would repeat the request.
func (s *State) checkFetchIssued(t *Transaction, operationID uint32) {
	// An executable without the SDK can issue any operation ID.
	if t == nil || operationID < t.OperationCount || !s.mayHaveLostMapValues() || t.FindPending(operationID) != nil {
		return
	}
	if history := s.findStepHistory(t.Number); history != nil && history.hasUnexplainedStep {
		s.failAssertion("transaction %q has sent a request, but this replica cannot derive the values that it has read; "+
			"restore a backup, and %s", t.Id, LostMapValuesRemedy)
	}
}
