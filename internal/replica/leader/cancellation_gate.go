package leader

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// maxCancellationDelay bounds the time for which a cancellation delays the answer to its batch.
	maxCancellationDelay = 500 * time.Millisecond
	// cancellationChecksPerTick is the number of delayed cancellations that one tick checks again.
	cancellationChecksPerTick = 1024
	// maxStepsBeforeCancellation bounds the steps that a cancellation waits for. A transaction that loops over
	// operations with immediate answers has queued work at every check.
	maxStepsBeforeCancellation = 16
	// maxRequestWait bounds the time for which a delayed cancellation waits for endpoints and other groups.
	maxRequestWait = 2 * time.Second
	// progressRetention is the minimum time for which a targetProgress is kept for a retry of its cancellation.
	progressRetention = time.Minute
)

type cancellationGateConfig struct {
	group   int
	getNow  func() time.Duration
	state   *stateview.Summary
	link    stateLink
	steps   *stepScheduler
	fetches *fetchScheduler
	chunks  *chunkPacer
}

// cancellationGate delays a cancellation while its transaction waits for this group: for a wake-up, a step, the first
// attempt of a fetch, a decision or a queued chunk. Otherwise a backlog would let the cancellation overtake a message
// that was acknowledged before it. A transaction whose own code is slow or paused is cancelled at once.
type cancellationGate struct {
	cancellationGateConfig
	// unchecked waits for the end of its request or a tick, and delayed for a tick.
	unchecked, delayed []*gatedCancellation
	// progress is keyed by transaction number. It replaces previousProgress at rotationTime.
	progress, previousProgress map[uint64]targetProgress
	rotationTime               time.Duration
}

// targetProgress is what all attempts to cancel one transaction have observed.
type targetProgress struct {
	isDelayed bool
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
}

// addCancellation calls done once the cancellation of id may be proposed, or with false after maxCancellationDelay.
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
			switch {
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
	if !g.hasQueuedWork(t, progress.isDelayed) {
		return true
	}
	awaitsRequest := !g.hasQueuedWork(t, false)
	if awaitsRequest && progress.awaitsRequest {
		progress.requestWait += now - progress.checkTime
	}
	if progress.operationCount != t.operationCount {
		progress.stepCount++
	}
	progress.isDelayed, progress.awaitsRequest = true, awaitsRequest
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
		return target
	}
	view, _ := copier.GetReader().FindTransaction(number)
	isRemote := func(other uint32) bool { return int(other) != group }
	target = cancellationTarget{
		number: number, deployment: t.Deployment, program: strings.Clone(t.Program), status: view.Status,
		awaitsWakeUp: state.AwaitsWakeUp(t, wakeUps), participants: slices.Clone(t.Participants),
		awaitsAnswer: view.Status == stateview.Ending, operationCount: t.OperationCount,
	}
	for _, operation := range t.Pending {
		switch operation.Kind {
		case programpb.OperationKind_OPERATION_KIND_FETCH:
			target.fetches = append(target.fetches, stateview.FetchKey{Transaction: number, Operation: operation.Id})
		case programpb.OperationKind_OPERATION_KIND_RESERVE, programpb.OperationKind_OPERATION_KIND_READ:
			target.awaitsAnswer = target.awaitsAnswer || slices.ContainsFunc(operation.Groups, isRemote)
		}
	}
	return target
}

// hasQueuedWork reports whether t waits for this group. A cancellation with isDelayed has let t proceed, so it also
// waits for the requests that t has in flight.
func (g *cancellationGate) hasQueuedWork(t *cancellationTarget, isDelayed bool) bool {
	switch {
	case t.number == 0, t.status == stateview.Held, g.state.GetDeployment(t.deployment).IsPaused,
		g.steps.isStalled(t.number, t.deployment, t.program):
		return false
	case t.status == stateview.Runnable, t.status == stateview.Undecided, t.awaitsWakeUp, isDelayed && t.awaitsAnswer:
		return true
	}
	return slices.ContainsFunc(t.participants, g.chunks.hasQueuedChunk) ||
		slices.ContainsFunc(t.fetches, func(key stateview.FetchKey) bool { return g.isFetchQueued(key, isDelayed) })
}

// isFetchQueued is false for a fetch that waits for its endpoint: after a failed attempt, or while all slots are used.
func (g *cancellationGate) isFetchQueued(key stateview.FetchKey, isDelayed bool) bool {
	job := g.fetches.jobs.Get(key.GetHash(), key)
	switch {
	case job == nil:
		return true // The resumer has not loaded it.
	case job.retry != nil:
		return false
	}
	endpoint := g.fetches.getEndpoint(job.queue.name)
	return isDelayed || job.attempt == nil && job.queue.usedSlotCount < endpoint.MaxConcurrency
}
