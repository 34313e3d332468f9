package leader

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
)

type fetchConfig struct {
	clusterID string
	term      *term
	loop      platform.Loop
	logger    *slog.Logger
	clock     *groupclock.Clock
	lease     *platform.Lease
	fetcher   platform.Fetcher
	state     *engine.State
	proposals *proposalQueue
	// getBacklogBudget returns how many jobs of an endpoint's backlog may start before the next entry or tick.
	getBacklogBudget func() int
	// predictReply is called for each reply that is queued for the log.
	predictReply func(*engine.Transaction, *enginepb.PendingOperation, *programpb.Choice)
}

// fetchScheduler sends the requests of committed fetch operations and proposes their replies.
//
// A request to an idempotent endpoint is repeated with the same key until it gets a final reply. A request
// to any other endpoint is claimed in the log first, and only the Leader that proposed the claim sends it.
// A later Leader that finds a claim cannot know what happened, and records OUTCOME_UNKNOWN. So the claim is
// released while a request that was certainly not processed waits for its next attempt.
// A request to an endpoint that is not configured is retried, unclaimed, like one that could not be sent.
type fetchScheduler struct {
	fetchConfig
	gate      *attestation.FetchGate[fetchJob]
	endpoints []*endpointQueue
	// claims holds the job of each proposed claim, in the order of the log. Each occupies a slot.
	claims     fifo.Queue[fetchJob]
	newReplies allocator.Values[enginepb.FetchReply]
	newChoices allocator.Values[programpb.Choice]
	bodies     allocator.Bytes
	// retries has an entry for each job that has had to wait and has not ended.
	retries  map[fetchKey]*fetchRetry
	attempts attemptSet
	// configuration is the one that the Fetcher has.
	configuration *enginepb.Configuration
	// pausedTransactions had a fetch when the term began in a paused group. No fetch is added during a pause.
	pausedTransactions []uint64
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
	// stalledCount counts the jobs whose fetchRetry has isStalled, and unverifiedCount those with an unverifiedReply.
	stalledCount, unverifiedCount int
}

// fetchJob is one pending fetch. It is in the gate, or in exactly one queue, timer, claim or attempt.
type fetchJob struct {
	fetchKey
	queue *endpointQueue
	// requestHash is engine.Fetch.HashRequest from when the job was created, which a peer has confirmed.
	requestHash uint64
	// ownsClaim is set while the operation has an exclusive claim of this Leader.
	ownsClaim bool
	// hasUnknownHistory is set if an earlier leader has left the operation without a FetchState.
	hasUnknownHistory bool
	// firstSendTime is like FetchState.FirstSendTime, but does not cover an attempt that is in flight or yet to come.
	firstSendTime int64
	// retry is nil until the job has had to wait.
	retry *fetchRetry
}

// newFetchScheduler creates its FetchGate from gate, whose StartJob and EndJob it sets.
func newFetchScheduler(config fetchConfig, gate attestation.FetchGateConfig[fetchJob]) *fetchScheduler {
	f := &fetchScheduler{fetchConfig: config}
	gate.StartJob, gate.EndJob = func(job fetchJob) { job.queue.fresh.Push(job) }, f.endJob
	f.gate, f.attempts.inFlight = attestation.NewFetchGate(gate), map[fetchKey]*fetchAttempt{}
	f.updateConfiguration()
	return f
}

func (f *fetchScheduler) getGate() *attestation.FetchGate[fetchJob] { return f.gate }

func (f *fetchScheduler) updateConfiguration() {
	if configuration := f.state.GetConfiguration(); configuration != f.configuration {
		f.configuration = configuration
		f.attempts.configurationCount.Add(1)
		f.fetcher.SetConfiguration(configuration)
	}
}

// getEndpoint returns an endpoint with a Problem if name is not configured.
func (f *fetchScheduler) getEndpoint(name string) platform.Endpoint {
	endpoint, isConfigured := f.fetcher.GetEndpoint(name)
	if !isConfigured {
		endpoint.Problem = fmt.Sprintf("the topology has no endpoint named %q", name)
	}
	return endpoint
}

func (f *fetchScheduler) ensureQueue(name string) *endpointQueue {
	for _, queue := range f.endpoints {
		if queue.name == name {
			return queue
		}
	}
	f.endpoints = append(f.endpoints, &endpointQueue{name: strings.Clone(name)})
	return f.endpoints[len(f.endpoints)-1]
}

func getFetchKey(fetch engine.Fetch) fetchKey {
	return fetchKey{fetch.Transaction.Number, fetch.Operation.Id}
}

func (f *fetchScheduler) newJob(fetch engine.Fetch) fetchJob {
	queue := f.ensureQueue(fetch.Operation.Endpoint)
	return fetchJob{fetchKey: getFetchKey(fetch), queue: queue, requestHash: fetch.HashRequest()}
}

func (j *fetchJob) describeFetch() attestation.Fetch {
	return attestation.Fetch{
		Transaction: j.transaction, Operation: j.operation, Endpoint: j.queue.name, RequestHash: j.requestHash,
	}
}

// takeOverFetches takes over the fetches of t from the previous leader, at once or after the pause of a restore.
func (f *fetchScheduler) takeOverFetches(t *engine.Transaction) {
	if !f.state.GetRestoration().GetIsPaused() {
		f.addInheritedJobs(t)
	} else if slices.ContainsFunc(t.Pending, engine.IsFetch) {
		f.pausedTransactions = append(f.pausedTransactions, t.Number)
	}
}

func (f *fetchScheduler) resumePausedFetches() {
	for _, number := range f.pausedTransactions {
		if t := f.state.FindTransaction(number); t != nil {
			f.addInheritedJobs(t)
		}
	}
	f.pausedTransactions = nil
}

func (f *fetchScheduler) addInheritedJobs(t *engine.Transaction) {
	for _, operation := range t.Pending {
		if !engine.IsFetch(operation) {
			continue
		}
		job := f.newJob(engine.Fetch{Transaction: t, Operation: operation})
		job.hasUnknownHistory, job.firstSendTime = operation.Fetch == nil, operation.Fetch.GetFirstSendTime()
		f.takeOverRetry(&job, operation.Fetch)
		if operation.Claimed {
			job.queue.fresh.Push(job) // This Leader never sends it.
		} else {
			f.gate.HoldInheritedFetch(job.describeFetch(), job)
		}
	}
}

func (f *fetchScheduler) handleApplied(index uint64, entry *enginepb.Entry, result *engine.Result) {
	if entry.Resumption != nil {
		f.resumePausedFetches()
	}
	// Apply has checked the entry's claims against the entry's configuration.
	f.updateConfiguration()
	f.renewCredit()
	for _, fetch := range result.EndedFetches {
		f.attempts.revokeAttempt(getFetchKey(fetch))
	}
	f.gate.BeginEntry(index)
	for _, fetch := range result.Fetches {
		job := f.newJob(fetch)
		f.gate.HoldNewFetch(job.describeFetch(), job, entry.FetchAttesters)
	}
	f.startClaimedFetches(entry.FetchClaims, result.Claimed)
	// The gate drops the attestations of a fetch that it does not hold, so this follows HoldNewFetch.
	f.gate.ReviewBufferedAttestations()
}

// startClaimedFetches handles the claims of an applied entry. claimed lists those that Apply has granted, in order.
func (f *fetchScheduler) startClaimedFetches(claims []*enginepb.FetchClaim, claimed []engine.Fetch) {
	for _, claim := range claims {
		job := f.claims.Pop()
		if key := (fetchKey{claim.Transaction, claim.Operation}); key != job.fetchKey {
			panic(fmt.Sprintf("leader: the claim %+v is applied, expected %+v", key, job.fetchKey))
		}
		job.queue.usedSlotCount--
		if len(claimed) == 0 || getFetchKey(claimed[0]) != job.fetchKey {
			f.endJob(job)
			continue
		}
		job.ownsClaim, claimed = claimed[0].Operation.Claimed, claimed[1:]
		if job.ownsClaim {
			f.ownedClaimCount++
		}
		endpoint := f.getEndpoint(job.queue.name)
		f.startFetch(job, &endpoint)
	}
}

// renewCredit is called for each applied entry, and for each tick without entries.
func (f *fetchScheduler) renewCredit() {
	for _, queue := range f.endpoints {
		queue.backlogCredit = f.getBacklogBudget()
	}
}

func (f *fetchScheduler) hasBacklog() bool {
	return slices.ContainsFunc(f.endpoints, func(queue *endpointQueue) bool { return queue.backlog.Len() > 0 })
}

func (f *fetchScheduler) startQueuedFetches() {
	for _, queue := range f.endpoints {
		if queue.fresh.Len()+queue.backlog.Len() > 0 && f.lease.IsValid() {
			f.startJobs(queue)
		}
	}
}

func (f *fetchScheduler) startJobs(queue *endpointQueue) {
	endpoint := f.getEndpoint(queue.name)
	for queue.usedSlotCount < endpoint.MaxConcurrency || endpoint.Problem != "" {
		queue.backlogIsNext = !queue.backlogIsNext
		switch {
		case queue.backlog.Len() > 0 && queue.backlogCredit > 0 && (queue.backlogIsNext || queue.fresh.Len() == 0):
			queue.backlogCredit--
			f.startFetch(queue.backlog.Pop(), &endpoint)
		case queue.fresh.Len() > 0:
			f.startFetch(queue.fresh.Pop(), &endpoint)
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
	t := f.state.FindTransaction(job.transaction)
	if t == nil {
		return nil, nil
	}
	return t, t.FindPending(job.operation)
}

// startFetch takes the next action for job. The order of the cases matters: each relies on the earlier ones.
func (f *fetchScheduler) startFetch(job fetchJob, endpoint *platform.Endpoint) {
	t, operation := f.findFetch(job)
	if endpoint.Idempotent && !job.ownsClaim {
		f.addUnloggedAttempts(&job)
	}
	switch hasReply := job.hasUnverifiedReply(); {
	case operation == nil:
		f.endJob(job)
	case operation.Claimed && !job.ownsClaim && !hasReply:
		f.proposeUnknownOutcome(job, "the leader changed while the request may have been in flight")
	case endpoint.Problem != "":
		f.recordFault(job.queue, EndpointMissing, endpoint.Problem)
		f.retryFetch(job, operation, platform.FetchResult{Status: platform.FetchNotSent, Detail: endpoint.Problem})
	case hasReply && job.retry.checkedKeys != endpoint.PublicKeys:
		f.verifyReply(job, f.newRequest(t, operation, job), endpoint)
	case hasReply && (operation.Claimed || !endpoint.Idempotent || f.mayForgetKey(job, endpoint)),
		job.retry != nil && f.loop.Now() < job.retry.earliestTime:
		f.postponeJob(job)
	case job.firstSendTime != 0 && !endpoint.Idempotent:
		f.proposeUnknownOutcome(job, "the endpoint is no longer idempotent, and an earlier attempt may have reached it")
	case f.mayForgetKey(job, endpoint):
		f.proposeUnknownOutcome(job, fmt.Sprintf(
			"an earlier attempt may have been processed, and the service remembers its key only for %v",
			endpoint.KeyRetention))
	case !endpoint.Idempotent && !job.ownsClaim, operation.Fetch != nil && operation.Fetch.FirstSendTime == 0:
		f.proposeClaim(job)
	default:
		f.sendAttempt(job, f.newRequest(t, operation, job), endpoint)
	}
}

// addUnloggedAttempts accounts for the attempts to an idempotent endpoint of which the log has no trace.
func (f *fetchScheduler) addUnloggedAttempts(job *fetchJob) {
	if job.hasUnknownHistory {
		job.firstSendTime = cmp.Or(job.firstSendTime, f.state.GetTime())
	}
	if sourceTime := f.state.GetSourceSendTime(job.transaction); sourceTime != 0 {
		job.firstSendTime = min(cmp.Or(job.firstSendTime, sourceTime), sourceTime)
	}
}

// mayForgetKey reports whether an attempt that starts now may arrive after the service has forgotten an earlier one.
func (f *fetchScheduler) mayForgetKey(job fetchJob, endpoint *platform.Endpoint) bool {
	if endpoint.KeyRetention == 0 || job.firstSendTime == 0 {
		return false
	}
	now := f.clock.GetTime()
	age := max(now, f.clock.GetLatestTime(now)) - job.firstSendTime
	return age > (endpoint.KeyRetention - endpoint.Timeout).Microseconds()
}

func (f *fetchScheduler) proposeClaim(job fetchJob) {
	if f.drain != drainNotStarted {
		f.endJob(job) // The next leader claims it.
		return
	}
	job.queue.usedSlotCount++
	f.claims.Push(job)
	entry := f.proposals.reserveEntry(0)
	claim := &enginepb.FetchClaim{Transaction: job.transaction, Operation: job.operation}
	entry.FetchClaims = append(entry.FetchClaims, claim)
}

func (f *fetchScheduler) disownClaim(job *fetchJob) {
	if job.ownsClaim {
		job.ownsClaim = false
		f.ownedClaimCount--
		f.lastClaimEndTime = f.loop.Now()
	}
}

func (f *fetchScheduler) endJob(job fetchJob) {
	f.disownClaim(&job)
	f.removeRetry(job)
}
