package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func requireVerification(t *testing.T, file *File, execute func(*programpb.Task) *programpb.TaskResult, outcome string, expectsSuccess bool) (taskCount int) {
	t.Helper()
	checks, err := Verify(file, func(task *programpb.Task) (*programpb.TaskResult, error) {
		taskCount++
		return execute(task), nil
	}, Trust{UnsignedEndpoints: []string{settlement.FuelPriceEndpoint}, Hash: file.Hash, Outcome: outcome})
	testkit.RequireNoError(t, err)
	if slices.ContainsFunc(checks, func(check Check) bool { return check.Failed }) == expectsSuccess {
		t.Errorf("the checks are %v, expected success=%t", checks, expectsSuccess)
	}
	return taskCount
}

func TestOutcomeIsComparedWithTrustedOutcome(t *testing.T) {
	file := newSettledFile(t)
	requireVerification(t, file, programRuntime.Execute, "committed", true)
	requireVerification(t, file, programRuntime.Execute, "aborted:overflow", false)
	file.Outcome = Outcome{Status: client.StatusAborted, ErrorCode: abortcode.Overflow}
	requireVerification(t, file, programRuntime.Execute, "committed", false)
	requireVerification(t, file, programRuntime.Execute, "aborted:overflow", true)
}

// newBranchFile returns the file of a transaction whose branches sleep, wake in one step, and then call afterSleep.
func newBranchFile(t *testing.T, branchCount int, afterSleep func(*reprise.Tx), transaction client.Transaction) (*File, *execution.Runtime) {
	runtime := execution.NewRuntime(reprise.NewProgram("branches", func(tx *reprise.Tx, _ int) (int, error) {
		for range branchCount {
			tx.Go(func() error { tx.Sleep(time.Hour); afterSleep(tx); return nil })
		}
		return 0, tx.Wait()
	}))
	x := executiontest.Start(t, runtime, "t", "branches", 0)
	for id := range branchCount {
		x.RecordAnswer(id, &programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT})
	}
	x.RunStep()
	return newFileOfExecution(t, x, transaction), runtime
}

func newFileOfExecution(t *testing.T, x *executiontest.Transaction, transaction client.Transaction) *File {
	task := x.Tasks[len(x.Tasks)-1]
	transaction.ID, transaction.Audit = "t", &reprisev1.Audit{
		Program: task.Name, Deployment: "00", Input: apipayload.New(task.Input), Record: task.Record, Completion: x.LastStep.Completion,
	}
	file, err := NewFile("cluster", transaction)
	testkit.RequireNoError(t, err)
	file.Hash = file.computeHash()
	return file
}

func TestStepThatExceedsItsLimitAfterManyChoicesIsVerified(t *testing.T) {
	fetch := func(tx *reprise.Tx) {
		_, _ = reprise.NewEndpoint[string, int]("e").Fetch(tx, strings.Repeat("x", 60000))
	}
	file, runtime := newBranchFile(t, 200, fetch, client.Transaction{Status: client.StatusAborted, ErrorCode: abortcode.LimitExceeded})
	if len(file.Completion) == 0 {
		t.Fatal("the step has not exceeded the limit")
	}
	requireVerification(t, file, runtime.Execute, "", true)
	forgeFile(t, file, func(record *programpb.Record, _ *programpb.Completion) { record.Choices = record.Choices[:2] })
	requireVerification(t, file, runtime.Execute, "", false)
}

func TestReplayNeedsFewTasks(t *testing.T) {
	file, runtime := newBranchFile(t, 1000, func(*reprise.Tx) {}, client.Transaction{Status: client.StatusCommitted})
	if taskCount := requireVerification(t, file, runtime.Execute, "", true); taskCount > 50 {
		t.Errorf("1000 choices took %d tasks", taskCount)
	}
}

func TestStepThatNeverRanMayFail(t *testing.T) {
	file := newSettledFile(t)
	crashAtEnd := func(task *programpb.Task) *programpb.TaskResult {
		if len(task.Record) == len(file.Record) {
			return &programpb.TaskResult{FailureCode: abortcode.StackOverflow}
		}
		return programRuntime.Execute(task)
	}
	requireVerification(t, file, crashAtEnd, "", false)
	file.Outcome = Outcome{Status: client.StatusAborted, ErrorCode: abortcode.Cancelled}
	forgeFile(t, file, func(r *programpb.Record, c *programpb.Completion) { r.Choices = r.Choices[:2]; c.Reset() })
	requireVerification(t, file, crashAtEnd, "", true)
	file.Outcome.ErrorCode = abortcode.CPULimit
	requireVerification(t, file, crashAtEnd, "", false)
}

func TestTransactionThatIsCancelledAfterAFetchIsVerified(t *testing.T) {
	for sleepCount := range 8 {
		runtime := execution.NewRuntime(reprise.NewProgram("quote", func(tx *reprise.Tx, _ int) (int, error) {
			for range sleepCount {
				tx.Sleep(time.Hour)
			}
			price, err := reprise.NewEndpoint[string, int](settlement.FuelPriceEndpoint).Fetch(tx, "lane")
			tx.Sleep(time.Hour)
			return price, err
		}))
		x := executiontest.Start(t, runtime, "t", "quote", 0)
		for id := range sleepCount {
			x.Answer(id, &programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT})
		}
		x.Answer(sleepCount, &programpb.Choice{Number: 200, Value: []byte("10")})
		file := newFileOfExecution(t, x, client.Transaction{Status: client.StatusAborted, ErrorCode: abortcode.Cancelled})
		requireVerification(t, file, runtime.Execute, "", true)
	}
}
