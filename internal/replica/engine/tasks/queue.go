// Package tasks is the replicated queue of all work that its cause could not finish: a short command can end a large
// transaction, release a lock with many waiters, wake thousands of receivers or start a long search.
//
// A task takes turns. Each does bounded work, and adds the task again if some remains. An entry carries one allowance for
// each [Class], which the leader's scheduler sets.
//
// Invariants:
//   - Allowances decide only when work is done. Any sequence of them gives a result that package waitmodel permits.
//   - Control tasks finish in the order of their causes, so Follow can wait for all earlier ones.
//   - The tasks of the backlog take turns in rotation, and nothing waits for one but the waiters of its key.
//   - A task is queued at most once.
//
// # Bounds of one entry
//
//   - Control: Due timers; ending large transactions, resuming reservations and reads, starting a subscription; Tasks
//     finish in order. Deadlines, timeouts, sleeps and TTLs have queues that take turns.
//   - Backlog: Wake-ups, the grants of a lock, searches for a filter, deferred answers; In rotation, 32 waiters per turn.
//
// The commands and each class have a budget per entry: 2,048 holds, effects or waiters, about 131,000 index seeks, and 4
// MiB of answers above 256 bytes. Beyond that a grant holds at once, and its answer is deferred, also while the outbox to
// its group has 8 MiB.
//
// Each phase may also load 8 MiB of large records and values; see tables.LoadMeter. Beyond that, reads, locks, searches, wake-ups and
// outcomes become tasks, and the messages of other groups wait in the inbox of package exchange. The other commands each load one
// transaction, so the leader seals an entry once theirs have 8 MiB, or at 64 cancellations.
package tasks

import (
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// Class selects the allowance from which a task is paid.
type Class uint64

const (
	// Control finishes what active transactions have begun.
	Control Class = iota
	// Backlog resumes suspended transactions, or is not urgent.
	Backlog
)

// Kind tells what the subject and the argument of a task are. The values are part of the snapshot format.
type Kind uint8

// The kinds of class Control.
const (
	Outcome             Kind = iota // The local part of a commit or an abort, by transaction number.
	RemoteOutcome                   // A continuation with the COMMIT or ABORT of another group's transaction.
	Positions                       // The withdrawal or renewal of the positions of prepared messages, by reference.
	Prepares                        // The rest of a timers.Prepares, by its subject.
	BlockedWaiters                  // A continuation that answers the reservations and reads of an address.
	AllBlockedWaiters               // The same for all addresses after a barrier, from the subject's address hash on.
	Publications                    // A continuation that sends the retained publications to a new subscriber.
	Barrier                         // The effect of the answer to a barrier, by group.
	BarrierWaiters                  // The start of the remaining timers that have waited for a barrier, by group.
	Confirmation                    // The confirmation of the timeout of a wait, by reference and operation.
	DeferredLockWaiters             // The timeouts and upgrades that have waited for the grants of a lock, by address hash.
	Expired                         // The answer to an EXPIRE, by reference and operation.
	Successor                       // No work. It follows a deferred outcome, by the reference of the next stage or follow-up.
	Prepare                         // The PREPARE of a transaction that has a Successor task, by reference.
)

// The kinds of class Backlog.
const (
	WakeUp      Kind = firstBacklogKind + iota // The offer of a copy, by sequence, from the argument's waiter position on.
	KeyTurn                                    // The first wake-up and the first blocked waiter of a key, by address hash.
	Sweep                                      // All of those, from the argument's sequence on.
	Scans                                      // The unfinished searches for messages.
	LockWaiters                                // A continuation that grants a released lock.
	Answers                                    // The deferred answers to a group.
	Copies                                     // A continuation that deletes the copies of an ended subscription.
)

const firstBacklogKind = 64

// Quantum is the number of waiters that a task of the backlog visits in one turn.
const Quantum = 32

func (k Kind) getClass() Class {
	if k >= firstBacklogKind {
		return Backlog
	}
	return Control
}

// Task identifies unfinished work. Argument has at most 56 bits.
type Task struct {
	Kind              Kind
	Subject, Argument uint64
}

// New returns the task of kind for subject.
func New(kind Kind, subject, argument uint64) Task { return Task{kind, subject, argument} }

// The class is above fieldShift in a position, and the kind in kindAndArgument.
const fieldShift = 56

type queuedTask struct{ position, kindAndArgument, subject uint64 }

type taskPosition struct{ kindAndArgument, subject, position uint64 }

func (t Task) getKindAndArgument() uint64 { return uint64(t.Kind)<<fieldShift | t.Argument }

// Queue has the tasks of one group.
type Queue struct {
	shared *core.Shared
	// byTask has the same rows as byPosition.
	byPosition tables.Set[queuedTask]
	byTask     tables.Set[taskPosition]
	// payloads maps the subject of a continuation to its address.
	payloads tables.NumberMap
}

// NewQueue returns an empty queue, and adds its tables to registry.
func NewQueue(shared *core.Shared, registry *tables.Registry) *Queue {
	q := &Queue{shared: shared}
	registry.AddStored("tasks.byPosition", &q.byPosition)
	registry.AddStored("tasks.byTask", &q.byTask)
	registry.AddStored("tasks.payloads", &q.payloads)
	return q
}

// Add appends task to its class, unless it is queued.
func (q *Queue) Add(task Task) {
	if !q.Contains(task) {
		q.updateRows(tables.Insert, task, uint64(task.Kind.getClass())<<fieldShift|q.shared.TakeSequence())
	}
}

func (q *Queue) updateRows(action tables.Action, task Task, position uint64) {
	q.byPosition.Update(action, queuedTask{position, task.getKindAndArgument(), task.Subject})
	q.byTask.Update(action, taskPosition{task.getKindAndArgument(), task.Subject, position})
}

func (q *Queue) findPosition(task Task) (position uint64, exists bool) {
	row, exists := q.byTask.SeekKey(task.getKindAndArgument(), task.Subject)
	return row.position, exists && row.subject == task.Subject
}

// Contains reports whether task is queued. It is not during its own turn.
func (q *Queue) Contains(task Task) bool {
	_, exists := q.findPosition(task)
	return exists
}

// ContainsKind reports whether a task of kind is queued.
func (q *Queue) ContainsKind(kind Kind) bool {
	row, exists := q.byTask.Seek(taskPosition{kindAndArgument: Task{Kind: kind}.getKindAndArgument()})
	return exists && Kind(row.kindAndArgument>>fieldShift) == kind
}

// Remove reports whether task was queued.
func (q *Queue) Remove(task Task) bool {
	position, exists := q.findPosition(task)
	if exists {
		q.updateRows(tables.Delete, task, position)
	}
	return exists
}

// Follow reports whether any control task is queued, and then adds the control task follower behind them.
func (q *Queue) Follow(follower Task) bool {
	q.Remove(follower)
	hasTasks := q.HasTasks(Control)
	if hasTasks {
		q.Add(follower)
	}
	return hasTasks
}

func (q *Queue) findFirst(class Class) (first queuedTask, exists bool) {
	if q.byPosition.GetCount() > 0 {
		first, exists = q.byPosition.Seek(queuedTask{position: uint64(class) << fieldShift})
	}
	return first, exists && Class(first.position>>fieldShift) == class
}

// HasTasks reports whether a task of class is queued.
func (q *Queue) HasTasks(class Class) bool {
	_, exists := q.findFirst(class)
	return exists
}

// Turn is a task that has left the queue.
type Turn struct {
	Task
	position uint64
}

// RunTasks is a phase of an entry. Each turn costs one unit of allowance, and one more for each waiter that it reports.
func (q *Queue) RunTasks(class Class, allowance int, runTurn func(Turn) (waiterCount int)) {
	for allowance > 0 && q.shared.HasWork() {
		first, exists := q.findFirst(class)
		if !exists {
			return
		}
		task := Task{Kind(first.kindAndArgument >> fieldShift), first.subject, first.kindAndArgument % (1 << fieldShift)}
		q.updateRows(tables.Delete, task, first.position)
		q.shared.BeginTurn()
		allowance -= 1 + runTurn(Turn{task, first.position})
		q.shared.EndTurn()
		q.shared.FinishCommand()
	}
}
