package admission

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/leader/steps"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// Each accepted write waits for the scheduler in the queue of its class and of its program, channel or topic. The one
// rule of admission refuses a write whose expected wait exceeds the limit of its class. A queue within its fair share
// stays short, so the heaviest program is refused first. load.go has the limits of memory.

// queueKey names the user code that checks a write. name is empty if there is none.
type queueKey struct {
	class scheduler.Class
	kind  programpb.TaskKind
	name  string
}

type writeQueue struct {
	queueKey
	writes fifo.Queue[*write]
	flow   *scheduler.Flow
	// lookupCount counts the active messages whose validation has not begun.
	lookupCount int
}

func getQueueKey(source *request.Write) queueKey {
	switch source.Kind {
	case request.Start:
		return queueKey{scheduler.ClassStart, programpb.TaskKind_TASK_KIND_STEP, source.Name}
	case request.Send:
		return queueKey{scheduler.ClassMessage, programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, source.Name}
	case request.Publication:
		return queueKey{scheduler.ClassMessage, programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION, source.Name}
	}
	return queueKey{class: scheduler.ClassControl}
}

func (a *Controller) queueWrite(w *write) {
	switch {
	case w.request != nil:
		w.queue = a.ensureQueue(getQueueKey(w.source))
	case w.checkSequence != 0: // It finishes the parent.
		w.queue = a.ensureQueue(queueKey{scheduler.ClassStep, programpb.TaskKind_TASK_KIND_VALIDATE_INPUT, w.start.Program})
	default:
		w.queue = a.ensureQueue(queueKey{scheduler.ClassBacklog, programpb.TaskKind_TASK_KIND_STEP, w.start.Program})
	}
	w.queue.writes.Push(w)
	w.queue.flow.AddItem()
}

func (a *Controller) findRoute(key queueKey) (deployment uint32) {
	if key.kind == programpb.TaskKind_TASK_KIND_VALIDATE_INPUT {
		key.kind = programpb.TaskKind_TASK_KIND_STEP
	}
	return a.State.FindRoute(key.kind, key.name)
}

// ensureQueue gives all unknown names one queue, so that clients cannot add queues.
func (a *Controller) ensureQueue(key queueKey) *writeQueue {
	if queue := a.queues[key]; queue != nil {
		return queue
	}
	if key.name != "" && a.findRoute(key) == 0 {
		return a.ensureQueue(queueKey{class: key.class, kind: key.kind})
	}
	key.name = strings.Clone(key.name)
	queue := &writeQueue{queueKey: key}
	queue.flow = a.Scheduler.NewFlow(key.class, func(limit int) int { return a.beginWrites(queue, limit) })
	a.queues[key], a.queueList = queue, append(a.queueList, queue)
	return queue
}

func (a *Controller) beginWrites(queue *writeQueue, limit int) int {
	if queue.name != "" {
		deployment := a.findRoute(queue.queueKey)
		source := steps.Source{Deployment: deployment, Program: queue.name, IsStart: true}
		if queue.kind == programpb.TaskKind_TASK_KIND_STEP && a.Steps.HasLargeBacklog(source) {
			return 0
		}
		freeCount, _ := a.Tasks.CountFreeTasks(deployment, queue.kind, queue.name, taskqueue.ClassDefault, a.Scheduler.GetWindow())
		limit = max(0, min(limit, freeCount-queue.lookupCount))
	}
	a.activeCount += limit
	for range limit {
		w := queue.writes.Pop()
		w.isActive = true
		switch {
		case w.message != nil:
			queue.lookupCount++
			a.beginMessage(w)
		case w.start != nil:
			a.beginStart(w)
		default:
			a.beginCancellation(w)
		}
	}
	return limit
}

func (a *Controller) releaseSlot(w *write) {
	if w.isActive {
		w.isActive = false
		a.activeCount--
	}
}

// GetActiveCount returns the number of slots that writes occupy.
func (a *Controller) GetActiveCount() int { return a.activeCount + a.loadingChildCount }

// Refusals holds the reasons for which the load refuses writes at one moment. It is immutable.
type Refusals struct {
	limits OverloadStatus
	queues map[queueKey]*request.Error
}

// checkWrite returns nil if r is nil or admits source.
func (r *Refusals) checkWrite(source *request.Write) *request.Error {
	switch isMessage := source.Kind == request.Send || source.Kind == request.Publication; {
	case r == nil:
	case source.Kind == request.Start && r.limits.start != nil:
		return r.limits.start
	case r.limits.resumption != nil:
		return r.limits.resumption
	case isMessage && r.limits.atFloor != nil:
		return r.limits.atFloor
	case r.queues != nil:
		return r.queues[getQueueKey(source)]
	}
	return nil
}

func getContentBytes(source *request.Write) int {
	byteCount := len(source.Payload.CBOR) + len(source.Payload.JSON)
	for _, name := range slices.Sorted(maps.Keys(source.Attributes)) {
		byteCount += len(name) + len(source.Attributes[name])
	}
	return byteCount
}

// isRefusing reports whether checkWrite refuses any write.
func (r *Refusals) isRefusing() bool {
	return r != nil && (r.limits.start != nil || r.limits.resumption != nil || r.limits.largeMessage != nil || r.queues != nil)
}

// renewRefusals withdraws the published refusals whose cause has ended.
func (a *Controller) renewRefusals() {
	if a.Refusals.Load().isRefusing() {
		a.updateRefusals()
	}
}

func (a *Controller) updateRefusals() *Refusals {
	refusals := &Refusals{limits: a.MeasureLoad(a.GetBacklog())}
	for _, queue := range a.queueList {
		if refusal := a.checkQueue(queue); refusal != nil {
			if refusals.queues == nil {
				refusals.queues = map[queueKey]*request.Error{}
			}
			refusals.queues[queue.queueKey] = refusal
		}
	}
	a.Refusals.Store(refusals)
	return refusals
}

// checkQueue is the rule of admission. A start also has to expect the wait of its program's steps.
func (a *Controller) checkQueue(queue *writeQueue) *request.Error {
	wait, maxWait := queue.flow.GetExpectedWait(), a.Scheduler.GetMaxWait(queue.class)
	scope, subject := request.ScopeProgram, "messages on "
	switch queue.class {
	case scheduler.ClassStart:
		subject = "starts of "
		wait += a.Steps.GetExpectedWait(a.findRoute(queue.queueKey), queue.name)
	case scheduler.ClassControl:
		scope, subject = request.ScopeClass, "cancellations"
	case scheduler.ClassStep, scheduler.ClassBacklog:
		return nil
	}
	if wait <= maxWait && queue.writes.Len() < a.MaxBacklog {
		return nil
	}
	// A client that pauses for the whole wait would let the queue run empty.
	return request.NewOverloadError(scope, max(time.Millisecond, min(wait-maxWait, wait/2, time.Second)),
		"group %d is overloaded: %d %s%s wait for about %v, and the limits are %d and %v", a.Self.Group,
		queue.writes.Len(), subject, queue.name, wait.Round(time.Millisecond), a.MaxBacklog, maxWait.Round(time.Millisecond))
}

func (a *Controller) countRefusals(r *Request) {
	for i := range r.results {
		if r.results[i].Error.GetCode() == request.Overloaded {
			a.refusalCounts[getQueueKey(&r.sources[i]).class]++
		}
	}
}

// GetRefusalCount returns the number of writes of class that this term has answered as overloaded.
func (a *Controller) GetRefusalCount(class scheduler.Class) uint64 { return a.refusalCounts[class] }
