// Package groupview turns the copies that a leader makes of its state into the messages of
// GroupInspectionService. It runs off the loop.
package groupview

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/fetches"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// DescribeHome returns the home group's share of the description of the transaction with the given id.
func DescribeHome(group int, id string, home *replica.HomeCopy) (*reprisev1.InspectHomeResponse, error) {
	description := &reprisev1.TransactionDescription{ObservationTimeMicros: home.Time}
	var input, record, completion, annotations, choiceTimes []byte
	switch t, outcome, audit := home.Open, home.Finished.Outcome, home.Finished.Audit; {
	case t != nil:
		description.Summary = summarizeOpen(group, t, hex.EncodeToString(home.Deployment.Digest), home.Deployment.Paused)
		description.DeploymentPaused, description.CancellationDisabled = home.Deployment.Paused, t.CancellationDisabled
		addAbortState(description, home)
		if home.TimerLag > 0 {
			description.TimerLagMicros = &home.TimerLag
		}
		description.Diagnostic, description.ErrorMessage = toValidText(t.Ending.GetDiagnostic()), toValidText(t.Ending.GetFailure().GetMessage())
		description.Result = apipayload.New(t.Ending.GetResult())
		visitWaits(t, home.Deployment.Paused, func(kind reprisev1.WaitKind, pending *enginepb.PendingOperation) {
			description.Waits = append(description.Waits, describeHomeWait(home, kind, pending))
		})
		for _, participant := range t.Participants {
			description.Participants = append(description.Participants, &reprisev1.ParticipantDescription{Group: participant})
		}
		input, record, completion, annotations, choiceTimes = t.Input, t.Record, t.Ending.GetCompletion(), t.Annotations, t.ChoiceTimes
	case outcome != nil:
		description.Summary = summarizeFinished(group, outcome, audit, home.Finished.Time)
		description.ErrorMessage = toValidText(outcome.ErrorMessage)
		if outcome.ErrorCode == "" { // That of an abort becomes PreviousResult.
			description.Result = apipayload.New(outcome.Result)
		}
		description.Timestamp, description.ReleasePending, description.DetailsExpired = outcome.Timestamp, outcome.ReleasePending, audit == nil
		details := rpc.DecodeSideEffects(outcome)
		description.SentRequests, description.FollowUpId = details.GetSentRequests(), details.GetFollowUpId()
		input, record, completion, annotations, choiceTimes = audit.GetInput(), audit.GetRecord(), audit.GetCompletion(), outcome.Annotations, audit.GetChoiceTimes()
	default:
		return nil, reprisev1.NewError(rpc.NotFound, "no transaction has the ID %q", id)
	}
	description.Input = apipayload.New(input)
	addStage(description, id, record)
	_, description.Interventions = rpc.DecodeAnnotations(annotations)
	if home.Attestations != nil {
		description.Hash = hex.EncodeToString(home.Hash[:])
		for slot, answer := range home.Attestations {
			description.Attestations = append(description.Attestations, &reprisev1.ReplicaAttestation{
				Slot: uint32(slot), State: reprisev1.AttestationState(answer.State), Detail: toValidText(answer.Detail),
			})
		}
	}
	if err := addExecution(description, record, completion); err != nil {
		return nil, reprisev1.NewError(rpc.Internal, "the record or the completion of transaction %q does not decode: %v", id, err)
	}
	if err := addChoiceTimes(description, choiceTimes); err != nil {
		return nil, reprisev1.NewError(rpc.Internal, "the times of the choices of transaction %q do not decode: %v", id, err)
	}
	for _, rejection := range home.Open.GetRecentRejections() {
		description.Choices = append(description.Choices, describeChoice(rejection))
	}
	return &reprisev1.InspectHomeResponse{Description: description, Number: home.Number}, nil
}

// addStage changes nothing unless the transaction with the given id and record has continued.
func addStage(description *reprisev1.TransactionDescription, id string, record []byte) {
	transactionID, stage := keyspace.SplitStageID(id)
	if stage != 0 {
		description.Stage, description.StageOf = stage, transactionID
	}
	if start := engine.FindStageStart(record); start.GetCommittedStageCount() > 0 {
		description.Stage, description.PreviousResult = start.CommittedStageCount+1, apipayload.New(start.Result)
		description.PreviousStageId = keyspace.NewStageID(transactionID, start.CommittedStageCount)
	}
}

// addAbortState describes what delays an abort of an open transaction, and what would follow it.
func addAbortState(description *reprisev1.TransactionDescription, home *replica.HomeCopy) {
	t, waits := home.Open, home.CancellationWaits
	if t.Cancellation.GetIsRequested() {
		description.CancellationRequestTimeMicros = t.Cancellation.StartTime
	}
	description.Protected = home.IsProtected && t.Phase != enginepb.Phase_PHASE_ABORTING
	description.SentRequests = rpc.ToAPISentRequests(home.SentRequests)
	description.FollowUpProgram, description.FollowUpId = t.FollowUp.GetProgram(), t.FollowUp.GetId()
	if t.FollowUp == nil {
		description.FollowUpProgram = engine.FindStageStart(t.Record).GetFollowUp().GetEndpoint()
	}
	if len(waits.UncheckedGroups) > 0 {
		description.AbortWaits = append(description.AbortWaits, "the check for earlier inputs in "+programtext.FormatGroups(waits.UncheckedGroups))
	}
	if waits.NeedsStep {
		description.AbortWaits = append(description.AbortWaits, "the step on earlier inputs")
	}
	for _, id := range waits.Operations {
		description.AbortWaits = append(description.AbortWaits, fmt.Sprint("the answer to operation ", id))
	}
}

func toValidText(text string) string { return strings.ToValidUTF8(text, "\ufffd") }

func addExecution(description *reprisev1.TransactionDescription, encodedRecord, encodedCompletion []byte) error {
	var record programpb.Record
	if err := record.UnmarshalVTUnsafe(encodedRecord); err != nil {
		return err
	}
	for _, choice := range record.Choices {
		description.Choices = append(description.Choices, describeChoice(choice))
	}
	var completion programpb.Completion
	if err := completion.UnmarshalVTUnsafe(encodedCompletion); err != nil {
		return err
	}
	for _, effect := range completion.Effects {
		description.Effects = append(description.Effects, programtext.FormatEffect(effect))
	}
	return nil
}

func describeChoice(choice *programpb.Choice) *reprisev1.RecordedChoice {
	described := &reprisev1.RecordedChoice{
		Operation: choice.Operation, Kind: programtext.FormatEnum(choice.Kind), Status: programtext.FormatEnum(choice.Status),
		Description: programtext.FormatChoice(choice), MessageId: choice.MessageId, Sender: choice.Sender,
	}
	if choice.Rejection != nil {
		described.Operation, described.Kind, described.Status = choice.Rejection.Operation, "rejection", "rejected"
		described.RejectionReason = toValidText(choice.Rejection.Reason)
	}
	if choice.StageStart != nil {
		described.Kind = "stage"
	}
	if choice.SkippedPatch != "" {
		described.Kind, described.Status = "patch", "skipped"
	}
	if choice.Detail != "" {
		described.Description += " (" + choice.Detail + ")"
	}
	described.Description = toValidText(described.Description)
	switch choice.Kind {
	case programpb.OperationKind_OPERATION_KIND_SELECT, programpb.OperationKind_OPERATION_KIND_LOCK, programpb.OperationKind_OPERATION_KIND_READ:
		described.Value = apipayload.New(choice.Value)
	case programpb.OperationKind_OPERATION_KIND_NOW:
		described.TimeMicros = choice.Number
	}
	return described
}

var operationWaitKinds = map[programpb.OperationKind]reprisev1.WaitKind{
	programpb.OperationKind_OPERATION_KIND_RESERVE: reprisev1.WaitKind_WAIT_KIND_RESERVATION,
	programpb.OperationKind_OPERATION_KIND_SELECT:  reprisev1.WaitKind_WAIT_KIND_MESSAGE,
	programpb.OperationKind_OPERATION_KIND_FETCH:   reprisev1.WaitKind_WAIT_KIND_FETCH,
	programpb.OperationKind_OPERATION_KIND_LOCK:    reprisev1.WaitKind_WAIT_KIND_LOCK,
	programpb.OperationKind_OPERATION_KIND_READ:    reprisev1.WaitKind_WAIT_KIND_READ,
}

// visitWaits calls visit for each wait of t. pending is nil for the engine's own waits.
func visitWaits(t *enginepb.Transaction, isPaused bool, visit func(kind reprisev1.WaitKind, pending *enginepb.PendingOperation)) {
	switch {
	case t.Ending.GetAbortNumber() != 0:
		visit(reprisev1.WaitKind_WAIT_KIND_ARCHIVE, nil)
	case t.Phase == enginepb.Phase_PHASE_HELD:
		visit(reprisev1.WaitKind_WAIT_KIND_MIGRATION, nil)
	case t.Phase == enginepb.Phase_PHASE_ABORTING:
		visit(reprisev1.WaitKind_WAIT_KIND_RELEASE, nil)
	case t.Phase == enginepb.Phase_PHASE_FINISHED:
		if t.Ending.Attesters == 0 {
			visit(reprisev1.WaitKind_WAIT_KIND_VERDICT, nil)
		}
		if len(t.Ending.Awaited) > 0 {
			visit(reprisev1.WaitKind_WAIT_KIND_PREPARE, nil)
		}
	case t.Runnable && isPaused:
		visit(reprisev1.WaitKind_WAIT_KIND_PAUSE, nil)
	case t.Runnable:
		visit(reprisev1.WaitKind_WAIT_KIND_STEP, nil)
	}
	for _, pending := range t.Pending {
		if pending.Kind == programpb.OperationKind_OPERATION_KIND_SELECT && len(pending.Groups) == 0 {
			visit(reprisev1.WaitKind_WAIT_KIND_SLEEP, pending)
		} else {
			visit(operationWaitKinds[pending.Kind], pending)
		}
	}
}

// describeHomeWait leaves the description empty if only the participants know the request.
func describeHomeWait(home *replica.HomeCopy, kind reprisev1.WaitKind, pending *enginepb.PendingOperation) *reprisev1.TransactionWait {
	wait := &reprisev1.TransactionWait{Kind: kind}
	if pending != nil {
		wait.Operation, wait.Groups, wait.TimeoutTimeMicros = new(engine.GetOperationID(pending.Id)), pending.Groups, engine.RemoveCutoffMark(pending.TimeoutTime)
	}
	switch ending := home.Open.Ending; kind {
	case reprisev1.WaitKind_WAIT_KIND_MIGRATION:
		wait.Description = "a migration to a fixed deployment, because it is held"
		if ending.GetAwaitsConfirmation() {
			wait.Description = "'reprise restore confirm' or 'reprise tx terminate', because a restore holds its commit"
		}
	case reprisev1.WaitKind_WAIT_KIND_RELEASE:
		wait.Description, wait.Groups, wait.TimeoutTimeMicros = "the release of its holds in "+programtext.FormatGroups(ending.Awaited), ending.Awaited, ending.ReleaseTimeoutTime
	case reprisev1.WaitKind_WAIT_KIND_ARCHIVE:
		wait.Description = "the archive, which must have its latest change; see 'reprise cluster status'"
	case reprisev1.WaitKind_WAIT_KIND_VERDICT:
		wait.Description = "the verdict on the replicas' attestations"
	case reprisev1.WaitKind_WAIT_KIND_PREPARE:
		wait.Description, wait.Groups = "the prepare of "+programtext.FormatGroups(ending.Awaited), ending.Awaited
	case reprisev1.WaitKind_WAIT_KIND_PAUSE:
		wait.Description = fmt.Sprintf("the end of the pause of deployment %.6x", home.Deployment.Digest)
	case reprisev1.WaitKind_WAIT_KIND_STEP:
		switch {
		case home.Open.AwaitsArchivedAbort:
			wait.Description = "the abort of its parent, which the owners of its keys must apply"
		case home.StepRefusal != "":
			wait.Description = "capacity for its next step, because " + home.StepRefusal
		case len(home.BlockingGroups) > 0:
			wait.Groups = home.BlockingGroups
			wait.Description = programtext.FormatGroups(wait.Groups) + " to acknowledge the outbox, because its next step names a key there"
		case home.Open.Cancellation != nil && (!home.CancellationWaits.NeedsStep || len(home.CancellationWaits.UncheckedGroups) > 0):
			wait.Description = "the decision on its pending abort"
		default:
			wait.Description = "a worker to execute its next step"
		}
	case reprisev1.WaitKind_WAIT_KIND_SLEEP:
		wait.Description = "the end of a sleep"
	case reprisev1.WaitKind_WAIT_KIND_FETCH:
		addFetch(wait, pending, home.Fetches[pending.Id])
	}
	return wait
}

func addFetch(wait *reprisev1.TransactionWait, pending *enginepb.PendingOperation, progress fetches.Progress) {
	failure := progress.Failure
	fetch := &reprisev1.FetchProgress{
		Endpoint: pending.Endpoint, Body: toValidText(httprequest.Format(pending.Body)),
		FailedAttemptCount: failure.AttemptCount, LastError: failure.Detail, LastErrorTimeMicros: failure.Time,
		InFlightCount: uint32(progress.InFlightCount), QueuedCount: uint32(progress.QueuedCount),
		IdempotencyKey: progress.IdempotencyKey, Attempt: progress.Attempt,
		MayBeProcessed: pending.Fetch.GetMayBeProcessed(), HoldCause: pending.Fetch.GetHold().GetDetail(),
	}
	if failure.HTTPStatus != 0 {
		fetch.LastError = fmt.Sprint("HTTP status ", failure.HTTPStatus)
	}
	wait.Fetch = fetch
	wait.Description = toValidText(programtext.FormatOperation(&programpb.Operation{Kind: pending.Kind, Endpoint: fetch.Endpoint, Body: pending.Body}))
	if !pending.Fetch.GetIsReadOnly() {
		wait.Description += ", with the key " + fetch.IdempotencyKey
	}
	if fetch.MayBeProcessed {
		wait.Description += "; it may have been processed in the attempt " + fetch.Attempt
	}
	if hold := pending.Fetch.GetHold(); hold.GetIsFromRestore() && (!pending.Fetch.MayBeProcessed || hold.AwaitsConfirmation) {
		wait.Description += ", and is deferred: " + fetch.HoldCause
		return
	} else if hold != nil {
		wait.Description += ", and waits for 'reprise tx resolve': " + fetch.HoldCause
		return
	}
	if fetch.FailedAttemptCount > 0 {
		wait.Description += fmt.Sprintf("; attempt %d failed: %s", fetch.FailedAttemptCount, fetch.LastError)
	}
	wait.Description += fmt.Sprintf("; requests to the endpoint: %d in flight, %d queued", fetch.InFlightCount, fetch.QueuedCount)
	if progress.IsBreakerOpen {
		wait.Description += "; its circuit breaker is open"
	}
}
