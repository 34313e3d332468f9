package execution_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

// newSummer returns a program that sums readCount reads and counts them in executedCount.
func newSummer(readCount int, executedCount *int) func(*reprise.Tx) (any, error) {
	return func(tx *reprise.Tx) (any, error) {
		var sum int64
		for range readCount {
			*executedCount++
			sum += balances.Get(tx, fmt.Sprint(sum))
		}
		return sum, nil
	}
}

func answerReads(x *executiontest.Transaction, readCount int, value int64) {
	for range readCount {
		x.Answer(len(x.Operations)-1, &programpb.Choice{Number: value})
	}
}

func TestLongTransactionTakesLinearTime(t *testing.T) {
	executedCount := 0
	x := startProgram(t, newSummer(1000, &executedCount))
	answerReads(x, 1000, 2)
	if executedCount > 2200 {
		t.Fatalf("1000 suspensions executed %d operations", executedCount)
	}
	x.RequireCommit(2000)
}

func TestCacheDoesNotHideNondeterminism(t *testing.T) {
	firstKey := "a"
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		return newReader(append([]string{firstKey}, make([]string, 39)...)...)(tx)
	})
	answerReads(x, 39, 0)
	firstKey = "b"
	answerReads(x, 1, 0)
	x.RequireAbort("replay_mismatch", "choice 0")
}

func TestCacheEntryIsUsedOnlyForItsOwnHistory(t *testing.T) {
	newProgram := func(name string) reprise.Program {
		return reprise.NewProgram(name, func(tx *reprise.Tx, input string) (any, error) {
			var sum int64
			for range 30 {
				sum += balances.Get(tx, "a")
			}
			return newReader(fmt.Sprint(name, input, sum))(tx)
		})
	}
	programs := []reprise.Program{newProgram("first"), newProgram("second")}
	listTasks := func(name, input string, value int64) []*programpb.Task {
		x := executiontest.Start(t, execution.NewRuntime(programs...), "tx-1", name, input)
		answerReads(x, 30, value)
		return x.Tasks
	}
	original := listTasks("first", "x", 1)
	for _, task := range []*programpb.Task{
		listTasks("second", "x", 1)[30], listTasks("first", "y", 1)[30], listTasks("first", "x", 2)[30], original[29], original[20],
	} {
		cachingRuntime := execution.NewRuntime(programs...)
		cachingRuntime.Execute(original[29])
		if actual, expected := cachingRuntime.Execute(task), execution.NewRuntime(programs...).Execute(task); !bytes.Equal(actual.Step, expected.Step) {
			t.Errorf("result is {%v}, expected {%v}", actual, expected)
		}
	}
}

func TestCacheIsBoundedAndReleasedWithItsRuntime(t *testing.T) {
	var liveCount atomic.Int64
	func() {
		programRuntime := newRuntime(func(tx *reprise.Tx) (any, error) {
			liveCount.Add(1)
			defer liveCount.Add(-1)
			return newReader(make([]string, 30)...)(tx)
		})
		x := executiontest.Start(t, programRuntime, "tx-1", "test", nil)
		answerReads(x, 20, 0)
		for index, task := 0, x.Tasks[20]; index < 3000; index++ {
			task.TransactionId = fmt.Sprint(index)
			programRuntime.Execute(task)
		}
		if count := liveCount.Load(); count < 1000 || count > 2048 {
			t.Fatalf("%d executions are alive", count)
		}
		runtime.KeepAlive(programRuntime)
	}()
	for deadline := time.Now().Add(time.Minute); liveCount.Load() > 0; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("%d executions outlived their runtime", liveCount.Load())
		}
	}
}

// runRandomBranch performs random calls of every kind, and logs their results in a shared trace.
func runRandomBranch(tx *reprise.Tx, channel *reprise.PrivateChannel[int], trace *[]string, depth int) error {
	defer func() { *trace = append(*trace, "return") }()
	for range 12 - 3*depth {
		var event any
		switch random := tx.Random(); random.IntN(9) {
		case 0, 1:
			if depth < 3 {
				tx.Go(func() error { return runRandomBranch(tx, channel, trace, depth+1) })
			}
		case 2:
			event = tx.Wait()
		case 3:
			channel.Send(len(*trace))
		case 4:
			event = tx.Select(reprise.After(time.Second), channel)
		case 5:
			event = commands.Key(fmt.Sprint(len(*trace))).Receive(tx)
		case 6:
			value, _, _ := notes.Get(tx, fmt.Sprint(random.IntN(3)))
			event = notes.Set(tx, fmt.Sprint(random.IntN(3)), value+tx.ID())
		case 7:
			event = balances.Add(tx, fmt.Sprint(random.IntN(20)), balances.Get(tx, "a"))
		case 8:
			if depth > 0 && random.IntN(3) == 0 {
				return errors.New("random failure")
			}
		}
		*trace = append(*trace, fmt.Sprint(event))
	}
	return nil
}

func newRandomAnswer(t *testing.T, random *rand.Rand, operation *programpb.Operation) *programpb.Choice {
	switch operation.Kind {
	case programpb.OperationKind_OPERATION_KIND_RANDOM:
		return &programpb.Choice{Value: fmt.Appendf(nil, "%032d", random.Uint64())}
	case programpb.OperationKind_OPERATION_KIND_LOCK:
		return &programpb.Choice{Value: executiontest.Encode(t, "note")}
	case programpb.OperationKind_OPERATION_KIND_SELECT:
		if len(operation.Cases) == 0 {
			return newTimeout()
		}
		return &programpb.Choice{MessageId: fmt.Sprint(random.Int()), Value: executiontest.Encode(t, command{"text"})}
	}
	return &programpb.Choice{Number: random.Int64N(100)}
}

// Each step of a random concurrent program must be equal with a warm cache and in a new runtime.
func TestCachedAndNewExecutionsAgree(t *testing.T) {
	program := func(tx *reprise.Tx) (any, error) {
		var trace []string
		for channel := reprise.NewPrivateChannel[int](tx); len(trace) < 150; {
			trace = append(trace, fmt.Sprint(runRandomBranch(tx, channel, &trace, 0), tx.Wait()))
		}
		return trace, nil
	}
	cachingRuntime, cancellationCount := newRuntime(program), 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		x := executiontest.Start(t, cachingRuntime, fmt.Sprint("tx-", seed), "test", nil)
		var unanswered []*programpb.Operation // It includes cancelled operations, whose answers are late.
		for x.Completion == nil {
			unanswered = append(unanswered, x.LastStep.Operations...)
			for range min(1+random.IntN(2), len(unanswered)) {
				index := random.IntN(len(unanswered))
				x.RecordAnswer(int(unanswered[index].Id), newRandomAnswer(t, random, unanswered[index]))
				unanswered = slices.Delete(unanswered, index, index+1)
			}
			x.RunStep()
			if expected, _ := executiontest.DecodeResult(t, newRuntime(program).Execute(x.Tasks[len(x.Tasks)-1])); expected.String() != x.LastStep.String() {
				t.Fatalf("seed %d: step is {%v}, expected {%v}", seed, x.LastStep, expected)
			}
		}
		if x.Completion.ErrorCode != "" {
			t.Fatalf("seed %d: completion is {%v}: %s", seed, x.Completion, x.LastStep.Diagnostic)
		}
		cancellationCount += len(x.CancelledIDs)
	}
	if cancellationCount == 0 {
		t.Fatal("no operation was cancelled")
	}
}

// BenchmarkLongTransaction executes all steps of one transaction. Without the cache, each step has
// another transaction ID.
func BenchmarkLongTransaction(b *testing.B) {
	for _, cached := range []bool{true, false} {
		for _, suspensionCount := range []int{100, 1000, 4000} {
			b.Run(fmt.Sprintf("cached=%v/suspensions=%d", cached, suspensionCount), func(b *testing.B) {
				programRuntime := newRuntime(newSummer(suspensionCount, new(int)))
				x := executiontest.Start(b, programRuntime, "tx-1", "test", nil)
				answerReads(x, suspensionCount, 1)
				for b.Loop() {
					for index, task := range x.Tasks {
						if !cached {
							task.TransactionId = fmt.Sprint(index, b.Elapsed())
						}
						programRuntime.Execute(task)
					}
				}
			})
		}
	}
}
