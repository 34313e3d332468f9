package home

import (
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// A cancellation lets a transaction run on the inputs that preceded it, and aborts it where it would wait for a later one
// or issue a request with effects. It has no bound of time or of steps in one stage, suspends no request and hides no input:
//
//  1. Each wait is awaited until the owners of its keys report it as blocked; see cancellation_checks.go.
//  2. Every answer is recorded as usual. One that is not late sets Cancellation.HasWork.
//  3. A step runs only with HasWork, and only once no SELECT is awaited, so that it sees every earlier message.
//  4. The transaction aborts once it has no work and all its operations are blocked.
//  5. A new stage has work, unless limits.MaxIdleStages in a row have committed without an earlier message.
//
// A cancellation that is refused has therefore only delayed steps. abort.go describes the one that a deadline begins.

// CancelStatus is the result of a cancellation or a termination.
type CancelStatus uint8

// The values of CancelStatus.
const (
	// CancelAccepted means that the request has aborted the transaction.
	CancelAccepted CancelStatus = iota
	// CancelNotOpen means that the transaction has ended for another cause, or does not exist.
	CancelNotOpen
	// CancelDisabled means that the program has disabled cancellation.
	CancelDisabled
	// CancelProtected means that the program allows no abort after a request that may have been processed.
	CancelProtected
	// CancelPending means that the request has begun a cancellation, which is undecided.
	CancelPending
	// CancelJoined means that an earlier cancellation, or the commit of a program that has returned, is undecided.
	CancelJoined
	// CancelFrozen means that a move has made the request void.
	CancelFrozen
)

// IsUndecided reports whether status is CancelPending or CancelJoined.
func (status CancelStatus) IsUndecided() bool {
	return status == CancelPending || status == CancelJoined
}

// ApplyCancellations sends all checks before it decides any cancellation. Otherwise the release of a cancelled holder
// could precede the cut of its cancelled waiter.
func (s *State) ApplyCancellations(ids, subjects []string) {
	s.defersReviews = true
	for i, id := range ids {
		status := s.requestCancellation(id, func(t *Transaction) { s.recordCancellation(t, getSubject(subjects, i)) })
		s.report.Cancellations = append(s.report.Cancellations, status)
		s.FinishCommand()
	}
	s.defersReviews = false
	s.FinishCommand()
	for i, id := range ids {
		if status := &s.report.Cancellations[i]; *status == CancelPending {
			*status = s.getRequestStatus(id)
		}
	}
}

// getRequestStatus is GetCancelStatus for a transaction that may have ended in this entry.
func (s *State) getRequestStatus(id string) CancelStatus {
	status, isOpen := s.GetCancelStatus(id)
	for _, outcome := range s.History.GetOutcomes() {
		if !isOpen && outcome.Id == id && outcome.ErrorCode == abortcode.Cancelled {
			return CancelAccepted
		}
	}
	return status
}

// GetCancelStatus returns the present result of an applied cancellation that was pending.
func (s *State) GetCancelStatus(id string) (status CancelStatus, isOpen bool) {
	number, isOpen := s.FindTransactionNumber(id)
	if !isOpen {
		return CancelNotOpen, false
	}
	switch t := s.FindTransaction(number); {
	case t == nil: // It has ended in the present entry.
		return CancelNotOpen, false
	case t.Phase == phaseAborting && t.Ending.Failure.Code == abortcode.Cancelled:
		return CancelAccepted, true
	case t.Phase == phaseAborting:
		return CancelNotOpen, true
	case t.CancellationDisabled:
		return CancelDisabled, true
	case t.Cancellation.GetIsRequested(), t.Phase == phaseFinished && !s.IsProtected(t):
		return CancelPending, true
	}
	return CancelProtected, true
}

// requestCancellation decides nothing before the next review. It calls onAccept before it begins or joins a cancellation.
func (s *State) requestCancellation(id string, onAccept func(*Transaction)) CancelStatus {
	t := s.expireOrModifyByID(id)
	switch {
	case s.IsIDFrozen(id):
		return CancelFrozen
	case t == nil:
		return CancelNotOpen
	case t.CancellationDisabled:
		return CancelDisabled
	case s.IsProtected(t):
		return CancelProtected
	case t.Phase == phaseFinished && !t.Ending.HasContinuation:
		return CancelJoined
	case t.Cancellation.GetIsRequested():
		onAccept(t)
		return CancelJoined
	}
	onAccept(t)
	s.beginCancellation(t)
	t.Cancellation.IsRequested = true
	s.scheduleReview(t)
	return CancelPending
}

// ApplyTerminations aborts each of ids that is open.
func (s *State) ApplyTerminations(ids, subjects []string) {
	for i, id := range ids {
		status := CancelNotOpen
		if s.IsIDFrozen(id) {
			status = CancelFrozen
		} else if t := s.expireOrModifyByID(id); t != nil {
			status = CancelAccepted
			s.recordIntervention(t, annotations.ActionTerminate, getSubject(subjects, i), "")
			s.abortTransaction(t, abortcode.Terminated, "a client terminated the transaction")
		}
		s.report.Cancellations = append(s.report.Cancellations, status)
		s.FinishCommand()
	}
}

func (s *State) expireOrModifyByID(id string) *Transaction {
	if number, isOpen := s.FindTransactionNumber(id); isOpen {
		return s.expireOrModifyTransaction(number)
	}
	return nil
}

// beginCancellation has no effect if t has a cancellation.
func (s *State) beginCancellation(t *Transaction) {
	if t.Cancellation == nil {
		s.createCancellation(t, s.Root.Time, s.NewCut())
		s.repeatAllChecks(t)
	}
}

// createCancellation sends no check. cut is that of this group.
func (s *State) createCancellation(t *Transaction, startTime int64, cut *enginepb.GroupCut) {
	t.Cancellation = &enginepb.Cancellation{StartTime: startTime, HasWork: t.Runnable, Cuts: []*enginepb.GroupCut{cut}}
	s.Root.CancellationCount++
	for _, pending := range t.Pending {
		var cases []byte
		if h := t.local.FindHold(pending.Id); h != nil {
			cases = h.Cases
		}
		s.awaitOperation(t, pending, cases, false)
	}
}

func (s *State) deleteCancellation(t *Transaction) {
	if t.Cancellation != nil {
		t.Cancellation = nil
		s.Root.CancellationCount--
		s.sendDeferredRequests(t)
	}
}

// continueCancellation is called when the next stage has inherited c.
func continueCancellation(c *enginepb.Cancellation) {
	if len(c.EarlyOperations) > 0 {
		c.IdleStageCount, c.EarlyOperations = 0, nil
	}
	c.IdleStageCount++
	c.HasWork = c.IdleStageCount <= limits.MaxIdleStages
}

// forgetEarlyMessage is called when the request with the given id returns what it was granted.
func (t *Transaction) forgetEarlyMessage(requestID uint32) {
	if c := t.Cancellation; c != nil {
		c.EarlyOperations = slices.DeleteFunc(c.EarlyOperations, func(id uint32) bool { return id == progress.GetOperationID(requestID) })
	}
}

// permitsStep reports whether the cancellation of t, if it has one, lets the next step run.
func (t *Transaction) permitsStep() bool {
	c := t.Cancellation
	return c == nil || c.HasWork && !c.IsStopped && !slices.ContainsFunc(c.Awaited, (*enginepb.AwaitedOperation).GetIsSelect)
}

// admitStep precedes a step of a transaction with a cancellation, and reports whether that step is applied.
func (s *State) admitStep(t *Transaction, step *progress.Step) bool {
	s.scheduleReview(t)
	c := t.Cancellation
	c.HasWork, c.IsRequested = false, c.IsRequested && !step.CancellationDisabled
	if !c.IsRequested && !s.isBoundByDeadline(t) {
		s.deleteCancellation(t)
		return true
	}
	c.IsStopped = slices.ContainsFunc(step.Operations, func(issued progress.Operation) bool {
		return issued.Kind == progress.OperationFetch && !s.catalog.IsReadOnly(string(issued.Endpoint)) && !s.holdsRequests(t, string(issued.Endpoint))
	})
	return !c.IsStopped
}

// awaitStepOperations follows a step after which t runs on under its cancellation.
func (s *State) awaitStepOperations(t *Transaction, step *progress.Step) {
	for _, id := range step.CancelledOperations {
		t.removeAwaitedOperation(id)
	}
	for i := range step.Operations {
		issued := &step.Operations[i]
		if pending := t.FindPending(issued.ID); pending != nil {
			s.sendChecks(t, s.awaitOperation(t, pending, issued.Cases, issued.Timeout == progress.PollTimeout))
		}
	}
}

// observeChoice is called before the answer to pending is recorded.
func (s *State) observeChoice(t *Transaction, pending *enginepb.PendingOperation, choice *programpb.Choice) {
	isSuccess := choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK
	hasEffects := IsFetch(pending) && !pending.Fetch.GetIsReadOnly()
	if hasEffects && choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED {
		t.addSentRequest(pending, isSuccess)
	}
	s.scheduleReview(t)
	if t.Cancellation == nil {
		return
	}
	isWork := true
	switch {
	case IsFetch(pending):
		// A timeout has no HTTP status. It ends a wait, except for the one that has kept t open after its deadline.
		isWork = isSuccess || choice.Number != 0 || IsUnresolved(pending) && !t.Cancellation.IsRequested
	case pending.Kind == progress.OperationSelect && isSuccess:
		isWork = false // observeGrant has classified it.
	case pending.Kind == progress.OperationSelect, pending.Kind == progress.OperationLock:
		isWork = t.removeAwaitedOperation(pending.Id)
	}
	t.Cancellation.HasWork = t.Cancellation.HasWork || isWork
}

// decideCancellation ends the cancellation of t if it is refused, and aborts t if that can only wait.
func (s *State) decideCancellation(t *Transaction) {
	c := t.Cancellation
	c.IsRequested = c.IsRequested && !t.CancellationDisabled && !s.IsProtected(t)
	switch {
	case !c.IsRequested && !s.isBoundByDeadline(t):
		s.deleteCancellation(t)
	case t.Phase == phaseFinished, t.isReverted(): // The next stage inherits c.
	case t.mayAdvance() && (c.HasWork || len(c.Awaited) > 0), slices.ContainsFunc(t.Pending, t.delaysAbort):
	case c.IsRequested:
		s.abortTransaction(t, abortcode.Cancelled, "a client cancelled the transaction")
	default:
		s.abortAtDeadline(t)
	}
	if t.IsRunnable() {
		s.reportRunnable(t)
	}
}

// mayAdvance reports whether t, which has a cancellation, can take a further step.
func (t *Transaction) mayAdvance() bool { return !t.IsHeld() && !t.Cancellation.IsStopped }

// delaysAbort reports whether the cancellation of t waits for pending, apart from the checks of Cancellation.Awaited.
func (t *Transaction) delaysAbort(pending *enginepb.PendingOperation) bool {
	switch {
	case pending.Claimed, isHeldByRestore(pending) && !isDeferred(pending), IsUnresolved(pending) && !t.Cancellation.IsRequested:
		return true
	case IsFetch(pending):
		return t.mayAdvance() && !IsFetchBlocked(pending)
	}
	return t.mayAdvance() && (pending.Kind == progress.OperationRead || pending.Kind == progress.OperationReserve)
}

// CancellationWaits is what a pending cancellation waits for.
type CancellationWaits struct {
	NeedsStep bool
	// UncheckedGroups are the owners that have yet to report a wait as blocked.
	UncheckedGroups []uint32
	// Operations have to be answered.
	Operations []uint32
}

// GetCancellationWaits returns the zero value unless t has a cancellation. The lists are sorted.
func (t *Transaction) GetCancellationWaits() (waits CancellationWaits) {
	if t.Cancellation == nil {
		return waits
	}
	for _, pending := range t.Pending {
		if t.delaysAbort(pending) {
			waits.Operations = append(waits.Operations, progress.GetOperationID(pending.Id))
		}
	}
	if !t.mayAdvance() {
		return waits
	}
	for _, awaited := range t.Cancellation.Awaited {
		waits.UncheckedGroups = append(waits.UncheckedGroups, awaited.UncheckedGroups...)
		if len(awaited.UncheckedGroups) == 0 {
			waits.Operations = append(waits.Operations, progress.GetOperationID(awaited.Id))
		}
	}
	slices.Sort(waits.Operations)
	slices.Sort(waits.UncheckedGroups)
	waits.NeedsStep, waits.UncheckedGroups = t.Cancellation.HasWork, slices.Compact(waits.UncheckedGroups)
	return waits
}
