package leader

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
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
	// maxRequestWait bounds the time for which a cancellation waits for endpoints and other groups.
	maxRequestWait = 2 * time.Second
	// progressRetention is the minimum time for which a targetProgress is kept for a retry of its cancellation.
	progressRetention = time.Minute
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
}

// cancellationGate keeps a cancellation from overtaking a message that was acknowledged before it. It delays the
// cancellation while the transaction waits for this group: for a wake-up, a step, the first attempt of a fetch, a
// decision or a queued chunk. For up to maxRequestWait it also waits for requests in flight, and for a barrier from each
// group that may have such a message. A transaction whose own code is slow or paused is cancelled at once.
type cancellationGate struct {
	cancellationGateConfig
	// unchecked waits for the end of its request or a tick, and delayed for a tick.
	unchecked, delayed []*gatedCancellation
	// progress is keyed by transaction number. It replaces previousProgress at rotationTime.
	progress, previousProgress map[uint64]targetProgress
	rotationTime               time.Duration
	// barrierGroups lists the groups whose barriers are proposed and not yet applied.
	barrierGroups []uint32
}

// targetProgress is what all attempts to cancel one transaction have observed.
type targetProgress struct {
	// barrierTime is the log time after which a barrier must have been sent.
	barrierTime int64
	// checkTime, operationCount and awaitsRequest are from the latest check. awaitsRequest is set if the transaction
	// waited only for an endpoint or another group.
	checkTime      time.Duration
	operationCount uint32
	awaitsRequest  bool
	// stepCount counts the checks that found a new operationCount, which is at most one per step.
	stepCount int
	// requestWait sums the intervals between consecutive checks with awaitsRequest.
	requestWait time.Duration
}

type gatedCancellation struct {
	id        string
	startTime time.Duration
	done      func(isAdmitted bool)
}

// cancellationTarget describes a transaction. number is zero if it is unknown, aborted or cannot be cancelled.
type cancellationTarget struct {
	number         uint64
	operationCount uint32
	deployment     uint32
	program        string
	status         stateview.Status
	awaitsWakeUp   bool
	fetches        []stateview.FetchKey
	participants   []uint32
	// awaitsAnswer is set if another group owes the answer to a prepare, a reservation or a read.
	awaitsAnswer bool
	// hasReceivedMessage is set only together with fetches.
	hasReceivedMessage bool
	// logTime is that of the last applied entry. abortTime is zero unless the transaction waits for its releases.
	logTime, abortTime int64
	owners             []messageOwner
}

// messageOwner is another group that owns a key on which a transaction waits, with the times of enginepb.Stream.
type messageOwner struct {
	group                                 uint32
	pendingBarrierTime, passedBarrierTime int64
}

// addCancellation calls done once the cancellation of id may be proposed, or with false after maxCancellationDelay.
// It calls done with false at once if the transaction has aborted, and has waited that long for its releases.
func (g *cancellationGate) addCancellation(id string, done func(isAdmitted bool)) {
	g.unchecked = append(g.unchecked, &gatedCancellation{id: id, startTime: g.getNow(), done: done})
}

func (g *cancellationGate) handleTick() {
	if now := g.getNow(); now >= g.rotationTime {
		g.progress, g.previousProgress, g.rotationTime = nil, g.progress, now+progressRetention
	}
	count := min(len(g.delayed), cancellationChecksPerTick)
	g.unchecked = append(g.unchecked, g.delayed[:count]...)
	g.delayed = slices.Delete(g.delayed, 0, count)
	g.flushQueries()
}

func (g *cancellationGate) flushQueries() {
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
		for i, c := range batch {
			switch abortTime := targets[i].abortTime; {
			case abortTime != 0 && g.getTime()-abortTime >= maxCancellationDelay.Microseconds():
				c.done(false)
			case g.checkTarget(&targets[i]):
				c.done(true)
			case g.getNow()-c.startTime >= maxCancellationDelay:
				c.done(false)
			default:
				g.delayed = append(g.delayed, c)
			}
		}
	})
}

// checkTarget records the progress of t, and reports whether its cancellation may be proposed.
func (g *cancellationGate) checkTarget(t *cancellationTarget) (isAdmitted bool) {
	progress, now := cmp.Or(g.progress[t.number], g.previousProgress[t.number]), g.getNow()
	if g.isStopped(t) {
		return true
	}
	// A step may have begun a new wait, and a message may have preceded an attempt that is no prompt retry.
	if progress.barrierTime == 0 || progress.operationCount != t.operationCount || now-progress.checkTime > maxRequestWait {
		progress.barrierTime = t.logTime
	}
	hasQueuedWork := g.hasQueuedWork(t)
	awaitsRequest := !hasQueuedWork && g.hasRequestInFlight(t)
	if !hasQueuedWork && !g.awaitBarriers(t, progress.barrierTime) && !awaitsRequest {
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
	if g.progress == nil {
		g.progress = map[uint64]targetProgress{}
	}
	g.progress[t.number] = progress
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
		number: number, deployment: t.Deployment, program: strings.Clone(t.Program), status: view.Status,
		awaitsWakeUp: state.AwaitsWakeUp(t, wakeUps), participants: slices.Clone(t.Participants),
		awaitsAnswer: view.Status == stateview.Ending, operationCount: t.OperationCount, logTime: state.GetTime(),
	}
	for _, owner := range state.ListMessageOwners(t) {
		stream := state.GetStream(int(owner))
		target.owners = append(target.owners, messageOwner{owner, stream.PendingBarrierTime, stream.PassedBarrierTime})
		target.participants = append(target.participants, owner)
	}
	for _, operation := range t.Pending {
		switch operation.Kind {
		case programpb.OperationKind_OPERATION_KIND_FETCH:
			target.fetches = append(target.fetches, stateview.FetchKey{Transaction: number, Operation: operation.Id})
		case programpb.OperationKind_OPERATION_KIND_RESERVE, programpb.OperationKind_OPERATION_KIND_READ:
			target.awaitsAnswer = target.awaitsAnswer || slices.ContainsFunc(operation.Groups, isRemote)
		}
	}
	target.hasReceivedMessage = len(target.fetches) > 0 && t.HasReceivedMessage()
	return target
}

// isStopped reports whether t cannot be cancelled, or makes no progress because of its own code.
func (g *cancellationGate) isStopped(t *cancellationTarget) bool {
	return t.number == 0 || t.status == stateview.Held || g.state.GetDeployment(t.deployment).IsPaused ||
		g.steps.isStalled(t.number, t.deployment, t.program)
}

// hasQueuedWork reports whether t waits for this group.
func (g *cancellationGate) hasQueuedWork(t *cancellationTarget) bool {
	return t.status == stateview.Runnable || t.status == stateview.Undecided || t.awaitsWakeUp ||
		slices.ContainsFunc(t.participants, g.chunks.hasQueuedChunk) || slices.ContainsFunc(t.fetches, g.isFetchQueued)
}

// isFetchQueued is false for a fetch that waits for its endpoint: from its first attempt on, or while all slots are used.
func (g *cancellationGate) isFetchQueued(key stateview.FetchKey) bool {
	job := g.fetches.jobs.Get(key.GetHash(), key)
	if job == nil {
		return true // The resumer has not loaded it.
	}
	return job.retry == nil && job.attempt == nil &&
		job.queue.usedSlotCount < g.fetches.getEndpoint(job.queue.name).MaxConcurrency
}

// hasRequestInFlight reports whether t waits for another group, or for a fetch that follows a message and has not
// failed. Any other fetch is interrupted, so that a cancellation stops a series of payments at once.
func (g *cancellationGate) hasRequestInFlight(t *cancellationTarget) bool {
	return t.awaitsAnswer || t.hasReceivedMessage && slices.ContainsFunc(t.fetches, func(key stateview.FetchKey) bool {
		job := g.fetches.jobs.Get(key.GetHash(), key)
		return job != nil && job.retry == nil
	})
}

// awaitBarriers reports whether an owner has yet to answer a barrier from after barrierTime, and proposes those that
// are missing. An owner that has left a barrier unanswered for maxRequestWait delays no cancellation.
func (g *cancellationGate) awaitBarriers(t *cancellationTarget, barrierTime int64) (isWaiting bool) {
	for _, owner := range t.owners {
		switch {
		case owner.passedBarrierTime > barrierTime, g.term.getFormatVersion() < formatversion.Version4:
		case owner.pendingBarrierTime == 0:
			g.proposeBarrier(owner.group)
			isWaiting = true
		case g.getTime()-owner.pendingBarrierTime < maxRequestWait.Microseconds():
			isWaiting = true
		}
	}
	return isWaiting
}

func (g *cancellationGate) proposeBarrier(group uint32) {
	if slices.Contains(g.barrierGroups, group) {
		return
	}
	g.barrierGroups = append(g.barrierGroups, group)
	entry := g.proposals.reserveEntryWithCallback(0, func(bool) {
		g.barrierGroups = slices.DeleteFunc(g.barrierGroups, func(other uint32) bool { return other == group })
	})
	entry.BarrierGroups = append(entry.BarrierGroups, group)
}
