// Command upgraded is a worker and a Go client, which the upgrade test builds with the previous release's packages and
// with the present ones.
package main

import (
	"fmt"
	"os"
	"time"

	"github.com/gendry-freight/reprise"
)

// variant is set by the linker. "renamed" changes the JSON name of the reply's surcharge.
var variant string

// order has the types that worker protocol 1 encodes or decodes differently from encoding/json.
type order struct {
	Serial int64     `json:"serial,string"`
	Digest [2]byte   `json:"digest"`
	Due    time.Time `json:"due"`
	Rate   float64   `json:"rate"`
	Extra  any       `json:"extra"`
}

func (o order) String() string {
	return fmt.Sprintf("%d %v %s %v %T(%[5]v)", o.Serial, o.Digest, o.Due.Format(time.RFC3339), o.Rate, o.Extra)
}

type renamedQuote struct {
	Base      int64 `json:"base"`
	Surcharge int64 `json:"fuel_surcharge"`
}

type receipt struct {
	Payout int64 `json:"payout"`
	Order  order `json:"order"`
	// Read is the input, the message and the map value, as the program has decoded them.
	Read []string `json:"read"`
}

var (
	orders        = reprise.NewMap[string, order]("orders")
	deliveries    = reprise.NewChannel[order]("deliveries")
	quotes        = reprise.NewEndpoint[int64, quote]("quotes")
	renamedQuotes = reprise.NewEndpoint[int64, renamedQuote]("quotes")
)

func storeOrder(tx *reprise.Tx, input order) (any, error) {
	return nil, orders.Set(tx, "latest", input)
}

func settleOrder(tx *reprise.Tx, input order) (receipt, error) {
	reply, err := fetchQuote(tx, input.Serial)
	if err != nil {
		return receipt{}, err
	}
	message := deliveries.Key(tx.ID()).Receive(tx).Value
	stored, _, err := orders.Get(tx, "latest")
	read := []string{input.String(), message.String(), stored.String()}
	return receipt{reply.Base + reply.Surcharge, input, read}, err
}

func fetchQuote(tx *reprise.Tx, serial int64) (quote, error) {
	if variant == "renamed" {
		reply, err := renamedQuotes.Fetch(tx, serial)
		return quote(reply), err
	}
	return quotes.Fetch(tx, serial)
}

func main() {
	if len(os.Args) < 2 || os.Args[1] != "client" {
		reprise.Serve(reprise.NewProgram("store", storeOrder), reprise.NewProgram("settle", settleOrder))
		return
	}
	if err := runClient(os.Args[2], os.Args[3], os.Args[4]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
