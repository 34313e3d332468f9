package taskqueue

import (
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// MaxSlowTasks is the limit of slow tasks for each program and Class.
const MaxSlowTasks = 256

// An executor may isolate untried tasks together with slow ones. These limits apply to both, for each program and Class.
const (
	maxIsolatedTasks = 8192
	maxIsolatedBytes = 256 << 20
)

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

// program describes the tasks of one deployment that have the same name.
type program struct {
	entries []*programEntry
	// taskTime follows a longer task at once, and shorter ones gradually.
	taskTime time.Duration
	// isNew is set until taskTime has been measured.
	isNew bool
	// lane is nil until the program has been expensive. separationEndTime is zero once it has passed.
	lane              *lane
	separationEndTime time.Duration
}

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
	isolatedBytes int
}

// IsCongested reports whether the program has MaxSlowTasks slow tasks in this Class.
func (l ProgramLoad) IsCongested() bool { return l.SlowCount >= MaxSlowTasks }

// GetProgramLoad returns the load of the tasks with the given kind, name and class.
func (q *Queue) GetProgramLoad(deployment uint32, kind programpb.TaskKind, name string, class Class) ProgramLoad {
	return q.findProgram(deployment, name).getLoad(kind, class)
}

// CountFreeTasks returns how many more tasks with the given kind, name and class may be added, and their limit. That is
// half of window, or twice what the lane of an expensive program runs at once. Isolated tasks have limits of their own.
func (q *Queue) CountFreeTasks(
	deployment uint32, kind programpb.TaskKind, name string, class Class, window int,
) (freeCount, maxCount int) {
	p := q.findProgram(deployment, name)
	load, maxCount := p.getLoad(kind, class), min(1+window/2, 2*q.getMaxBatchCount(p)*q.getBatchSize(p))
	if load.IsolatedCount >= maxIsolatedTasks || load.isolatedBytes >= maxIsolatedBytes {
		return 0, maxCount
	}
	return maxCount - (load.TaskCount - load.IsolatedCount), maxCount
}

// GetSlowCount returns the sum of ProgramLoad.SlowCount.
func (q *Queue) GetSlowCount() int { return q.slowCount }

// newProgram stands for each program that has had no task. It is not modified.
var newProgram = program{taskTime: initialTaskTime, isNew: true}

func (q *Queue) findProgram(deployment uint32, name string) *program {
	if d := q.findDeploymentQueue(deployment); d != nil {
		if p := d.programs[name]; p != nil {
			return p
		}
	}
	return &newProgram
}

func (p *program) getLoad(kind programpb.TaskKind, class Class) ProgramLoad {
	if load := p.findLoad(kind, class); load != nil {
		return *load
	}
	return ProgramLoad{}
}

// findLoad runs for every task. A key with kind and class would lose the map's fast path for strings.
func (p *program) findLoad(kind programpb.TaskKind, class Class) *ProgramLoad {
	for _, entry := range p.entries {
		if entry.kind == kind && entry.class == class {
			return &entry.load
		}
	}
	return nil
}

func (d *deploymentQueue) ensureProgram(kind programpb.TaskKind, name string) *program {
	p := d.programs[name]
	if p == nil {
		p = &program{}
		if kind == programpb.TaskKind_TASK_KIND_STEP || kind == programpb.TaskKind_TASK_KIND_REPLAY {
			*p = newProgram
		}
		d.programs[strings.Clone(name)] = p
	}
	return p
}

func (p *program) ensureLoad(kind programpb.TaskKind, class Class) *ProgramLoad {
	if load := p.findLoad(kind, class); load != nil {
		return load
	}
	entry := &programEntry{kind: kind, class: class}
	p.entries = append(p.entries, entry)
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
	task.program.isolatedBytes += task.end - task.start
	q.recordTaskTime(task.code, b.lane, isolatedTaskTime)
	if task.options.Class == ClassStep && task.program.IsolatedCount > MaxSlowTasks && b.withdraw != nil {
		b.withdraw(index, true)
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
