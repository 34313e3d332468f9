package version2

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// releaseTimeout is how long an abort waits for its participants before it is reported regardless.
const releaseTimeout = 3 * time.Second

// finishTransaction starts the two conditions of a commit, which proceed concurrently: the replicas replay the
// record, and the participants prepare.
func (s *State) finishTransaction(t *openTransaction, step *progress) {
	if step.isCompletionMalformed {
		s.abortTransaction(t, abortcode.WorkerCrash, "the worker returned a completion that does not decode")
		return
	}
	for len(t.Pending) > 0 {
		s.cancelOperation(t, t.Pending[0].Id)
	}
	t.Phase, t.Ending = phaseFinished, &version2pb.Ending{}
	t.Ending.Completion, t.Ending.Diagnostic, t.Ending.Result = step.completion, string(step.diagnostic), step.result
	if len(step.errorCode) > 0 {
		t.Ending.Failure = &version2pb.Failure{Code: string(step.errorCode), Message: string(step.errorMessage)}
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
		prepare := newGroupMessage(kindPrepare, t.Number)
		for i, owner := range owners {
			if owner == int(group) {
				prepare.effects = append(prepare.effects, step.effects[i])
			}
		}
		s.sendMessage(int(group), prepare)
	}
}

// getEffectOwner returns the group that prepares and applies an effect.
func (s *State) getEffectOwner(e *effect) int {
	if e.kind == effectStart {
		return s.shardMap.GetHome(e.decodeDetails().Id)
	}
	return s.getOwner(e.address)
}

func (t *openTransaction) awaitParticipants() {
	t.Ending.Awaited = slices.Clone(t.Participants)
}

func (s *State) applyVerdict(verdict *version2pb.Verdict) {
	t := s.findUndecided(verdict.Transaction)
	if t == nil || t.Phase != phaseFinished {
		return
	}
	if verdict.Mismatch != "" {
		s.abortTransaction(t, abortcode.ReplayMismatch, verdict.Mismatch)
		return
	}
	t.Ending.Attesters = verdict.Attesters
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
	t := s.findUndecided(message.transaction)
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

func (t *openTransaction) removeAwaited(group int) {
	t.Ending.Awaited = slices.DeleteFunc(t.Ending.Awaited, func(awaited uint32) bool { return int(awaited) == group })
}

// commitIfReady is the only place where a transaction commits.
func (s *State) commitIfReady(t *openTransaction) {
	if t.Ending.Attesters == 0 || len(t.Ending.Awaited) > 0 {
		return
	}
	commit := newGroupMessage(kindCommit, t.Number)
	commit.timestamp = t.Ending.Timestamp
	for _, group := range t.Participants {
		s.sendMessage(int(group), commit)
	}
	s.deleteTimer(newTimer(t.getDeadline(), timerDeadline, 0, t.Number))
	outcome := s.recordOutcome(t)
	outcome.Timestamp, outcome.Result = t.Ending.Timestamp, t.Ending.Result
}

// abortTransaction decides the outcome at once. It is reported when the participants have released their holds, so
// that a client that sees it can reserve the same funds.
func (s *State) abortTransaction(t *openTransaction, code, message string) {
	for len(t.Pending) > 0 {
		s.removePending(t, t.Pending[0])
	}
	s.deleteTimer(newTimer(t.getDeadline(), timerDeadline, 0, t.Number))
	if t.isHeld() {
		s.getDeployment(t.Deployment).HeldTransactionCount--
		message += "; the transaction was held after " + t.Ending.Diagnostic
	}
	if t.Ending == nil {
		t.Ending = &version2pb.Ending{}
	}
	t.Phase = phaseAborting
	t.Ending.Failure = &version2pb.Failure{Code: code, Message: message}
	t.awaitParticipants()
	if len(t.Participants) == 0 {
		s.reportAbort(t)
		return
	}
	t.Ending.ReleaseTimeoutTime = s.root.Time + releaseTimeout.Microseconds()
	s.timers.Insert(newTimer(t.Ending.ReleaseTimeoutTime, timerRelease, 0, t.Number))
	request := newGroupMessage(kindAbort, t.Number)
	for _, group := range t.Participants {
		s.sendMessage(int(group), request)
	}
}

func (s *State) handleAborted(source int, number uint64) {
	if t := s.transactions.findRecord(number); t != nil {
		t.removeAwaited(source)
		if len(t.Ending.Awaited) == 0 {
			s.reportAbort(t)
		}
	}
}

func (s *State) reportAbort(t *openTransaction) {
	s.timers.Delete(newTimer(t.Ending.ReleaseTimeoutTime, timerRelease, 0, t.Number))
	outcome := s.recordOutcome(t)
	outcome.ErrorCode, outcome.ErrorMessage = t.Ending.Failure.Code, t.Ending.Failure.Message
	outcome.ReleasePending = len(t.Ending.Awaited) > 0
}

// recordOutcome moves a transaction from memory to the history, and returns its outcome for the caller to fill.
func (s *State) recordOutcome(t *openTransaction) *historypb.Outcome {
	outcome := &historypb.Outcome{Id: t.Id}
	audit := &historypb.Audit{
		Program: t.Program, Input: t.Input, Record: t.Record, StartTime: t.StartTime,
		Completion: t.Ending.Completion, Attesters: t.Ending.Attesters,
	}
	if deployment := s.getDeployment(t.Deployment); deployment != nil {
		deployment.OpenTransactionCount--
		audit.Deployment = deployment.Digest
	}
	s.block.Outcomes, s.block.Audits = append(s.block.Outcomes, outcome), append(s.block.Audits, wire.Encode(audit))
	t.deleted = true
	return outcome
}

// forgetEndedIDs removes the IDs of the entry's outcomes from the open ones. Until then they lead to a
// deleted transaction, which every command treats like an absent one, except that a start stays void.
func (s *State) forgetEndedIDs() {
	for _, outcome := range s.block.Outcomes {
		s.transactionNumbers.AddPrefetch([]byte(outcome.Id))
	}
	s.transactionNumbers.Prefetch()
	for _, outcome := range s.block.Outcomes {
		s.transactionNumbers.Delete([]byte(outcome.Id))
	}
}
