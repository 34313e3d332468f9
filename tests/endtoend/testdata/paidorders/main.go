// Command paidorders is a deployment whose map value grows when its order is paid.
package main

import (
	"strings"

	"github.com/gendry-freight/reprise"
)

const paidLength = 200

var (
	orders = reprise.NewMap[string, string]("orders")
	bank   = reprise.NewEndpoint[string, string]("bank")
)

func writeOrder(tx *reprise.Tx, length int) (bool, error) {
	return true, orders.Set(tx, "order", strings.Repeat("x", length))
}

// payOrder reports whether it has sent a payment.
func payOrder(tx *reprise.Tx, payee string) (bool, error) {
	value, _, err := orders.GetForUpdate(tx, "order")
	if err != nil || len(value) == paidLength {
		return false, err
	}
	if _, err := bank.Fetch(tx, payee); err != nil {
		return false, err
	}
	return writeOrder(tx, paidLength)
}

func main() {
	reprise.Serve(reprise.NewProgram("write", writeOrder), reprise.NewProgram("pay", payOrder))
}
