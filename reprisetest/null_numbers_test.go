package reprisetest_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
	"github.com/gendry-freight/reprise/reprisetest"
)

func TestNullForANumberIsRefusedOnlyInANewInput(t *testing.T) {
	type deposit struct {
		Amount  int64
		Rates   map[string][]float64
		Limit   *int64
		Account string
		Due     time.Time
	}
	program := reprise.NewProgram("deposit", func(_ *reprise.Tx, input deposit) (int64, error) { return input.Amount, nil })
	c := reprisetest.New(t, program)
	for input, field := range map[string]string{`{"amount":null}`: "amount", `{"rates":{"a":[1.50,null]}}`: "rates.a[1]"} {
		_, err := c.TryStart("x", "deposit", json.RawMessage(input))
		requireRefusal(t, err, `field "`+field+`": expected a number, got null`)
		executiontest.Start(t, execution.NewRuntime(program), "recorded", "deposit", json.RawMessage(input)).RequireCommit(0)
	}
	c.Start("x", "deposit", json.RawMessage(`{"amount":246,"rates":null,"limit":null,"account":null,"due":null}`)).RequireCommit(246)
}
