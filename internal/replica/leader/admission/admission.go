package admission

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/flatmap"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/leader/steps"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
	"github.com/gendry-freight/reprise/internal/replica/validator"
)

// HistoryReader answers the look-ups of admission, on the state stage. *history.Store implements it.
type HistoryReader interface {
	Lookup(transactionIDs []string, messageDigests []messageDigest, now int64,
		done func(transactionExists []bool, receipts []history.Receipt, err error))
	FindOutcomes(ids []string, includeAudit bool, done func([]history.Entry, error))
}

// stepPredictor executes a step before the command that enables it is committed. *steps.Runner implements it.
type stepPredictor interface {
	PredictStep(t *stateview.Transaction, isConfirmed bool) *steps.Run
	ConfirmRun(*steps.Run)
	DiscardRun(*steps.Run)
	DeferIfLarge(source steps.Source, step *enginepb.Step, propose func()) bool
	HasLargeBacklog(source steps.Source) bool
	HasSlowBacklog(deployment uint32, program string) bool
	GetExpectedWait(deployment uint32, program string) time.Duration
}

// Config holds the dependencies of a Controller.
type Config struct {
	Self      platform.NodeID
	Term      *term.Term
	Loop      platform.Loop
	State     *stateview.Summary
	Link      term.StateLink
	History   HistoryReader
	Tasks     *taskqueue.Queue
	Outputs   *attestation.OutputGate
	Proposals *proposals.Queue
	Steps     stepPredictor
	Lookahead *steps.Lookahead
	// RequestIntents is intents.Requester.RequestForStep.
	RequestIntents func(entry *enginepb.Entry, remoteReservations []byte, step *enginepb.Step)

	Scheduler *scheduler.Scheduler
	// MaxBacklog is the length at which a queue refuses writes.
	MaxBacklog int
	// Refusals gets the present refusals, for other goroutines.
	Refusals *atomic.Pointer[Refusals]
	// GetTime returns the group's time, and PredictBacklogAllowance is as in steps.Config.
	GetTime                 func() int64
	PredictBacklogAllowance func() int
	MeasureLoad             func(Backlog) OverloadStatus
	// CheckCongestion returns the refusal of a start with the given first step, or nil.
	CheckCongestion func(firstStep *enginepb.Step) *request.Error
	Gate            steps.Gate
}

// Controller holds the unfinished writes of a term.
type Controller struct {
	Config
	starts   flatmap.Map[string, write]
	messages flatmap.Map[messageDigest, write]
	// requests holds the unanswered requests by their number.
	requests    map[uint64]*Request
	lastRequest uint64
	// lastPublication is the last sequence that was predicted for a publication.
	lastPublication uint64
	// WriteCount and byteCount cover the unfinished writes, and childByteCount the starts of programs among them.
	writeCount, byteCount, childByteCount int
	// borrowerByteCount covers the large messages with a sizeRefusal.
	borrowerByteCount int
	// activeCount covers the writes with isActive.
	activeCount int
	queues      map[queueKey]*writeQueue
	// queueList has the values of queues.
	queueList []*writeQueue
	// refusalCounts covers the whole term.
	refusalCounts [scheduler.ClassCount]uint64
	// startChecks and scheduledStarts wait for the scheduler. loadingChildCount counts those that a query is copying.
	startChecks, scheduledStarts childQueue
	loadingChildCount            int
	aborts                       abortWaiters
	shards                       shardTracker
	comparisons                  comparisons
	// transactionLookups and messageLookups wait for the next call of FlushLookups.
	transactionLookups, messageLookups []*write
	// batches has one element for each unapplied entry with writes, in the order of the log. lastBatch is the newest.
	batches   fifo.Queue[*proposedWrites]
	lastBatch *proposedWrites
	newSteps  allocator.Values[enginepb.Step]
}

// proposedWrites holds the writes of one entry. Each list is parallel to the entry's field of the same name.
type proposedWrites struct {
	entry                                         *enginepb.Entry
	starts, messages, cancellations, terminations []*write
}

// New returns a Controller without writes.
func New(config Config) *Controller {
	a := &Controller{Config: config, requests: map[uint64]*Request{}, queues: map[queueKey]*writeQueue{}}
	a.shards.previous = *a.State
	for _, queue := range []*childQueue{&a.startChecks, &a.scheduledStarts} {
		queue.flow = a.Scheduler.NewFlow(scheduler.ClassBacklog, func(limit int) int { return a.grantChildStarts(queue, limit) })
	}
	return a
}

// GetBacklog counts the unfinished writes.
func (a *Controller) GetBacklog() Backlog {
	return Backlog{WriteCount: a.writeCount - a.aborts.count, byteCount: a.byteCount, startCount: a.starts.Len(), borrowerBytes: a.borrowerByteCount}
}

// Stage 1: ownership and load check.

// AdmitRequest calls done once each write of r has a result. The caller awaits its confirmation.
func (a *Controller) AdmitRequest(r *Request, done func([]request.WriteResult)) {
	a.lastRequest++
	r.number, r.done, r.arrivalTime = a.lastRequest, done, a.Loop.Now()
	a.requests[r.number] = r
	refusals := a.updateRefusals()
	for i := range r.writes {
		w := &r.writes[i]
		if refusals.limits.isOutdated(a.GetBacklog()) {
			refusals = a.updateRefusals()
		}
		w.refusal, w.overload = refusals.checkWrite(w.source), &refusals.limits
		if w.message != nil && w.overload.largeMessage != nil {
			w.sizeRefusal = w.overload.getSizeRefusal(getContentBytes(w.source))
		}
		a.addWrite(w)
	}
	a.completeRequestPart(r)
}

// addWrite counts w as unfinished until finishWrite.
func (a *Controller) addWrite(w *write) {
	if w.message != nil {
		w.byteCount = w.message.SizeVT()
	} else {
		w.byteCount = len(w.cancelledID) + len(w.start.GetId()) + len(w.start.GetInput()) + len(w.start.GetAnnotations())
	}
	a.writeCount++
	a.addBytes(w, w.byteCount)
	a.refuseIfMoved(w)
	if w.refusal != nil {
		a.finishWrite(w)
	} else {
		a.admitWrite(w)
	}
}

func (a *Controller) addBytes(w *write, byteCount int) {
	a.byteCount += byteCount
	if w.request == nil {
		a.childByteCount += byteCount
	} else if w.sizeRefusal != nil && w.byteCount > maxSmallBytes {
		a.borrowerByteCount += byteCount
	}
}

// Stage 2: deduplication against the writes in flight.

func (a *Controller) admitWrite(w *write) {
	switch {
	case w.message != nil:
		a.admitMessage(w)
	case w.start != nil:
		a.admitStart(w)
	default:
		a.admitCancellation(w)
	}
}

// admitMessage lets w wait for an earlier write with the same ID, or makes it the ID's owner and queues it.
func (a *Controller) admitMessage(w *write) {
	if earlier := a.messages.Get(w.idHash, w.digest); earlier != nil {
		earlier.successors = append(earlier.successors, w)
		return
	}
	a.messages.Put(w.idHash, w.digest, w)
	w.ownsID = true
	w.checkCount = 1
	if w.original != nil {
		a.handleDuplicateMessage(w, w.original)
		return
	}
	a.queueWrite(w)
}

// beginMessage is called when w gets its slot.
func (a *Controller) beginMessage(w *write) {
	if w.source.Kind == request.Publication {
		// A sequence that follows the time is above those of earlier leaders, and leaves gaps for the publications of
		// programs.
		a.lastPublication = max(a.lastPublication+1, uint64(a.GetTime()))
		w.message.PublicationSequence = a.lastPublication
	}
	a.messageLookups = append(a.messageLookups, w)
}

// handleDuplicateMessage compares w with the message that has taken its ID, and completes one check of w.
func (a *Controller) handleDuplicateMessage(w *write, original *originalWrite) {
	w.isDuplicate, w.original = true, original
	a.compareMessage(w, original.contentDigest)
	a.completeCheck(w)
}

// Stage 4: validation.

// validateMessage adds a check of the payload against the type that v declares, so that no receiver gets a malformed one.
func (a *Controller) validateMessage(w *write, v validator.Validator) {
	w.checkCount++
	a.runTask(w, v.Deployment, v.NewTask(w.message.Content.Payload), func(result *programpb.TaskResult) {
		w.rejection = v.CheckResult(result, w.rejection)
		a.completeCheck(w)
	})
}

func (w *write) rejectArgument(format string, arguments ...any) {
	w.rejection = request.NewError(request.InvalidArgument, format, arguments...)
}

// Stage 5: prediction.

// predictReceiver executes the next step of a probable receiver of w, so that the step can follow w into the log.
func (a *Controller) predictReceiver(w *write, newest validator.Validator, receiver *stateview.Transaction) {
	if run := a.Steps.PredictStep(receiver, false); run != nil {
		run.Sibling, w.prediction = w.prediction, run
	}
	getDigest := func() []byte { return a.State.GetDeployment(receiver.Deployment).Digest }
	if further, exists := newest.FindForReceiver(receiver.Deployment, getDigest); exists {
		a.validateMessage(w, further)
	}
}

// Stage 6: proposal.

// completeCheck is called for each finished look-up or task of w, and continues after the last.
func (a *Controller) completeCheck(w *write) {
	w.checkCount--
	if w.checkCount == 0 {
		a.refuseIfMoved(w)
	}
	switch {
	case w.checkCount < 0 || w.isFinished:
		panic(fmt.Sprintf("leader: %v completes a check that it did not wait for", w))
	case w.checkCount > 0:
	case w.message != nil:
		a.proposeMessage(w)
	case w.start != nil:
		a.proposeStart(w)
	default:
		a.finishCancellation(w)
	}
}

// proposeMessage finishes a message that must not enter the log, and queues any other.
func (a *Controller) proposeMessage(w *write) {
	if w.hasEndedRecipient {
		w.refusal, w.rejection = nil, deduplication.NewEndedRecipientError(w.source.Recipient)
	}
	if w.isDuplicate || w.refusal != nil || w.rejection != nil {
		a.finishWrite(w)
		return
	}
	batch := a.reserveCommand(w, w.byteCount)
	batch.entry.Messages, batch.messages = append(batch.entry.Messages, w.message), append(batch.messages, w)
	a.Proposals.AddRowBytes(w.receiverBytes)
	// Apply would void the predicted step if it preceded the message in the log.
	a.Steps.ConfirmRun(w.prediction)
}

// reserveCommand returns the batch to which the caller adds w and its command of about byteCount bytes.
func (a *Controller) reserveCommand(w *write, byteCount int) *proposedWrites {
	entry := a.Proposals.ReserveEntry(byteCount)
	if a.lastBatch == nil || a.lastBatch.entry != entry {
		a.lastBatch = &proposedWrites{entry: entry}
		a.batches.Push(a.lastBatch)
	}
	w.isProposed = true
	if w.request != nil {
		a.Proposals.Phases.RecordWrite(entry, w.start, w.message, w.request.arrivalTime)
	}
	return a.lastBatch
}

// Stage 7: acknowledgment.

// HandleApplied finishes the writes of an applied entry.
// proposed is that entry as proposals.Queue.ReserveEntry returned it.
func (a *Controller) HandleApplied(proposed *enginepb.Entry, applied *stateview.AppliedEntry) {
	var batch proposedWrites
	if a.batches.Len() > 0 && a.batches.Peek().entry == proposed {
		batch = *a.batches.Pop()
	}
	if a.batches.Len() == 0 {
		a.lastBatch = nil
	}
	cancellations := slices.Concat(batch.cancellations, batch.terminations)
	if len(applied.Cancellations) != len(cancellations) {
		panic(fmt.Sprintf("leader: an entry with %d cancellations has %d results",
			len(cancellations), len(applied.Cancellations)))
	}
	for _, w := range batch.starts {
		a.finishAppliedWrite(w)
	}
	for _, w := range batch.messages {
		a.finishAppliedWrite(w)
	}
	for i, w := range cancellations {
		a.handleAppliedCancellation(w, applied.Cancellations[i])
	}
	a.queryAborts()
	a.shards.followState(a.State)
	// The entry may have ended a transaction, whose client starts the next one as soon as it has the outcome.
	a.renewRefusals()
}

// finishWrite answers a write, and admits the writes with the same ID that waited for it.
func (a *Controller) finishWrite(w *write) {
	a.writeCount--
	a.addBytes(w, -w.byteCount)
	if w.isFinished || a.writeCount < 0 || a.byteCount < 0 || (a.writeCount == 0 && a.byteCount != 0) {
		panic(fmt.Sprintf("leader: finishing %v leaves %d writes with %d bytes", w, a.writeCount, a.byteCount))
	}
	w.isFinished = true
	a.releaseSlot(w)
	if w.ownsID && w.start != nil {
		freeID(&a.starts, w.start.Id, w)
	} else if w.ownsID {
		freeID(&a.messages, w.digest, w)
	}
	if !w.isProposed {
		a.Steps.DiscardRun(w.prediction)
	}
	switch {
	case w.request != nil:
		w.setResult()
		a.completeRequestPart(w.request)
	case w.checkSequence != 0:
		a.finishStartCheck(w)
	default:
		a.finishScheduledStart(w)
	}
	if len(w.successors) > 0 {
		a.admitSuccessors(w)
	}
	if w.loadsOriginal {
		w.original = nil
		a.comparisons.loadedCount--
	}
}

func freeID[ID comparable](owners *flatmap.Map[ID, write], id ID, w *write) {
	if owner := owners.Delete(w.idHash, id); owner != w {
		panic(fmt.Sprintf("leader: %v frees an ID that belongs to %v", w, owner))
	}
	w.ownsID = false
}

func (w *write) setResult() {
	switch {
	case w.conflict != nil:
		w.result.Error = w.conflict
	case w.isDuplicate:
		w.result.Duplicate, w.result.Expired = true, w.start != nil && w.original.isExpired
	case w.refusal != nil:
		w.result.Error = w.refusal
	default:
		w.result.Error = w.rejection
	}
}

// completeRequestPart decrements r.unfinishedCount, and answers r at zero.
func (a *Controller) completeRequestPart(r *Request) {
	r.unfinishedCount--
	if r.unfinishedCount == 0 {
		delete(a.requests, r.number)
		a.countRefusals(r)
		// The published refusals may count the writes of r, and the client's next write must not be refused for them.
		a.renewRefusals()
		r.done(r.results)
	}
}

// admitSuccessors admits the writes that waited for w, until one owns the ID. The others then wait for that one.
func (a *Controller) admitSuccessors(w *write) {
	original := w.original
	if w.isProposed && w.checkSequence == 0 {
		original = newOriginalStart(w.start.GetProgram(), w.start.GetInput(), w.start.GetStartDigest())
		original.contentDigest = w.contentDigest
	}
	for i, successor := range w.successors {
		// The audit of w has confirmed original, so a further conflict needs no entry of its own.
		successor.original, successor.isAudited = original, w.isAudited && w.isDuplicate
		a.admitWrite(successor)
		if successor.ownsID {
			successor.successors = w.successors[i+1:]
			return
		}
	}
}

// FailRequests answers the unfinished requests at the end of the term.
func (a *Controller) FailRequests() {
	a.Refusals.Store(nil)
	refused := request.NewError(request.NotLeader, "node %v no longer leads its group", a.Self)
	unknown := request.NewError(request.OutcomeUnknown,
		"group %d lost its leader before the write was committed; retry with the same ID", a.Self.Group)
	for _, number := range slices.Sorted(maps.Keys(a.requests)) {
		r := a.requests[number]
		for i := range r.writes {
			if w := &r.writes[i]; !w.isFinished && w.isProposed {
				w.result.Error = unknown
			} else if !w.isFinished {
				w.result.Error = refused
			}
		}
		r.done(r.results)
	}
}
