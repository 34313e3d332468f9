package reprise_test

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

// retainingInput has a Validate method that modifies and retains its receiver.
type retainingInput struct{ Name string }

var retainedInputs []*retainingInput

func (input *retainingInput) Validate() error {
	input.Name += " is valid"
	retainedInputs = append(retainedInputs, input)
	return nil
}

func TestRetainedValuesSurviveLaterTasks(t *testing.T) {
	retainedInputs = nil
	var retainedIDs []string
	runtime := execution.NewRuntime(reprise.NewProgram("test", func(tx *reprise.Tx, input retainingInput) (any, error) {
		retainedIDs = append(retainedIDs, tx.ID())
		return input.Name, nil
	}))
	for index := range 500 {
		id := fmt.Sprint("tx-", index)
		executiontest.Start(t, runtime, id, "test", retainingInput{id}).RequireCommit(id + " is valid")
	}
	requireEqual(t, retainedIDs[0], "tx-0")
	for index, id := range retainedIDs {
		requireEqual(t, retainedInputs[index].Name, id+" is valid")
	}
}

func TestRetainedReservationCannotDebitInALaterTask(t *testing.T) {
	var retained *reprise.Reservation
	runtime := newRuntime(func(tx *reprise.Tx) (_ any, err error) {
		if tx.ID() == "first" {
			retained, err = balances.Reserve(tx, "a", 5)
			return "reserved", err
		}
		_ = balances.Add(tx, "b", 5)
		return nil, retained.Withdraw(5)
	})
	first := executiontest.Start(t, runtime, "first", "test", nil)
	first.Answer(0, newSuccess())
	first.RequireCommit("reserved")
	executiontest.Start(t, runtime, "second", "test", nil).RequireAbort(abortcode.Panic)
}

func TestEffectsBeyondTheReusedBufferKeepTheirBytes(t *testing.T) {
	const messageCount = 200
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		for index := range messageCount {
			orders.Key("region", fmt.Sprintf("%03d", index)).Send(tx, order{100 + index})
		}
		orders.Key().Send(tx, order{1})
		orders.Key("").Send(tx, order{2})
		return nil, nil
	})
	requireEqual(t, string(x.Completion.Effects[0].Address), "qorders")
	requireEqual(t, string(x.Completion.Effects[1].Address), "qorders\xff")
	effects := listEffects(x)[2:]
	for index := range messageCount {
		requireEqual(t, effects[index], fmt.Sprintf(`orders[region %03d]={"quantity":%d}`, index, 100+index))
	}
}
