package engine

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

// releaseTimeout is how long an abort waits for its participants before it is reported regardless.
const releaseTimeout = 3 * time.Second

// finishTransaction starts the two conditions of a commit, which proceed concurrently: the replicas replay the
// record, and the participants prepare.
func (s *State) finishTransaction(t *Transaction, step *decodedStep) {
	if step.isCompletionMalformed {
		s.abortTransaction(t, abortcode.WorkerCrash, "the worker returned a completion that does not decode")
		return
	}
	for len(t.Pending) > 0 {
		s.cancelOperation(t, t.Pending[0].Id)
	}
	t.Phase, t.Ending = phaseFinished, &t.endingStorage
	t.Ending.Completion, t.Ending.Diagnostic, t.Ending.Result = step.completion, string(step.diagnostic), step.result
	s.result.Replays = append(s.result.Replays, t)
	if len(step.errorCode) > 0 {
		t.Ending.Failure = &enginepb.Failure{Code: string(step.errorCode), Message: string(step.errorMessage)}
		return
	}

	t.addParticipant(s.group)
	var ownerBuffer [8]int
	owners := ownerBuffer[:0]
	for i := range step.effects {
		owners = append(owners, s.getEffectOwner(&step.effects[i]))
		t.addParticipant(owners[i])
	}
	t.awaitParticipants()
	for _, group := range t.Participants {
		firstEffect := len(s.scratch.effects)
		for i, owner := range owners {
			if owner == int(group) {
				s.scratch.effects = append(s.scratch.effects, step.effects[i])
			}
		}
		prepare := s.newGroupMessage(kindPrepare, t.Number)
		prepare.effects = s.scratch.effects[firstEffect:]
		s.sendMessage(int(group), prepare)
	}
}

// getEffectOwner returns the group that prepares and applies an effect.
func (s *State) getEffectOwner(e *effect) int {
	if e.kind == effectStart {
		return s.getHome(e.decodeDetails().Id)
	}
	return s.getOwner(e.address)
}

func (t *Transaction) awaitParticipants() {
	t.Ending.Awaited = append(t.awaitedStorage[:0], t.Participants...)
}

func (s *State) requestReplay(number uint64) {
	if t := s.transactions.findRecord(number); t != nil && t.NeedsDecision() {
		s.result.Replays = append(s.result.Replays, t)
	}
}

func (s *State) applyDecision(decision *enginepb.Decision) {
	if decision.FetchOperation != nil && s.GetFormatVersion() >= formatversion.FetchAttestations {
		s.applyFetchMismatch(decision)
		return
	}
	t := s.expireOrModifyTransaction(decision.Transaction)
	if t == nil || t.Phase != phaseFinished {
		return
	}
	if decision.Mismatch != "" {
		s.abortTransaction(t, abortcode.ReplayMismatch, decision.Mismatch)
		return
	}
	t.Ending.Attesters = decision.Attesters
	if failure := t.Ending.Failure; failure != nil {
		message := failure.Message
		if t.Ending.Diagnostic != "" {
			message += ": " + t.Ending.Diagnostic
		}
		s.abortTransaction(t, failure.Code, message)
		return
	}
	s.commitIfReady(t)
}

func (s *State) handlePrepared(source int, message *groupMessage) {
	t := s.expireOrModifyTransaction(message.transaction)
	if t == nil {
		return
	}
	if message.failure != nil {
		s.abortTransaction(t, message.failure.Code, message.failure.Message)
		return
	}
	t.removeAwaited(source)
	t.Ending.Timestamp = max(t.Ending.Timestamp, message.timestamp)
	s.commitIfReady(t)
}

func (t *Transaction) removeAwaited(group int) {
	t.Ending.Awaited = slices.DeleteFunc(t.Ending.Awaited, func(awaited uint32) bool { return int(awaited) == group })
}

// commitIfReady is the only place where a transaction commits.
func (s *State) commitIfReady(t *Transaction) {
	if t.Ending.Attesters == 0 || len(t.Ending.Awaited) > 0 {
		return
	}
	commit := s.newGroupMessage(kindCommit, t.Number)
	commit.timestamp, commit.mayHaveRunInSource = t.Ending.Timestamp, s.mayHaveCommittedInSource(t)
	for _, group := range t.Participants {
		s.sendMessage(int(group), commit)
	}
	s.deleteTimer(newTimer(t.getDeadline(), timerDeadline, 0, t.Number))
	outcome := s.recordOutcome(t)
	outcome.Timestamp, outcome.Result = t.Ending.Timestamp, findResult(t.Ending.Completion)
	if t.Ending.Attesters == 1<<platform.GroupSize-1 {
		s.result.FullyAttestedCommitCount++
	}
}

// abortTransaction decides the outcome at once. It is reported when the participants have released their holds, so
// that a client that sees it can reserve the same funds.
func (s *State) abortTransaction(t *Transaction, code, message string) {
	for len(t.Pending) > 0 {
		s.removePending(t, t.Pending[0])
	}
	s.deleteTimer(newTimer(t.getDeadline(), timerDeadline, 0, t.Number))
	if t.IsHeld() {
		s.GetDeployment(t.Deployment).HeldTransactionCount--
		message += "; the transaction was held after " + t.Ending.Diagnostic
	}
	if t.Ending == nil {
		t.Ending = &enginepb.Ending{}
	}
	t.Phase = phaseAborting
	t.Ending.Failure = &enginepb.Failure{Code: code, Message: message}
	t.awaitParticipants()
	if len(t.Participants) == 0 {
		s.reportAbort(t)
		return
	}
	t.Ending.ReleaseTimeoutTime = s.root.Time + releaseTimeout.Microseconds()
	s.timers.Insert(newTimer(t.Ending.ReleaseTimeoutTime, timerRelease, 0, t.Number))
	request := s.newGroupMessage(kindAbort, t.Number)
	for _, group := range t.Participants {
		s.sendMessage(int(group), request)
	}
}

func (s *State) handleAborted(source int, number uint64) {
	if t := s.transactions.modifyRecord(number); t != nil {
		t.removeAwaited(source)
		if len(t.Ending.Awaited) == 0 {
			s.reportAbort(t)
		}
	}
}

func (s *State) reportAbort(t *Transaction) {
	s.timers.Delete(newTimer(t.Ending.ReleaseTimeoutTime, timerRelease, 0, t.Number))
	outcome := s.recordOutcome(t)
	outcome.ErrorCode, outcome.ErrorMessage = t.Ending.Failure.Code, t.Ending.Failure.Message
	outcome.ReleasePending = len(t.Ending.Awaited) > 0
}

// recordOutcome moves a transaction from memory to the history, and returns its outcome for the caller to fill.
func (s *State) recordOutcome(t *Transaction) *historypb.Outcome {
	outcome, audit := s.scratch.outcomes.allocateElement(), &s.scratch.audit
	outcome.Id = t.Id
	audit.Program, audit.Input, audit.Record, audit.StartTime = t.Program, t.Input, t.Record, t.StartTime
	audit.Completion, audit.Attesters, audit.Deployment = t.Ending.Completion, t.Ending.Attesters, nil
	if deployment := s.GetDeployment(t.Deployment); deployment != nil {
		deployment.OpenTransactionCount--
		audit.Deployment = deployment.Digest
	}
	auditStart, block := len(s.scratch.audits), &s.result.Block
	s.scratch.audits = wire.Append(s.scratch.audits, audit)
	block.Outcomes, block.Audits = append(block.Outcomes, outcome), append(block.Audits, s.scratch.audits[auditStart:])
	t.deleted = true
	return outcome
}

// forgetEndedIDs removes the IDs of the entry's outcomes from the open ones. Until then they lead to a
// deleted transaction, which every command treats like an absent one, except that a start stays void.
func (s *State) forgetEndedIDs() {
	for _, outcome := range s.result.Block.Outcomes {
		s.transactionNumbers.AddPrefetch([]byte(outcome.Id))
	}
	s.transactionNumbers.Prefetch()
	for _, outcome := range s.result.Block.Outcomes {
		s.transactionNumbers.Delete([]byte(outcome.Id))
	}
}
