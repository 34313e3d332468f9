package reprise_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

// order is a message type whose validation fails or panics for some values.
type order struct {
	Quantity int `json:"quantity"`
}

func (o order) Validate() error {
	if o.Quantity == 13 {
		panic("unsupported quantity")
	}
	if o.Quantity < 0 {
		return fmt.Errorf("quantity: %d is negative", o.Quantity)
	}
	return nil
}

var (
	balances = reprise.NewCounter("balances")
	stock    = reprise.NewMap[string, int]("stock")
	orders   = reprise.NewChannel[order]("orders")
	prices   = reprise.NewTopic[int]("prices")
	supplier = reprise.NewEndpoint[map[string]int, order]("supplier")
)

const statusTimeout = programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT

func newRuntime(function func(*reprise.Tx) (any, error)) *execution.Runtime {
	return execution.NewRuntime(reprise.NewProgram("test", func(tx *reprise.Tx, _ struct{}) (any, error) { return function(tx) }))
}

// startProgram executes the first step of function as the transaction "tx-1".
func startProgram(t testing.TB, function func(*reprise.Tx) (any, error)) *executiontest.Transaction {
	t.Helper()
	return executiontest.Start(t, newRuntime(function), "tx-1", "test", nil)
}

func newSuccess() *programpb.Choice { return &programpb.Choice{} }

func newTimeout() *programpb.Choice { return &programpb.Choice{Status: statusTimeout} }

func newValue(t testing.TB, value any) *programpb.Choice {
	return &programpb.Choice{Value: executiontest.Encode(t, value)}
}

func requireEqual[T any](t testing.TB, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("got %+v, expected %+v", actual, expected)
	}
}

func formatAddress(address []byte) string {
	name, key := keyspace.SplitAddress(address)
	return fmt.Sprint(name, key)
}

func formatAttributes(attributes []*programpb.Attribute) (text string) {
	for _, attribute := range attributes {
		text += attribute.Name + "=" + attribute.Value + ";"
	}
	return text
}

// listEffects returns the address or ID of each effect, with its delta or value.
func listEffects(x *executiontest.Transaction) (lines []string) {
	for _, effect := range x.Completion.Effects {
		var value []byte
		if len(effect.Value) > 0 {
			value, _ = payload.ToJSON(effect.Value)
		}
		switch effect.Kind {
		case programpb.EffectKind_EFFECT_KIND_ADD:
			lines = append(lines, fmt.Sprintf("%s%+d", formatAddress(effect.Address), effect.Delta))
		case programpb.EffectKind_EFFECT_KIND_START:
			lines = append(lines, fmt.Sprintf("%s=%s(%s)", effect.Id, effect.Program, value))
		default:
			lines = append(lines, fmt.Sprintf("%s=%s", formatAddress(effect.Address), value))
		}
	}
	return lines
}
