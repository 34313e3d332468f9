// Command program serves the freight programs, and those that the tests of the Python and TypeScript clients start.
package main

import (
	"encoding/json"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

type record struct {
	Amount int64  `json:"amount"`
	Text   string `json:"text"`
}

var (
	records = reprise.NewMap[string, record]("records")
	amounts = reprise.NewChannel[int64]("amounts")
	prices  = reprise.NewTopic[int64]("prices")
	bank    = reprise.NewEndpoint[string, struct{}]("bank")
)

// storeRecord writes input to a map entry, and its amount to a counter. The key of both is the transaction's ID.
func storeRecord(tx *reprise.Tx, input record) (record, error) {
	if input.Amount > 0 {
		if err := settlement.Accounts.Add(tx, tx.ID(), input.Amount); err != nil {
			return record{}, err
		}
	}
	return input, records.Set(tx, tx.ID(), input)
}

func receiveAmount(tx *reprise.Tx, market string) (int64, error) {
	var message reprise.Message[int64]
	tx.Select(amounts.Key(tx.ID()).Into(&message), prices.Key(market, "fuel").Where("grade", "a").Into(&message))
	return message.Value, nil
}

// sendPayment stays open after its request, so a cancellation is refused.
func sendPayment(tx *reprise.Tx, _ struct{}) (int64, error) {
	if _, err := bank.Fetch(tx, tx.ID()); err != nil {
		return 0, err
	}
	return amounts.Key(tx.ID()).Receive(tx).Value, nil
}

// describeInput returns the text of input as a string too, which no client can change.
func describeInput(_ *reprise.Tx, input json.RawMessage) ([]any, error) {
	return []any{input, string(input)}, nil
}

func main() {
	reprise.Serve(append(settlement.Programs, reprise.NewProgram("describe", describeInput),
		reprise.NewProgram("store", storeRecord), reprise.NewProgram("receive", receiveAmount), reprise.NewProgram("pay", sendPayment))...)
}
