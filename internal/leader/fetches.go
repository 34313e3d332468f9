package leader

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/allocator"
	"github.com/gendry-freight/reprise/internal/engine"
	"github.com/gendry-freight/reprise/internal/fifo"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/signing"
)

const (
	firstRetryDelay = 20 * time.Millisecond
	maxRetryDelay   = 5 * time.Second
)

// fetchScheduler sends the requests of committed fetch operations and proposes their replies.
//
// A request to an idempotent endpoint is repeated with the same key until it gets a final reply. A request
// to any other endpoint is claimed in the log first, and only the Leader that proposed the claim sends it.
// A later Leader that finds a claim cannot know what happened, and records OUTCOME_UNKNOWN.
// A request to an endpoint that is not configured is retried, unclaimed, like one that could not be sent.
type fetchScheduler struct {
	*Leader
	endpoints []*endpointQueue
	// claims holds the endpoint of each proposed claim, in the order of the log. Each occupies a slot.
	claims     fifo.Queue[*endpointQueue]
	newReplies allocator.Values[enginepb.FetchReply]
	newChoices allocator.Values[programpb.Choice]
	bodies     allocator.Bytes
	// failures has an entry for each job that has been retried and has not ended.
	failures map[fetchKey]FetchFailure
	// ownedClaimCount counts the jobs with ownsClaim that have not ended.
	ownedClaimCount int
	// lastClaimEndTime is when the last of those jobs ended, or zero.
	lastClaimEndTime time.Duration
	drain            drainState
}

type fetchKey struct {
	transaction uint64
	operation   uint32
}

// FetchFailure is the last of AttemptCount failed attempts of one fetch.
type FetchFailure struct {
	AttemptCount uint32
	// HTTPStatus is zero if no reply arrived. Detail is then platform.FetchResult.Detail.
	HTTPStatus int32
	Detail     string
	// Time is the time of the last log entry before the failure.
	Time int64
}

// FetchProgress is what this Leader knows about a pending fetch. The counts cover the whole endpoint.
type FetchProgress struct {
	Failure                    FetchFailure
	InFlightCount, QueuedCount int
}

// GetFetchProgress returns the progress of a pending fetch of the transaction with the given number.
func (l *Leader) GetFetchProgress(transaction uint64, operation *enginepb.PendingOperation) FetchProgress {
	queue := l.fetches.getQueue(operation.Endpoint)
	return FetchProgress{l.fetches.failures[fetchKey{transaction, operation.Id}], queue.usedSlotCount, queue.fresh.Len() + queue.backlog.Len()}
}

func (f *fetchScheduler) recordFailure(job fetchJob, result platform.FetchResult) {
	if f.failures == nil {
		f.failures = map[fetchKey]FetchFailure{}
	}
	key := fetchKey{job.transaction, job.operation}
	f.failures[key] = FetchFailure{f.failures[key].AttemptCount + 1, int32(result.HTTPStatus), result.Detail, f.State.GetTime()}
}

func (f *fetchScheduler) endJob(job fetchJob) {
	if job.ownsClaim {
		f.ownedClaimCount--
		f.lastClaimEndTime = f.Loop.Now()
	}
	if job.attemptCount == 0 {
		return
	}
	// A map never shrinks, and an outage can have filled it.
	if delete(f.failures, fetchKey{job.transaction, job.operation}); len(f.failures) == 0 {
		f.failures = nil
	}
}

type endpointQueue struct {
	name string
	// fresh holds the requests since the last flush. backlog holds retries, and requests that found no free slot.
	// The two take turns, and the backlog is paced like a mass wake-up, so that it does not delay new requests
	// when an endpoint recovers.
	fresh, backlog fifo.Queue[fetchJob]
	backlogIsNext  bool
	// backlogCredit is how many more jobs of the backlog may start before the next entry or tick.
	backlogCredit int
	usedSlotCount int
	faults        [EndpointFaultCount]faultSeries
}

type fetchJob struct {
	transaction  uint64
	operation    uint32
	attemptCount uint8
	// ownsClaim is set once this Leader's claim is applied.
	ownsClaim bool
	// mayHaveBeenSent is set once an attempt may have reached the endpoint.
	mayHaveBeenSent bool
}

func (f *fetchScheduler) attachLeader(l *Leader) { f.Leader = l }

func (f *fetchScheduler) getQueue(name string) *endpointQueue {
	for _, queue := range f.endpoints {
		if queue.name == name {
			return queue
		}
	}
	f.endpoints = append(f.endpoints, &endpointQueue{name: strings.Clone(name)})
	return f.endpoints[len(f.endpoints)-1]
}

// takeOverFetches takes over the fetches of a transaction from the previous leader.
func (f *fetchScheduler) takeOverFetches(t *engine.Transaction) {
	for _, operation := range t.Pending {
		if engine.IsFetch(operation) {
			f.enqueueFetch(engine.Fetch{Transaction: t, Operation: operation})
		}
	}
}

func (f *fetchScheduler) enqueueFetch(fetch engine.Fetch) {
	f.getQueue(fetch.Operation.Endpoint).fresh.Push(fetchJob{transaction: fetch.Transaction.Number, operation: fetch.Operation.Id})
}

func (f *fetchScheduler) handleApplied(entry *enginepb.Entry, result *engine.Result) {
	f.renewCredit()
	for _, fetch := range result.Fetches {
		f.enqueueFetch(fetch)
	}
	claimed := result.Claimed
	for _, claim := range entry.FetchClaims {
		queue := f.claims.Pop()
		queue.usedSlotCount--
		if len(claimed) > 0 && claimed[0].Transaction.Number == claim.Transaction && claimed[0].Operation.Id == claim.Operation {
			claimed = claimed[1:]
			f.ownedClaimCount++
			f.startFetch(queue, fetchJob{transaction: claim.Transaction, operation: claim.Operation, ownsClaim: true})
		}
	}
}

// renewCredit is called for each applied entry, and for each tick without entries.
func (f *fetchScheduler) renewCredit() {
	for _, queue := range f.endpoints {
		queue.backlogCredit = f.proposer.background.getFetchBudget()
	}
}

func (f *fetchScheduler) hasBacklog() bool {
	return slices.ContainsFunc(f.endpoints, func(queue *endpointQueue) bool { return queue.backlog.Len() > 0 })
}

func (f *fetchScheduler) startQueuedFetches() {
	for _, queue := range f.endpoints {
		if queue.fresh.Len()+queue.backlog.Len() > 0 {
			f.startJobs(queue)
		}
	}
}

func (f *fetchScheduler) startJobs(queue *endpointQueue) {
	endpoint, isConfigured := f.Fetcher.GetEndpoint(queue.name)
	for queue.usedSlotCount < endpoint.MaxConcurrency || !isConfigured {
		queue.backlogIsNext = !queue.backlogIsNext
		switch {
		case queue.backlog.Len() > 0 && queue.backlogCredit > 0 && (queue.backlogIsNext || queue.fresh.Len() == 0):
			queue.backlogCredit--
			f.startFetch(queue, queue.backlog.Pop())
		case queue.fresh.Len() > 0:
			f.startFetch(queue, queue.fresh.Pop())
		default:
			return
		}
	}
	for queue.fresh.Len() > 0 {
		queue.backlog.Push(queue.fresh.Pop())
	}
}

// findFetch returns the job's operation, or nil if it was answered or its transaction has ended.
func (f *fetchScheduler) findFetch(job fetchJob) (*engine.Transaction, *enginepb.PendingOperation) {
	t := f.State.FindTransaction(job.transaction)
	if t == nil {
		return nil, nil
	}
	return t, t.FindPending(job.operation)
}

func (f *fetchScheduler) startFetch(queue *endpointQueue, job fetchJob) {
	t, operation := f.findFetch(job)
	endpoint, isConfigured := f.Fetcher.GetEndpoint(queue.name)
	switch {
	case operation == nil:
		f.endJob(job)
	case operation.Claimed && !job.ownsClaim:
		f.proposeReply(job, &programpb.Choice{
			Status: programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN,
			Detail: "the leader changed while the request may have been in flight",
		})
	case !isConfigured:
		detail := fmt.Sprintf("the topology has no endpoint named %q", queue.name)
		f.recordFault(queue, EndpointMissing, detail)
		f.scheduleRetry(queue, job, platform.FetchResult{Status: platform.FetchNotSent, Detail: detail})
	case job.mayHaveBeenSent && !endpoint.Idempotent:
		f.proposeReply(job, &programpb.Choice{
			Status: programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN,
			Detail: "the endpoint is no longer idempotent, and an earlier attempt may have reached it",
		})
	case !endpoint.Idempotent && !job.ownsClaim && f.drain != drainNotStarted:
		f.endJob(job) // The next leader claims it.
	case !endpoint.Idempotent && !job.ownsClaim:
		queue.usedSlotCount++
		f.claims.Push(queue)
		entry := &f.proposer.reserveBytes(0).entry
		entry.FetchClaims = append(entry.FetchClaims, &enginepb.FetchClaim{Transaction: job.transaction, Operation: job.operation})
	default:
		queue.usedSlotCount++
		request := platform.FetchRequest{
			Endpoint:       queue.name,
			IdempotencyKey: signing.NewIdempotencyKey(f.ClusterID, t.Id, job.operation),
			Body:           f.bodies.Clone(operation.Body),
		}
		f.Fetcher.Fetch(request, func(result platform.FetchResult) {
			if !f.closed {
				queue.usedSlotCount--
				f.handleResult(queue, job, result)
			}
		})
	}
}

func (f *fetchScheduler) handleResult(queue *endpointQueue, job fetchJob, result platform.FetchResult) {
	f.recordResult(queue, result)
	isTransient := result.Status == platform.FetchLost || (result.Status == platform.FetchReplied && isTransientStatus(result.HTTPStatus))
	if result.Status == platform.FetchNotSent || (isTransient && !job.ownsClaim) {
		job.mayHaveBeenSent = job.mayHaveBeenSent || isTransient
		f.scheduleRetry(queue, job, result)
		return
	}
	choice := f.newChoices.New()
	choice.Number, choice.Value, choice.Signature, choice.Detail = int64(result.HTTPStatus), result.Body, result.Signature, result.Detail
	switch {
	case result.Status == platform.FetchLost:
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN
	case result.Status == platform.FetchInvalidSignature:
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE
	case result.Status != platform.FetchReplied || result.HTTPStatus/100 != 2:
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED
	}
	f.proposeReply(job, choice)
}

func isTransientStatus(httpStatus int) bool {
	return httpStatus >= 500 || httpStatus == http.StatusTooManyRequests || httpStatus == http.StatusRequestTimeout
}

// scheduleRetry returns job to the backlog after a delay that grows with its attempts.
func (f *fetchScheduler) scheduleRetry(queue *endpointQueue, job fetchJob, result platform.FetchResult) {
	f.recordFailure(job, result)
	delay := min(firstRetryDelay<<job.attemptCount, maxRetryDelay)
	if delay < maxRetryDelay {
		job.attemptCount++
	}
	f.scheduleCallback(delay/2+time.Duration(f.Loop.Random().Int64N(int64(delay/2))), func() { queue.backlog.Push(job) })
}

func (f *fetchScheduler) proposeReply(job fetchJob, choice *programpb.Choice) {
	f.endJob(job)
	t, operation := f.findFetch(job)
	if operation == nil {
		return
	}
	choice.Operation = job.operation
	entry := &f.proposer.reserveBytes(len(choice.Value) + len(choice.Signature) + len(choice.Detail)).entry
	reply := f.newReplies.New()
	reply.Transaction, reply.Choice = job.transaction, choice
	entry.FetchReplies = append(entry.FetchReplies, reply)
	f.steps.predictStep(t, f.State.PredictRecord(t, operation, choice), true)
}
