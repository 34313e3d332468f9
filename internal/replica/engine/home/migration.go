package home

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// CanMigrate reports whether the transaction's program has not ended.
func (t *Transaction) CanMigrate() bool {
	return !t.Deleted && (t.Phase == phaseRunning || t.Phase == phaseHeld)
}

// NewReplayTask returns the task whose result CheckReplay evaluates.
func (t *Transaction) NewReplayTask() *programpb.Task {
	task := t.NewTask(t.Record)
	task.Kind, task.IsRecordConsumed = programpb.TaskKind_TASK_KIND_REPLAY, t.IsSuspended() || t.Ending.GetHasReturned()
	task.FirstUnconsumedPosition = t.findFirstUnconsumedPosition()
	return task
}

func (t *Transaction) findFirstUnconsumedPosition() uint32 {
	if t.UnconsumedAnswerCount == 0 {
		return 0
	}
	var answerPositions []uint32
	for reader, position := wire.NewReader(t.Record), uint32(1); reader.Next(); position++ {
		if !progress.DecodeChoice(&reader).IsMarker() {
			answerPositions = append(answerPositions, position)
		}
	}
	if index := len(answerPositions) - int(t.UnconsumedAnswerCount); index >= 0 {
		return answerPositions[index]
	}
	return 0 // The record has had no room for an answer.
}

func extendCancellationHash(hash uint64, operationIDs []uint32) uint64 {
	for _, id := range operationIDs {
		var buffer [4]byte
		hash = xxh3.HashSeed(binary.LittleEndian.AppendUint32(buffer[:0], progress.GetOperationID(id)), hash)
	}
	return hash
}

// CheckReplay evaluates the result of NewReplayTask on the deployment target. It returns the migration, or the
// reason why the transaction cannot move.
//
// The record proves only the answered operations. The participants also serve the pending ones and have released
// the cancelled ones, so the target must agree on those too. A suspended transaction must be exactly where it
// was. A runnable or held one has choices that no step has consumed, so its replay may go further.
func (t *Transaction) CheckReplay(
	target uint32, result *programpb.TaskResult,
) (migration *enginepb.Migration, reason string) {
	var step programpb.Step
	var completion programpb.Completion
	switch {
	case result.FailureCode != "":
		return nil, fmt.Sprintf("the replay fails with %s: %s", result.FailureCode, result.FailureMessage)
	case result.Rejection != "":
		return nil, "the program rejects the " + result.Rejection
	case step.UnmarshalVT(result.Step) != nil || completion.UnmarshalVT(step.Completion) != nil:
		return nil, "the worker returned a step that does not decode"
	}
	panicValue, _, _ := strings.Cut(step.Diagnostic, "\n")
	switch {
	case completion.ErrorCode == abortcode.ReplayMismatch && panicValue != "":
		return nil, completion.ErrorMessage + ", after " + panicValue
	case completion.ErrorCode == abortcode.ReplayMismatch:
		return nil, completion.ErrorMessage
	case step.Held || completion.ErrorCode == abortcode.Panic:
		return nil, "the replay ends with " + panicValue
	}
	if t.UsesFetchIds && !step.HasFetchIds {
		return nil, "the target's SDK derives other idempotency keys, which a restore would not recognize; rebuild it"
	}
	if reason := t.comparePending(step.Operations); reason != "" {
		return nil, reason
	}
	for _, cancelled := range t.CancelledFetches {
		if index, exists := searchOperation(step.Operations, cancelled.Id); !exists || step.Operations[index].FetchId != cancelled.FetchId {
			return nil, fmt.Sprintf("the cancelled operation %d (fetch) would not keep its idempotency key", cancelled.Id)
		}
	}
	cancelledIDs := step.CancelledOperations
	knownIDs := cancelledIDs[:min(len(cancelledIDs), int(t.CancellationCount))]
	switch {
	case extendCancellationHash(0, knownIDs) != t.CancellationHash:
		return nil, fmt.Sprintf("the program cancels the operations %v, but had cancelled others", knownIDs)
	case len(t.Ending.GetAwaited()) > 0:
		return nil, "its failed commit is not yet undone in " + programtext.FormatGroups(t.Ending.Awaited)
	case t.Ending.GetHasReturned() && (len(step.Completion) == 0 ||
		slices.ContainsFunc(t.Ending.CancelledOperations, func(id uint32) bool { return !slices.Contains(cancelledIDs, id) })):
		return nil, "the program does not end where it had ended before its commit failed"
	case !t.IsSuspended():
	case len(step.Completion) > 0:
		return nil, "the program ends where it was waiting"
	case len(cancelledIDs) > len(knownIDs):
		return nil,
			fmt.Sprintf("the program cancels operation %d, which it had not cancelled", cancelledIDs[len(knownIDs)])
	case len(step.Operations) > 0 && step.Operations[len(step.Operations)-1].Id >= t.OperationCount:
		return nil, fmt.Sprintf("the program issues more than the %d operations that it had issued", t.OperationCount)
	}
	return &enginepb.Migration{
		Transaction: t.Number, Source: t.Deployment, Target: target, RecordHash: t.HashRecord(t.Record),
		NeedsStep: !t.IsSuspended(), CancellationDisabled: step.CancellationDisabled, ForbidsAbort: step.ForbidsAbort,
		SkippedPatches: step.SkippedPatches,
	}, ""
}

func searchOperation(issued []*programpb.Operation, id uint32) (index int, exists bool) {
	return slices.BinarySearchFunc(issued, id, func(other *programpb.Operation, id uint32) int {
		return int(other.Id) - int(id)
	})
}

// comparePending describes the first pending operation that is not among issued, which is in order of ID.
func (t *Transaction) comparePending(issued []*programpb.Operation) string {
	for _, pending := range t.Pending {
		id := progress.GetOperationID(pending.Id)
		index, exists := searchOperation(issued, id)
		switch {
		case !exists:
			return fmt.Sprintf("the program does not issue the pending operation %d (%s)", id,
				programtext.FormatEnum(pending.Kind))
		case issued[index].Kind != pending.Kind:
			return fmt.Sprintf("the pending operation %d is %s, but the program issues %s",
				id, programtext.FormatEnum(pending.Kind), programtext.FormatEnum(issued[index].Kind))
		case issued[index].Digest != pending.Digest && hasArguments(issued[index]):
			return fmt.Sprintf("the pending operation %d has other arguments than the program's request, which is %s",
				id, programtext.FormatOperation(issued[index]))
		// A replay with very many requests returns them without arguments.
		case issued[index].Digest != pending.Digest:
			return fmt.Sprintf(
				"the pending operation %d (%s) has digest %016x, but the program's request has digest %016x",
				id, programtext.FormatEnum(pending.Kind), pending.Digest, issued[index].Digest)
		case pending.FetchId != 0 && issued[index].FetchId != 0 && issued[index].FetchId != pending.FetchId:
			return fmt.Sprintf("the pending operation %d (fetch) has another branch or request ID, and so another "+
				"idempotency key", id)
		case IsFetch(pending) && pending.Fetch.DecodesReply != nil && !*pending.Fetch.DecodesReply && issued[index].GetDecodesReply():
			return fmt.Sprintf("the pending operation %d (fetch) has the reply type struct{}, whose replies are not checked", id)
		}
	}
	return ""
}

func hasArguments(operation *programpb.Operation) bool {
	return len(operation.Address)+len(operation.Cases)+len(operation.Endpoint)+int(operation.Timeout+operation.TimeoutTime) > 0
}

// CheckRemovalOfAllowAbort returns the reason to refuse migration, or "". result is the replay that CheckReplay has accepted.
func (s *State) CheckRemovalOfAllowAbort(t *Transaction, migration *enginepb.Migration, result *programpb.TaskResult) (reason string) {
	switch {
	case s.awaitsUncheckedReply(t, migration):
		return "the target does not call AllowAbort, and a request with effects is in flight; migrate again once it has ended"
	case s.hasUnreadUnusableReply(t, migration, result):
		return "the target does not call AllowAbort, and would get the lost or undecodable reply of a request with effects"
	}
	return ""
}

// awaitsUncheckedReply reports whether migration would make t hold an unusable reply to an attempt that is in flight. The
// leader has decided at the claim not to check that reply.
func (s *State) awaitsUncheckedReply(t *Transaction, migration *enginepb.Migration) bool {
	return slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
		return pending.Claimed && pending.FetchTimeout == 0 && s.removesAllowAbort(t, migration)
	})
}

// hasUnreadUnusableReply reports whether the target of migration would have held a request of t whose answer is recorded, but not
// yet read.
func (s *State) hasUnreadUnusableReply(t *Transaction, migration *enginepb.Migration, result *programpb.TaskResult) bool {
	if len(t.SentRequests) == 0 || t.UnconsumedAnswerCount == 0 || !s.removesAllowAbort(t, migration) {
		return false
	}
	var step programpb.Step
	tables.DecodeMessage(result.Step, &step)
	isUndecodable, isSent := map[uint64]bool{}, map[uint32]bool{}
	for _, reading := range step.Readings {
		isUndecodable[reading.Digest] = isUndecodable[reading.Digest] || reading.Failed
	}
	for _, sent := range t.SentRequests {
		isSent[sent.Operation] = true
	}
	position, firstPosition := uint32(0), t.findFirstUnconsumedPosition()
	return containsChoice(t, func(choice *programpb.Choice) bool {
		position++
		return position >= firstPosition && choice.Kind == progress.OperationFetch && isSent[choice.Operation] &&
			(IsUnusableReply(choice) || isUndecodable[payload.Recorded{Data: choice.Value, IsReply: true}.GetDigest()])
	})
}

func (s *State) removesAllowAbort(t *Transaction, migration *enginepb.Migration) bool {
	return t.FollowUp == nil && !s.forbidsAutomaticAbort(t) && migration.ForbidsAbort
}

// ApplyMigration moves a transaction to another deployment, unless it has changed since its replay.
func (s *State) ApplyMigration(migration *enginepb.Migration) {
	t, target := s.expireOrModifyTransaction(migration.Transaction), s.catalog.GetDeployment(migration.Target)
	if t == nil || target == nil || !t.CanMigrate() || t.Deployment != migration.Source ||
		t.HashRecord(t.Record) != migration.RecordHash || len(t.Ending.GetAwaited()) > 0 || s.awaitsUncheckedReply(t, migration) {
		return
	}
	source := s.catalog.GetDeployment(t.Deployment)
	if t.awaitsConfirmation() {
		source.HeldTransactionCount--
		target.HeldTransactionCount++
	} else if t.IsHeld() {
		s.resumeHeldTransaction(t)
	}
	s.releaseRejections(t)
	for _, name := range migration.SkippedPatches {
		s.appendToRecord(t, progress.AppendChoice(nil, &programpb.Choice{SkippedPatch: name}))
	}
	s.recordMigrationSequence(t, target)
	s.catalog.CountTransaction(&t.Transaction, -1)
	t.Deployment, t.CancellationDisabled = target.Number, t.CancellationDisabled || migration.CancellationDisabled
	s.catalog.CountTransaction(&t.Transaction, 1)
	t.Runnable = t.Runnable || migration.NeedsStep
	t.ForbidsAbort = migration.ForbidsAbort
	s.scheduleReview(t)
	if t.IsRunnable() {
		s.reportRunnable(t)
	}
}

// addFallbacks names the fallbacks and the pending releases in each start of t.
func (s *State) addFallbacks(t *Transaction, effects []progress.Effect) {
	var program string
	var encodedFallback []byte
	for i := range effects {
		e := &effects[i]
		if e.Kind != progress.EffectStart {
			continue
		}
		var details programpb.Effect
		if details.UnmarshalVTUnsafe(e.Encoded) != nil {
			continue
		}
		if details.Program != program {
			program = details.Program
			encodedFallback = wire.Encode(&programpb.Effect{
				FallbackDeployments: s.catalog.SelectFallbacks(&t.Transaction, t.listFallbackSequences(), program), PendingReleases: t.listReleasesOfChildren(),
			})
		}
		e.Encoded = slices.Concat(e.Encoded, encodedFallback)
	}
}

// recordMigrationSequence precedes the migration of t. It costs no state if only target has been activated since the
// start or the last recorded migration.
func (s *State) recordMigrationSequence(t *Transaction, target *enginepb.Deployment) {
	if s.catalog.HasOtherActivation(target, slices.Max(t.listFallbackSequences())) {
		t.MigrationSequences = append(t.MigrationSequences, s.Root.Sequence+1)
	}
}

func (t *Transaction) listFallbackSequences() []uint64 {
	return catalog.ListFallbackSequences(t.Number, t.MigrationSequences)
}
