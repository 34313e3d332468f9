package tasks

import "github.com/gendry-freight/reprise/internal/replica/engine/tables"

// Continuation is work on an address, which begins in a command and becomes a task if the budget ends.
type Continuation struct {
	kind Kind
	// Address is a stored message instead for RemoteOutcome.
	Address []byte
	// Group is the subscriber of Publications, or the source of a stored message.
	Group uint32
	// position is zero until the first turn.
	position uint64
}

// NewContinuation returns work that is not queued.
func NewContinuation(kind Kind, address []byte) Continuation {
	return Continuation{kind: kind, Address: address}
}

// IsResumed reports whether c is a result of TakeContinuation.
func (c Continuation) IsResumed() bool { return c.position != 0 }

// DeferContinuation queues the rest of c. A resumed control task keeps its position.
func (q *Queue) DeferContinuation(c Continuation) {
	task := Task{c.kind, q.shared.TakeSequence(), uint64(c.Group)}
	q.payloads.Put(task.Subject, c.Address)
	if c.IsResumed() && c.kind.getClass() == Control {
		q.updateRows(tables.Insert, task, c.position)
	} else {
		q.Add(task)
	}
}

// TakeContinuation returns the argument of the DeferContinuation that has queued turn. It must be called once.
func (q *Queue) TakeContinuation(turn Turn) Continuation {
	address, _ := q.payloads.Get(turn.Subject)
	q.payloads.Delete(turn.Subject)
	return Continuation{turn.Kind, address, uint32(turn.Argument), turn.position}
}

// ContainsContinuation reports whether a continuation of kind and group is queued whose Address satisfies matches.
func (q *Queue) ContainsContinuation(kind Kind, group int, matches func(address []byte) bool) bool {
	key := Task{Kind: kind, Argument: uint64(group)}.getKindAndArgument()
	for row, exists := q.byTask.SeekKey(key, 0); exists; row, exists = q.byTask.SeekKey(key, row.subject+1) {
		if address, _ := q.payloads.Get(row.subject); matches(address) {
			return true
		}
	}
	return false
}
