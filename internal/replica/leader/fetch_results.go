package leader

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// A service answers 409 while an earlier attempt with the same key is running. The leader waits for that attempt for
// conflictTimeoutFactor times the endpoint's timeout, and at least for minConflictPeriod.
const (
	conflictTimeoutFactor = 6
	minConflictPeriod     = 30 * time.Second
)

const (
	statusOK             = programpb.ChoiceStatus_CHOICE_STATUS_OK
	statusFetchFailed    = programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED
	statusOutcomeUnknown = programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN
)

// handleResult proposes statusFetchFailed only if it is certain that no attempt has had an effect. publicKeys is the
// endpoint's value at the attempt, or "" if that is unknown.
func (f *fetchScheduler) handleResult(job *fetchJob, result platform.FetchResult, publicKeys string) {
	switch status := result.HTTPStatus; {
	case job.isOperationEnded:
		f.endJob(job)
	case result.Status == platform.FetchReplied && httpstatus.IsSuccess(status):
		f.proposeReply(job, result)
	case result.Status == platform.FetchRevoked:
		result.Detail = "the leader's lease had expired, or the configuration had changed"
		f.retryFetch(job, result, &enginepb.FetchUpdate{})
	case job.hasUnverifiedReply(), result.Status == platform.FetchNotSent, result.IsTemporaryRefusal():
		f.retryFetch(job, result, &enginepb.FetchUpdate{})
	case result.Status == platform.FetchInvalidSignature:
		f.keepReply(job, result, publicKeys)
		f.retryFetch(job, result, &enginepb.FetchUpdate{MayBeProcessed: true, UnverifiedReply: &enginepb.UnverifiedReply{
			HttpStatus: uint32(status), Body: result.Body, Signature: result.Signature, SignedBody: result.SignedBody,
		}})
	case httpstatus.IsSuccess(status): // The request was processed, but its reply cannot be recorded.
		f.proposeResult(job, statusOutcomeUnknown, result)
	case needsOwnConnection(result):
		job.needsOwnConnection = true
		f.retryFetch(job, result, &enginepb.FetchUpdate{MayBeProcessed: true})
	case result.IsFinalRefusal() && !job.MayBeProcessed:
		f.proposeResult(job, statusFetchFailed, result)
	case status == httpstatus.Conflict && !f.hasConflictPeriodEnded(job):
		f.retryFetch(job, result, &enginepb.FetchUpdate{})
	case result.IsFinalRefusal(): // It may come from a gateway that does not know the idempotency key.
		result.Detail = fmt.Sprint("an attempt before the one with status ", status, " may have been processed")
		f.proposeResult(job, statusOutcomeUnknown, result)
	default:
		f.handleLostReply(job, result)
	}
}

// handleLostReply follows an attempt that may have been processed, and has no result.
func (f *fetchScheduler) handleLostReply(job *fetchJob, result platform.FetchResult) {
	if job.IsReadOnly || job.WasIdempotent {
		f.retryFetch(job, result, &enginepb.FetchUpdate{MayBeProcessed: true})
		return
	}
	result.Detail = describeResult(result)
	f.proposeResult(job, statusOutcomeUnknown, result)
}

// needsOwnConnection reports whether a failure may be that of a shared connection, and not of the request.
func needsOwnConnection(result platform.FetchResult) bool {
	return result.IsConnectionShared && (result.Status == platform.FetchLost || result.IsFinalRefusal())
}

// describeResult returns the cause of an attempt's failure.
func describeResult(result platform.FetchResult) string {
	if result.Status == platform.FetchReplied {
		return fmt.Sprint("HTTP status ", result.HTTPStatus)
	}
	return result.Detail
}

func (f *fetchScheduler) hasConflictPeriodEnded(job *fetchJob) bool {
	if job.retry == nil || job.retry.firstConflictTime == 0 {
		return false
	}
	period := max(minConflictPeriod, conflictTimeoutFactor*f.getEndpoint(job.queue.name).Timeout)
	return f.loop.Now()-job.retry.firstConflictTime >= period
}

func (f *fetchScheduler) proposeUnknownOutcome(job *fetchJob, detail string) {
	f.proposeResult(job, statusOutcomeUnknown, platform.FetchResult{Detail: detail})
}

// proposeResult ends job.
func (f *fetchScheduler) proposeResult(job *fetchJob, status programpb.ChoiceStatus, result platform.FetchResult) {
	f.endJob(job)
	if job.isOperationEnded {
		return
	}
	choice := f.newChoices.New()
	choice.Operation, choice.Status, choice.Number = job.Operation, status, int64(result.HTTPStatus)
	choice.Value, choice.Signature, choice.SignedBody, choice.Detail = result.Body, result.Signature, result.SignedBody, result.Detail
	entry := f.proposals.reserveEntry(len(choice.Value) + len(choice.Signature) + len(choice.SignedBody) + len(choice.Detail))
	reply := f.newReplies.New()
	reply.Transaction, reply.Choice = job.Transaction.Number, choice
	entry.FetchReplies = append(entry.FetchReplies, reply)
	if job.predicted != nil && !job.predicted.IsPartial && !engine.IsUnusableReply(choice) {
		f.predictReply(job, choice)
	}
}

// predictReply completes choice as Apply will, and executes the step that follows it.
func (f *fetchScheduler) predictReply(job *fetchJob, choice *programpb.Choice) {
	t := job.predicted
	choice.Kind, choice.Digest = programpb.OperationKind_OPERATION_KIND_FETCH, job.Digest
	choice.FetchId, choice.KeyHasDigest = job.FetchID, job.KeyID != job.FetchID
	engine.SetBodyRules(choice, f.state.GetDeployment(t.Deployment).ProtocolVersion)
	buffer := f.records.New(len(t.Record) + choice.SizeVT() + binary.MaxVarintLen32 + 1)
	t.Record = engine.AppendChoice(append(buffer, t.Record...), choice)
	f.steps.predictStep(t, true)
}
