package reprise_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

var valueSignals = reprise.NewChannel[int]("value-signals")

func TestOlderDeploymentKeepsAddedMapField(t *testing.T) {
	type oldValue struct {
		Count int
		reprise.UnknownFields
	}
	type newValue struct {
		Count     int
		IsBlocked bool
	}
	oldMap, newMap := reprise.NewMap[string, oldValue]("customers"), reprise.NewMap[string, newValue]("customers")
	c := reprisetest.New(t, reprise.NewProgram("increment", func(tx *reprise.Tx, deletesFirst bool) (int, error) {
		valueSignals.Key(tx.ID()).Receive(tx)
		value, _, err := oldMap.GetForUpdate(tx, "k")
		if err != nil {
			return 0, err
		}
		value.Count++
		if deletesFirst {
			counts := reprise.NewMap[string, struct{ Count int }]("customers")
			return 0, errors.Join(counts.Delete(tx, "k"), counts.Set(tx, "k", struct{ Count int }{value.Count}))
		}
		return 0, oldMap.Set(tx, "k", value)
	}))
	c.Start("update", "increment", false)
	c.Start("replacement", "increment", true)
	c.Deploy(reprise.NewProgram("block", func(tx *reprise.Tx, _ int) (int, error) {
		return 0, newMap.Set(tx, "k", newValue{Count: 1, IsBlocked: true})
	}))
	c.Start("new", "block", 0).RequireCommit(0)
	requireValueAfter := func(id string, expected newValue) {
		reprisetest.Send(c, valueSignals.Key(id), 0)
		c.GetTransaction(id).RequireCommit(0)
		actual, _ := reprisetest.GetMapValue(c, newMap, "k")
		requireEqual(t, actual, expected)
	}
	requireValueAfter("update", newValue{Count: 2, IsBlocked: true})
	requireValueAfter("replacement", newValue{Count: 3})
}

// writeOnlyLevel lacks UnmarshalText, so it does not decode from its own encoding.
type writeOnlyLevel int

func (writeOnlyLevel) MarshalText() ([]byte, error) { return []byte("high"), nil }

func TestUndecodableValueIsNotCommitted(t *testing.T) {
	c := reprisetest.New(t,
		reprise.NewProgram("set", func(tx *reprise.Tx, _ int) (int, error) {
			return 0, reprise.NewMap[string, writeOnlyLevel]("levels").Set(tx, "k", 1)
		}),
		reprise.NewProgram("send", func(tx *reprise.Tx, _ int) (int, error) {
			reprise.NewChannel[writeOnlyLevel]("levels").Key("k").Send(tx, 1)
			return 0, nil
		}))
	for _, program := range []string{"set", "send"} {
		c.Start(program, program, 0).RequireAbort("invalid_argument")
	}
}

const recordedQuote = `{"base":98000,"surcharge":14700,"tax":5,"discount":0}`

// newQuoteReader returns a program that reads a T from source, and then waits. With panics, it is held instead.
func newQuoteReader[T any](source string, panics bool) reprise.Program {
	finish := func(tx *reprise.Tx, value T) (T, error) {
		if panics {
			tx.HoldOnPanic()
			panic("failure")
		}
		tx.Sleep(time.Hour)
		return value, nil
	}
	if source == "the input" {
		return reprise.NewProgram("read", finish)
	}
	return reprise.NewProgram("read", func(tx *reprise.Tx, _ json.RawMessage) (value T, _ error) {
		switch source {
		case "a message on quotes":
			value = reprise.NewChannel[T]("quotes").Key("k").Receive(tx).Value
		case "a value of the map quotes":
			value, _, _ = reprise.NewMap[string, T]("quotes").Get(tx, "k")
		case "a reply of quotes":
			value, _ = reprise.NewEndpoint[int, T]("quotes").Fetch(tx, 0)
		}
		return finish(tx, value)
	})
}

func migrateQuoteReader[Source, Target any](t *testing.T, source string, isHeld bool) error {
	quote := json.RawMessage(recordedQuote)
	channel, stored := reprise.NewChannel[json.RawMessage]("quotes"), reprise.NewMap[string, json.RawMessage]("quotes")
	endpoint := reprise.NewEndpoint[int, json.RawMessage]("quotes")
	c := reprisetest.New(t, newQuoteReader[Source](source, isHeld))
	reprisetest.MockReadOnlyEndpoint(c, endpoint, func(int) (json.RawMessage, error) { return quote, nil })
	reprisetest.SetMapValue(c, stored, "k", quote)
	reprisetest.Send(c, channel.Key("k"), quote)
	transaction := c.Start("t", "read", quote)
	c.Deploy(newQuoteReader[Target](source, false))
	return transaction.TryMigrate()
}

func TestMigrationComparesWhatBothProgramsRead(t *testing.T) {
	type quote struct {
		Base, Surcharge, Tax int
		Discount             *int
	}
	type renamedInGo struct {
		Base, Tax int
		Fuel      int `json:"surcharge"`
		Discount  *int
		Added     string
	}
	type swapped struct {
		Base      int `json:"surcharge"`
		Surcharge int `json:"base"`
		Tax       int
		Discount  *int
	}
	type renamed struct {
		Base      int
		Surcharge int `json:"fuel_surcharge"`
	}
	type renamedInBoth struct{ Base, Fuel int }
	type withoutDiscount struct{ Base, Surcharge, Tax int }
	type partial struct{ Base, Surcharge int }
	type invalid struct{ Base string }
	sources := []string{"the input", "a message on quotes", "a value of the map quotes", "a reply of quotes"}
	for _, source := range sources {
		requireReason := func(err error, expected string) {
			t.Helper()
			if (err == nil) != (expected == "") ||
				err != nil && !strings.Contains(err.Error(), source+" differently: "+expected) {
				t.Errorf("%s: the migration ends with %v, expected %q", source, err, expected)
			}
		}
		requireReason(migrateQuoteReader[quote, renamedInGo](t, source, false), "")
		requireReason(migrateQuoteReader[quote, swapped](t, source, false),
			`field "Base": it was "98000", and would be "14700"`)
		if source == "the input" {
			continue // An input has no ignored fields.
		}
		requireReason(migrateQuoteReader[partial, partial](t, source, false), "")
		requireReason(migrateQuoteReader[partial, quote](t, source, false), "")
		requireReason(migrateQuoteReader[partial, renamed](t, source, false), `field "Surcharge": it was "14700"`)
		requireReason(migrateQuoteReader[partial, renamed](t, source, true), `field "Surcharge": it was "14700"`)
		requireReason(migrateQuoteReader[partial, renamedInBoth](t, source, false), `field "Surcharge": it was read`)
		requireReason(migrateQuoteReader[quote, withoutDiscount](t, source, false), `field "Discount": it was read`)
		requireReason(migrateQuoteReader[renamed, partial](t, source, false), `field "Surcharge": it was null`)
		requireReason(migrateQuoteReader[renamed, partial](t, source, true), "")
		if source != "a message on quotes" {
			requireReason(migrateQuoteReader[partial, invalid](t, source, false), "it was accepted")
			requireReason(migrateQuoteReader[invalid, partial](t, source, false), "it was invalid")
		}
	}
}
