package home

import (
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// ReleaseTimeout is how long an abort waits for its participants before it is reported regardless.
const ReleaseTimeout = 3 * time.Second

// finishTransaction starts the two conditions of a commit, which proceed concurrently: the replicas replay the
// record, and the other participants prepare or grant intents.
func (s *State) finishTransaction(t *Transaction, step *progress.Step) {
	if !step.HasContinuation {
		s.deleteCancellation(t)
	} else if t.Cancellation != nil {
		t.Cancellation.Awaited = nil
	}
	for len(t.Pending) > 0 {
		s.cancelOperation(t, t.Pending[0].Id)
	}
	t.Phase, t.Ending = phaseFinished, t.resetEnding()
	t.Ending.Completion, t.Ending.Diagnostic, t.Ending.Result = step.Completion, string(step.Diagnostic), step.Result
	t.Ending.HasContinuation = step.HasContinuation
	s.report.Replays = append(s.report.Replays, t)
	if len(step.ErrorCode) > 0 {
		t.Ending.Failure = &enginepb.Failure{Code: string(step.ErrorCode), Message: string(step.ErrorMessage)}
		return
	}

	if s.mustHoldOnFailure(t) {
		t.Ending.CancelledOperations = slices.Clone(step.CancelledOperations)
	}
	s.addFallbacks(t, step.Effects)
	t.addParticipant(s.Group)
	if len(t.UnreleasedGroups) > 0 && startsTransaction(step) {
		s.addUnreleasedGroups(t)
	}
	t.Ending.Awaited = append(t.awaitedStorage[:0], uint32(s.Group))
	for i := range step.Effects {
		if step.Effects[i].GetOwner(s.ShardMap) == s.Group {
			t.local.Effects = append(t.local.Effects, step.Effects[i])
		}
	}
	if !s.intents.TryAwaitIntents(t.Number, &t.Transaction, step) {
		s.sendPrepares(t, step.Effects)
	}
	var awaitsStartChecks bool
	t.Ending.Sequence, awaitsStartChecks = s.participant.PrepareLocal(&t.local)
	if !awaitsStartChecks {
		t.removeAwaited(s.Group)
	}
}

// sendPrepares adds the owners of effects to the participants of t, and awaits the prepare of each but this group.
func (s *State) sendPrepares(t *Transaction, effects []progress.Effect) {
	var ownerBuffer [8]int
	owners := s.appendOwners(ownerBuffer[:0], effects)
	for _, owner := range owners {
		t.addParticipant(owner)
	}
	for _, group := range t.Participants {
		if int(group) != s.Group {
			prepare := s.exchange.NewMessage(exchange.KindPrepare, t.Number)
			prepare.Effects = s.selectOwnedEffects(effects, owners, int(group))
			s.exchange.SendMessage(int(group), prepare)
			t.Ending.Awaited = append(t.Ending.Awaited, group)
		}
	}
	s.recordMessageOwners(t, effects, owners)
	s.recordUnlockedWriteOwners(t, effects, owners)
}

func (s *State) appendOwners(owners []int, effects []progress.Effect) []int {
	for i := range effects {
		owners = append(owners, effects[i].GetOwner(s.ShardMap))
	}
	return owners
}

// selectOwnedEffects returns the effects whose element of owners is group. The next call overwrites the result.
func (s *State) selectOwnedEffects(effects []progress.Effect, owners []int, group int) []progress.Effect {
	s.effectBuffer = s.effectBuffer[:0]
	for i, owner := range owners {
		if owner == group {
			s.effectBuffer = append(s.effectBuffer, effects[i])
		}
	}
	return s.effectBuffer
}

func (t *Transaction) awaitParticipants() {
	t.Ending.Awaited = append(t.awaitedStorage[:0], t.Participants...)
}

// RequestReplay lists a transaction for another replay, unless it has a decision.
func (s *State) RequestReplay(number uint64) {
	if t := s.transactions.FindRecord(number); t != nil && t.NeedsDecision() {
		s.report.Replays = append(s.report.Replays, t)
	}
}

// ApplyDecision applies the result of a transaction's attestations.
func (s *State) ApplyDecision(decision *enginepb.Decision) {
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
	if t.Ending.AwaitsIntents {
		s.commitDirectly(t, decision)
	} else {
		s.commitIfReady(t)
	}
}

// HandlePrepared records the answer of source to a PREPARE.
func (s *State) HandlePrepared(source int, message *exchange.Message) {
	t := s.expireOrModifyTransaction(message.Transaction)
	if t == nil || t.IsHeld() {
		return
	}
	if message.Failure != nil {
		s.failCommit(t, message.Failure)
		return
	}
	t.removeAwaited(source)
	if message.OperationID == exchange.HasConsumedMessages && t.Ending.HasContinuation {
		t.Ending.ConsumedMessageOwners = append(t.Ending.ConsumedMessageOwners, uint32(source))
	}
	t.Ending.Timestamp = max(t.Ending.Timestamp, message.Timestamp)
	s.commitIfReady(t)
}

func (t *Transaction) removeAwaited(group int) {
	t.Ending.Awaited = slices.DeleteFunc(t.Ending.Awaited, func(awaited uint32) bool { return int(awaited) == group })
}

// isReadyToCommit reports whether t is certified, awaits no group and passes the checks of this one. A failed check aborts or holds it.
//
// The home group does not prepare. It decides and applies in one step, so it can still refuse here, and no read of its
// keys can miss a decided commit.
func (s *State) isReadyToCommit(t *Transaction) bool {
	if t.Ending.Attesters == 0 || len(t.Ending.Awaited) > 0 || !s.takeOutcomeWork(t) || s.holdUnconfirmedCommit(t) {
		return false
	}
	failure, isWaiting := s.participant.CheckLocal(&t.local)
	if isWaiting {
		return false
	}
	if failure == nil {
		failure = t.checkTopicCursors()
	}
	if failure != nil {
		s.failCommit(t, failure)
	}
	return failure == nil
}

// commitIfReady commits a transaction whose participants prepare. The timestamp is above this group's clock, and thus above that
// of every read that it has completed, and is at least that of each prepare.
func (s *State) commitIfReady(t *Transaction) {
	if !s.isReadyToCommit(t) {
		return
	}
	if t.hasWithdrawnPositions() {
		s.renewPositions(t)
		return
	}
	timestamp := max(t.Ending.Timestamp, s.Root.Clock+1)
	if t.exceedsWriteLease(timestamp) {
		s.renewWriteLease(t)
		return
	}
	s.stopWithdrawalTimer(t)
	commit := s.exchange.NewMessage(exchange.KindCommit, t.Number)
	commit.Timestamp = timestamp
	if len(t.Ending.MessageOwners) > 0 {
		commit.StartTime = s.GetLatestTimerTime()
	}
	outcome := s.History.NewOutcome()
	if t.Ending.HasContinuation {
		next := s.openNextStage(t)
		commit.Sequence, outcome.Id = next.Number, keyspace.NewStageID(t.Id, next.GetCommittedStageCount())
	}
	s.sendOutcome(t, commit)
	s.completeCommit(t, commit, outcome)
}

// completeCommit is this group's part of the commit of t.
func (s *State) completeCommit(t *Transaction, commit *exchange.Message, outcome *historypb.Outcome) {
	if !t.Ending.HasContinuation {
		s.deleteAllDeadlines(t)
	}
	s.participant.CommitLocal(&t.local, t.takeMarkSequence(), commit)
	outcome.Timestamp, outcome.Result = commit.Timestamp, progress.FindResult(t.Ending.Completion)
	outcome.SideEffects = s.encodeSideEffects(t)
	s.recordOutcome(t, outcome)
	if t.Ending.Attesters == 1<<platform.GroupSize-1 {
		s.report.FullyAttestedCommitCount++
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
	s.stopDeadline(t)
	s.indexDeadline(phaseAborting, t.GetDeadline(), t.Number)
	if t.IsHeld() {
		s.catalog.GetDeployment(t.Deployment).HeldTransactionCount--
		if !strings.HasSuffix(t.Ending.Diagnostic, message) {
			message += "; the transaction was held after " + t.Ending.Diagnostic
		}
	}
	if t.Ending == nil {
		t.Ending = t.resetEnding()
	}
	s.stopWithdrawalTimer(t)
	s.intents.StopAwaiting(t.Number, t.Ending)
	t.Phase, t.Ending.AwaitsConfirmation = phaseAborting, false
	t.Ending.Failure = &enginepb.Failure{Code: code, Message: message}
	if t.FollowUp != nil && len(t.ParentAbort) > 0 {
		s.addUnreleasedGroups(t)
	}
	t.awaitParticipants()
	t.Ending.ReleaseTimeoutTime = s.Root.Time + ReleaseTimeout.Microseconds()
	s.timers.Insert(timers.New(t.Ending.ReleaseTimeoutTime, timers.Release, 0, t.Number))
	s.awaitArchive(t)
	abort := s.exchange.NewMessage(exchange.KindAbort, t.Number)
	var followUp *Transaction
	var kept []progress.Effect
	t.adoptInheritedFollowUp()
	if t.FollowUp != nil {
		followUp, kept = s.startFollowUp(t)
		abort.Sequence = followUp.Number
	}
	for _, group := range t.Participants {
		if int(group) != s.Group {
			abort.Effects = s.selectEffects(kept, int(group))
			s.exchange.SendMessage(int(group), abort)
		}
	}
	if s.takeOutcomeWork(t) {
		s.releaseAborted(t)
	} else if followUp != nil {
		s.participant.DeferSuccessor(followUp.local.GetReference())
	}
}

// releaseAborted is this group's part of an abort.
func (s *State) releaseAborted(t *Transaction) {
	s.passReservationsToFollowUp(t)
	s.participant.AbortLocal(&t.local, t.takeMarkSequence())
	s.HandleAborted(s.Group, t.Number)
}

// sendOutcome sends a COMMIT or an ABORT to the other participants.
func (s *State) sendOutcome(t *Transaction, message *exchange.Message) {
	for _, group := range t.Participants {
		if int(group) != s.Group {
			s.exchange.SendMessage(int(group), message)
		}
	}
}

// HandleAborted records that source has released the holds of an aborted transaction.
func (s *State) HandleAborted(source int, number uint64) {
	if t := s.transactions.ModifyRecord(number); t != nil {
		t.removeAwaited(source)
		// The caller of releaseAborted has paid for the report if source is this group.
		if len(t.Ending.Awaited) == 0 && !t.AwaitsArchive() && (source == s.Group || s.takeOutcomeWork(t)) {
			s.reportAbort(t)
		}
	}
}

func (s *State) reportAbort(t *Transaction) {
	s.timers.Delete(timers.New(t.Ending.ReleaseTimeoutTime, timers.Release, 0, t.Number))
	s.abortedDeadlines.Delete(memory.Event{Time: uint64(t.GetDeadline()), Subject: t.Number})
	s.extensions.removeTransaction(t)
	s.recordPendingReleases(t)
	s.resumeFollowUp(t)
	outcome := s.History.NewOutcome()
	outcome.ErrorCode, outcome.ErrorMessage = t.Ending.Failure.Code, t.Ending.Failure.Message
	outcome.Result = progress.FindStageStart(t.Record).GetResult()
	outcome.ReleasePending, outcome.SideEffects = len(t.Ending.Awaited) > 0, s.encodeSideEffects(t)
	s.recordOutcome(t, outcome)
}

// recordOutcome moves a transaction from memory to the history. An outcome without an ID takes that of t, and frees it.
func (s *State) recordOutcome(t *Transaction, outcome *historypb.Outcome) {
	audit := &s.audit
	if outcome.Id == "" {
		outcome.Id = t.Id
		s.ended.addTransaction(t)
		s.restoration.ForgetID(t.Id)
	}
	outcome.StartDigest, outcome.Annotations = s.getStartDigest(t), t.Annotations
	audit.Program, audit.Input, audit.Record, audit.StartTime = t.Program, t.Input, t.Record, t.StartTime
	audit.Completion, audit.Attesters, audit.Deployment, audit.ChoiceTimes = t.Ending.Completion, t.Ending.Attesters, nil, t.ChoiceTimes
	if deployment := s.catalog.GetDeployment(t.Deployment); deployment != nil {
		audit.Deployment = deployment.Digest
		deployment.LastOutcomeTime = s.Root.Time
	}
	s.History.AddOutcome(outcome, audit)
	s.report.Ended = append(s.report.Ended, t.Number)
	s.deleteTransaction(t)
}

// ExpireRelease reports an abort whose participants have not answered within ReleaseTimeout, unless it waits for the archive.
func (s *State) ExpireRelease(number uint64) {
	t := s.transactions.ModifyRecord(number)
	if t.AwaitsArchive() {
		return
	}
	if s.tasks.Remove(tasks.New(tasks.Outcome, number, 0)) && slices.Contains(t.Ending.Awaited, uint32(s.Group)) {
		s.UsedWork += s.getOutcomeWork(t)
		s.releaseAborted(t) // The record has the local holds.
	} else {
		s.UsedWork += s.getAuditWork(t)
	}
	if !t.Deleted {
		s.reportAbort(t)
	}
}

// RepeatCommit is called when a credit or a write without a lock has waited for a barrier.
func (s *State) RepeatCommit(number uint64) {
	if t := s.expireOrModifyTransaction(number); t != nil && t.Phase == phaseFinished {
		s.commitIfReady(t)
	}
}

// takeMarkSequence returns the result of PrepareLocal once, and otherwise zero.
func (t *Transaction) takeMarkSequence() (sequence uint64) {
	sequence, t.Ending.Sequence = t.Ending.Sequence, 0
	return sequence
}

// getAuditWork returns the charge for moving t to the history.
func (s *State) getAuditWork(t *Transaction) int {
	return s.GetByteWork(len(t.Input) + len(t.Record) + len(t.Ending.Completion) + len(t.Annotations))
}

// getOutcomeWork returns the charge for ending t in this group.
func (s *State) getOutcomeWork(t *Transaction) int {
	return max(0, len(t.local.Holds)+len(t.local.Effects)-core.FreeOutcomeWork) + s.getAuditWork(t)
}

// takeOutcomeWork reports whether this entry can end the local participation of t. Otherwise ContinueOutcome follows.
func (s *State) takeOutcomeWork(t *Transaction) bool {
	hasBudget := s.TakeWork(s.getOutcomeWork(t))
	if !hasBudget {
		s.tasks.Add(tasks.New(tasks.Outcome, t.Number, 0))
	}
	return hasBudget
}

// ContinueOutcome is the turn of a tasks.Outcome.
func (s *State) ContinueOutcome(number uint64) {
	if t := s.transactions.ModifyRecord(number); t != nil && t.Phase == phaseAborting {
		if s.takeOutcomeWork(t) {
			s.releaseAborted(t)
		}
	} else if s.expireTransaction(t) != nil {
		s.commitIfReady(t)
	}
}

// getStartDigest returns Outcome.start_digest. A transaction that began under format version 3 has none from the leader.
func (s *State) getStartDigest(t *Transaction) uint64 {
	if t.StartDigest != 0 {
		return t.StartDigest
	}
	s.ChargePayloadHash(len(t.Input))
	return deduplication.HashStart(t.Program, t.Input)
}
