package reprisetest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
)

// defaultReplayCount is high because a Go map of two entries is iterated in its less frequent order only
// one time in eight. 64 replays miss that with a probability of (7/8)^65, about 0.02%.
const defaultReplayCount = 64

const nondeterminismCauses = "Look for the clock, random numbers, the order of a Go map, and global or captured variables that change. `reprise vet` finds most of them."

// SetReplayCount sets how often a transaction is replayed when it ends. The default is 64, and the
// minimum is 1. Lower it for tests with many or long transactions.
func (c *Cluster) SetReplayCount(replayCount int) {
	c.t.Helper()
	if replayCount < 1 {
		c.t.Fatalf("reprisetest: replayCount is %d, below the minimum of 1", replayCount)
	}
	c.replayCount = replayCount
}

// stepResult is a decoded TaskResult. completion is nil unless the execution ended.
type stepResult struct {
	rejection  string
	step       *programpb.Step
	completion *programpb.Completion
}

// executedStep is a step that went into the log. Its task has no record.
type executedStep struct {
	task *programpb.Task
	// deployment is the version that executed the step, which a migration does not change.
	deployment uint32
	recordSize int
	result     stepResult
	// originalRecord replaces Transaction.record once the engine has dropped rejected payloads from that.
	originalRecord []byte
}

func (c *Cluster) decodeStep(result *programpb.TaskResult) stepResult {
	decoded := stepResult{rejection: result.Rejection, step: &programpb.Step{}}
	c.requireNoError(decoded.step.UnmarshalVT(result.Step))
	if len(decoded.step.Completion) > 0 {
		decoded.completion = &programpb.Completion{}
		c.requireNoError(decoded.completion.UnmarshalVT(decoded.step.Completion))
	}
	return decoded
}

// isEqual ignores the diagnostic, which may contain addresses.
func (r stepResult) isEqual(other stepResult) bool {
	return r.rejection == other.rejection && r.step.Held == other.step.Held && bytes.Equal(r.step.Completion, other.step.Completion) &&
		r.step.ForbidsAbort == other.step.ForbidsAbort &&
		r.step.CancellationDisabled == other.step.CancellationDisabled && slices.Equal(r.step.CancelledOperations, other.step.CancelledOperations) &&
		slices.EqualFunc(r.step.Operations, other.step.Operations, func(a, b *programpb.Operation) bool { return a.Digest == b.Digest })
}

func (r stepResult) isMismatch() bool { return r.completion.GetErrorCode() == abortcode.ReplayMismatch }

func (r stepResult) String() string {
	switch {
	case r.rejection != "":
		return "rejects the " + r.rejection
	case r.completion != nil:
		return programtext.FormatEnding(r.completion)
	case r.step.Held:
		return "is held after " + r.step.Diagnostic
	case len(r.step.Operations) == 0:
		return "requests nothing new"
	}
	var descriptions []string
	for _, operation := range r.step.Operations {
		descriptions = append(descriptions, programtext.FormatOperation(operation))
	}
	return "requests " + strings.Join(descriptions, ", then ")
}

// executeStep runs task, which it retains, and returns the step for the log.
func (x *Transaction) executeStep(task *programpb.Task) *enginepb.Step {
	c := x.cluster
	c.t.Helper()
	task.TransactionId, task.Name, task.Input = x.id, strings.Clone(task.Name), bytes.Clone(task.Input)
	encoded := c.runtimes[x.deployment-1].Execute(task)
	result := c.decodeStep(encoded)
	if result.isMismatch() || (result.rejection != "" && len(x.steps) > 0) {
		x.reportNondeterminism("a resumption " + result.String())
	}
	if result.rejection != "" {
		return &enginepb.Step{Failure: &enginepb.Failure{Code: abortcode.InvalidArgument, Message: result.rejection}}
	}
	if !bytes.HasPrefix(task.Record, x.record) {
		for index := len(x.steps) - 1; index >= 0 && x.steps[index].originalRecord == nil; index-- {
			x.steps[index].originalRecord = x.record
		}
	}
	x.record, task.Record = task.Record, nil
	x.firstTask, x.lastStepTime = cmp.Or(x.firstTask, task), c.time
	x.steps = append(x.steps, executedStep{task, x.deployment, len(x.record), result, nil})
	for _, operation := range result.step.Operations {
		x.operations[operation.Id] = operation
	}
	return &enginepb.Step{Progress: encoded.Step}
}

// findDifference executes a step up to replayCount times, and describes the first replay that differs.
func (x *Transaction) findDifference(stepIndex, replayCount int) string {
	logged := x.steps[stepIndex]
	record := logged.originalRecord
	if record == nil {
		record = x.record
	}
	logged.task.Record = record[:logged.recordSize]
	defer func() { logged.task.Record = nil }()
	for range replayCount {
		replayed := x.cluster.decodeStep(x.cluster.runtimes[logged.deployment-1].Execute(logged.task))
		if replayed.isEqual(logged.result) {
			continue
		}
		loggedText, replayedText := logged.result.String(), replayed.String()
		if logged.result.completion != nil && replayed.completion != nil {
			loggedText, replayedText = programtext.FindDifference(logged.result.completion, replayed.completion)
		}
		return fmt.Sprintf("in step %d,\n\tthe first execution %s\n\tbut a replay %s", stepIndex+1, loggedText, replayedText)
	}
	return ""
}

// replayLastStep covers the earlier steps too, because each step executes the program from its start.
func (x *Transaction) replayLastStep(replayCount int) {
	x.cluster.t.Helper()
	if len(x.steps) == 0 || x.deployment == setupDeployment || x.isNondeterministic {
		return
	}
	if difference := x.findDifference(len(x.steps)-1, replayCount); difference != "" {
		x.reportNondeterminism(difference)
	}
}

// reportNondeterminism fails the test. It prefers the earliest step that differs to the given difference,
// because a later step knows only the digests of earlier requests.
func (x *Transaction) reportNondeterminism(difference string) {
	x.cluster.t.Helper()
	x.isNondeterministic = true
	const searchTimeout = 5 * time.Second
	for stepIndex, startTime := 0, time.Now(); stepIndex < len(x.steps) && time.Since(startTime) < searchTimeout; stepIndex++ {
		if earliest := x.findDifference(stepIndex, defaultReplayCount); earliest != "" {
			difference = earliest
			break
		}
	}
	x.cluster.t.Fatalf("transaction %q is not deterministic: %s\n%s", x.id, difference, nondeterminismCauses)
}

// replayAll runs at the end of the test. By then the wall clock has moved, and later transactions may
// have changed a global variable.
func (c *Cluster) replayAll() {
	c.t.Helper()
	time.Sleep(time.Millisecond)
	for _, x := range c.startOrder {
		if x.outcome == nil {
			x.replayLastStep(c.replayCount)
		} else {
			x.replayLastStep(1)
		}
	}
}
