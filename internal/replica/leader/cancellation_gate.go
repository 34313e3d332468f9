package leader

import (
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// maxCancellationDelay bounds the time for which a cancellation delays the answer to its batch, once before it is
	// proposed and once after it is applied.
	maxCancellationDelay = 500 * time.Millisecond
	// cancellationChecksPerTick is the number of delayed cancellations that one tick checks again.
	cancellationChecksPerTick = 1024
	// maxStepsBeforeCancellation bounds the steps that a cancellation waits for. A transaction that loops over
	// operations with immediate answers has queued work at every check.
	maxStepsBeforeCancellation = 16
	// maxRequestWait bounds the time for which a cancellation waits for endpoints, other groups and internal answers.
	maxRequestWait = 2 * time.Second
	// claimSuspension is the time after an attempt for which its transaction is subject to rule 1 of the gate. It
	// exceeds the backoff of the routers. Afterwards the gate completes a logged request itself. Before format version 4,
	// the transaction continues.
	claimSuspension = 5 * time.Second
	// suspendedClaimInterval is the time between the checks of a suspended request.
	suspendedClaimInterval = 50 * time.Millisecond
	// maxRetryInterval is the time without a check after which an attempt may belong to a new cancellation. It is also
	// the time between the checks whether the transaction of a targetProgress has ended.
	maxRetryInterval = time.Minute
)

type cancellationGateConfig struct {
	group     int
	getNow    func() time.Duration
	state     *stateview.Summary
	link      stateLink
	steps     *stepScheduler
	fetches   *fetchScheduler
	chunks    *chunkPacer
	proposals *proposalQueue
	term      *term
	// getTime returns the group's time.
	getTime func() int64
	// completeRequest proposes a cancellation for which no client waits.
	completeRequest func(id string)
}

// cancellationGate decides when a cancellation enters the log. Its rules, in order of precedence:
//
//  1. While a cancellation waits, its transaction sends no new request, except idempotent ones that it has issued
//     between an earlier message and the next reply or later message. DisableCancellation ends this rule.
//     A failed request is retried only while rule 3 delays the cancellation for other work.
//  2. The wait ends. All attempts share maxStepsBeforeCancellation and maxRequestWait, and a transaction whose own code
//     is slow or paused is cancelled at once.
//  3. The cancellation follows the work that was enabled before its first attempt: what this group has queued, requests
//     in flight, prepared messages, and whatever precedes a barrier from the other owners of the awaited keys and locks.
type cancellationGate struct {
	cancellationGateConfig
	// unchecked waits for the end of its request or a tick, and delayed for a tick.
	unchecked, delayed []*gatedCancellation
	// progress is keyed by transaction ID. Each element has one in expiries, and outlives its transaction.
	progress map[string]*targetProgress
	expiries fifo.Queue[progressExpiry]
	// barrierGroups lists the groups whose barriers are queued or proposed, and not yet applied.
	barrierGroups []uint32
	requests      cancellationRequests
	// proposedNumbers has the transactions for which endWait was called, until that cancellation is applied.
	proposedNumbers map[uint64]bool
}

// progressExpiry is the time at which the targetProgress of id is deleted, unless its transaction is open.
type progressExpiry struct {
	id      string
	dueTime time.Duration
}

// targetProgress is what all attempts to cancel one transaction have observed.
type targetProgress struct {
	// barrierTime is the log time after which a barrier must have been sent.
	barrierTime int64
	// maxFenceSequence is the sequence of the last fence that may precede the cancellation. It follows the group's
	// sequence while awaitsBarrier is set, because an owner forwards its prepared publications.
	maxFenceSequence uint64
	awaitsBarrier    bool
	// isRenewed is set once the progress has been reset after maxRetryInterval. A second reset would violate rule 2.
	isRenewed bool
	// The next four fields are from the latest check. awaitsRequest is set if the transaction
	// waited only for an endpoint or another group.
	checkTime      time.Duration
	operationCount uint32
	isEnding       bool
	awaitsRequest  bool
	// ownerCount is the number of owners at the latest check.
	ownerCount int
	// stepCount counts the checks that found a new operationCount, which is at most one per step.
	stepCount int
	// requestWait sums the intervals between consecutive checks with awaitsRequest.
	requestWait time.Duration
}

type gatedCancellation struct {
	id        string
	startTime time.Duration
	maxDelay  time.Duration
	// onRequest is called if this attempt proposes the request of its transaction. It returns the new maxDelay.
	onRequest func() time.Duration
	// done is nil if the gate itself continues a request.
	done func(isAdmitted, endsRequest bool)
	// failedJob, unless nil, waits for this check before its retry.
	failedJob *fetchJob
}

// cancellationTarget describes a transaction. number is zero if it is unknown, aborted or cannot be cancelled.
type cancellationTarget struct {
	id             string
	number         uint64
	operationCount uint32
	deployment     uint32
	program        string
	status         stateview.Status
	awaitsWakeUp   bool
	fetches        []stateview.FetchKey
	// participants includes the owners.
	participants []barrierStream
	// awaitsAnswer is set if another group owes the answer to a prepare, or engine.State.AwaitsInternalAnswer holds.
	awaitsAnswer bool
	// messagePhase is set only together with fetches.
	messagePhase engine.MessagePhase
	// fenceSequence and lastSequence are the results of engine.State.FindAwaitedFence.
	fenceSequence, lastSequence uint64
	// logTime is that of the last applied entry. abortTime is zero unless the transaction waits for its releases.
	logTime, abortTime int64
	// fenceReportTime is the result of engine.State.GetFenceReportTime.
	fenceReportTime int64
	// owners lists the other groups that own a key or an awaited lock on which the transaction waits.
	owners []barrierStream
}

// barrierStream is another group, with the times of its enginepb.Stream.
type barrierStream struct {
	group                                 uint32
	pendingBarrierTime, passedBarrierTime int64
}

// addCancellation calls done once the cancellation of id may be proposed, or with false after maxCancellationDelay.
// It calls done with false at once if the transaction has aborted, and has waited that long for its releases.
func (g *cancellationGate) addCancellation(id string, onRequest func() time.Duration, done func(isAdmitted, endsRequest bool)) {
	if logged := g.requests.byID[id]; logged != nil {
		logged.dueTime = g.getNow() + claimSuspension
	} else {
		g.fetches.suspendClaims(id, g.getNow()+claimSuspension)
	}
	g.unchecked = append(g.unchecked, &gatedCancellation{
		id: id, startTime: g.getNow(), maxDelay: maxCancellationDelay, onRequest: onRequest, done: done,
	})
}

func (g *cancellationGate) handleTick() {
	g.expireProgress()
	count := min(len(g.delayed), cancellationChecksPerTick)
	g.unchecked = append(g.unchecked, g.delayed[:count]...)
	g.delayed = slices.Delete(g.delayed, 0, count)
	g.queueDueRequests()
	g.checkSuspendedJobs()
	g.flushQueries()
}

func (g *cancellationGate) ensureProgress(id string) *targetProgress {
	if g.progress == nil {
		g.progress = map[string]*targetProgress{}
	}
	if g.progress[id] == nil {
		id = strings.Clone(id)
		g.progress[id] = &targetProgress{checkTime: g.getNow()}
		g.expiries.Push(progressExpiry{id, g.getNow() + maxRetryInterval})
	}
	return g.progress[id]
}

// expireProgress deletes the progress of ended transactions.
func (g *cancellationGate) expireProgress() {
	var ids []string
	for len(ids) < cancellationChecksPerTick && g.expiries.Len() > 0 && g.expiries.Peek().dueTime <= g.getNow() {
		ids = append(ids, g.expiries.Pop().id)
	}
	if len(ids) == 0 {
		return
	}
	queryOpenTransactions(g.link, ids, func(isOpen []bool) {
		for i, id := range ids {
			if isOpen[i] {
				g.expiries.Push(progressExpiry{id, g.getNow() + maxRetryInterval})
			} else {
				delete(g.progress, id)
				g.fetches.resumeClaims(id)
			}
		}
	})
}

func (g *cancellationGate) flushQueries() {
	g.queueRetryChecks()
	if len(g.unchecked) == 0 {
		return
	}
	batch, ids, group := g.unchecked, make([]string, len(g.unchecked)), g.group
	g.unchecked = nil
	for i, c := range batch {
		ids[i] = c.id
	}
	queryState(g.link, func(copier *stateview.Copier) []cancellationTarget {
		targets, wakeUps := make([]cancellationTarget, len(ids)), copier.GetState().ListWakeUps()
		for i, id := range ids {
			targets[i] = copyCancellationTarget(copier, group, id, wakeUps)
		}
		return targets
	}, func(targets []cancellationTarget) {
		proposedCount := len(g.barrierGroups)
		for i, c := range batch {
			switch {
			case c.failedJob != nil:
				g.continueRetry(c.failedJob, &targets[i])
			case c.done == nil:
				g.continueRequest(c.id, &targets[i])
			default:
				g.continueAttempt(c, &targets[i])
			}
		}
		// A barrier asks for fences only if it follows a request.
		for _, group := range g.barrierGroups[proposedCount:] {
			g.proposeBarrier(group)
		}
	})
}

func (g *cancellationGate) continueAttempt(c *gatedCancellation, t *cancellationTarget) {
	if t.abortTime != 0 && g.getTime()-t.abortTime >= maxCancellationDelay.Microseconds() {
		g.fetches.resumeClaims(c.id)
		c.done(false, false)
		return
	}
	// A proposed cancellation decides the outcome. A second request would let two attempts report the abort as their own.
	if g.proposedNumbers[t.number] || g.checkTarget(t) {
		c.done(true, g.requests.byID[c.id] != nil)
		g.endWait(c.id, t)
		return
	}
	if g.requests.byID[c.id] == nil {
		g.proposeRequest(c.id, t.fetches)
		c.maxDelay = c.onRequest()
	}
	if g.getNow()-c.startTime >= c.maxDelay {
		c.done(false, false)
	} else {
		g.delayed = append(g.delayed, c)
	}
}

// endWait is called when the cancellation of id is proposed.
func (g *cancellationGate) endWait(id string, t *cancellationTarget) {
	delete(g.requests.byID, id)
	g.recordProposal(t.number)
	if t.number != 0 && (len(t.fetches) > 0 || t.status == stateview.Runnable) {
		// An idempotent request could leave before the cancellation is applied, so the suspension remains. It needs an
		// end, because an earlier step may disable cancellation. expireProgress deletes it.
		g.fetches.suspendClaims(id, g.getNow()+claimSuspension)
		g.ensureProgress(id)
	} else {
		g.fetches.resumeClaims(id)
	}
}

// recordProposal adds number to proposedNumbers until the open entry is applied.
func (g *cancellationGate) recordProposal(number uint64) {
	if number == 0 || g.proposedNumbers[number] {
		return
	}
	if g.proposedNumbers == nil {
		g.proposedNumbers = map[uint64]bool{}
	}
	g.proposedNumbers[number] = true
	g.proposals.reserveEntryWithCallback(0, func(bool) { delete(g.proposedNumbers, number) })
}

// checkTarget records the progress of t, and reports whether its cancellation may be proposed.
func (g *cancellationGate) checkTarget(t *cancellationTarget) (isAdmitted bool) {
	if g.isStopped(t) {
		return true
	}
	g.updateMessagePhases(t)
	hasQueuedWork, hasRequest := g.hasQueuedWork(t), g.hasRequestInFlight(t)
	hasChunk := slices.ContainsFunc(t.participants, func(s barrierStream) bool { return g.chunks.hasQueuedChunk(s.group) })
	if !hasQueuedWork && !hasRequest && !hasChunk && t.fenceSequence == 0 && len(t.owners) == 0 {
		return true
	}
	progress, now := g.ensureProgress(t.id), g.getNow()
	if now-progress.checkTime > maxRetryInterval && !progress.isRenewed {
		*progress = targetProgress{isRenewed: true}
	}
	// A step may have begun a wait on another key, and a decision sends prepares.
	isEnding := t.status == stateview.Ending
	if progress.barrierTime == 0 || progress.operationCount != t.operationCount || progress.isEnding != isEnding {
		progress.barrierTime, progress.awaitsBarrier, progress.isEnding = t.logTime, true, isEnding
	}
	if progress.barrierTime < t.fenceReportTime {
		progress.barrierTime, progress.awaitsBarrier = t.fenceReportTime, true
	}
	// The end of a fetch can add the owner of a lock without a new operation.
	progress.awaitsBarrier = progress.awaitsBarrier || len(t.owners) > progress.ownerCount
	progress.ownerCount = len(t.owners)
	if hasChunk {
		hasQueuedWork = g.awaitChunks(t, progress.barrierTime) || hasQueuedWork
	}
	if progress.awaitsBarrier && !hasQueuedWork {
		progress.maxFenceSequence, progress.awaitsBarrier = t.lastSequence, g.awaitBarriers(t, progress.barrierTime)
	}
	awaitsFence := t.fenceSequence != 0 && t.fenceSequence <= progress.maxFenceSequence
	awaitsRequest := !hasQueuedWork && (hasRequest || awaitsFence || progress.awaitsBarrier)
	if !hasQueuedWork && !awaitsRequest {
		return true
	}
	if awaitsRequest && progress.awaitsRequest {
		progress.requestWait += now - progress.checkTime
	}
	if progress.operationCount != t.operationCount {
		progress.stepCount++
	}
	progress.awaitsRequest = awaitsRequest
	progress.checkTime, progress.operationCount = now, t.operationCount
	return progress.stepCount > maxStepsBeforeCancellation || progress.requestWait >= maxRequestWait
}

func copyCancellationTarget(
	copier *stateview.Copier, group int, id string, wakeUps engine.WakeUpSet,
) (target cancellationTarget) {
	state := copier.GetState()
	number, isOpen := state.FindTransactionNumber(id)
	if !isOpen {
		return target
	}
	t := state.FindTransaction(number)
	if t.CancellationDisabled || t.Phase == enginepb.Phase_PHASE_ABORTING {
		return cancellationTarget{abortTime: t.GetAbortTime()}
	}
	view, _ := copier.GetReader().FindTransaction(number)
	isRemote := func(other uint32) bool { return int(other) != group }
	target = cancellationTarget{
		id: id, number: number, deployment: t.Deployment, program: strings.Clone(t.Program), status: view.Status,
		awaitsWakeUp: state.AwaitsWakeUp(t, wakeUps), fenceReportTime: state.GetFenceReportTime(t),
		operationCount: t.OperationCount, logTime: state.GetTime(),
		awaitsAnswer: view.Status == stateview.Ending || state.AwaitsInternalAnswer(t),
	}
	owners := append(state.ListMessageOwners(t), state.ListAwaitedLockOwners(t)...)
	for _, other := range slices.Concat(owners, t.Participants) {
		if isRemote(other) {
			stream := state.GetStream(int(other))
			target.participants = append(target.participants,
				barrierStream{other, stream.PendingBarrierTime, stream.PassedBarrierTime})
		}
	}
	target.owners = target.participants[:len(owners)]
	for _, operation := range t.Pending {
		if engine.IsFetch(operation) {
			target.fetches = append(target.fetches, stateview.FetchKey{Transaction: number, Operation: operation.Id})
		}
	}
	if len(target.fetches) > 0 {
		target.messagePhase = engine.GetMessagePhase(t.Record)
	}
	target.fenceSequence, target.lastSequence = state.FindAwaitedFence(t)
	return target
}

// isStopped reports whether t cannot be cancelled, or makes no progress because of its own code.
func (g *cancellationGate) isStopped(t *cancellationTarget) bool {
	return t.number == 0 || t.status == stateview.Held || g.state.GetDeployment(t.deployment).IsPaused ||
		g.steps.isStalled(t.number, t.deployment, t.program)
}

// updateMessagePhases passes the phase of the current record to the jobs of t that lack a copy of their own or have
// been sent. A message that follows a fetch has not caused it, and must not release it.
func (g *cancellationGate) updateMessagePhases(t *cancellationTarget) {
	for _, key := range t.fetches {
		if job := g.fetches.findJob(key); job != nil && (job.Transaction.IsPartial || job.isSent) {
			job.messagePhase = max(job.messagePhase, t.messagePhase)
		}
	}
}

// hasQueuedWork reports whether t waits for this group.
func (g *cancellationGate) hasQueuedWork(t *cancellationTarget) bool {
	return t.status == stateview.Runnable || t.status == stateview.Undecided || t.awaitsWakeUp ||
		slices.ContainsFunc(t.fetches, g.isFetchQueued)
}

// isFetchQueued is false for a fetch that waits for its endpoint: from its first attempt on, or while all slots are used.
// It is also false for one that is suspended.
func (g *cancellationGate) isFetchQueued(key stateview.FetchKey) bool {
	job := g.fetches.jobs.Get(key.GetHash(), key)
	if job == nil {
		return true // The resumer has not loaded it.
	}
	return !g.isFetchStopped(job) && job.attempt == nil && job.retry == nil &&
		job.queue.usedSlotCount < g.fetches.getEndpoint(job.queue.name).MaxConcurrency
}

// isFetchStopped reports whether job has failed, or rule 1 prevents its request.
func (g *cancellationGate) isFetchStopped(job *fetchJob) bool {
	if job.retry != nil && !job.retry.hasInternalCause {
		return true
	}
	if !g.fetches.getEndpoint(job.queue.name).Idempotent {
		return !job.IsClaimed
	}
	needsAttempt := !job.isSent || job.retry != nil && job.attempt == nil
	return needsAttempt && !g.fetches.isExempt(job)
}

// hasRequestInFlight reports whether t has awaitsAnswer, or waits for a fetch that follows a message and is not
// stopped. Any other fetch is interrupted.
func (g *cancellationGate) hasRequestInFlight(t *cancellationTarget) bool {
	return t.awaitsAnswer || slices.ContainsFunc(t.fetches, func(key stateview.FetchKey) bool {
		job := g.fetches.jobs.Get(key.GetHash(), key)
		return job != nil && job.getMessagePhase() != engine.NoMessage && !g.isFetchStopped(job)
	})
}

// awaitChunks reports whether a participant's queued chunks may precede a barrier from after barrierTime, and proposes
// the missing barriers. Under a lasting overload, such a queue is never empty.
func (g *cancellationGate) awaitChunks(t *cancellationTarget, barrierTime int64) (isWaiting bool) {
	for _, stream := range t.participants {
		if g.chunks.hasQueuedChunk(stream.group) && stream.passedBarrierTime <= barrierTime {
			isWaiting = true
			if stream.pendingBarrierTime == 0 {
				g.queueBarrier(stream.group)
			}
		}
	}
	return isWaiting
}

// awaitBarriers reports whether an owner has yet to answer a barrier from after barrierTime, and proposes those that
// are missing. An owner that has left a barrier unanswered for maxRequestWait delays no cancellation.
func (g *cancellationGate) awaitBarriers(t *cancellationTarget, barrierTime int64) (isWaiting bool) {
	for _, owner := range t.owners {
		switch {
		case owner.passedBarrierTime > barrierTime, false /*FOLD*/ :
		case owner.pendingBarrierTime == 0:
			g.queueBarrier(owner.group)
			isWaiting = true
		case g.getTime()-owner.pendingBarrierTime < maxRequestWait.Microseconds():
			isWaiting = true
		}
	}
	return isWaiting
}

// queueBarrier has a barrier proposed at the end of the present batch of checks.
func (g *cancellationGate) queueBarrier(group uint32) {
	if !slices.Contains(g.barrierGroups, group) {
		g.barrierGroups = append(g.barrierGroups, group)
	}
}

func (g *cancellationGate) proposeBarrier(group uint32) {
	entry := g.proposals.reserveEntryWithCallback(0, func(bool) {
		g.barrierGroups = slices.DeleteFunc(g.barrierGroups, func(other uint32) bool { return other == group })
	})
	entry.BarrierGroups = append(entry.BarrierGroups, group)
}
