package leader

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// admission decides which writes enter the log. Apply does not read the history, so admission alone keeps
// an ID from executing twice. That holds because every earlier entry was applied before this Leader began,
// and an ID is always in one of three places: in starts or messages from its admission until its entry is
// applied, then in the open transactions, and then in the history.
type admission struct {
	*Leader
	starts   map[string]*write
	messages map[messageDigest]*write
	// requests holds the unanswered requests by their number.
	requests    map[uint64]*Request
	lastRequest uint64
	// writeCount and byteCount cover the unfinished writes.
	writeCount, byteCount int
	// These wait for the next batch of history look-ups.
	transactionLookups, messageLookups []*write
}

func (a *admission) attachLeader(l *Leader) {
	a.Leader = l
	a.starts, a.messages, a.requests = map[string]*write{}, map[messageDigest]*write{}, map[uint64]*Request{}
	for _, sequence := range l.State.ListStartChecks() {
		a.admitStartCheck(sequence)
	}
}

// Submit performs the validated writes of a request for this group, and calls done once each has a result.
func (l *Leader) Submit(r *Request, done func([]request.WriteResult)) {
	a := &l.admission
	a.lastRequest++
	r.number, r.done = a.lastRequest, done
	a.requests[r.number] = r
	load := l.measureLoad()
	for i := range r.writes {
		if i%engine.PrefetchBatchSize == 0 {
			a.prefetchWrites(r.writes[i:min(len(r.writes), i+engine.PrefetchBatchSize)])
		}
		w := &r.writes[i]
		if version := l.State.GetFormatVersion(); version < formatversion.Latest {
			w.encodePayload(version)
		}
		w.refusal = load.checkWrite(w)
		a.addWrite(w)
	}
	a.releaseRequest(r)
}

func (a *admission) prefetchWrites(writes []write) {
	starts := make([]*enginepb.Start, 0, engine.PrefetchBatchSize)
	messages := make([]*enginepb.Message, 0, engine.PrefetchBatchSize)
	for i := range writes {
		if w := &writes[i]; w.start != nil {
			starts = append(starts, w.start)
		} else if w.message != nil {
			messages = append(messages, w.message)
		}
	}
	a.State.PrefetchStarts(starts)
	a.State.PrefetchMatches(messages)
}

func (a *admission) addWrite(w *write) {
	a.writeCount++
	w.byteCount = w.countBytes()
	a.byteCount += w.byteCount
	if w.refusal != nil {
		a.finishWrite(w)
	} else {
		a.admitWrite(w)
	}
}

func (a *admission) admitWrite(w *write) {
	switch {
	case w.start != nil:
		a.admitStart(w)
	case w.message != nil:
		a.admitMessage(w)
	case a.starts[w.cancelledID] != nil:
		a.starts[w.cancelledID].addSuccessor(w)
	default:
		w.proposal = a.proposer.reserveBytes(len(w.cancelledID))
		w.proposal.entry.Cancellations = append(w.proposal.entry.Cancellations, w.cancelledID)
		w.proposal.cancellations = append(w.proposal.cancellations, w)
	}
}

// admitStart runs the history look-up and the first step concurrently. The step validates the input.
func (a *admission) admitStart(w *write) {
	start := w.start
	if earlier := a.starts[start.Id]; earlier != nil {
		earlier.addSuccessor(w)
		return
	}
	a.starts[start.Id], w.ownsID = w, true
	w.checkCount = 1
	if known := cmp.Or(w.original, a.findOpenOriginal(start.Id)); known != nil {
		a.State.IncludeInFullAudit(start.Id)
		w.needsAudit = a.outputs.isEnabled
		a.compareWithOriginal(w, known)
		return
	}
	a.transactionLookups = append(a.transactionLookups, w)
	if !engine.HasReservation(start) {
		a.checkReservation(w)
		start.Deployment = a.State.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)
	}
	if w.refusal == nil {
		a.executeFirstStep(w)
	}
}

func (a *admission) executeFirstStep(w *write) {
	start := w.start
	if start.Deployment == 0 {
		w.rejectArgument("program: no active deployment has a program named %q", start.Program)
		return
	}
	if w.request != nil && a.State.IsPaused(start.Deployment) {
		w.rejection = cmp.Or(a.backups.checkNotPaused(), a.newPausedError(start))
		return
	}
	w.checkCount++
	task := &programpb.Task{TransactionId: start.Id, Name: start.Program, Input: start.Input}
	a.Tasks.Add(start.Deployment, task, func(result *programpb.TaskResult) {
		if result.Rejection != "" {
			w.rejectArgument("%s", result.Rejection)
		}
		fillStep(start.Step, result)
		if w.request != nil && w.refusal == nil {
			w.refusal = a.congestion.checkStart(start.Step)
		}
		a.completeCheck(w)
	})
}

// admitMessage checks the payload against the declared type, so that no receiver gets a malformed one.
func (a *admission) admitMessage(w *write) {
	if earlier := a.messages[w.digest]; earlier != nil {
		earlier.addSuccessor(w)
		return
	}
	a.messages[w.digest], w.ownsID = w, true
	w.checkCount = 1
	if w.original != nil {
		a.compareWithOriginal(w, w.original)
		return
	}
	a.messageLookups = append(a.messageLookups, w)
	deployment := a.State.FindRoute(w.getValidationKind(), w.source.Name)
	if deployment == 0 {
		w.rejectArgument("name: no active deployment declares a %s named %q", w.getObjectKind(), w.source.Name)
		return
	}
	w.checkCount++
	content := w.message.Content
	a.Tasks.Add(deployment, &programpb.Task{Kind: w.getValidationKind(), Name: w.source.Name, Input: content.Payload}, func(result *programpb.TaskResult) {
		if result.Rejection != "" {
			w.rejectArgument("%s", result.Rejection)
		} else if result.FailureCode != "" {
			w.rejectArgument("payload: decoding it failed with %s: %s", result.FailureCode, result.FailureMessage)
		}
		a.completeCheck(w)
	})
	if t, record := a.State.PredictMatch(content); t != nil {
		w.prediction = a.steps.predictStep(t, record, false)
		if t.Deployment != deployment {
			a.validateForReceiver(w, t)
		}
	}
}

func (a *admission) completeCheck(w *write) {
	w.checkCount--
	switch {
	case w.checkCount < 0 || w.isFinished:
		panic(fmt.Sprintf("leader: %v completes a check that it did not wait for", w))
	case w.checkCount > 0:
	case w.conflict != nil && w.needsAudit:
		// A damaged input must not turn a retry into a conflict, which is final.
		w.needsAudit, w.checkCount = false, 1
		a.runAfterFullAudit(func() { a.completeCheck(w) })
	case w.checkSequence != 0 && w.refusal == nil:
		a.proposeStartCheck(w)
	case w.isDuplicate || w.refusal != nil:
		a.finishWrite(w)
	case w.start != nil:
		if w.rejection != nil && w.request != nil {
			a.finishWrite(w)
			return
		}
		if w.rejection != nil {
			// The parent has committed without a check, before format version 3. The outcome reports the rejection.
			w.start.Step = &enginepb.Step{Failure: &enginepb.Failure{Code: abortcode.InvalidArgument, Message: w.rejection.Message}}
		}
		w.proposal = a.proposer.reserveBytes(w.byteCount + len(w.start.Step.Progress))
		w.proposal.entry.Starts = append(w.proposal.entry.Starts, w.start)
		w.proposal.starts = append(w.proposal.starts, w)
	case w.message != nil && w.rejection == nil:
		if a.FormatVersion >= formatversion.StartReservations {
			w.message.ContentDigest = w.contentDigest
		}
		w.proposal = a.proposer.reserveBytes(w.byteCount)
		w.proposal.entry.Messages = append(w.proposal.entry.Messages, w.message)
		w.proposal.messages = append(w.proposal.messages, w)
		a.steps.confirmRun(w.prediction)
	case w.rejection != nil:
		a.finishWrite(w)
	default:
		w.rejection = request.NewError(request.NotFound, "id: no transaction has the ID %q", w.cancelledID)
		a.finishWrite(w)
	}
}

func (a *admission) handleApplied(applied *proposal, result *engine.Result) {
	if len(result.Cancellations) != len(applied.cancellations) {
		panic(fmt.Sprintf("leader: an entry with %d cancellations has %d results",
			len(applied.cancellations), len(result.Cancellations)))
	}
	for _, w := range applied.starts {
		a.finishWrite(w)
	}
	for _, w := range applied.messages {
		a.finishWrite(w)
	}
	for i, w := range applied.cancellations {
		a.finishCancellation(w, result.Cancellations[i])
	}
	for _, sequence := range result.ScheduledStarts {
		a.admitScheduledStart(sequence)
	}
	for _, sequence := range result.StartChecks {
		a.admitStartCheck(sequence)
	}
}

func (a *admission) finishCancellation(w *write, status engine.CancelStatus) {
	w.proposal = nil
	switch status {
	case engine.CancelDisabled:
		w.rejection = request.NewError(request.FailedPrecondition,
			"the program of transaction %q has disabled cancellation", w.cancelledID)
	case engine.CancelNotOpen:
		// An aborted transaction stays open until its participants have released.
		_, w.isDuplicate = a.State.FindTransactionNumber(w.cancelledID)
		if !w.isDuplicate {
			w.checkCount = 1
			a.transactionLookups = append(a.transactionLookups, w)
			return
		}
	case engine.CancelAccepted:
	}
	a.finishWrite(w)
}

// finishWrite answers a write, and admits the writes with the same ID that waited for it.
func (a *admission) finishWrite(w *write) {
	a.writeCount--
	a.byteCount -= w.byteCount
	if w.isFinished || a.writeCount < 0 || a.byteCount < 0 || (a.writeCount == 0 && a.byteCount != 0) {
		panic(fmt.Sprintf("leader: finishing %v leaves %d writes with %d bytes", w, a.writeCount, a.byteCount))
	}
	w.isFinished = true
	if w.ownsID && w.start != nil {
		releaseID(a.starts, w.start.Id, w)
	} else if w.ownsID {
		releaseID(a.messages, w.digest, w)
	}
	if w.proposal == nil {
		a.steps.discardRun(w.prediction)
	}
	switch {
	case w.request != nil:
		w.setResult()
		a.releaseRequest(w.request)
	case w.checkSequence != 0:
		a.finishStartCheck(w)
	default:
		a.finishScheduledStart(w)
	}
	if len(w.successors) > 0 {
		a.admitSuccessors(w)
	}
}

func releaseID[ID comparable](owners map[ID]*write, id ID, w *write) {
	if owners[id] != w {
		panic(fmt.Sprintf("leader: %v releases an ID that belongs to %v", w, owners[id]))
	}
	delete(owners, id)
	w.ownsID = false
}

// admitSuccessors admits the writes that waited for w, until one owns the ID. The others then wait for that one.
func (a *admission) admitSuccessors(w *write) {
	known := w.original
	if w.proposal != nil && w.checkSequence == 0 {
		known = w.newOriginal()
	}
	for i, successor := range w.successors {
		successor.original = known
		a.admitWrite(successor)
		if successor.ownsID {
			successor.successors = w.successors[i+1:]
			return
		}
	}
}

func (a *admission) releaseRequest(r *Request) {
	r.unfinishedCount--
	if r.unfinishedCount == 0 {
		delete(a.requests, r.number)
		r.done(r.results)
	}
}

func (a *admission) close() {
	refused := request.NewError(request.NotLeader, "node %v no longer leads its group", a.Self)
	unknown := request.NewError(request.OutcomeUnknown,
		"group %d lost its leader before the write was committed; retry with the same ID", a.Self.Group)
	for _, number := range slices.Sorted(maps.Keys(a.requests)) {
		r := a.requests[number]
		for i := range r.writes {
			if w := &r.writes[i]; !w.isFinished && w.proposal != nil {
				w.result.Error = unknown
			} else if !w.isFinished {
				w.result.Error = refused
			}
		}
		r.done(r.results)
	}
}
