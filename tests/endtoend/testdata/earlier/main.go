// Command earlier serves programs that the SDK of every release can build.
package main

import (
	"fmt"
	"math"

	"github.com/gendry-freight/reprise"
)

type quote struct {
	Price    int64  `json:"price"`
	Discount *int64 `json:"discount"`
	Tax      *tax   `json:"tax"`
}

type tax struct {
	Amount int64 `json:"amount,string"`
}

// The request is the transaction's ID.
var (
	bank          = reprise.NewEndpoint[string, quote]("bank")
	quotes        = reprise.NewEndpoint[string, quote]("quotes")
	notifications = reprise.NewEndpoint[string, struct{}]("notifications")
	totals        = reprise.NewCounter("totals")
	proofs        = reprise.NewChannel[int64]("proofs")
)

func payAndEnd(tx *reprise.Tx, ending string) (string, error) {
	reply, err := bank.Fetch(tx, tx.ID())
	switch {
	case err != nil:
	case ending == "panic":
		panic(ending)
	case ending == "overflow":
		err = totals.Add(tx, "total", math.MaxInt64)
	case ending == "error":
		err = reprise.Errorf("refused", "the program aborts")
	case ending == "wait":
		proofs.Key(tx.ID()).Receive(tx)
	}
	return fmt.Sprint("price ", reply.Price), err
}

func fetchQuote(tx *reprise.Tx, ending string) (string, error) {
	reply, err := quotes.Fetch(tx, tx.ID())
	if ending == "panic" {
		panic(ending)
	}
	return fmt.Sprint("price ", reply.Price), err
}

func sendNotification(tx *reprise.Tx, _ string) (string, error) {
	_, err := notifications.Fetch(tx, tx.ID())
	return "sent", err
}

func main() {
	reprise.Serve(reprise.NewProgram("pay", payAndEnd), reprise.NewProgram("quote", fetchQuote), reprise.NewProgram("notify", sendNotification))
}
