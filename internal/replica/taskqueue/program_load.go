package taskqueue

import (
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// maxSlowTasks is the number of slow tasks from which a program is congested.
const maxSlowTasks = 256

// programKey identifies the user code of a task.
type programKey struct {
	kind programpb.TaskKind
	name string
}

// ProgramLoad counts the unfinished tasks of one deployment that have the same kind and name.
type ProgramLoad struct {
	// TaskCount omits the tasks under review.
	TaskCount int
	// SlowCount covers the tasks that outlast their batch, and those whose failure code is under review.
	SlowCount int
}

// IsCongested reports whether the program should get no further task for now.
func (l ProgramLoad) IsCongested() bool { return l.SlowCount >= maxSlowTasks }

// GetProgramLoad returns the load of the tasks with the given kind and name.
func (q *Queue) GetProgramLoad(deployment uint32, kind programpb.TaskKind, name string) ProgramLoad {
	if d := q.findDeploymentQueue(deployment); d != nil {
		if load := d.programs[programKey{kind, name}]; load != nil {
			return *load
		}
	}
	return ProgramLoad{}
}

// GetSlowCount returns the sum of ProgramLoad.SlowCount.
func (q *Queue) GetSlowCount() int { return q.slowCount }

func (d *deploymentQueue) ensureProgram(kind programpb.TaskKind, name string) *ProgramLoad {
	load := d.programs[programKey{kind, name}]
	if load == nil {
		if d.programs == nil {
			d.programs = map[programKey]*ProgramLoad{}
		}
		load = &ProgramLoad{}
		d.programs[programKey{kind, strings.Clone(name)}] = load
	}
	return load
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
