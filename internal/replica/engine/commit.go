package engine

import (
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// releaseTimeout is how long an abort waits for its participants before it is reported regardless.
const releaseTimeout = 3 * time.Second

// finishTransaction starts the two conditions of a commit, which proceed concurrently: the replicas replay the
// record, and the other participants prepare.
func (s *State) finishTransaction(t *Transaction, step *decodedStep) {
	s.deleteCancellation(t)
	for len(t.Pending) > 0 {
		s.cancelOperation(t, t.Pending[0].Id)
	}
	t.Phase, t.Ending = phaseFinished, t.resetEnding()
	t.Ending.Completion, t.Ending.Diagnostic, t.Ending.Result = step.completion, string(step.diagnostic), step.result
	s.result.Replays = append(s.result.Replays, t)
	if len(step.errorCode) > 0 {
		t.Ending.Failure = &enginepb.Failure{Code: string(step.errorCode), Message: string(step.errorMessage)}
		return
	}

	if t.IsProtected() {
		t.Ending.CancelledOperations = slices.Clone(step.cancelledOperations)
	}
	s.addFallbacks(t, step.effects)
	t.addParticipant(s.group)
	var ownerBuffer [8]int
	owners := ownerBuffer[:0]
	for i := range step.effects {
		owners = append(owners, step.effects[i].getOwner(s.shardMap))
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
		if effects := s.scratch.effects[firstEffect:]; int(group) == s.group {
			t.local.effects = append(t.local.effects, effects...)
		} else {
			prepare := s.newGroupMessage(kindPrepare, t.Number)
			prepare.effects = effects
			s.sendMessage(int(group), prepare)
		}
	}
	s.retainAccounts(&t.local)
	s.markUndecided(t)
	s.recordMessageOwners(t, step.effects, owners)
	awaitsStartChecks := s.prepareStarts(&t.local)
	if !awaitsStartChecks {
		t.removeAwaited(s.group)
	}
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
	if decision.FetchOperation != nil {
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
	if t.Ending.HoldCause != nil {
		s.failCommit(t, t.Ending.HoldCause)
		return
	}
	s.commitIfReady(t)
}

func (s *State) handlePrepared(source int, message *groupMessage) {
	t := s.expireOrModifyTransaction(message.transaction)
	if t == nil || t.IsHeld() {
		return
	}
	if message.failure != nil {
		s.failCommit(t, message.failure)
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
//
// The home group does not prepare. It decides and applies in one step, so it can still refuse here, and no read of its
// keys can miss a decided commit. The timestamp is above its clock, and thus above that of every read that it has
// completed, and is at least that of each prepare.
func (s *State) commitIfReady(t *Transaction) {
	if t.Ending.Attesters == 0 || len(t.Ending.Awaited) > 0 || !s.takeOutcomeWork(t) {
		return
	}
	if failure := s.checkEffects(&t.local, t.local.effects); failure != nil {
		if !s.awaitsPreparedChanges(&t.local, t.local.effects) {
			s.failCommit(t, failure)
		}
		return
	}
	if t.hasWithdrawnPositions() {
		s.renewPositions(t)
		return
	}
	s.stopWithdrawalTimer(t)
	commit := s.newGroupMessage(kindCommit, t.Number)
	commit.timestamp = max(t.Ending.Timestamp, s.root.Clock+1)
	if len(t.Ending.MessageOwners) > 0 {
		commit.startTime = s.getTimerTime() + s.timerMargin
	}
	s.sendOutcome(t, commit)
	s.applyEffects(&t.local, commit)
	s.releaseHolds(&t.local, true)
	s.unmarkUndecided(t)
	s.deleteAllDeadlines(t)
	outcome := s.scratch.outcomes.allocateElement()
	outcome.Timestamp, outcome.Result = commit.timestamp, findResult(t.Ending.Completion)
	outcome.SideEffects = s.encodeSideEffects(t)
	s.recordOutcome(t, outcome)
	if t.Ending.Attesters == 1<<platform.GroupSize-1 {
		s.result.FullyAttestedCommitCount++
	}
}

// abortTransaction decides the outcome at once. It is reported when the participants have released their holds, so
// that a client that sees it can reserve the same funds.
func (s *State) abortTransaction(t *Transaction, code, message string) {
	for len(t.Pending) > 0 {
		t.abandonRequest(t.Pending[0])
		s.removePending(t, t.Pending[0])
	}
	s.deleteCancellation(t)
	s.deleteAllDeadlines(t)
	if t.IsHeld() {
		s.GetDeployment(t.Deployment).HeldTransactionCount--
		s.removeFromQuarantine(t.Number)
		if !strings.HasSuffix(t.Ending.Diagnostic, message) {
			message += "; the transaction was held after " + t.Ending.Diagnostic
		}
	}
	if t.Ending == nil {
		t.Ending = t.resetEnding()
	}
	s.stopWithdrawalTimer(t)
	t.Phase = phaseAborting
	t.Ending.Failure = &enginepb.Failure{Code: code, Message: message}
	t.awaitParticipants()
	t.Ending.ReleaseTimeoutTime = s.root.Time + releaseTimeout.Microseconds()
	s.timers.Insert(newTimer(t.Ending.ReleaseTimeoutTime, timerRelease, 0, t.Number))
	s.sendOutcome(t, s.newGroupMessage(kindAbort, t.Number))
	if t.FollowUp != nil {
		s.startFollowUp(t)
	}
	s.releaseAborted(t)
}

// releaseAborted is this group's part of an abort.
func (s *State) releaseAborted(t *Transaction) {
	hasBudget := s.takeOutcomeWork(t)
	if !hasBudget {
		return
	}
	s.discardEffects(&t.local)
	s.releaseHolds(&t.local, false)
	s.unmarkUndecided(t)
	t.local.effects, t.local.holds, t.local.index = nil, nil, nil
	s.handleAborted(s.group, t.Number)
}

// sendOutcome sends a COMMIT or an ABORT to the other participants.
func (s *State) sendOutcome(t *Transaction, message *groupMessage) {
	for _, group := range t.Participants {
		if int(group) != s.group {
			s.sendMessage(int(group), message)
		}
	}
}

func (s *State) handleAborted(source int, number uint64) {
	if t := s.transactions.modifyRecord(number); t != nil {
		t.removeAwaited(source)
		// releaseAborted has paid for the report if source is this group.
		if len(t.Ending.Awaited) == 0 && (source == s.group || s.takeOutcomeWork(t)) {
			s.reportAbort(t)
		}
	}
}

func (s *State) reportAbort(t *Transaction) {
	s.timers.Delete(newTimer(t.Ending.ReleaseTimeoutTime, timerRelease, 0, t.Number))
	outcome := s.scratch.outcomes.allocateElement()
	outcome.ErrorCode, outcome.ErrorMessage = t.Ending.Failure.Code, t.Ending.Failure.Message
	outcome.ReleasePending, outcome.SideEffects = len(t.Ending.Awaited) > 0, s.encodeSideEffects(t)
	s.recordOutcome(t, outcome)
}

// recordOutcome moves a transaction from memory to the history. It sets the ID of outcome.
func (s *State) recordOutcome(t *Transaction, outcome *historypb.Outcome) {
	audit := &s.scratch.audit
	outcome.Id, outcome.StartDigest = t.Id, s.getStartDigest(t)
	audit.Program, audit.Input, audit.Record, audit.StartTime = t.Program, t.Input, t.Record, t.StartTime
	audit.Completion, audit.Attesters, audit.Deployment = t.Ending.Completion, t.Ending.Attesters, nil
	if deployment := s.GetDeployment(t.Deployment); deployment != nil {
		deployment.OpenTransactionCount--
		audit.Deployment = deployment.Digest
		deployment.LastOutcomeTime = s.root.Time
	}
	s.result.Block.Outcomes = append(s.result.Block.Outcomes, outcome)
	s.result.Block.Audits = append(s.result.Block.Audits, s.blockBuilder.addOutcome(outcome, audit))
	s.result.Ended = append(s.result.Ended, t.Number)
	s.indexes.startDays.updateCount(t, -1)
	s.transactions.deleteRecord(t)
	s.ended.addTransaction(t)
}
