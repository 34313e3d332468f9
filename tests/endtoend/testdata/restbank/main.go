// Command restbank serves a program that creates a payment with a form, and then reads it.
package main

import (
	"fmt"

	"github.com/gendry-freight/reprise"
)

var (
	createPayment = reprise.NewEndpoint[reprise.Form, struct{}]("bank").WithPath("payments")
	getPayment    = reprise.NewEndpoint[struct{}, string]("bank").WithMethod("GET").WithPath("payments")
)

func payPayee(tx *reprise.Tx, payee string) (string, error) {
	created, err := createPayment.WithHeader("X-Reference", tx.ID()).FetchResponse(tx, reprise.Form{"payee": {payee}}, "Payment-Id")
	if err != nil {
		return "", err
	}
	text, err := getPayment.WithPath(created.Headers["Payment-Id"]).WithQuery("payee", payee).Fetch(tx, struct{}{})
	return fmt.Sprint(created.StatusCode, " ", text), err
}

func main() { reprise.Serve(reprise.NewProgram("pay", payPayee)) }
