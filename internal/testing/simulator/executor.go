package simulator

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// Alteration is a way in which one machine executes programs differently.
type Alteration uint8

// The alterations.
const (
	NoAlteration Alteration = iota
	// AlteredEffects changes the result and the credits of every commit.
	AlteredEffects
	// AlteredChoices makes programs issue an additional operation.
	AlteredChoices
	// AlteredRequests changes the body of every fetch in a way of its own on each node, and keeps its digest.
	AlteredRequests
	// CrashingSteps ends every step with worker_crash, RejectingSteps rejects its input, and MalformedSteps returns bytes
	// that do not decode.
	CrashingSteps
	RejectingSteps
	MalformedSteps
)

var failedResults = map[Alteration]*programpb.TaskResult{
	CrashingSteps:  {FailureCode: abortcode.WorkerCrash, FailureMessage: "simulated"},
	RejectingSteps: {Rejection: "simulated"},
	MalformedSteps: {Step: []byte{0xff}},
}

// WorkerFaults describes the workers of all nodes.
type WorkerFaults struct {
	// FailureProbability fails a batch, possibly after some of its results. SlowProbability delays a part of a
	// batch by up to 300 ms. ExhaustionProbability ends a step with cpu_limit, and in half of the cases
	// also the next execution of its transaction.
	FailureProbability, SlowProbability, ExhaustionProbability float64
	// IsQueuedForever selects tasks that get no worker, as behind endless loops. KillsWorker selects those that end with
	// a machine fault. Both may be nil.
	IsQueuedForever, KillsWorker func(*Node, *programpb.Task) bool
	// KeepsBatchesWhole keeps the results of one batch in ten from arriving in two parts. A leader takes the later part for
	// slow tasks, and then runs fewer tasks of their program at once.
	KeepsBatchesWhole bool
	// repeatedID is the transaction of that next execution.
	repeatedID string
}

// prologues distinguish the versions of the programs. Version 0 implements AlteredChoices.
var prologues = [...]func(*reprise.Tx){
	func(tx *reprise.Tx) { tx.Now() },
	func(*reprise.Tx) {},
	func(tx *reprise.Tx) { tx.Random() },
	// The remaining versions replay the records of version 1.
	func(*reprise.Tx) {}, func(*reprise.Tx) {}, func(*reprise.Tx) {}, func(*reprise.Tx) {},
}

// LatestVersion is the highest version that Deploy accepts.
const LatestVersion = len(prologues) - 1

func getExecutable(version int) []byte {
	return fmt.Appendf(nil, "simulated executable, version %d", version)
}

var versionByDigest = func() map[[sha256.Size]byte]int {
	versions := map[[sha256.Size]byte]int{}
	for version := 1; version <= LatestVersion; version++ {
		versions[sha256.Sum256(getExecutable(version))] = version
	}
	return versions
}()

// runtimeSet holds the runtimes of a cluster by version. Its nodes share them, so that the cache of long
// executions also sees tasks out of order.
type runtimeSet [len(prologues)]*execution.Runtime

func newRuntimeSet() *runtimeSet { return &runtimeSet{} }

func (s *runtimeSet) getRuntime(version int) *execution.Runtime {
	if s[version] == nil {
		s[version] = execution.NewRuntime(script.ListPrograms(prologues[version])...)
	}
	return s[version]
}

func (s *runtimeSet) executeReference(digest []byte, task *programpb.Task) *programpb.TaskResult {
	return s.getRuntime(versionByDigest[[sha256.Size]byte(digest)]).Execute(task)
}

// executor implements platform.Executor for one process.
type executor struct {
	node       *Node
	stage      platform.StageID
	loop       platform.Loop
	fileSystem platform.FileSystem
	// versions holds the executables that have a running worker.
	versions map[string]int
}

func newExecutor(node *Node, stage platform.StageID, fileSystem platform.FileSystem) *executor {
	node.busyUntil = 0 // The workers of the previous process have ended with it.
	return &executor{node, stage, node.GetStages()[stage], fileSystem, map[string]int{}}
}

func (e *executor) startWorker(path string) (version int, err error) {
	version = e.versions[path]
	if version != 0 {
		return version, nil
	}
	content, err := disk.ReadFile(e.fileSystem, path)
	version = versionByDigest[sha256.Sum256(content)]
	if err == nil && version == 0 {
		err = fmt.Errorf("%s is not an executable", path)
	}
	e.versions[path] = version
	return version, err
}

func (e *executor) drawDelay() time.Duration {
	c := e.node.cluster
	if c.drawChance(c.WorkerFaults.SlowProbability) {
		return c.drawDuration(0, 300*time.Millisecond)
	}
	return c.drawDuration(50*time.Microsecond, 2*time.Millisecond)
}

func (e *executor) Describe(path string, done func(*programpb.Manifest, error)) {
	var manifest *programpb.Manifest
	version, err := e.startWorker(path)
	if err == nil && version == e.node.cluster.unstartableVersion {
		err = errWorkerKilled
	} else if err == nil {
		manifest = e.node.cluster.getManifest(version)
	}
	e.loop.After(e.drawDelay(), func() { done(manifest, err) })
}

func (e *executor) Release(path string) { delete(e.versions, path) }

var errWorkerKilled = errors.New("the simulated worker was killed")

// Execute delivers the results in one part or in two.
func (e *executor) Execute(path string, encoded []byte, deliver func([]*programpb.TaskResult, error)) {
	c := e.node.cluster
	if !e.node.IsRunning() {
		return // A hook has stopped the process during this event.
	}
	var batch programpb.TaskBatch
	if err := batch.UnmarshalVTUnsafe(encoded); err != nil {
		panic(err)
	}
	version, err := e.startWorker(path)
	if err != nil {
		e.loop.After(e.drawDelay(), func() { deliver(nil, err) })
		return
	}
	isFailing := c.drawChance(c.WorkerFaults.FailureProbability)
	isSplit := isFailing || (len(batch.Tasks) > 1 && c.drawChance(0.1) && !c.WorkerFaults.KeepsBatchesWhole)
	var parts [2][]*programpb.TaskResult
	for i, task := range batch.Tasks {
		part := &parts[0]
		if isSplit && (i == 0 || c.drawChance(0.5)) {
			part = &parts[1]
		}
		if *part == nil {
			*part = make([]*programpb.TaskResult, len(batch.Tasks))
		}
		(*part)[i] = e.runTask(version, task)
	}
	if isFailing {
		c.coverage["fault: killed worker"]++
		parts[1], err = nil, errWorkerKilled
		delete(e.versions, path)
	}
	delay := e.drawDelay() + e.node.reserveWorker(len(batch.Tasks))
	if parts[0] != nil {
		e.loop.After(delay, func() { deliver(parts[0], nil) })
	}
	if isSplit {
		e.loop.After(delay+e.drawDelay(), func() { deliver(parts[1], err) })
	}
}

func (e *executor) runTask(version int, task *programpb.Task) *programpb.TaskResult {
	node, c := e.node, e.node.cluster
	if task.Kind != programpb.TaskKind_TASK_KIND_STEP {
		return c.runtimes.getRuntime(version).Execute(task)
	}
	lookAheadCount := c.runtimes.getRuntime(version).GetLookAheadCount()
	result, fault := c.runtimes.getRuntime(version).Execute(task), checker.NoExecutionFault
	removeStack(result)
	isRepeated := c.WorkerFaults.repeatedID == task.TransactionId
	if failed := failedResults[node.ExecutionAlteration]; failed != nil {
		result, fault = failed, checker.AlteredExecution
		defer c.Checker.ObserveFailure(node.ID, task)
	} else if result.Rejection == "" && (isRepeated || c.drawChance(c.WorkerFaults.ExhaustionProbability)) {
		c.WorkerFaults.repeatedID = ""
		if !isRepeated && c.drawChance(0.5) {
			c.WorkerFaults.repeatedID = strings.Clone(task.TransactionId)
		}
		result, fault = &programpb.TaskResult{FailureCode: abortcode.CPULimit, FailureMessage: "simulated"}, checker.ExhaustedWorker
		if c.runtimes.getRuntime(version).GetLookAheadCount() != lookAheadCount {
			result.FailureMessage += programtext.LookAheadSuffix
		}
	} else if node.ExecutionAlteration != NoAlteration {
		if altered := e.runAltered(task, result); !bytes.Equal(altered.Step, result.Step) {
			fault = checker.AlteredExecution
			if haveSameCompletion(altered, result) {
				fault = checker.AlteredStepWithCorrectCompletion
			}
			result = altered
		}
	}
	// The scheduling stage learns of the end of a term later than the state stage.
	isLeading := e.stage == platform.StageScheduling || node.GetReplica().IsLeading()
	c.Checker.ObserveExecution(node.ID, task, fault, isLeading || node.loss.alteration != notAltered)
	if result.Rejection != "" || fault == checker.ExhaustedWorker {
		c.Checker.ObserveFailure(node.ID, task)
	}
	return result
}

func haveSameCompletion(first, second *programpb.TaskResult) bool {
	var firstStep, secondStep programpb.Step
	return firstStep.UnmarshalVT(first.Step) == nil && secondStep.UnmarshalVT(second.Step) == nil &&
		len(firstStep.Completion) > 0 && bytes.Equal(firstStep.Completion, secondStep.Completion)
}

func (e *executor) runAltered(task *programpb.Task, correct *programpb.TaskResult) *programpb.TaskResult {
	if e.node.ExecutionAlteration == AlteredChoices {
		result := e.node.cluster.runtimes.getRuntime(0).Execute(task)
		removeStack(result)
		return result
	}
	if e.node.ExecutionAlteration == AlteredRequests {
		return alterRequests(correct, e.node.ID.Slot)
	}
	var step programpb.Step
	var completion programpb.Completion
	if step.UnmarshalVT(correct.Step) != nil || completion.UnmarshalVT(step.Completion) != nil || len(completion.Result) == 0 {
		return correct
	}
	completion.Result = []byte{0} // The CBOR integer 0.
	for _, effect := range completion.Effects {
		if effect.Delta > 0 {
			effect.Delta++
		}
	}
	step.Completion = wire.Encode(&completion)
	return &programpb.TaskResult{Step: wire.Encode(&step)}
}

func alterRequests(correct *programpb.TaskResult, slot int) *programpb.TaskResult {
	var step programpb.Step
	if step.UnmarshalVT(correct.Step) != nil || len(step.Operations) == 0 {
		return correct
	}
	for _, operation := range step.Operations {
		if operation.Kind == programpb.OperationKind_OPERATION_KIND_FETCH {
			operation.Body = fmt.Appendf(nil, `{"altered_by":%d,"request":%s}`, slot, operation.Body)
		}
	}
	return &programpb.TaskResult{Step: wire.Encode(&step)}
}

// removeStack drops the stack trace of a panic, whose addresses would make the run irreproducible.
func removeStack(result *programpb.TaskResult) {
	var step programpb.Step
	if bytes.Contains(result.Step, []byte("panic")) && step.UnmarshalVT(result.Step) == nil && step.Diagnostic != "" {
		step.Diagnostic = "the stack is omitted"
		result.Step = wire.Encode(&step)
	}
}
