package execution_test

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

// command is a payload whose validation does what its action says.
type command struct {
	Action string `json:"action"`
}

func (c *command) Validate() error {
	switch c.Action {
	case "fail":
		return errors.New("action: not allowed")
	case "panic":
		panic("validation bug")
	case "goexit":
		runtime.Goexit()
	}
	return nil
}

var (
	balances = reprise.NewCounter("balances")
	commands = reprise.NewChannel[command]("commands")
	_        = reprise.NewTopic[command]("announcements")
	notes    = reprise.NewMap[string, string]("notes")
	_        = reprise.NewEndpoint[int, int]("service")
)

func newRuntime(function func(*reprise.Tx) (any, error)) *execution.Runtime {
	return execution.NewRuntime(reprise.NewProgram("test", func(tx *reprise.Tx, _ command) (any, error) { return function(tx) }))
}

func startProgram(t testing.TB, function func(*reprise.Tx) (any, error)) *executiontest.Transaction {
	t.Helper()
	return executiontest.Start(t, newRuntime(function), "tx-1", "test", nil)
}

func newTimeout() *programpb.Choice {
	return &programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT}
}

// newReader returns a program that reads one counter key after the other.
func newReader(keys ...string) func(*reprise.Tx) (any, error) {
	return func(tx *reprise.Tx) (any, error) {
		for _, key := range keys {
			balances.Get(tx, key)
		}
		return "done", nil
	}
}

func TestManifestListsDeclarations(t *testing.T) {
	m := newRuntime(newReader()).GetManifest()
	actual := fmt.Sprint(m.ProtocolVersion, m.Programs, m.Channels, m.Topics, m.Counters, m.Maps, m.Endpoints)
	if expected := "2 [test] [commands] [announcements] [balances] [notes] [service]"; actual != expected {
		t.Fatalf("manifest is %s, expected %s", actual, expected)
	}
}

// Records store digests, so a change would keep open transactions from migrating to a newer SDK.
func TestDigestIsStable(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		return tx.Select(commands.Key("a", "b").From("c").Where("d", "e"), reprise.After(time.Second)), nil
	})
	if digest := x.Operations[0].Digest; digest != 0xb9dc2d09d4d64c0c {
		t.Fatalf("digest is %#x", digest)
	}
}

func TestInvalidPayloadsAreRejected(t *testing.T) {
	programRuntime := newRuntime(newReader())
	for kind, name := range map[programpb.TaskKind]string{
		programpb.TaskKind_TASK_KIND_STEP:                 "test",
		programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE:     "commands",
		programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION: "announcements",
	} {
		unknownFieldText := ""
		if kind == programpb.TaskKind_TASK_KIND_STEP {
			unknownFieldText = "surplus"
		}
		for _, test := range []struct {
			name         string
			input        any
			expectedText string
		}{
			{name, command{"goexit"}, "runtime.Goexit"},
			{name, command{"panic"}, "validation bug"},
			{name, command{"fail"}, "action: not allowed"},
			{name, map[string]int{"action": 1}, "action"},
			{name, map[string]int{"surplus": 1}, unknownFieldText},
			{name, command{strings.Repeat("x", 1<<16)}, "MaxPayloadBytes"},
			{"missing", command{}, `"missing"`},
			{name, command{}, ""},
			{name, nil, ""},
		} {
			result := programRuntime.Execute(&programpb.Task{Kind: kind, Name: test.name, Input: executiontest.Encode(t, test.input)})
			if !strings.Contains(result.Rejection, test.expectedText) || (result.Rejection == "") != (test.expectedText == "") {
				t.Errorf("%v of %.40v: rejection is %q, expected %q", kind, test.input, result.Rejection, test.expectedText)
			}
		}
	}
}

func TestPointerInputIsValidated(t *testing.T) {
	programRuntime := execution.NewRuntime(reprise.NewProgram("test", func(*reprise.Tx, *command) (any, error) { return nil, nil }))
	result := programRuntime.Execute(&programpb.Task{Name: "test", Input: executiontest.Encode(t, command{"fail"})})
	if result.Rejection != "input: action: not allowed" {
		t.Fatalf("result is {%v}", result)
	}
}

func TestDifferentProgramIsMismatch(t *testing.T) {
	for expectedText, changed := range map[string]func(*reprise.Tx) (any, error){
		"choice 1: operation 1 (read) was recorded with other arguments": newReader("a", "other", "c"),
		"choice 1: it answers operation 1":                               newReader("a"),
		"choice 2: the program issued 2 operations, but had issued 3":    newReader("a", "b"),
		"choice 0: operation 0 was recorded as read, not as now":         func(tx *reprise.Tx) (any, error) { return tx.Now(), nil },
		"choice 0: it answers operation 0":                               func(tx *reprise.Tx) (any, error) { tx.HoldOnPanic(); panic("early") },
	} {
		x := startProgram(t, newReader("a", "b", "c"))
		x.Answer(0, &programpb.Choice{})
		x.Answer(1, &programpb.Choice{})
		x.SetRuntime(newRuntime(changed))
		x.RunStep()
		x.RequireAbort("replay_mismatch", expectedText)
	}
}

func TestInvalidRecordIsMismatch(t *testing.T) {
	program := func(tx *reprise.Tx) (any, error) {
		tx.Go(func() error { balances.Get(tx, "a"); return nil })
		tx.Go(func() error { tx.Random(); return nil })
		return tx.Select(commands.Key("a")), nil
	}
	for expectedText, record := range map[string]func(*executiontest.Transaction){
		"choice 1: operation 1 is answered twice": func(x *executiontest.Transaction) {
			x.RecordAnswer(1, &programpb.Choice{})
			x.RecordAnswer(1, &programpb.Choice{})
		},
		"choice 2: operation 1 is answered twice": func(x *executiontest.Transaction) { // After its cancellation.
			x.RecordAnswer(0, &programpb.Choice{})
			x.RecordAnswer(1, &programpb.Choice{})
			x.RecordAnswer(1, &programpb.Choice{})
		},
		"choice 0: it answers operation 3": func(x *executiontest.Transaction) { x.RecordChoice(&programpb.Choice{Operation: 3}) },
		"cannot have status":               func(x *executiontest.Transaction) { x.RecordAnswer(1, newTimeout()) },
		"no case for status CHOICE":        func(x *executiontest.Transaction) { x.RecordAnswer(0, newTimeout()) },
		"case_index 1":                     func(x *executiontest.Transaction) { x.RecordAnswer(0, &programpb.Choice{CaseIndex: 1}) },
		"seed has 0 bytes":                 func(x *executiontest.Transaction) { x.RecordAnswer(2, &programpb.Choice{}) },
	} {
		x := startProgram(t, program)
		record(x)
		x.RunStep()
		x.RequireAbort("replay_mismatch", expectedText)
	}
	for expectedText, task := range map[string]*programpb.Task{
		"malformed":              {Name: "test", Record: []byte{0x0a, 0x05}},
		"cancelled 0 operations": {Name: "test", KnownCancellationCount: 1},
	} {
		_, completion := executiontest.DecodeResult(t, newRuntime(program).Execute(task))
		if completion.GetErrorCode() != "replay_mismatch" || !strings.Contains(completion.ErrorMessage, expectedText) {
			t.Errorf("completion is {%v}, expected a mismatch with %q", completion, expectedText)
		}
	}
}

func TestMapOrderIsNoMismatch(t *testing.T) {
	keys := map[string]bool{}
	for index := range 50 {
		keys[fmt.Sprint(index)] = true
	}
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		for key := range keys {
			commands.Key(key).Send(tx, command{"first"})
			commands.Key(key).Send(tx, command{"second"})
			tx.Start(reprise.StartRequest{ID: key, Program: "test", Input: keys})
			_ = errors.Join(balances.Add(tx, key, 1), balances.Add(tx, "total", 1))
		}
		return keys, nil
	})
	for range 10 {
		x.RequireCommit(keys)
	}
	if effects := x.Completion.Effects; len(effects) != 201 || effects[50].Delta != 50 || !bytes.Contains(effects[51].Value, []byte("first")) {
		t.Fatalf("effects are %v", effects)
	}
}

func TestUnwindingCannotEmit(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		func() {
			defer func() {
				if recover() != nil {
					defer tx.DisableCancellation()
					defer commands.Key("a").Send(tx, command{})
					defer func() { _ = recover() }()
					tx.Now()
				}
			}()
			tx.Sleep(time.Second)
		}()
		return "done", nil
	})
	if len(x.Operations) != 1 || x.Completion != nil || x.LastStep.CancellationDisabled {
		t.Fatalf("step is {%v}", x.LastStep)
	}
	x.Answer(0, newTimeout())
	x.RequireCommit("done")

	x = startProgram(t, func(tx *reprise.Tx) (result any, err error) {
		defer func() { _, result = recover(), "recovered" }()
		tx.Sleep(time.Second)
		return nil, nil
	})
	if x.Completion != nil {
		t.Fatalf("a recovered suspension completed with {%v}", x.Completion)
	}
}

func TestPanicAndGoexitAbortWithFixedText(t *testing.T) {
	for expectedDiagnostic, fail := range map[string]func(){
		"panic: 0x":      func() { panic(new(int)) },
		"runtime.Goexit": runtime.Goexit,
	} {
		for _, inBranch := range []bool{false, true} {
			for _, choiceCount := range []int{1, 40} { // Without and with the cache.
				x := startProgram(t, func(tx *reprise.Tx) (any, error) {
					tx.Go(func() error { commands.Key("a").Receive(tx); return nil })
					for range choiceCount {
						tx.Now()
					}
					if !inBranch {
						fail()
					}
					tx.Go(func() error { fail(); return nil })
					return nil, tx.Wait()
				})
				x.Answer(0, &programpb.Choice{})
				for id := 2; id <= choiceCount; id++ {
					x.Answer(id, &programpb.Choice{})
				}
				x.RequireAbort("panic", "the program panicked")
				if diagnostic := x.LastStep.Diagnostic; !strings.Contains(diagnostic, expectedDiagnostic) || !strings.Contains(diagnostic, "runtime_test.go") {
					t.Fatalf("diagnostic is %q", diagnostic)
				}
				if lines := strings.Split(x.LastStep.Diagnostic, "\n"); !strings.Contains(lines[2], "TestPanicAndGoexit") || strings.Contains(x.LastStep.Diagnostic, "internal/program/execution.") {
					t.Fatalf("the stack does not start at the panic, or has frames of the step function: %q", lines)
				}
				if !slices.Equal(x.CancelledIDs, []uint32{1}) {
					t.Fatalf("cancelled operations are %v", x.CancelledIDs)
				}
			}
		}
	}
}

func TestHeldTransactionContinuesOnCorrectedProgram(t *testing.T) {
	newProgram := func(corrected bool) func(*reprise.Tx) (any, error) {
		return func(tx *reprise.Tx) (any, error) {
			tx.HoldOnPanic()
			tx.Go(func() error { tx.Sleep(time.Hour); return nil })
			tx.Now()
			if !corrected {
				panic("bug")
			}
			return "corrected", tx.Wait()
		}
	}
	x := startProgram(t, newProgram(false))
	x.Answer(0, &programpb.Choice{})
	x.Answer(1, newTimeout())
	if !x.LastStep.Held || x.Completion != nil || len(x.CancelledIDs) > 0 || !strings.Contains(x.LastStep.Diagnostic, "bug") {
		t.Fatalf("step is {%v}", x.LastStep)
	}
	x.SetRuntime(newRuntime(newProgram(true)))
	x.RunStep()
	x.RequireCommit("corrected")
}

func TestRetainedTxCannotAffectLaterExecution(t *testing.T) {
	var retained *reprise.Tx
	var channel *reprise.PrivateChannel[int]
	for _, test := range []struct {
		code string
		use  func(*reprise.Tx)
	}{
		{"panic", func(*reprise.Tx) { _ = balances.Add(retained, "a", 1) }},
		{"panic", func(*reprise.Tx) { retained.Now() }},
		{"panic", func(*reprise.Tx) { channel.Send(1) }},
		{"invalid_argument", func(tx *reprise.Tx) { tx.Select(channel) }},
	} {
		programRuntime := newRuntime(func(tx *reprise.Tx) (any, error) {
			if tx.ID() == "first" {
				retained, channel = tx, reprise.NewPrivateChannel[int](tx)
			} else {
				test.use(tx)
			}
			return nil, nil
		})
		executiontest.Start(t, programRuntime, "first", "test", nil)
		executiontest.Start(t, programRuntime, "second", "test", nil).RequireAbort(test.code)
	}
}

func TestRuntimeIsSafeForConcurrentUse(t *testing.T) {
	programRuntime := newRuntime(func(tx *reprise.Tx) (any, error) { return tx.ID(), nil })
	var group sync.WaitGroup
	for index := range 4 {
		group.Go(func() {
			id := fmt.Sprint("tx-", index)
			for range 100 {
				if result := programRuntime.Execute(&programpb.Task{TransactionId: id, Name: "test"}); !bytes.Contains(result.Step, []byte(id)) {
					t.Errorf("result of %s is {%v}", id, result)
				}
			}
		})
	}
	group.Wait()
}

func FuzzExecuteRecord(f *testing.F) {
	program := func(tx *reprise.Tx) (any, error) {
		tx.Go(func() error { tx.Random(); return notes.Set(tx, "a", "b") })
		tx.Select(commands.Key("a"), reprise.After(time.Second))
		return nil, tx.Wait()
	}
	x := startProgram(f, program)
	x.Answer(1, &programpb.Choice{Value: make([]byte, 32)})
	x.Answer(0, &programpb.Choice{Value: executiontest.Encode(f, command{"a"})})
	x.Answer(2, &programpb.Choice{})
	f.Add(x.Tasks[3].Record, uint32(3))
	programRuntime := newRuntime(program)
	f.Fuzz(func(t *testing.T, record []byte, knownCount uint32) {
		task := &programpb.Task{Name: "test", Record: record, KnownOperationCount: knownCount}
		if step, completion := executiontest.DecodeResult(t, programRuntime.Execute(task)); completion.GetErrorCode() == "panic" {
			t.Fatal(step.Diagnostic)
		}
	})
}

// FuzzExecuteTask gives the runtime what a worker decodes from an element of a batch.
func FuzzExecuteTask(f *testing.F) {
	program := func(tx *reprise.Tx) (any, error) {
		tx.Select(commands.Key("a"), reprise.After(time.Second))
		return nil, notes.Set(tx, "a", "b")
	}
	x := startProgram(f, program)
	x.Answer(0, &programpb.Choice{Value: executiontest.Encode(f, command{"a"})})
	for _, task := range x.Tasks {
		encoded, _ := task.MarshalVT()
		f.Add(encoded)
	}
	programRuntime := newRuntime(program)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		task := new(programpb.Task)
		if task.UnmarshalVTUnsafe(encoded) != nil {
			return
		}
		if err := new(programpb.Step).UnmarshalVT(programRuntime.Execute(task).Step); err != nil {
			t.Fatal(err)
		}
	})
}

func TestValidationOfAnInputDoesNotRunTheProgram(t *testing.T) {
	r := execution.NewRuntime(reprise.NewProgram("p", func(*reprise.Tx, command) (int, error) {
		t.Error("the program runs")
		return 0, nil
	}))
	for action, isRejected := range map[string]bool{"none": false, "fail": true, "panic": true, "goexit": true} {
		task := &programpb.Task{Kind: programpb.TaskKind_TASK_KIND_VALIDATE_INPUT, Name: "p", Input: executiontest.Encode(t, command{action})}
		if result := r.Execute(task); (result.Rejection != "") != isRejected {
			t.Errorf("the action %q gives the rejection %q", action, result.Rejection)
		}
	}
}
