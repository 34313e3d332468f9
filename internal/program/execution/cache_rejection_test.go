package execution_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// The step that accepts a message is void, because the transaction migrates. The target rejects the message, and the
// transaction migrates back.
func TestCacheEntryIsDiscardedIfAnotherDeploymentRejectsItsMessage(t *testing.T) {
	program := func(tx *reprise.Tx) (any, error) {
		for range 20 {
			balances.Get(tx, "a")
		}
		commands.Key("a").Receive(tx)
		commands.Key("a").Receive(tx)
		return newReader("accepted", "next")(tx)
	}
	cachingRuntime := newRuntime(program)
	x := executiontest.Start(t, cachingRuntime, "tx-1", "test", nil)
	answerReads(x, 20, 0)
	x.Answer(20, &programpb.Choice{Value: executiontest.Encode(t, command{Action: "first"})})
	task := x.Tasks[len(x.Tasks)-1]
	task.Record = protocol.AppendElement(bytes.Clone(task.Record), &programpb.Choice{Rejection: &programpb.Rejection{Operation: 20}})
	step, _ := executiontest.DecodeResult(t, newRuntime(program).Execute(task))
	wait := step.Operations[0]
	task.KnownOperationCount++
	task.Record = protocol.AppendElement(task.Record,
		&programpb.Choice{Operation: wait.Id, Kind: wait.Kind, Digest: wait.Digest, Value: executiontest.Encode(t, command{Action: "second"})})
	actual := fmt.Sprint(executiontest.DecodeResult(t, cachingRuntime.Execute(task)))
	if expected := fmt.Sprint(executiontest.DecodeResult(t, newRuntime(program).Execute(task))); actual != expected {
		t.Errorf("the step is {%s}, expected {%s}", actual, expected)
	}
}
