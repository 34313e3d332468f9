package fetches

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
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
func (f *Scheduler) handleResult(job *Job, result platform.FetchResult, publicKeys string) {
	switch status := result.HTTPStatus; {
	case job.isOperationEnded:
		f.endJob(job)
	case result.Status == platform.FetchReplied && httpstatus.IsSuccess(status):
		f.proposeReply(job, result)
	case result.Status == platform.FetchRevoked:
		result.Detail = "the leader's lease had expired, the configuration had changed, or the rate limit was reached"
		f.retryFetch(job, result, &enginepb.FetchUpdate{})
	case job.hasUnverifiedReply(), result.Status == platform.FetchNotSent, result.IsTemporaryRefusal():
		f.retryFetch(job, result, &enginepb.FetchUpdate{})
	case result.Status == platform.FetchInvalidSignature:
		f.keepReply(job, result, publicKeys)
		f.retryFetch(job, result, &enginepb.FetchUpdate{MayBeProcessed: true, UnverifiedReply: &enginepb.UnverifiedReply{
			HttpStatus: uint32(status), Body: result.Body, Signature: result.Signature, SignedBody: result.SignedBody, Headers: result.Headers,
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
func (f *Scheduler) handleLostReply(job *Job, result platform.FetchResult) {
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

func (f *Scheduler) hasConflictPeriodEnded(job *Job) bool {
	if job.retry == nil || job.retry.firstConflictTime == 0 {
		return false
	}
	period := max(minConflictPeriod, conflictTimeoutFactor*f.getEndpoint(job.queue.name).Timeout)
	return f.Loop.Now()-job.retry.firstConflictTime >= period
}

func (f *Scheduler) proposeUnknownOutcome(job *Job, detail string) {
	f.proposeResult(job, statusOutcomeUnknown, platform.FetchResult{Detail: detail})
}

// proposeResult ends job.
func (f *Scheduler) proposeResult(job *Job, status programpb.ChoiceStatus, result platform.FetchResult) {
	f.endJob(job)
	if job.isOperationEnded {
		return
	}
	choice := f.newChoices.New()
	choice.Operation, choice.Status, choice.Number = job.Operation, status, int64(result.HTTPStatus)
	choice.Value, choice.Signature, choice.SignedBody, choice.Detail = result.Body, result.Signature, result.SignedBody, result.Detail
	choice.Attributes = result.Headers.ToAttributes()
	byteCount := len(choice.Value) + len(choice.Signature) + len(choice.SignedBody) + len(choice.Detail) + result.Headers.GetByteCount()
	job.queue.recordReply(byteCount)
	entry := f.Proposals.ReserveEntry(byteCount)
	reply := f.newReplies.New()
	reply.Transaction, reply.Choice, reply.Failures = job.Transaction.Number, choice, job.takeFailures()
	entry.FetchReplies = append(entry.FetchReplies, reply)
	f.Proposals.AddRow(job.Transaction.Number, job.Transaction.RowBytes)
	if job.predicted != nil && !job.predicted.IsPartial && !engine.IsUnusableReply(choice) {
		f.predictReply(job, choice)
	}
}

// predictReply completes choice as Apply will, and executes the step that follows it.
func (f *Scheduler) predictReply(job *Job, choice *programpb.Choice) {
	t := job.predicted
	choice.Kind, choice.Digest = programpb.OperationKind_OPERATION_KIND_FETCH, job.Digest
	choice.FetchId, choice.KeyHasDigest, choice.KeyReplacementCount = job.FetchID, job.KeyID != job.FetchID, job.KeyReplacementCount
	deployment := f.State.GetDeployment(t.Deployment)
	engine.SetBodyRules(choice, deployment.ChecksUsedMembers, job.DecodesReply)
	buffer := f.records.New(len(t.Record) + choice.SizeVT() + binary.MaxVarintLen32 + 1)
	t.Record = engine.AppendChoice(append(buffer, t.Record...), choice)
	f.PredictStep(t)
}

// proposeReply proposes a successful reply. A recorded answer is final, so a worker first checks it if Apply would hold
// the request for an unusable one, or if only the reply type can tell a result from the description of a job.
func (f *Scheduler) proposeReply(job *Job, result platform.FetchResult) {
	if !job.HoldsUnusableReply && result.HTTPStatus != httpstatus.Accepted || result.Detail != "" {
		f.proposeResult(job, statusOK, result)
	} else {
		f.checkAndProposeReply(job, result)
	}
}

func (f *Scheduler) checkAndProposeReply(job *Job, result platform.FetchResult) {
	key := job.GetKey()
	endCheck := f.migrationGuards.beginCheck(key.Transaction)
	term.QueryState(f.Link, func(copier *stateview.Copier) engine.ReplyCheck {
		return copier.GetState().NewReplyCheck(key.Transaction, key.Operation, result.HTTPStatus, result.Body)
	}, func(check engine.ReplyCheck) {
		if check.Task == nil {
			endCheck()
			f.endJob(job)
			return
		}
		f.Tasks.Add(check.Deployment, check.Task, func(checked *programpb.TaskResult) {
			if isObsolete := endCheck(); isObsolete {
				f.checkAndProposeReply(job, result)
			} else {
				f.handleCheckedReply(job, result, check, checked)
			}
		})
	})
}

func (f *Scheduler) handleCheckedReply(job *Job, result platform.FetchResult, check engine.ReplyCheck, checked *programpb.TaskResult) {
	result.Detail = check.FindFault(checked)
	fault := cmp.Or(result.Detail, checked.FailureCode)
	if fault == "" || result.HTTPStatus != httpstatus.Accepted || job.isOperationEnded {
		f.proposeResult(job, statusOK, result)
		return
	}
	result = platform.FetchResult{Status: platform.FetchLost, IsDeferred: true, Detail: "no final reply: the status is 202, and " + fault}
	f.recordResult(job.queue, result)
	f.handleLostReply(job, result)
}

// The first reply with an invalid signature is kept, and verified again whenever the endpoint's keys have changed.
// An idempotent endpoint also gets the request again, because the wrong key may be the service's own. Only a valid
// reply, an operator, the fetch's timeout or the end of the transaction ends the wait.

func (j *Job) hasUnverifiedReply() bool { return j.retry != nil && j.retry.unverifiedReply != nil }

// keepReply takes the value of Endpoint.PublicKeys that reply does not match, or "" if that is unknown.
func (f *Scheduler) keepReply(job *Job, reply platform.FetchResult, checkedKeys string) {
	retry := f.ensureRetry(job)
	retry.unverifiedReply, retry.checkedKeys = &reply, checkedKeys
	job.queue.unverifiedCount++
}

func (f *Scheduler) verifyReply(job *Job, request platform.FetchRequest, endpoint *platform.Endpoint) {
	job.retry.checkedKeys = endpoint.PublicKeys
	job.queue.usedSlotCount++
	f.Fetcher.VerifyReply(request, *job.retry.unverifiedReply, func(result platform.FetchResult) {
		if f.Term.HasEnded() {
			return
		}
		job.queue.usedSlotCount--
		if result.Status == platform.FetchReplied {
			job.queue.faults[EndpointSignatureInvalid].count = 0
			f.proposeReply(job, result)
			return
		}
		f.recordFault(job.queue, EndpointSignatureInvalid, result.Detail)
		f.recordFailure(job, result)
		f.logAndPostponeJob(job, &enginepb.FetchUpdate{})
	})
}
