package admission

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// A start that a program requests passes admission twice: as a check before its parent can commit, and as a
// scheduled start afterwards. Both own the ID until their entry is applied, so they are ordered with every other
// write of that ID. In between, the state's reservation keeps it.

// childRetryInterval is the time after which a refused child start is admitted again.
const childRetryInterval = time.Second

// childQueue holds the sequences of starts whose inputs are still in the state.
type childQueue struct {
	sequences fifo.Queue[uint64]
	flow      *scheduler.Flow
	// granted waits for loadChildStarts.
	granted []uint64
}

func (q *childQueue) addSequences(sequences []uint64) {
	for _, sequence := range sequences {
		q.sequences.Push(sequence)
		q.flow.AddItem()
	}
}

// AddChildStarts queues the unchecked and the scheduled starts with the given sequences.
func (a *Controller) AddChildStarts(checkSequences, scheduledSequences []uint64) {
	a.startChecks.addSequences(checkSequences)
	a.scheduledStarts.addSequences(scheduledSequences)
}

// CountStartChecks returns the number of unchecked starts that wait only for the scheduler. Those that wait for memory do
// not count: it may belong to starts whose large steps wait for this result to fall.
func (a *Controller) CountStartChecks() int {
	if a.countFreeChildStarts() == 0 {
		return 0
	}
	return a.startChecks.sequences.Len()
}

// countFreeChildStarts leaves half of maxUnfinishedBytes to clients, even if every input has the largest size.
func (a *Controller) countFreeChildStarts() int {
	return max(0, (maxUnfinishedBytes/2-a.childByteCount)/limits.MaxPayloadBytes)
}

func (a *Controller) grantChildStarts(queue *childQueue, limit int) int {
	count := max(0, min(limit, a.countFreeChildStarts()-a.loadingChildCount))
	for range count {
		queue.granted = append(queue.granted, queue.sequences.Pop())
	}
	a.loadingChildCount += count
	return count
}

func (a *Controller) loadChildStarts() {
	checkSequences, scheduledSequences := a.startChecks.granted, a.scheduledStarts.granted
	if len(checkSequences)+len(scheduledSequences) == 0 {
		return
	}
	a.startChecks.granted, a.scheduledStarts.granted = nil, nil
	term.QueryState(a.Link, func(copier *stateview.Copier) (writes []*write) {
		state := copier.GetState()
		for _, sequence := range scheduledSequences {
			if start := state.GetScheduledStart(sequence); start != nil { // It may have moved.
				writes = append(writes, &write{start: start, scheduledSequence: sequence})
			}
		}
		for _, sequence := range checkSequences {
			if start := state.GetUncheckedStart(sequence); start != nil {
				writes = append(writes, &write{start: start, checkSequence: sequence})
			}
		}
		return writes
	}, func(writes []*write) {
		a.Outputs.RunIfConfirmed(func() {
			a.loadingChildCount -= len(checkSequences) + len(scheduledSequences)
			for _, w := range writes {
				w.start.Step = &enginepb.Step{}
				w.setIDHash()
				a.addWrite(w)
			}
		})
	})
}

// checkReservation handles a start whose ID another transaction may have reserved. An identical check shares the
// reservation. A different one conflicts instead of waiting, because two parents could wait for each other. Any other
// start is retried, because its answer depends on the parent's outcome.
func (a *Controller) checkReservation(w *write, reservation *originalWrite) {
	switch {
	case reservation == nil || w.hasReservation:
	case w.checkSequence != 0:
		a.compareStart(w, reservation)
	default:
		w.refusal = NewReservedIDError(w.start.Id)
	}
}

// NewReservedIDError refuses a request whose answer depends on the outcome of the transaction that has reserved id.
func NewReservedIDError(id string) *request.Error {
	// Unlike UNAVAILABLE, this code does not make a client look for another leader.
	return request.NewError(request.Overloaded,
		"id: %q is reserved by a transaction that is committing; retry with the same ID", id)
}

// validateChildInput adds a check that does not run the program, because the parent's prepares block reads meanwhile.
// An earlier SDK rejects that kind of task, so the first step confirms each rejection.
func (a *Controller) validateChildInput(w *write) {
	start := w.start
	task := &programpb.Task{
		Kind: programpb.TaskKind_TASK_KIND_VALIDATE_INPUT, TransactionId: start.Id, Name: start.Program, Input: start.Input,
	}
	w.checkCount++
	a.runTask(w, start.Deployment, task, func(result *programpb.TaskResult) {
		if result.Rejection != "" {
			a.executeFirstStep(w)
		}
		a.completeCheck(w)
	})
}

// proposeStartCheck aborts a parent for its child's input unless a fallback accepts it. The parent's prepares
// block reads, so the check waits for no operator, but only for a copy of the fallback.
func (a *Controller) proposeStartCheck(w *write) {
	if w.rejection == nil || w.isDuplicate || w.conflict != nil {
		a.queueStartCheck(w)
		return
	}
	sequence, index := w.checkSequence, w.triedFallbackCount
	type fallback struct {
		exists, isBeingCopied bool
		// deployment is zero if it has been removed.
		deployment uint32
	}
	term.QueryState(a.Link, func(copier *stateview.Copier) fallback {
		digests, home := copier.GetState().ListFallbacks(sequence)
		if index >= len(digests) {
			return fallback{}
		}
		return fallback{true, !a.Link.EnsureDeployment(digests[index], home), copier.GetState().FindDeployment(digests[index])}
	}, func(next fallback) {
		w.triedFallbackCount++
		switch {
		case !next.exists:
			a.queueStartCheck(w)
		case next.isBeingCopied:
			w.refusal = request.NewError(request.Unavailable, "the parent's deployment is being copied")
			a.finishWrite(w)
		case next.deployment == 0, next.deployment == w.start.Deployment:
			a.proposeStartCheck(w)
		default:
			w.rejection, w.start.Deployment, w.start.Step = nil, next.deployment, &enginepb.Step{}
			a.validateChildInput(w)
		}
	})
}

func (a *Controller) queueStartCheck(w *write) {
	check := &enginepb.StartCheck{Sequence: w.checkSequence}
	switch {
	case w.conflict != nil, w.rejection != nil && !w.isDuplicate:
		check = deduplication.NewFailedCheck(w.checkSequence, w.start.Id, cmp.Or(w.conflict, w.rejection))
	case !w.isDuplicate:
		check.Deployment = w.start.Deployment
	}
	entry := a.Proposals.ReserveEntryWithCallback(check.SizeVT(), func(isApplied bool) {
		if isApplied {
			a.finishWrite(w)
		}
	})
	entry.StartChecks, w.isProposed = append(entry.StartChecks, check), true
}

func (a *Controller) finishStartCheck(w *write) {
	if !w.isProposed {
		a.Term.ScheduleCallback(childRetryInterval, func() { a.AddChildStarts([]uint64{w.checkSequence}, nil) })
	}
}

func (a *Controller) finishScheduledStart(w *write) {
	if w.refusal != nil {
		a.Term.ScheduleCallback(childRetryInterval, func() { a.AddChildStarts(nil, []uint64{w.scheduledSequence}) })
		return
	}
	entry := a.Proposals.ReserveEntry(0)
	entry.ResolvedScheduledStarts = append(entry.ResolvedScheduledStarts, w.scheduledSequence)
}
