package taskqueue

import (
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// MaxSlowTasks is the limit of slow tasks for each program and Class.
const MaxSlowTasks = 256

// Class separates the loads of one program.
type Class uint8

const (
	// ClassDefault is for all tasks except the steps of open transactions.
	ClassDefault Class = iota
	// ClassStep ends with CodeWithdrawn if it outlasts its batch while MaxSlowTasks others already do.
	ClassStep
	// ClassSlowStep repeats such a task. It shares no batch with another class, because an executor may isolate the
	// rest of a batch together with its slow tasks.
	ClassSlowStep
)

// programEntry has the load of one kind and class of the tasks with one name.
type programEntry struct {
	kind  programpb.TaskKind
	class Class
	load  ProgramLoad
}

// ProgramLoad counts the unfinished tasks of one deployment that have the same kind, name and Class.
type ProgramLoad struct {
	// TaskCount omits the tasks under review.
	TaskCount int
	// SlowCount covers the tasks that outlast their batch, and those whose failure code is under review.
	SlowCount int
	// IsolatedCount covers only the tasks that outlast their batch.
	IsolatedCount int
}

// IsCongested reports whether the program has MaxSlowTasks slow tasks in this Class.
func (l ProgramLoad) IsCongested() bool { return l.SlowCount >= MaxSlowTasks }

// GetProgramLoad returns the load of the tasks with the given kind, name and class.
func (q *Queue) GetProgramLoad(deployment uint32, kind programpb.TaskKind, name string, class Class) ProgramLoad {
	if d := q.findDeploymentQueue(deployment); d != nil {
		if load := d.findProgram(kind, name, class); load != nil {
			return *load
		}
	}
	return ProgramLoad{}
}

// GetSlowCount returns the sum of ProgramLoad.SlowCount.
func (q *Queue) GetSlowCount() int { return q.slowCount }

// findProgram runs for every task. A key with kind and class would lose the map's fast path for strings.
func (d *deploymentQueue) findProgram(kind programpb.TaskKind, name string, class Class) *ProgramLoad {
	for _, entry := range d.programs[name] {
		if entry.kind == kind && entry.class == class {
			return &entry.load
		}
	}
	return nil
}

func (d *deploymentQueue) ensureProgram(kind programpb.TaskKind, name string, class Class) *ProgramLoad {
	if load := d.findProgram(kind, name, class); load != nil {
		return load
	}
	if d.programs == nil {
		d.programs = map[string][]*programEntry{}
	}
	entry := &programEntry{kind: kind, class: class}
	d.programs[strings.Clone(name)] = append(d.programs[name], entry)
	return &entry.load
}

// recordIsolation counts the task at index, which outlasts b.
func (q *Queue) recordIsolation(b *batch, index int) {
	task := &b.tasks[index]
	if task.isSlow {
		return
	}
	q.setSlow(task, true)
	task.program.IsolatedCount++
	if task.options.Class == ClassStep && task.program.IsolatedCount > MaxSlowTasks && b.withdraw != nil {
		b.withdraw(index)
	}
}

func (q *Queue) setSlow(task *queuedTask, isSlow bool) {
	if isSlow == task.isSlow {
		return
	}
	change := -1
	if isSlow {
		change = 1
	}
	task.isSlow = isSlow
	task.program.SlowCount += change
	q.slowCount += change
}
