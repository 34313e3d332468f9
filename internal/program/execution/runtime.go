package execution

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// Runtime executes the tasks of a set of programs, one at a time. It is safe for concurrent use,
// except by goroutines that are locked to a thread, which cannot resume pooled coroutines.
// Its goroutines end when it is garbage collected.
type Runtime struct {
	registry *registry
	// mutex guards workspace and result. It is a pointer because the cleanup locks it too.
	mutex     *sync.Mutex
	workspace *workspace
	result    programpb.TaskResult
}

// NewRuntime returns a runtime for programs, which are values of reprise.NewProgram.
// It panics if two of them have the same name.
func NewRuntime(programs ...Program) *Runtime {
	mutex := &sync.Mutex{}
	r := &Runtime{registry: processRegistry, mutex: mutex, workspace: &workspace{programs: map[string]Program{}}}
	for _, program := range programs {
		requireName(program.name)
		if _, found := r.workspace.programs[program.name]; found {
			panic(fmt.Sprintf("reprise: two programs have the name %q", program.name))
		}
		r.workspace.programs[program.name] = program
	}
	runtime.AddCleanup(r, func(w *workspace) {
		mutex.Lock()
		defer mutex.Unlock()
		w.cache.evictEntries(0)
		w.cache.replaceOversized(nil)
		w.coroutines.stopCoroutines()
	}, r.workspace)
	return r
}

// SetDeclarations replaces the declarations of the whole process for r. It must precede every other call.
func (r *Runtime) SetDeclarations(declarers []Declarer) {
	r.registry = &registry{declarations: map[declarationKey][]*Declaration{}}
	for _, declarer := range declarers {
		r.registry.addDeclaration(declarer.getDeclaration())
	}
}

// GetManifest lists the runtime's programs and declarations, sorted by name.
func (r *Runtime) GetManifest() *programpb.Manifest {
	manifest := &programpb.Manifest{
		ProtocolVersion: protocol.Version,
		Programs:        slices.Sorted(maps.Keys(r.workspace.programs)),
		Channels:        r.registry.listNames(keyspace.Channel),
		Topics:          r.registry.listNames(keyspace.Topic),
		Counters:        r.registry.listNames(keyspace.Counter),
		Maps:            r.registry.listNames(keyspace.Map),
		Endpoints:       r.registry.listNames(EndpointKind),
		MapSchemas:      r.registry.listMapSchemas(),

		ChecksUsedMembers: true,
	}
	for _, name := range manifest.Programs {
		manifest.Deadlines = append(manifest.Deadlines, r.workspace.programs[name].deadline)
	}
	return manifest
}

// GetDeliveredCount returns the number of choices that all tasks have consumed. It does not wait for a running task.
func (r *Runtime) GetDeliveredCount() uint64 { return r.workspace.deliveredCount.Load() }

// Execute runs one task. It neither modifies nor retains task.
func (r *Runtime) Execute(task *programpb.Task) *programpb.TaskResult {
	result := &programpb.TaskResult{}
	r.ExecuteAll(func() *programpb.Task {
		next := task
		task = nil
		return next
	}, func(borrowed *programpb.TaskResult) {
		result.Step, result.Rejection = bytes.Clone(borrowed.Step), borrowed.Rejection
	})
	return result
}

// ExecuteAll runs the tasks that getNextTask returns until it returns nil, and passes each result to
// emit. A result is valid only during that call, and the task's memory may be reused after it.
func (r *Runtime) ExecuteAll(getNextTask func() *programpb.Task, emit func(*programpb.TaskResult)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// All tasks share one coroutine, which keeps a program's runtime.Goexit away from the caller.
	coroutines := &r.workspace.coroutines
	for finished := false; !finished; {
		coroutines.resumeCoroutine(coroutines.acquireCoroutine(func() {
			for task := getNextTask(); task != nil; task = getNextTask() {
				r.executeTask(task, emit)
			}
			finished = true
		}))
	}
}

// executeTask calls emit once, even if user code calls runtime.Goexit.
func (r *Runtime) executeTask(task *programpb.Task, emit func(*programpb.TaskResult)) {
	result := &r.result
	result.Step, result.Rejection = nil, ""
	defer emit(result)
	if err := CheckPayloadSize("payload", task.Input); err != nil {
		result.Rejection = err.Error()
		return
	}
	switch task.Kind {
	case programpb.TaskKind_TASK_KIND_STEP, programpb.TaskKind_TASK_KIND_REPLAY, programpb.TaskKind_TASK_KIND_VALIDATE_INPUT:
		r.executeStep(task, result)
	case programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE:
		r.validateMessage(keyspace.Channel, "channel", task, result)
	case programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION:
		r.validateMessage(keyspace.Topic, "topic", task, result)
	case programpb.TaskKind_TASK_KIND_VALIDATE_REPLY:
		r.validateReply(task, result)
	default:
		result.Rejection = fmt.Sprintf("kind: task kind %d is unknown", task.Kind)
	}
}

func (r *Runtime) executeStep(task *programpb.Task, result *programpb.TaskResult) {
	program, found := r.workspace.programs[task.Name]
	if !found {
		result.Rejection = truncateMessage(fmt.Sprintf("program: %q is not among the deployment's programs %q", task.Name, r.GetManifest().Programs))
		return
	}
	if UsesCache(task) {
		r.workspace.stepLongExecution(program, task).encodeStep(task, result)
		return
	}
	e := &r.workspace.shortExecution
	e.initializeState(r.workspace, task.TransactionId)
	e.strings, e.freeBuffer = &r.workspace.strings, r.workspace.shortBuffer[:]
	e.validatesOnly = task.Kind == programpb.TaskKind_TASK_KIND_VALIDATE_INPUT
	e.hasNewInput = task.IsNewInput
	e.beginStep(task, task.Record)
	defer func() {
		e.verifyStep(task)
		e.encodeStep(task, result)
		e.resetState()
	}()
	e.runProgram(program, task.Input)
}

func (r *Runtime) validateMessage(
	kind keyspace.Kind, kindName string, task *programpb.Task, result *programpb.TaskResult,
) {
	messageTypes := r.registry.getDeclarations(kind, task.Name)
	if len(messageTypes) == 0 {
		result.Rejection = truncateMessage(fmt.Sprintf("name: the deployment declares no %s %q", kindName, task.Name))
		return
	}
	result.Rejection = "payload: " + goexitDescription // It remains only if validate does not return.
	for _, declared := range messageTypes {
		if err := declared.validate(task.Input, &r.workspace.strings); err != nil {
			result.Rejection = truncateMessage(fmt.Sprintf("payload: %v", err))
			return
		}
	}
	result.Rejection = ""
}
