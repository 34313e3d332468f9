package leader

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// writeTaskTimeout is how long the task of a write may wait for a worker.
const writeTaskTimeout = 30 * time.Second

// runTask runs task as a part of one check of w, and passes the result to done. It refuses w instead, and completes that
// check, if the program is congested, or if the task still waits after writeTaskTimeout, a pause or a change of its
// route. A refused child start is admitted again while it is still requested.
func (a *admission) runTask(w *write, deployment uint32, task *programpb.Task, done func(*programpb.TaskResult)) {
	kind, name := task.Kind, task.Name
	if a.tasks.GetProgramLoad(deployment, kind, name, taskqueue.ClassDefault).IsCongested() ||
		w.start != nil && a.steps.hasSlowBacklog(deployment, name) {
		// The callers expect no result before they have returned.
		a.term.scheduleCallback(0, func() { a.refuseSlowWrite(w, name) })
		return
	}
	routeKind := kind
	if w.start != nil {
		routeKind = programpb.TaskKind_TASK_KIND_STEP
	}
	route, isCongested := a.state.FindRoute(routeKind, name), false
	options := taskqueue.Options{IsNeeded: func(age time.Duration) bool {
		if !isCongested && a.tasks.GetProgramLoad(deployment, kind, name, taskqueue.ClassDefault).IsCongested() {
			isCongested = true
			a.congestedCount++
		}
		isPaused := w.start != nil && w.request != nil && a.state.GetDeployment(deployment).IsPaused
		return age < writeTaskTimeout && !w.isDuplicate && !isPaused && a.state.FindRoute(routeKind, name) == route
	}}
	a.tasks.AddWithOptions(deployment, task, options, func(result *programpb.TaskResult) {
		if isCongested {
			a.congestedCount--
		}
		if result.FailureCode == taskqueue.CodeWithdrawn {
			a.refuseSlowWrite(w, name)
		} else {
			done(result)
		}
	})
}

func (a *admission) refuseSlowWrite(w *write, name string) {
	w.refusal = cmp.Or(w.refusal, request.NewError(request.Overloaded,
		"group %d is overloaded: the code of %q is slow, and its tasks wait for workers", a.self.Group, name))
	a.completeCheck(w)
}
