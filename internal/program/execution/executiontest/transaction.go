// Package executiontest plays the engine's part of the program protocol in tests.
package executiontest

import (
	"bytes"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// Transaction is a transaction whose operations a test answers one by one.
type Transaction struct {
	t       testing.TB
	runtime *execution.Runtime
	next    *programpb.Task

	// Tasks lists the executed tasks. The last one of a finished transaction is its replay.
	Tasks []*programpb.Task
	// Operations is indexed by ID.
	Operations   []*programpb.Operation
	CancelledIDs []uint32
	// LastStep is the most recent step. Completion is nil until the transaction has ended.
	LastStep   *programpb.Step
	Completion *programpb.Completion
}

// Start executes the first step of the transaction id.
func Start(t testing.TB, runtime *execution.Runtime, id, program string, input any) *Transaction {
	t.Helper()
	x := &Transaction{t: t, runtime: runtime, next: &programpb.Task{TransactionId: id, Name: program, Input: Encode(t, input)}}
	x.RunStep()
	return x
}

// Encode returns the payload of value, which is empty for nil.
func Encode(t testing.TB, value any) []byte {
	t.Helper()
	if value == nil {
		return nil
	}
	data, err := payload.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// Answer records choice as the answer of an operation and executes the next step.
func (x *Transaction) Answer(operationID int, choice *programpb.Choice) {
	x.t.Helper()
	x.RecordAnswer(operationID, choice)
	x.RunStep()
}

// RecordAnswer fills in the ID, kind and digest of an operation and appends choice to the record.
func (x *Transaction) RecordAnswer(operationID int, choice *programpb.Choice) {
	x.t.Helper()
	if operationID >= len(x.Operations) {
		x.t.Fatalf("operation %d has not been issued; operations: %v; completion: %v", operationID, x.Operations, x.Completion)
	}
	operation := x.Operations[operationID]
	choice.Operation, choice.Kind, choice.Digest = operation.Id, operation.Kind, operation.Digest
	x.RecordChoice(choice)
}

// RecordChoice appends choice to the record as it is.
func (x *Transaction) RecordChoice(choice *programpb.Choice) {
	x.next.Record = protocol.AppendElement(x.next.Record, choice)
}

// SetRuntime moves the transaction to another runtime, as a migration or a new leader does.
func (x *Transaction) SetRuntime(runtime *execution.Runtime) { x.runtime = runtime }

// RunStep executes the program on the current record.
func (x *Transaction) RunStep() {
	x.t.Helper()
	task := &programpb.Task{
		TransactionId: x.next.TransactionId, Name: x.next.Name, Input: x.next.Input, Record: x.next.Record,
		KnownOperationCount: uint32(len(x.Operations)), KnownCancellationCount: uint32(len(x.CancelledIDs)),
	}
	x.Tasks = append(x.Tasks, task)
	x.LastStep, x.Completion = DecodeResult(x.t, executeFromReusedBuffer(x.t, x.runtime, task))
	for _, operation := range x.LastStep.Operations {
		if int(operation.Id) != len(x.Operations) {
			x.t.Fatalf("operation has ID %d, expected %d", operation.Id, len(x.Operations))
		}
		x.Operations = append(x.Operations, operation)
	}
	for _, id := range x.LastStep.CancelledOperations {
		if int(id) >= len(x.Operations) {
			x.t.Fatalf("step cancels operation %d, but only %d were reported", id, len(x.Operations))
		}
		x.CancelledIDs = append(x.CancelledIDs, id)
	}
}

// executeFromReusedBuffer overwrites the task's memory after the call, as a worker does.
func executeFromReusedBuffer(t testing.TB, runtime *execution.Runtime, task *programpb.Task) *programpb.TaskResult {
	buffer, borrowed := wire.Encode(task), &programpb.Task{}
	if err := borrowed.UnmarshalVTUnsafe(buffer); err != nil {
		t.Fatal(err)
	}
	defer clear(buffer)
	return runtime.Execute(borrowed)
}

// DecodeResult returns the step of result, and its completion or nil.
func DecodeResult(t testing.TB, result *programpb.TaskResult) (*programpb.Step, *programpb.Completion) {
	t.Helper()
	step := &programpb.Step{}
	if err := step.UnmarshalVT(result.Step); err != nil || result.Rejection != "" || result.FailureCode != "" {
		t.Fatalf("result %v has no step (decoding error: %v)", result, err)
	}
	if len(step.Completion) == 0 {
		return step, nil
	}
	completion := &programpb.Completion{}
	if err := completion.UnmarshalVT(step.Completion); err != nil {
		t.Fatal(err)
	}
	return step, completion
}

// RequireCommit fails the test unless the transaction asks to commit with expectedResult, and a replay
// gives the same completion.
func (x *Transaction) RequireCommit(expectedResult any) {
	x.t.Helper()
	if x.Completion == nil || x.Completion.ErrorCode != "" || !bytes.Equal(x.Completion.Result, Encode(x.t, expectedResult)) {
		actual, _ := payload.ToJSON(x.Completion.GetResult())
		x.t.Fatalf("step is {%v} with result %s, expected a commit with %+v", x.LastStep, actual, expectedResult)
	}
	x.requireEqualReplay()
}

// RequireAbort fails the test unless the transaction has aborted with code and a message that contains
// all expectedTexts, and a replay gives the same completion.
func (x *Transaction) RequireAbort(code string, expectedTexts ...string) {
	x.t.Helper()
	if x.Completion.GetErrorCode() != code || len(x.Completion.Effects)+len(x.Completion.Result)+len(x.LastStep.Operations) > 0 {
		x.t.Fatalf("step is {%v}, expected an abort with code %s and nothing else", x.LastStep, code)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(x.Completion.ErrorMessage, text) {
			x.t.Fatalf("error message %q does not contain %q", x.Completion.ErrorMessage, text)
		}
	}
	x.requireEqualReplay()
}

func (x *Transaction) requireEqualReplay() {
	x.t.Helper()
	if step, completion := DecodeResult(x.t, x.runtime.Execute(x.Tasks[len(x.Tasks)-1])); !bytes.Equal(step.Completion, x.LastStep.Completion) {
		x.t.Fatalf("replay completed with {%v}, expected {%v}", completion, x.Completion)
	}
}
