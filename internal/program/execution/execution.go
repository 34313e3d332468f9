// Package execution is the step function: it runs a program on its input and choice record, and
// returns the next operations or the completion. It does no I/O.
//
// An execution runs all branches until they block, delivers the next choice of the record, and
// repeats. Operation IDs count in issue order, so they depend only on the prefix of the record that
// has been delivered. Package reprise is the typed facade over the exported methods of Execution.
package execution

import (
	"fmt"
	"math/rand/v2"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

type executionState uint8

const (
	stateDecoding  executionState = iota // The input is being decoded and validated.
	stateRunning                         // The only state in which a program may call the SDK.
	stateSuspended                       // Every branch is blocked and the record is exhausted.
	stateCommitted                       // The program returned a result.
	stateAborted                         // errorCode is set.
	stateHeld                            // The program panicked after HoldOnPanic.
	stateRejected                        // The input is invalid; errorMessage says why.
)

// unwinding is the panic value that unwinds a branch that must not continue. A program sees its text
// only if it uses a Tx of another execution.
type unwinding struct{}

func (unwinding) Error() string { return "reprise: the execution of this Tx has ended" }

// Execution is one run of a program.
//
// Invariant: outside stateRunning, and in a cancelled branch, every method that a program can reach
// calls requireActive first and therefore panics before it changes anything. That is why deferred calls
// and recover cannot emit an operation or an effect while the stack unwinds.
type Execution struct {
	workspace *workspace
	// handle is the program's only pointer to the execution, and also identifies this use of it.
	handle **Execution
	state  executionState
	// validatesOnly suspends the execution once the input is accepted.
	validatesOnly bool
	// hasNewInput is Task.IsNewInput.
	hasNewInput bool
	// transactionID may alias the task until ownsTransactionID is set.
	transactionID     string
	ownsTransactionID bool

	// strings holds the strings that the program gets, and may retain.
	strings *payload.StringArena
	// freeBuffer is the unused part of the memory for addresses and encoded values, which the next task overwrites.
	// The program never gets those bytes.
	freeBuffer []byte

	// record holds the encoded choices that have not been delivered.
	record         []byte
	deliveredCount int

	// operations is indexed by operation ID. inlineOperations is its initial storage.
	operations          []operation
	inlineOperations    [4]operation
	pendingCount        int
	knownOperationCount int
	cancelledIDs        []uint32
	fetches             fetchSet
	// requestLog and readingLog are nil except in the replay of a migration.
	requestLog *requestLog
	readingLog *readingLog

	// main runs on the stack of the scheduler, so a program without branches needs no coroutine.
	main    branch
	current *branch
	// ready is the FIFO queue of runnable branches.
	ready []*branch
	// refilledChannels lists the private channels to which cancelled branches have just returned a value.
	refilledChannels []*PrivateChannel
	branchCount      int
	// coroutine is the stack of main if the execution outlives its task in the cache, otherwise nil.
	coroutine *coroutine

	effects        effectSet
	stage          stageState
	topicSequences map[topicKey]int64
	rejections     rejectionSet
	patches        patchSet
	random         *rand.Rand
	// randomWaiters is non-nil once the RANDOM operation has been issued.
	randomWaiters []*branch

	cancellationDisabled bool
	holdOnPanic          bool
	// hasFetched is set once a FETCH has been issued.
	hasFetched, allowsAbort bool

	result       []byte
	errorCode    string
	errorMessage string
	diagnostic   string
	// isProgramError is set if the program has returned that error. The engine may hold the transaction after any other.
	isProgramError bool
}

// endedExecution is what a handle points to after its execution. By the invariant it is immutable.
var endedExecution = &Execution{state: stateAborted}

// initializeState prepares a zero Execution.
func (e *Execution) initializeState(workspace *workspace, transactionID string) {
	e.workspace, e.transactionID = workspace, transactionID
	e.operations, e.stage.grants = e.inlineOperations[:0], e.stage.inlineGrants[:0]
	e.current, e.main.fetchScopes = &e.main, e.fetches.inlineScopes[:0]
}

// GetStringArena returns the arena for the values that a running execution decodes.
func (e *Execution) GetStringArena() *payload.StringArena { return e.strings }

// allocateBuffer returns an empty slice with that capacity, which is valid until the end of e.
func (e *Execution) allocateBuffer(capacity int) []byte {
	e.requireActive()
	if capacity > len(e.freeBuffer) {
		return make([]byte, 0, capacity)
	}
	buffer := e.freeBuffer[:0:capacity]
	e.freeBuffer = e.freeBuffer[capacity:]
	return buffer
}

// BindHandle makes *handle point to e until e is reused for another task. The program must have no
// other pointer to e, so that a Tx that it has retained cannot affect another transaction.
func (e *Execution) BindHandle(handle **Execution) { e.handle, *handle = handle, e }

// resetState makes e zero for reuse.
func (e *Execution) resetState() {
	if e.handle != nil {
		*e.handle = endedExecution
	}
	*e = Execution{}
}

// GetID returns the transaction ID.
func (e *Execution) GetID() string {
	if !e.ownsTransactionID {
		e.requireActive()
		e.transactionID, e.ownsTransactionID = e.strings.CopyString(e.transactionID), true
	}
	return e.transactionID
}

// DisableCancellation makes the engine refuse to cancel the transaction from this step on.
func (e *Execution) DisableCancellation() {
	e.requireActive()
	e.cancellationDisabled = true
}

// HoldOnPanic makes a later panic hold the transaction instead of aborting it.
func (e *Execution) HoldOnPanic() {
	e.requireActive()
	e.holdOnPanic = true
}

// requireActive unwinds the current branch unless it may continue.
func (e *Execution) requireActive() {
	if !e.isActive() {
		panic(unwinding{})
	}
}

// RequireNoError returns only if err is nil and the current branch may continue. Otherwise it unwinds the
// branch, and an err aborts the transaction with its code.
func (e *Execution) RequireNoError(err error) {
	e.requireActive()
	if err != nil {
		e.abortWithError(err)
		panic(unwinding{})
	}
}

func (e *Execution) isActive() bool { return e.state == stateRunning && !e.current.cancelled }

// runProgram executes program until the execution suspends or ends, and then unwinds every branch.
func (e *Execution) runProgram(program Program, input []byte) {
	// With a second pending call in this frame, each recovery would allocate.
	defer func() {
		defer e.cancelChildren(&e.main)
		// The program leaves stateRunning before it returns, so this is a panic or runtime.Goexit.
		if value := recover(); e.state == stateDecoding || e.state == stateRunning {
			e.recordPanic(value)
		}
	}()
	if e.patches.replay != nil {
		if err := e.checkInheritedFollowUp(); err != nil {
			e.state, e.errorMessage = stateRejected, truncateMessage("follow-up of an earlier stage: "+err.Error())
			return
		}
	}
	program.run(e, input)
}

// recordPanic ends the execution after a panic with value, or after runtime.Goexit if value is nil.
func (e *Execution) recordPanic(value any) {
	if value == nil {
		value = goexitDescription
	}
	if e.state == stateDecoding {
		e.rejectInput(fmt.Sprintf(decodingPanicFormat, value))
		return
	}
	// The value and the stack may contain addresses, so they stay out of the completion.
	e.abortWithError(Errorf(abortcode.Panic, "the program panicked"))
	if e.holdOnPanic {
		e.state = stateHeld
	}
	e.diagnostic = truncateMessage(fmt.Sprintf("panic: %v\n%s", value, formatPanicStack()))
}

const goexitDescription = "runtime.Goexit was called"

func (e *Execution) rejectInput(reason string) {
	e.state, e.errorMessage = stateRejected, truncateMessage("input: "+reason)
}

func (e *Execution) abortWithError(err error) {
	// Both calls may run user code that panics, so they precede the change of state.
	e.errorCode, e.errorMessage = GetErrorCode(err), truncateMessage(err.Error())
	e.state, e.isProgramError = stateAborted, false
	e.cancelPendingOperations()
}

// returnError ends the execution with the error that its program has returned.
func (e *Execution) returnError(err error) {
	e.requireActive()
	e.abortWithError(err)
	e.isProgramError = true
}

func (e *Execution) commitResult(result []byte) {
	e.state, e.result = stateCommitted, result
	e.cancelPendingOperations()
}
