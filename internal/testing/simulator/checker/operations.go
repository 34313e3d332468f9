package checker

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
)

type operationKey struct {
	id     uint32
	digest uint64
}

// issuedOperation is an operation of a logged step, which may be void.
type issuedOperation struct {
	*programpb.Operation
	transaction *transaction
	// Several entries may issue the operation, of which at most one is not void. These two bound its timer's start.
	timerStart      timerStart
	latestStartTime int64
	// continuedOperation may come from another step than Operation, because the digest does not cover it.
	continuedOperation uint32
	// choice is nil until the operation is answered.
	choice *programpb.Choice
	// These two are values of Checker.entryCount.
	issueEntry, answerEntry int
	isCancelled, isRejected bool
	// cancellingHashes holds the RecordHash of each step that has set isCancelled.
	cancellingHashes []uint64
	// issueTime is the time of the first of those entries, and arrivals is keyed by the other groups that own its keys.
	issueTime int64
	arrivals  map[int]arrival
	// firstArrivals omits the requests that follow a rejection.
	firstArrivals map[int]arrival
	// movedArrivals has those that preceded a move of the transaction or of a key, by the new owner of the key.
	movedArrivals map[int]arrival
	lockWait
}

// addOperations notes the operations of a step that may turn out to be void.
func (c *Checker) addOperations(t *transaction, step *enginepb.Step, start timerStart) {
	var progress programpb.Step
	decodeMessage(step.Progress, &progress)
	for _, operation := range progress.Operations {
		issued := t.operations[operationKey{operation.Id, operation.Digest}]
		if issued == nil {
			issued = c.addOperation(t, operation, start)
		}
		issued.continuedOperation = max(issued.continuedOperation, operation.ContinuedOperation)
		issued.timerStart = issued.timerStart.mergeWith(start)
		issued.latestStartTime, issued.lockWait = max(issued.latestStartTime, start.logTime, c.raisedTime), lockWait{}
	}
	for _, issued := range t.operations {
		if slices.Contains(progress.CancelledOperations, issued.Id) {
			issued.isCancelled, issued.cancellingHashes = true, append(issued.cancellingHashes, step.RecordHash)
		}
	}
	t.hasLoggedDisabling = t.hasLoggedDisabling || progress.CancellationDisabled
	c.addAttemptedStarts(progress.Completion)
}

func (c *Checker) addOperation(t *transaction, operation *programpb.Operation, start timerStart) *issuedOperation {
	issued := &issuedOperation{
		Operation: operation, transaction: t, timerStart: start, issueEntry: c.entryCount, issueTime: c.groups[t.home].time.wall,
	}
	t.operations[operationKey{operation.Id, operation.Digest}] = issued
	if operation.Kind == programpb.OperationKind_OPERATION_KIND_LOCK {
		c.requests[string(operation.Address)] = append(c.requests[string(operation.Address)], issued)
		t.locks = append(t.locks, issued)
	}
	for _, selectCase := range operation.Cases {
		c.requests[string(selectCase.Address)] = append(c.requests[string(selectCase.Address)], issued)
	}
	return issued
}

// findAnswered returns the operation with the given ID if the record has its answer, and otherwise nil.
func (t *transaction) findAnswered(id uint32) *issuedOperation {
	index := slices.IndexFunc(t.choices, func(choice *programpb.Choice) bool { return choice.Operation == id })
	if index < 0 {
		return nil
	}
	return t.operations[operationKey{id, t.choices[index].Digest}]
}

// checkChoice checks the next element of a committed record.
func (c *Checker) checkChoice(t *transaction, choice *programpb.Choice, now int64) {
	if choice.Rejection != nil {
		c.checkRejection(t, choice.Rejection)
		t.markerBytes += (&programpb.Record{Choices: []*programpb.Choice{choice}}).SizeVT()
		return
	}
	t.markerBytes = 0
	if choice.StageStart != nil {
		t.checkStageStart(choice.StageStart)
		return
	}
	if choice.SkippedPatch == programtext.LookAheadPatch {
		t.checkLookAheadMarker()
		return
	}
	operation := t.operations[operationKey{choice.Operation, choice.Digest}]
	if operation == nil || t.findAnswered(choice.Operation) != nil {
		Fail(CheckReplay, "transaction %q has a choice for operation %d, which is unknown or already answered",
			t.id, choice.Operation)
	}
	if rejected := operation.findRejected(); rejected != nil {
		// A rejected message must not start the timeout again.
		operation.timerStart, operation.latestStartTime = rejected.timerStart, rejected.latestStartTime
	}
	t.choices, operation.choice, operation.answerEntry = append(t.choices, choice), choice, c.entryCount
	switch {
	case choice.Kind == programpb.OperationKind_OPERATION_KIND_LOCK && choice.Detail != "":
		c.checkDeadlockVictim(operation)
	case choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT:
		c.checkTimeout(operation)
	case choice.Kind == programpb.OperationKind_OPERATION_KIND_LOCK:
		checkLockGrant(operation)
	case choice.Kind == programpb.OperationKind_OPERATION_KIND_NOW && choice.Number != now && choice.Number != c.entryTime:
		Fail(CheckTime, "transaction %q reads the time %d in an entry with the time %d", t.id, choice.Number, now)
	case choice.Kind == programpb.OperationKind_OPERATION_KIND_PATCH:
		c.countEvent("patch")
	case choice.Kind == programpb.OperationKind_OPERATION_KIND_FETCH:
		c.checkFetchChoice(t, operation.Operation, choice)
	case choice.Kind == programpb.OperationKind_OPERATION_KIND_SELECT:
		c.checkMessageChoice(t, operation.Operation, choice)
		c.checkMessageOrder(operation)
	}
}

func (c *Checker) checkTimeout(operation *issuedOperation) {
	c.countEvent("timeout of " + operation.Kind.String())
	for _, group := range c.listDecidingGroups(operation) {
		wait, hasArrived := operation.getArrival(group)
		if now := c.groups[group].time.wall; operation.Timeout == 0 || !hasArrived || !c.hasElapsed(wait.start, wait.timeout, now) {
			Fail(CheckTime, "operation %d of transaction %q times out after %d µs in group %d, but its timeout is %d µs",
				operation.Id, operation.transaction.id, now-wait.start.logTime, group, operation.Timeout)
		}
	}
	if operation.Kind == programpb.OperationKind_OPERATION_KIND_LOCK {
		c.checkLockTimeout(operation)
	} else {
		c.checkSelectTimeout(operation)
	}
}
