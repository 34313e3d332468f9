// Command stages has transactions with stages and follow-ups. It must build with the SDK of every release from format version 5 on.
// Each input begins with a payer, a payee and a channel key, separated by spaces.
package main

import (
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise"
)

const firstAmount, secondAmount = 4, 6

var (
	balances = reprise.NewCounter("balances")
	orders   = reprise.NewChannel[string]("orders")
)

// payInStages pays firstAmount, and secondAmount in a second stage once a message arrives.
func payInStages(tx *reprise.Tx, input string) (string, error) {
	words := strings.Fields(input)
	if tx.GetStage() == 1 {
		reservation, err := balances.Reserve(tx, words[0], firstAmount+secondAmount)
		if err == nil {
			err = reservation.Transfer(words[1], firstAmount)
		}
		if err != nil {
			return "", err
		}
		return "first", tx.Continue("stages", input+" second")
	}
	reservation, err := balances.Reserve(tx, words[0], secondAmount)
	if err != nil {
		return "", err
	}
	tx.StartOnAbort(reprise.FollowUp{Program: "follow-up", Input: strings.Join(words[:3], " "), Reservations: []*reprise.Reservation{reservation}})
	return waitForMessage(tx, words[2]), reservation.Transfer(words[1], secondAmount)
}

// payAfterAbort pays the reservation of the aborted stage once a message arrives.
func payAfterAbort(tx *reprise.Tx, input string) (string, error) {
	words := strings.Fields(input)
	message := waitForMessage(tx, words[2])
	abort, _ := tx.GetParentAbort()
	reservation, err := balances.Reserve(tx, words[0], secondAmount)
	if err != nil {
		return "", err
	}
	return fmt.Sprint(message, " ", abort.ErrorCode), reservation.Transfer(words[1], secondAmount)
}

func waitForMessage(tx *reprise.Tx, key string) string {
	var message reprise.Message[string]
	tx.Select(orders.Key(key).Into(&message))
	return message.Value
}

func main() {
	reprise.Serve(reprise.NewProgram("stages", payInStages), reprise.NewProgram("follow-up", payAfterAbort))
}
