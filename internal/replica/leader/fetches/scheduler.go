package fetches

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/flatmap"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// maxFetchRecordBytes bounds the inputs and records that the jobs keep in order to execute ahead of their replies.
const maxFetchRecordBytes = 32 << 20

// Config holds the dependencies of a Scheduler.
type Config struct {
	Disks DiskGate

	ClusterID string
	Self      platform.NodeID
	Tasks     *taskqueue.Queue
	Link      term.StateLink
	Archive   *LedgerArchive
	SendFrame func(to platform.NodeID, part *peerpb.Frame)
	Term      *term.Term
	Loop      platform.Loop
	Logger    *slog.Logger
	Clock     *groupclock.Clock
	Lease     *platform.Lease
	// ArchiveLease is that of archive.Config.
	ArchiveLease *platform.Lease
	Fetcher      platform.Fetcher
	State        *stateview.Summary
	Outputs      *attestation.OutputGate
	Proposals    *proposals.Queue
	// PredictStep executes the step on a record whose choices are all applied or queued for the log.
	PredictStep func(*stateview.Transaction)
}

// Scheduler holds the pending fetches of a term.
type Scheduler struct {
	Config
	gate      *attestation.FetchGate[*Job]
	endpoints []*endpointQueue
	// backlogCredit is how many more jobs of the backlogs may start. It is zero except during StartBacklog.
	backlogCredit int
	// nextEndpoint indexes the endpoint whose backlog has the next turn.
	nextEndpoint int
	// claims is in the order of the log.
	claims     fifo.Queue[*Job]
	newClaims  allocator.Values[enginepb.FetchClaim]
	newReplies allocator.Values[enginepb.FetchReply]
	newChoices allocator.Values[programpb.Choice]
	records    allocator.Bytes
	// jobs has the job of each pending fetch, even if that job has ended. recordByteCount is the sum of theirs.
	jobs            flatmap.Map[stateview.FetchKey, Job]
	recordByteCount int
	// appliedIndex is that of the last entry, and configurationIndex that of the last change of configuration.
	appliedIndex, configurationIndex uint64
	// releasedIndex is the highest argument of ReleaseClaims.
	releasedIndex uint64
	attempts      attemptSet
	// configuration is the one that the Fetcher has.
	configuration *enginepb.Configuration
	// ownedClaimCount counts the jobs with ownsClaim that have not ended.
	ownedClaimCount int
	// ledger is nil until the first claim. inherited is indexed by the slot of the claimant.
	ledger    *attemptLedger
	inherited [platform.GroupSize]inheritedClaims
	// slotHolders is indexed by slot too.
	slotHolders [platform.GroupSize]slotHolder
	held        heldRequests
	// deferredJobs are inherited and unclaimed, and wait until the lease is exclusive.
	deferredJobs      fifo.Queue[*Job]
	deferredDeadlines []inheritedDeadline
	// resolutionStatuses are those of the last applied entry.
	resolutionStatuses []engine.ResolutionStatus
	// uncheckedCalls wait for the checks of their replies.
	uncheckedCalls []*resolutionCall
	// migrationGuards is indexed by the number of a transaction.
	migrationGuards migrationGuards
	// isClaimingPaused is set by Leader.PauseClaims, whose pauseCallbacks wait for completePause.
	isClaimingPaused bool
	pauseCallbacks   []func(isApplied bool)
}

type endpointQueue struct {
	name   string
	gate   endpointGate
	writes writeLimiter
	// blockingCount counts the jobs that have left the backlog until the update of blockJobs is applied.
	blockingCount int
	// fresh holds the new requests. backlog holds retries, and the requests that deferFreshJobs has moved.
	// The two take turns, and the backlog waits for StartBacklog, so that it does not delay new requests
	// when an endpoint recovers.
	fresh         fifo.Queue[*Job]
	backlog       jobBacklog
	backlogIsNext bool
	// isSaturated is set from when a job has been in fresh for maxSlotWait, until the backlog is empty.
	isSaturated bool
	// The jobs of unclaimable wait for a failed archive, and those of unresumed for the resumption after an exact restore,
	// before which clients may still repeat a cancellation. Those of unreleased have a claim that is not archived yet.
	unclaimable, unresumed, unreleased fifo.Queue[*Job]
	// awaitingSpace is indexed by priority.
	awaitingSpace  []fifo.Queue[*Job]
	meanReplyBytes float64
	// claimed holds the jobs whose claim is granted and that wait for a slot.
	claimed            fifo.Queue[*Job]
	proposedClaimCount int
	// begunCount is the part of usedSlotCount that the Fetcher has.
	usedSlotCount, begunCount int
	// inheritedSlotCounts has the attempts of earlier terms that each node may have in flight.
	inheritedSlotCounts [platform.GroupSize]int
	faults              [EndpointFaultCount]faultSeries
	// stalledCount counts the jobs whose fetchRetry has isStalled, and unverifiedCount those with an unverifiedReply.
	stalledCount, unverifiedCount int
	// lacksKeyRetention is set if waitForKeyRetention has recorded the last EndpointMissing.
	lacksKeyRetention bool
}

// getStartedCount counts the jobs that have left fresh and backlog for a claim or a slot.
func (q *endpointQueue) getStartedCount() int {
	return q.proposedClaimCount + q.unreleased.Len() + q.claimed.Len() + q.usedSlotCount
}

func (q *endpointQueue) countInFlight() int { return q.usedSlotCount + q.countInheritedSlots() }

// Job is one pending fetch. It is in the gate, or in exactly one queue, timer, claim, attempt or inheritedClaims.
type Job struct {
	// Fetch is the operation after the entry at index, which is the last one that has changed it.
	stateview.Fetch
	index uint64
	queue *endpointQueue
	// queueTime is when the job entered endpointQueue.fresh.
	queueTime time.Duration
	// requestHash is Fetch.HashRequest from when the job was created, which a peer has confirmed.
	requestHash uint64
	// isOperationEnded is set once the operation was answered or its transaction has ended.
	isOperationEnded bool
	// predicted, unless nil, is the transaction with the replies that are queued for the log. The jobs of one step
	// share it. recordByteCount is its size when the job was created.
	predicted       *stateview.Transaction
	recordByteCount int
	// attempt is nil unless one is in flight.
	attempt *fetchAttempt
	// ownsClaim is set while this Leader has to end the operation's claim. awaitsReport is set if it has inherited that.
	ownsClaim, awaitsReport bool
	// isInherited is set if an earlier term has issued the fetch, and needsAttestation until such a job enters the gate.
	isInherited, needsAttestation bool
	// needsOwnConnection is set after a failure on a shared connection.
	needsOwnConnection bool
	// isFailureCounted is set once the endpointGate has recorded a failure.
	isFailureCounted bool
	// firstAttempt is this Leader's last attempt that began while no earlier one may have been processed.
	firstAttempt attemptTimes
	// retry is nil until the job has had to wait.
	retry *fetchRetry
}

// New creates its FetchGate from gate, whose StartJob and EndJob it sets.
func New(config Config, gate attestation.FetchGateConfig[*Job]) *Scheduler {
	f := &Scheduler{Config: config, migrationGuards: migrationGuards{}}
	gate.StartJob, gate.EndJob = f.queueFreshJob, f.endJob
	f.gate = attestation.NewFetchGate(gate)
	f.updateConfiguration()
	for slot := range f.slotHolders {
		f.slotHolders[slot].lastContactTime = f.Loop.Now()
	}
	return f
}

// GetJobCount returns the number of pending fetches that are not held.
func (f *Scheduler) GetJobCount() int { return f.jobs.Len() }

// HasRequestsInFlight reports whether a job has a claim or an attempt.
func (f *Scheduler) HasRequestsInFlight() bool {
	return slices.ContainsFunc(f.endpoints, func(queue *endpointQueue) bool { return queue.getStartedCount() > 0 })
}

// IsWithinShares reports whether no endpoint has more attempts in flight than this group's share of its max_concurrency.
func (f *Scheduler) IsWithinShares() bool {
	return !slices.ContainsFunc(f.endpoints, func(queue *endpointQueue) bool {
		endpoint := f.getEndpoint(queue.name)
		return queue.countInFlight() > f.getLimits(&endpoint).maxConcurrency
	})
}

func (f *Scheduler) getLimits(endpoint *platform.Endpoint) groupLimits {
	return newGroupLimits(endpoint, f.State.ShareIndex, max(1, f.State.ShareCount))
}

// GetGate returns the gate in which jobs wait for the replay of their requests.
func (f *Scheduler) GetGate() *attestation.FetchGate[*Job] { return f.gate }

func (f *Scheduler) updateConfiguration() {
	if configuration := f.State.Configuration; configuration != f.configuration {
		f.configuration, f.configurationIndex = configuration, f.appliedIndex
		f.revokeAttempts() // The new declarations may not permit them.
		f.Fetcher.SetConfiguration(configuration)
		for _, queue := range f.endpoints {
			queue.gate.closeBreaker() // The change may have removed the cause.
		}
	}
}

// getEndpoint returns an endpoint with a Problem if name is not configured, or only by this node's file.
func (f *Scheduler) getEndpoint(name string) platform.Endpoint {
	endpoint, isConfigured := f.Fetcher.GetEndpoint(name)
	switch {
	case f.configuration == nil:
		return platform.Endpoint{Problem: "the group has no configuration on which a majority agrees"}
	case !isConfigured:
		endpoint.Problem = fmt.Sprintf("the topology has no endpoint named %q", name)
	}
	return endpoint
}

func (f *Scheduler) ensureQueue(name string) *endpointQueue {
	for _, queue := range f.endpoints {
		if queue.name == name {
			return queue
		}
	}
	queue := &endpointQueue{name: strings.Clone(name)}
	queue.gate.closeBreaker()
	f.endpoints = append(f.endpoints, queue)
	return queue
}

// GetFetch implements attestation.FetchJob.
func (j *Job) GetFetch() *stateview.Fetch { return &j.Fetch }

// GetRequestHash implements attestation.FetchJob.
func (j *Job) GetRequestHash() uint64 { return j.requestHash }

// IsPending implements attestation.FetchJob.
func (j *Job) IsPending() bool { return !j.isOperationEnded }

func (f *Scheduler) findJob(key stateview.FetchKey) *Job {
	return f.jobs.Get(key.GetHash(), key)
}

func (f *Scheduler) addJob(fetch *stateview.Fetch) *Job {
	job := &Job{
		Fetch: *fetch, index: f.appliedIndex, queue: f.ensureQueue(fetch.Endpoint), requestHash: fetch.HashRequest(),
		recordByteCount: fetch.Transaction.GetByteCount(),
	}
	f.jobs.Put(job.GetKey().GetHash(), job.GetKey(), job)
	job.predicted = &job.Transaction
	f.recordByteCount += job.recordByteCount
	if f.recordByteCount > maxFetchRecordBytes {
		f.compactJob(job)
	}
	return job
}

// compactJob keeps a job that may wait for long from retaining its record, and the blocks that its request is part of.
func (f *Scheduler) compactJob(job *Job) {
	f.recordByteCount -= job.recordByteCount
	job.predicted, job.recordByteCount = nil, 0
	job.Transaction.MakePartial()
	job.Transaction.ID, job.Body = strings.Clone(job.Transaction.ID), bytes.Clone(job.Body)
}

// updateJobs takes the present state of pending fetches. Those without a job are inherited from an earlier leader.
func (f *Scheduler) updateJobs(fetches []stateview.Fetch) {
	for _, fetch := range fetches {
		if job := f.findJob(fetch.GetKey()); job != nil && !fetch.IsHeld {
			fetch.Transaction, fetch.Body = job.Transaction, job.Body
			job.Fetch, job.index = fetch, f.appliedIndex
		} else {
			f.takeOverFetch(&fetch)
		}
	}
}

// TakeOverFetches skips the fetches that have a job.
func (f *Scheduler) TakeOverFetches(fetches []stateview.Fetch) {
	for i := range fetches {
		if f.findJob(fetches[i].GetKey()) == nil {
			f.takeOverFetch(&fetches[i])
		}
	}
}

func (f *Scheduler) takeOverFetch(fetch *stateview.Fetch) {
	if fetch.IsHeld {
		f.removeJob(fetch.GetKey())
		f.held.addRequest(fetch)
		return
	}
	job := f.addJob(fetch)
	job.isInherited = true
	f.takeOverRetry(job)
	f.deferDeadline(fetch)
	if job.IsClaimed {
		job.needsAttestation = true
		f.inheritClaim(job)
	} else {
		if job.IsReadOnly {
			f.assumeInheritedAttempt(job.queue, f.Archive.lastLeaderSlot)
		}
		f.deferredJobs.Push(job)
		f.resumeAfterEarlierLeases()
	}
}

// EndOperations revokes the fetches that applied has ended. It precedes the callbacks of that entry.
func (f *Scheduler) EndOperations(applied *stateview.AppliedEntry) {
	f.resolutionStatuses = applied.Resolutions
	for _, key := range applied.EndedFetches {
		f.held.removeRequest(key)
		if job := f.removeJob(key); job == nil || job.isInherited {
			f.endDeferral(key)
			f.AwaitEarlierLeases()
		}
	}
	if f.State.Configuration != f.configuration {
		f.AwaitEarlierLeases()
	}
}

// removeJob also keeps a request that still waits for its connection from being written.
func (f *Scheduler) removeJob(key stateview.FetchKey) *Job {
	job := f.jobs.Delete(key.GetHash(), key)
	if job == nil {
		return nil // It is held, has ended in the entry that issued it, or has not been taken over yet.
	}
	f.recordByteCount -= job.recordByteCount
	job.isOperationEnded, job.recordByteCount = true, 0
	if f.ledger != nil {
		delete(f.ledger.attempts, key)
	}
	if job.attempt != nil {
		job.attempt.isRevoked.Store(true)
	}
	return job
}

// HandleApplied follows EndOperations.
func (f *Scheduler) HandleApplied(entry *enginepb.Entry, applied *stateview.AppliedEntry) {
	f.appliedIndex = applied.Index
	// Apply has checked the entry's claims against the entry's configuration.
	f.updateConfiguration()
	f.gate.BeginEntry(applied.Index)
	var previous *Job
	for i := range applied.NewFetches {
		fetch := &applied.NewFetches[i]
		if fetch.IsHeld {
			f.held.addRequest(fetch)
			continue
		}
		f.held.removeRequest(fetch.GetKey())
		job := f.addJob(fetch)
		if previous != nil && previous.Transaction.Number == job.Transaction.Number {
			job.predicted = previous.predicted
		}
		f.gate.HoldNewFetch(job, entry.FetchAttesters)
		previous = job
	}
	f.updateJobs(applied.PendingFetches)
	f.startClaimedFetches(entry.FetchClaims, applied.ClaimedFetches)
	// The gate drops the attestations of a fetch that it does not hold, so this follows HoldNewFetch.
	f.gate.ReviewBufferedAttestations()
}

// HandleTick runs the timeouts.
func (f *Scheduler) HandleTick(now time.Duration) {
	f.updateInheritedSlots(now)
	if f.resumeAfterEarlierLeases() {
		f.queryClaimants()
	}
	f.gate.HandleTick(now)
	f.resumeArchivedJobs()
	f.resumeJobsWithSpace()
	f.completePause()
	f.removeEndedJobs()
}

// StartBacklog starts up to limit jobs of the backlogs, and returns their number. The endpoints take turns.
func (f *Scheduler) StartBacklog(limit int) (startedCount int) {
	f.backlogCredit = limit
	for i := 0; i < len(f.endpoints) && f.backlogCredit > 0; i++ {
		f.nextEndpoint = (f.nextEndpoint + 1) % len(f.endpoints)
		if queue := f.endpoints[f.nextEndpoint]; queue.backlog.Len() > 0 && f.Lease.IsValid() {
			f.startJobs(queue)
		}
	}
	startedCount, f.backlogCredit = limit-f.backlogCredit, 0
	return startedCount
}

// CountBacklog returns the number of jobs that wait for StartBacklog.
func (f *Scheduler) CountBacklog() (jobCount int) {
	for _, queue := range f.endpoints {
		jobCount += queue.backlog.Len()
	}
	return jobCount
}

// StartQueuedFetches must be called after each batch of events.
func (f *Scheduler) StartQueuedFetches() {
	for _, queue := range f.endpoints {
		if queue.claimed.Len()+queue.fresh.Len()+queue.backlog.Len() > 0 && f.Lease.IsValid() {
			f.startJobs(queue)
		}
		if queue.gate.isBreakerOpen() && !f.State.IsQuiesced {
			f.blockJobs(queue)
		}
	}
}

func (f *Scheduler) startJobs(queue *endpointQueue) {
	endpoint := f.getEndpoint(queue.name)
	f.startClaimedJobs(queue, &endpoint)
	if f.State.IsQuiesced {
		return
	}
	// A request is claimed only for a free slot, because a claim delays a cancellation, and a crash makes its outcome unknown.
	limits := f.getLimits(&endpoint)
	limits.maxConcurrency = min(limits.maxConcurrency, f.Disks.GetMaxReplyCount())
	if f.isClaimingPaused && !endpoint.ReadOnly {
		limits.maxConcurrency = 0
	}
	now := gateTime{f.Loop.Now(), time.Duration(f.Loop.WallTime().UnixNano())}
	for queue.gate.permitsStart(&limits, now, queue.countSlotUsers(&endpoint)) || endpoint.Problem != "" {
		startedCount := queue.getStartedCount()
		queue.backlogIsNext = !queue.backlogIsNext
		switch {
		case queue.backlog.Len() > 0 && f.backlogCredit > 0 && (queue.backlogIsNext || queue.fresh.Len() == 0):
			f.backlogCredit--
			f.startFetch(queue.backlog.Pop(), &endpoint)
		case queue.fresh.Len() > 0:
			f.startFetch(queue.fresh.Pop(), &endpoint)
		default:
			return
		}
		if queue.getStartedCount() > startedCount {
			queue.gate.recordStart(&limits, now, startedCount)
		}
	}
	queue.deferFreshJobs(now.monotonic)
}

// startFetch takes the next action for job. The order of the cases matters: each relies on the earlier ones.
func (f *Scheduler) startFetch(job *Job, endpoint *platform.Endpoint) {
	switch hasReply := job.hasUnverifiedReply(); {
	case job.isOperationEnded:
		f.endJob(job)
	case !f.Disks.AdmitsFetch(job.getPriority()):
		f.awaitSpace(job)
	case job.needsAttestation:
		job.needsAttestation = false
		f.gate.HoldInheritedFetch(job)
	case endpoint.Problem != "":
		job.queue.lacksKeyRetention = false
		f.recordFault(job.queue, EndpointMissing, endpoint.Problem)
		f.retryUnsentFetch(job, endpoint.Problem)
	case hasReply && job.retry.checkedKeys != endpoint.PublicKeys:
		f.verifyReply(job, f.newRequest(job), endpoint)
	case hasReply && (!endpoint.Idempotent || f.mayForgetKey(job, endpoint)),
		job.retry != nil && f.Loop.Now() < job.retry.earliestTime:
		f.logAndPostponeJob(job, &enginepb.FetchUpdate{})
	case job.MayBeProcessed && !endpoint.Idempotent:
		f.proposeUnknownOutcome(job, "the endpoint is no longer idempotent, and an earlier attempt may have reached it")
	case endpoint.KeyRetention == 0 && f.mayForgetKey(job, endpoint):
		f.waitForKeyRetention(job)
	case f.isKeyExpiryUncertain(job, endpoint):
		f.retryUnsentFetch(job, "the nodes' clocks disagree on whether key_retention has passed")
	case f.mayForgetKey(job, endpoint):
		f.proposeUnknownOutcome(job, fmt.Sprintf(
			"an earlier attempt may have been processed, and the service remembers its key only for %v",
			endpoint.KeyRetention))
	case job.ownsClaim && !f.isArchiveCurrent():
		f.retryUnsentFetch(job, "the archive has failed")
	case job.ownsClaim && f.isUnreleased(job):
		job.queue.unreleased.Push(job)
	case job.ownsClaim, job.IsReadOnly && endpoint.ReadOnly:
		f.sendAttempt(job, endpoint)
	case !endpoint.ReadOnly && !f.isArchiveCurrent():
		f.compactJob(job)
		job.queue.unclaimable.Push(job)
	case !endpoint.ReadOnly && f.State.AwaitsResumption && !job.MayBeProcessed:
		f.compactJob(job)
		job.queue.unresumed.Push(job)
	default:
		f.proposeClaim(job)
	}
}

func (f *Scheduler) endJob(job *Job) {
	f.disownClaim(job)
	f.removeRetry(job)
}

// EndTerm lets the attempts that were written finish, and keeps their results for the next leader.
func (f *Scheduler) EndTerm() {
	f.revokeAttempts()
	f.Archive.addLedger(f.ledger)
	f.Archive.lastLeaderSlot = platform.NoSlot
	for _, queue := range f.endpoints {
		f.Archive.addAttemptCount(queue.name, queue.begunCount)
	}
	for _, call := range f.uncheckedCalls {
		call.done(nil)
	}
}
