package admission

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/commands"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/steps"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// messageDigest identifies a message by its address, sender and ID.
type messageDigest = [16]byte

// Request is a client's batch of writes. It is used once.
type Request struct {
	number uint64
	writes []write
	// arrivalTime is the call of AdmitRequest.
	arrivalTime time.Duration
	// sources and results are parallel. writes omits those that NewRequest has refused.
	sources []request.Write
	results []request.WriteResult
	// unfinishedCount counts the unfinished writes, plus one while they are being admitted.
	unfinishedCount int
	done            func([]request.WriteResult)
	comparisons     comparisonQueue
	audits          conflictAudits
	// IsAbandoned, unless nil, reports whether the caller has stopped waiting for the results.
	IsAbandoned func() bool
}

// write is a start, a message or a cancellation in flight into the log.
type write struct {
	// request, source and result are nil for a start that a program requests, which has one of the two sequences.
	request                          *Request
	source                           *request.Write
	result                           *request.WriteResult
	checkSequence, scheduledSequence uint64
	// triedFallbackCount indexes the next result of engine.State.ListFallbacks.
	triedFallbackCount int

	// Exactly one of start, message and cancelledID is set.
	start       *enginepb.Start
	message     *enginepb.Message
	cancelledID string
	// cancelStatus is the latest result of an applied cancellation or termination.
	cancelStatus engine.CancelStatus

	// idHash is the hash of the transaction ID or of digest, for the maps of admission.
	idHash uint64
	// firstEpoch is that of the shard map at admission.
	firstEpoch uint64

	// predictedSteps follow the first step of a start.
	predictedSteps []*enginepb.Step

	// The remaining properties of a message.
	digest            messageDigest
	contentDigest     uint64
	hasEndedRecipient bool
	// receiverBytes is the size of the rows of the probable receivers.
	receiverBytes int
	// prediction is the last of the runs that rest on the message, or nil.
	prediction *steps.Run
	// overload is the load at admission. The look-up decides whether it refuses the message.
	overload *OverloadStatus
	// sizeRefusal applies to the message unless its priority suffices.
	sizeRefusal *request.Error

	// queue is where the write waits for its slot, which it occupies while isActive is set.
	queue    *writeQueue
	isActive bool
	// isVeryExpensive is set if that holds for one of the write's tasks.
	isVeryExpensive bool
	// hasStepSlots is set once the scheduler has granted the slots of a start's large step.
	hasStepSlots bool
	// checkCount is the number of look-ups and tasks that the write still waits for.
	checkCount int
	// needsAudit is set while a conflict would rest on a copy of the original that no peer has confirmed, unless
	// isAudited is set too.
	needsAudit, isAudited bool
	// needsOriginal is set once a digest has left the comparison open, and loadsOriginal once the look-ups of the write copy
	// the original's input, whatever its size.
	needsOriginal, loadsOriginal bool
	// hasReservation is set for a scheduled start whose own parent has reserved the ID.
	hasReservation bool
	// byteCount is the size at admission.
	byteCount int
	// ownsID is set while admission lists the write under its ID.
	ownsID, isDuplicate, isFinished bool
	// refusal may be retried. rejection is final, unless the write turns out to be a duplicate.
	refusal, rejection *request.Error
	// original is set once the ID is known to be taken. conflict is final, and set if the write differs from
	// original or from the reservation of its ID.
	original *originalWrite
	conflict *request.Error
	// isProposed is set while the write is in an entry that may take effect.
	isProposed bool
	// successors have the same ID and wait for this write's result.
	successors []*write
}

// originalWrite describes the applied write that has taken an ID. It is not modified.
type originalWrite struct {
	// If isExpired is set, start has only Digest. That is zero for a transaction that ended before format version 4.
	start     deduplication.Original
	isExpired bool
	// omittedBytes is the size of the input if start lacks it. inputDigest is for deduplication.ScreenStart.
	omittedBytes int
	inputDigest  uint64
	// rowBytes is what an audit of the original loads.
	rowBytes int
	// contentDigest belongs to a message.
	contentDigest uint64
}

// newOriginalStart aliases its arguments. digest is the result of deduplication.HashStart, or zero.
func newOriginalStart(program string, input []byte, digest uint64) *originalWrite {
	start := deduplication.Original{Program: program, Input: input}
	return &originalWrite{start: start, inputDigest: deduplication.GetScreeningDigest(input, digest), rowBytes: len(input)}
}

// copyOriginalStart is newOriginalStart with copies. It omits an input above maxInputBytes.
func copyOriginalStart(program string, input []byte, digest uint64, maxInputBytes int) *originalWrite {
	original := newOriginalStart(strings.Clone(program), input, digest)
	if len(input) > maxInputBytes {
		original.omittedBytes, input = len(input), nil
	}
	original.start.Input = slices.Clone(input)
	return original
}

// getMaxOriginalBytes returns the size of the largest input of an original that the write pays for.
func (w *write) getMaxOriginalBytes() int {
	if w.loadsOriginal {
		return math.MaxInt
	}
	return 2*len(w.start.GetInput()) + 256
}

func (w *write) isAbandoned() bool {
	return w.request != nil && w.request.IsAbandoned != nil && w.request.IsAbandoned()
}

// NewRequest prepares validated writes for Submit. It may run on any goroutine, which keeps the encoding and the
// hashing off the loop. The caller must not modify writes afterwards. The writes that refusals names cost no further
// work. refusals may be nil.
func NewRequest(writes []request.Write, refusals *Refusals) *Request {
	count, startCount, results := 0, 0, make([]request.WriteResult, len(writes))
	for i := range writes {
		results[i].Error = refusals.checkWrite(&writes[i])
		if results[i].Error != nil {
			continue
		}
		count++
		if writes[i].Kind == request.Start {
			startCount++
		}
	}
	r := &Request{writes: make([]write, 0, count), sources: writes, results: results, unfinishedCount: count + 1}
	starts, steps := make([]enginepb.Start, startCount), make([]enginepb.Step, startCount)
	messages := make([]enginepb.Message, count-startCount)
	contents := make([]enginepb.MessageContent, count-startCount)
	for i := range writes {
		if results[i].Error != nil {
			continue
		}
		r.writes = r.writes[:len(r.writes)+1]
		w, source := &r.writes[len(r.writes)-1], &writes[i]
		w.request, w.source, w.result = r, source, &r.results[i]
		switch source.Kind {
		case request.Start:
			starts[0].Step = &steps[0]
			w.start, starts, steps = &starts[0], starts[1:], steps[1:]
			commands.FillStart(w.start, source)
		case request.Send, request.Publication:
			messages[0].Content = &contents[0]
			w.message, messages, contents = &messages[0], messages[1:], contents[1:]
			commands.FillMessage(w.message, &w.digest, source)
			w.contentDigest = w.message.ContentDigest
		case request.Cancellation, request.Termination:
			w.cancelledID = source.ID
		}
		w.setIDHash()
	}
	return r
}

// idHashSeed decides only where admission keeps an ID.
var idHashSeed = maphash.MakeSeed()

func (w *write) setIDHash() {
	if w.message != nil {
		w.idHash = maphash.Bytes(idHashSeed, w.digest[:])
	} else {
		w.idHash = maphash.String(idHashSeed, w.getTransactionID())
	}
}

func (w *write) getTransactionID() string {
	if w.start != nil {
		return w.start.Id
	}
	return w.cancelledID
}

// String describes the write in a failed assertion.
func (w *write) String() string {
	return fmt.Sprintf("the write of ID %q (checkCount %d, isFinished %t)",
		w.getTransactionID()+w.message.GetContent().GetId(), w.checkCount, w.isFinished)
}

// writeTaskTimeout is how long the task of a write may wait for a worker.
const writeTaskTimeout = 30 * time.Second

// runTask runs task as a part of one check of w, and passes the result to done. It refuses w instead, and completes that
// check, if the program is congested, or if the task still waits after writeTaskTimeout, a pause or a change of its
// route. A refused child start is admitted again while it is still requested.
func (a *Controller) runTask(w *write, deployment uint32, task *programpb.Task, done func(*programpb.TaskResult)) {
	kind, name := task.Kind, task.Name
	if a.Tasks.GetProgramLoad(deployment, kind, name, taskqueue.ClassDefault).IsCongested() ||
		w.start != nil && a.Steps.HasSlowBacklog(deployment, name) {
		// The callers expect no result before they have returned.
		a.Term.ScheduleCallback(0, func() { a.refuseSlowWrite(w, name) })
		return
	}
	routeKind := kind
	if w.start != nil {
		routeKind = programpb.TaskKind_TASK_KIND_STEP
	}
	route := a.State.FindRoute(routeKind, name)
	options := taskqueue.Options{IsNeeded: func(age time.Duration) bool {
		isPaused := w.start != nil && w.request != nil && a.State.GetDeployment(deployment).IsPaused
		return age < writeTaskTimeout && !w.isDuplicate && !isPaused && a.State.FindRoute(routeKind, name) == route
	}}
	a.Tasks.AddWithOptions(deployment, task, options, func(result *programpb.TaskResult) {
		if result.FailureCode == taskqueue.CodeWithdrawn {
			a.refuseSlowWrite(w, name)
		} else {
			w.isVeryExpensive = w.isVeryExpensive || a.Tasks.IsVeryExpensive(deployment, name, result)
			done(result)
		}
	})
}

func (a *Controller) refuseSlowWrite(w *write, name string) {
	w.refusal = cmp.Or(w.refusal, request.NewOverloadError(request.ScopeProgram, taskqueue.WithdrawalInterval,
		"group %d is overloaded: the code of %q is slow, and its tasks wait for workers", a.Self.Group, name))
	a.completeCheck(w)
}
