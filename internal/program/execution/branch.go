package execution

import (
	"container/list"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
)

// branch is one thread of control. Exactly one branch of an execution runs at a time.
//
// Invariant: a branch never outlives its parent. Branches other than main are resumed only from the
// stack of main, by runScheduler and cancelBranch.
type branch struct {
	parent *branch
	// element is this branch in parent.children.
	element *list.Element
	// children lists the live children in order of creation. It is nil until the first one.
	children *list.List
	// childError is the first error of a child that Wait has not returned yet.
	childError error

	// A batch is the children that a branch starts between two calls of Wait. batchIndex is the position of this branch
	// in its batch. waitCount numbers the present batch of its own children, and batchSize counts them.
	batchIndex, waitCount, batchSize uint64
	// parentWaitCount is parent.waitCount when the branch was started.
	parentWaitCount uint64
	// fetchScopes has an element for each endpoint that the branch or a descendant has called.
	fetchScopes []fetchScope

	body func() error
	err  error
	// coroutine is nil until the branch first runs.
	coroutine *coroutine
	cancelled bool

	// The following fields say what a blocked branch waits for.
	waitsForChildren  bool
	waitsForOperation bool
	operationID       uint32
	lockRequest       *lockRequest
	privateWaits      []privateWait
	// privateDelivery is the value of a private channel that woke the branch.
	privateDelivery *privateDelivery
}

func (b *branch) hasChildren() bool { return b.children != nil && b.children.Len() > 0 }

// Go starts a child of the current branch, unless an earlier child has failed since the last Wait.
func (e *Execution) Go(body func() error) {
	e.requireActive()
	parent := e.current
	if parent.childError != nil {
		return
	}
	e.RequireNoError(CheckLimit("number of live branches", e.branchCount+1, "MaxOperations", limits.MaxOperations))
	if parent.children == nil {
		parent.children = list.New()
	}
	child := &branch{parent: parent, body: body, batchIndex: parent.batchSize}
	child.parentWaitCount = parent.waitCount
	parent.batchSize++
	child.element = parent.children.PushBack(child)
	e.branchCount++
	e.ready = append(e.ready, child)
}

// Wait blocks until the current branch has no children, and returns their first error.
func (e *Execution) Wait() error {
	e.requireActive()
	parent := e.current
	if parent.hasChildren() {
		parent.waitsForChildren = true
		e.blockBranch()
	}
	err := parent.childError
	parent.childError, parent.batchSize = nil, 0
	parent.waitCount++
	return err
}

// blockBranch returns once the current branch has been woken, or unwinds it. The compiler inlines it, which leaves
// the panic one frame less to walk.
func (e *Execution) blockBranch() {
	if !e.awaitWakeUp() {
		panic(unwinding{})
	}
}

// awaitWakeUp blocks the current branch, and reports whether it may continue.
func (e *Execution) awaitWakeUp() bool {
	if e.current == &e.main {
		e.runScheduler()
	} else {
		e.current.coroutine.suspendJob()
	}
	return e.isActive()
}

// runScheduler runs other branches and delivers choices until main is runnable or the execution
// leaves stateRunning.
func (e *Execution) runScheduler() {
	for e.state == stateRunning {
		var next *branch
		switch {
		case len(e.ready) > 0:
			next, e.ready = e.ready[0], e.ready[1:]
		case len(e.record) > 0:
			next = e.deliverChoice()
		case e.pendingCount == 0:
			e.abortWithError(Errorf(abortcode.ProgramError, "deadlock: every branch waits for a private channel or another branch"))
		default:
			e.state = stateSuspended
			if e.coroutine != nil {
				e.coroutine.suspendJob() // The next task may extend the record and restore stateRunning.
			}
		}
		if next == &e.main {
			return
		}
		if next != nil && !next.cancelled && e.resumeBranch(next) {
			e.finishBranch(next)
		}
	}
}

// resumeBranch runs b until it blocks or ends, and reports whether it has ended.
func (e *Execution) resumeBranch(b *branch) bool {
	if b.coroutine == nil {
		b.coroutine = e.workspace.coroutines.acquireCoroutine(func() { e.runBranch(b) })
	}
	e.current = b
	ended := e.workspace.coroutines.resumeCoroutine(b.coroutine)
	e.current = &e.main
	return ended
}

func (e *Execution) runBranch(b *branch) {
	returned := false
	defer func() {
		if value := recover(); !returned && e.isActive() {
			e.recordPanic(value)
		}
	}()
	b.err = b.body()
	returned = true
}

// finishBranch removes a branch that ended by itself. If it failed, its siblings are cancelled.
func (e *Execution) finishBranch(b *branch) {
	e.cancelChildren(b)
	e.removeBranch(b)
	parent := b.parent
	if b.err == nil {
		b.err = b.childError
	}
	if b.err != nil {
		parent.childError = b.err
		e.cancelChildren(parent)
	}
	// This follows all cancellations, so that the remaining waiters get the returned values in order.
	for _, channel := range e.refilledChannels {
		channel.wakeWaiters()
	}
	e.refilledChannels = nil
	if parent.waitsForChildren && !parent.hasChildren() {
		parent.waitsForChildren = false
		e.ready = append(e.ready, parent)
	}
}

func (e *Execution) cancelChildren(parent *branch) {
	for parent.hasChildren() {
		e.cancelBranch(parent.children.Front().Value.(*branch))
	}
}

// cancelBranch unwinds b and its descendants. It cannot block again, so one resumption ends it.
func (e *Execution) cancelBranch(b *branch) {
	b.cancelled = true
	e.cancelChildren(b)
	e.stopWaiting(b)
	if delivery := b.privateDelivery; delivery != nil && e.state == stateRunning {
		delivery.channel.returnValue(delivery.privateValue)
		b.privateDelivery, e.refilledChannels = nil, append(e.refilledChannels, delivery.channel)
	}
	if b.coroutine != nil {
		e.resumeBranch(b)
	}
	e.removeBranch(b)
}

func (e *Execution) removeBranch(b *branch) {
	b.parent.children.Remove(b.element)
	e.branchCount--
}

// stopWaiting withdraws b from its private channels and cancels its unanswered operation.
func (e *Execution) stopWaiting(b *branch) {
	for _, wait := range b.privateWaits {
		wait.channel.waiters.Remove(wait.element)
	}
	b.privateWaits = b.privateWaits[:0]
	switch {
	case e.state != stateRunning:
	case b.lockRequest != nil:
		for id := b.lockRequest.firstID; id <= b.operationID; id++ {
			if !e.operations[id].answered {
				e.cancelOperation(id)
			}
		}
	case b.waitsForOperation:
		e.cancelOperation(b.operationID)
	}
	b.waitsForOperation, b.lockRequest = false, nil
}
