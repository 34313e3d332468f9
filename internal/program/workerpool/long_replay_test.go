package workerpool

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

// listStepTasks returns the task of each step of a transaction of the program "delay".
func listStepTasks(t *testing.T, id string, input faultyInput) []*programpb.Task {
	model := execution.NewRuntime(reprise.NewProgram("delay", func(tx *reprise.Tx, _ faultyInput) (string, error) {
		for range input.SuspensionCount {
			tx.Now()
		}
		return "", nil
	}))
	transaction := executiontest.Start(t, model, id, "delay", input)
	for operation := range input.SuspensionCount {
		transaction.Answer(operation, &programpb.Choice{Number: 1})
	}
	return transaction.Tasks
}

func TestReplayOfManyShortStepsDoesNotDelayItsBatch(t *testing.T) {
	t.Parallel()
	const suspensionCount = 1000
	h := newHarness(t, Config{CPULimit: 10 * time.Second})
	tasks := listStepTasks(t, "long", faultyInput{Text: "10ms", SuspensionCount: suspensionCount})
	call, _ := h.submitWithdrawable(tasks[suspensionCount], h.newEcho("a"))
	h.waitUntil("the short task is done", func() bool { return call.results[1] != nil })
	if call.results[0] != nil {
		t.Error("the short task has waited for the long replay")
	}
}

func TestLongTransactionsShareTheRetainedWorkers(t *testing.T) {
	t.Parallel()
	const firstCachedStep = 16
	h := newHarness(t, Config{MaxIsolatedWorkers: 4, IdleTimeout: time.Hour})
	input := faultyInput{Text: "10ms", SuspensionCount: firstCachedStep + 2, MarkerPath: filepath.Join(t.TempDir(), "marker")}
	var startCounts [2]int
	for step := range startCounts {
		var tasks []*programpb.Task
		for number := range maxRetainedWorkers + 8 {
			tasks = append(tasks, listStepTasks(t, fmt.Sprint("long-", number), input)[firstCachedStep+step])
		}
		call := h.submitTasks(tasks...)
		h.waitUntil("the steps are done", func() bool { return call.done })
		content, _ := os.ReadFile(input.MarkerPath)
		startCounts[step] = len(strings.Fields(string(content)))
	}
	if count := startCounts[1] - startCounts[0]; count > 0 {
		t.Errorf("%d executions have repeated earlier steps, expected 0", count)
	}
}
