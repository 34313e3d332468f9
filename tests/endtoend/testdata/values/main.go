// Command values serves programs that return the values that reach them.
package main

import (
	"encoding/json"
	"fmt"
	"math/big"

	"github.com/gendry-freight/reprise"
)

type quote struct {
	Price int64   `json:"price"`
	Total big.Int `json:"total"`
	Name  string  `json:"name"`
}

var (
	quotes        = reprise.NewEndpoint[string, quote]("quotes")
	notifications = reprise.NewEndpoint[string, struct{}]("notifications")
	amounts       = reprise.NewChannel[int64]("amounts")
)

// fetchQuote returns the quote or the code of the error.
func fetchQuote(tx *reprise.Tx, _ struct{}) (string, error) {
	tx.AllowAbort()
	reply, err := quotes.Fetch(tx, tx.ID())
	if err != nil {
		return reprise.GetErrorCode(err), nil
	}
	return fmt.Sprint(reply.Price, " ", reply.Total.String(), " ", reply.Name), nil
}

// fetchQuoteAndWait stays open with a recorded reply.
func fetchQuoteAndWait(tx *reprise.Tx, input struct{}) (string, error) {
	result, err := fetchQuote(tx, input)
	amounts.Key(tx.ID()).Receive(tx)
	return result, err
}

func sendNotification(tx *reprise.Tx, _ struct{}) (string, error) {
	tx.AllowAbort()
	_, err := notifications.Fetch(tx, tx.ID())
	return reprise.GetErrorCode(err), nil
}

func receiveAmount(tx *reprise.Tx, _ struct{}) (int64, error) {
	return amounts.Key(tx.ID()).Receive(tx).Value, nil
}

type contract struct {
	Shipper string `json:"shipper"`
}

// settleInStages commits one stage, and ends after a message.
func settleInStages(tx *reprise.Tx, input contract) (int64, error) {
	if tx.GetStage() == 1 {
		return 0, tx.Continue("settle", input)
	}
	return receiveAmount(tx, struct{}{})
}

func returnInput[T any](_ *reprise.Tx, input T) (T, error) { return input, nil }

func main() {
	reprise.Serve(
		reprise.NewProgram("quote", fetchQuote), reprise.NewProgram("notify", sendNotification), reprise.NewProgram("receive", receiveAmount),
		reprise.NewProgram("echo", returnInput[json.RawMessage]), reprise.NewProgram("echo-integer", returnInput[int64]),
		reprise.NewProgram("echo-quote", returnInput[quote]), reprise.NewProgram("echo-pointer", returnInput[*int64]),
		reprise.NewProgram("settle", settleInStages), reprise.NewProgram("quote-and-wait", fetchQuoteAndWait),
	)
}
