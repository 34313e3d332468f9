package leader

import (
	"fmt"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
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
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
	"github.com/gendry-freight/reprise/internal/replica/validator"
)

// historyReader answers the look-ups of admission, on the state stage. *history.Store implements it.
type historyReader interface {
	Lookup(transactionIDs []string, messageDigests []messageDigest, now int64,
		done func(transactionExists []bool, receipts []history.Receipt, err error))
	FindOutcomes(ids []string, includeAudit bool, done func([]history.Entry, error))
}

// stepPredictor executes a step before the command that enables it is committed. *stepScheduler implements it.
type stepPredictor interface {
	predictStep(t *stateview.Transaction, isConfirmed bool) *stepRun
	confirmRun(*stepRun)
	discardRun(*stepRun)
	hasSlowBacklog(deployment uint32, program string) bool
}

type admissionConfig struct {
	self      platform.NodeID
	term      *term
	loop      platform.Loop
	state     *stateview.Summary
	link      stateLink
	history   historyReader
	tasks     *taskqueue.Queue
	outputs   *attestation.OutputGate
	proposals *proposalQueue
	steps     stepPredictor
	lookahead *lookahead

	// getTime returns the group's time, and predictWakeBudget is as in stepConfig.
	getTime           func() int64
	predictWakeBudget func() int
	measureLoad       func(writeBacklog) overloadStatus
	// checkCongestion returns the refusal of a start with the given first step, or nil.
	checkCongestion func(firstStep *enginepb.Step) *request.Error
}

// admission decides which writes enter the log, and answers them. This file follows a message through the stages:
//
//  1. Ownership and load check
//  2. Deduplication against the writes in flight
//  3. Look-up in the state and the history; see lookups.go
//  4. Validation by a worker
//  5. Prediction of the receiver's next step
//  6. Proposal
//  7. Acknowledgment
//
// Stages 4 and 5 begin together with the answer from the state, so that a message and its step share a batch of tasks,
// and then an entry. Stage 6 begins when write.checkCount reaches zero. starts.go, child_starts.go and cancellations.go
// have the parts in which the other kinds of writes differ.
//
// Apply does not read the history, so admission alone keeps an ID from executing twice. That holds because every
// earlier entry was applied before this Leader began, and an ID is always in one of three sets: in starts or messages
// from its admission until handleApplied has its entry, then in the open transactions, and then in the history.
// A write asks for the latter two only once it owns the ID, and the state stage answers for both at one log index.
type admission struct {
	admissionConfig
	starts   flatmap.Map[string, write]
	messages flatmap.Map[messageDigest, write]
	// requests holds the unanswered requests by their number.
	requests    map[uint64]*Request
	lastRequest uint64
	// lastPublication is the last sequence that was predicted for a publication.
	lastPublication uint64
	// writeCount and byteCount cover the unfinished writes.
	writeCount, byteCount int
	// childStartCount covers the starts of programs from admitChildStarts until they finish.
	childStartCount int
	aborts          abortWaiters
	// congestedCount is the number of their tasks that wait for a congested program. They refuse no other write.
	congestedCount int
	// transactionLookups and messageLookups wait for the next call of flushLookups.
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

func newAdmission(config admissionConfig) *admission {
	return &admission{admissionConfig: config, requests: map[uint64]*Request{}}
}

func (a *admission) getBacklog() writeBacklog {
	writeCount := max(0, a.writeCount-a.congestedCount-min(a.aborts.count, maxExemptAbortWaiters))
	return writeBacklog{writeCount: writeCount, byteCount: a.byteCount, startCount: a.starts.Len()}
}

// Stage 1: ownership and load check.

// CheckOwnership returns an error unless shardMap assigns the ID or the key of every write to group. The caller of
// Submit checks this first.
func (r *Request) CheckOwnership(shardMap *keyspace.ShardMap, group int) (err error) {
	for i := 0; i < len(r.writes) && err == nil; i++ {
		if w := &r.writes[i]; w.message != nil {
			err = shardMap.CheckOwner(w.message.Content.Address, group)
		} else {
			err = shardMap.CheckHome(w.getTransactionID(), group)
		}
	}
	return err
}

func (a *admission) admitRequest(r *Request, done func([]request.WriteResult)) {
	a.lastRequest++
	r.number, r.done = a.lastRequest, done
	a.requests[r.number] = r
	overload := a.measureLoad(a.getBacklog())
	for i := range r.writes {
		w := &r.writes[i]
		w.checkLoad(&overload)
		a.addWrite(w)
	}
	a.completeRequestPart(r)
}

func (w *write) checkLoad(overload *overloadStatus) {
	switch {
	case w.start != nil:
		w.refusal = overload.start
	default:
		w.refusal, w.overload = overload.resumption, overload
	}
}

// addWrite counts w as unfinished until finishWrite.
func (a *admission) addWrite(w *write) {
	if w.message != nil {
		w.byteCount = w.message.SizeVT()
	} else {
		w.byteCount = len(w.cancelledID) + len(w.start.GetId()) + len(w.start.GetInput())
	}
	a.writeCount++
	a.byteCount += w.byteCount
	if w.refusal != nil {
		a.finishWrite(w)
	} else {
		a.admitWrite(w)
	}
}

// Stage 2: deduplication against the writes in flight.

func (a *admission) admitWrite(w *write) {
	switch {
	case w.message != nil:
		a.admitMessage(w)
	case w.start != nil:
		a.admitStart(w)
	default:
		a.admitCancellation(w)
	}
}

// admitMessage lets w wait for an earlier write with the same ID, or makes it the ID's owner and begins its checks.
func (a *admission) admitMessage(w *write) {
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
	if w.source.Kind == request.Publication {
		// A sequence that follows the time is above those of earlier leaders, and leaves gaps for the publications of
		// programs.
		a.lastPublication = max(a.lastPublication+1, uint64(a.getTime()))
		w.message.PublicationSequence = a.lastPublication
	}
	a.pinPayload(w)
	a.messageLookups = append(a.messageLookups, w)
}

// handleDuplicateMessage compares w with the message that has taken its ID, and completes one check of w.
func (a *admission) handleDuplicateMessage(w *write, original *originalWrite) {
	w.isDuplicate, w.original = true, original
	w.conflict = deduplication.CompareMessage(w.message, w.contentDigest, original.contentDigest)
	a.completeCheck(w)
}

// Stage 4: validation.

// validateMessage adds a check of the payload against the type that v declares, so that no receiver gets a malformed one.
func (a *admission) validateMessage(w *write, v validator.Validator) {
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
func (a *admission) predictReceiver(w *write, newest validator.Validator, receiver *stateview.Transaction) {
	if run := a.steps.predictStep(receiver, false); run != nil {
		run.sibling, w.prediction = w.prediction, run
	}
	getDigest := func() []byte { return a.state.GetDeployment(receiver.Deployment).Digest }
	if further, exists := newest.FindForReceiver(receiver.Deployment, getDigest); exists {
		a.validateMessage(w, further)
	}
}

// Stage 6: proposal.

// completeCheck is called for each finished look-up or task of w, and continues after the last.
func (a *admission) completeCheck(w *write) {
	w.checkCount--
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
func (a *admission) proposeMessage(w *write) {
	if w.isDuplicate || w.refusal != nil || w.rejection != nil {
		a.finishWrite(w)
		return
	}
	batch := a.reserveCommand(w, w.byteCount)
	batch.entry.Messages, batch.messages = append(batch.entry.Messages, w.message), append(batch.messages, w)
	// Apply would void the predicted step if it preceded the message in the log.
	a.steps.confirmRun(w.prediction)
}

// reserveCommand returns the batch to which the caller adds w and its command of about byteCount bytes.
func (a *admission) reserveCommand(w *write, byteCount int) *proposedWrites {
	entry := a.proposals.reserveEntry(byteCount)
	if a.lastBatch == nil || a.lastBatch.entry != entry {
		a.lastBatch = &proposedWrites{entry: entry}
		a.batches.Push(a.lastBatch)
	}
	w.isProposed = true
	return a.lastBatch
}

// Stage 7: acknowledgment.

// handleApplied finishes the writes of an applied entry.
// proposed is that entry as proposalQueue.reserveEntry returned it.
func (a *admission) handleApplied(proposed *enginepb.Entry, applied *stateview.AppliedEntry) {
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
		a.finishWrite(w)
	}
	for _, w := range batch.messages {
		a.finishWrite(w)
	}
	for i, w := range cancellations {
		a.handleAppliedCancellation(w, applied.Cancellations[i])
	}
	a.queryAborts()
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
		freeID(&a.starts, w.start.Id, w)
	} else if w.ownsID {
		freeID(&a.messages, w.digest, w)
	}
	if !w.isProposed {
		a.steps.discardRun(w.prediction)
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
func (a *admission) completeRequestPart(r *Request) {
	r.unfinishedCount--
	if r.unfinishedCount == 0 {
		delete(a.requests, r.number)
		r.done(r.results)
	}
}

// admitSuccessors admits the writes that waited for w, until one owns the ID. The others then wait for that one.
func (a *admission) admitSuccessors(w *write) {
	original := w.original
	if w.isProposed && w.checkSequence == 0 {
		start := deduplication.Original{Program: w.start.GetProgram(), Input: w.start.GetInput()}
		original = &originalWrite{start: start, contentDigest: w.contentDigest}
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

// failRequests answers the unfinished requests at the end of the term.
func (a *admission) failRequests() {
	refused := request.NewError(request.NotLeader, "node %v no longer leads its group", a.self)
	unknown := request.NewError(request.OutcomeUnknown,
		"group %d lost its leader before the write was committed; retry with the same ID", a.self.Group)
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
