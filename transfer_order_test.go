package reprise_test

import (
	"testing"

	"github.com/gendry-freight/reprise"
)

// getTransferError returns the message of the first error of transfers from a reservation of 100.
func getTransferError(t *testing.T, amounts ...int64) string {
	return runInOrder(t, func(tx *reprise.Tx) (any, error) {
		reservation, err := balances.Reserve(tx, "payer", 100)
		for index := 0; index < len(amounts) && err == nil; index++ {
			err = reservation.Transfer("payee", amounts[index])
		}
		return nil, err
	}, newSuccess()).Completion.ErrorMessage
}

// Replicas attest the error message, and each iterates over a Go map in another order.
func TestErrorOfTransfersDoesNotDependOnTheirOrder(t *testing.T) {
	for expected, amounts := range map[string][2]int64{
		"balances: the amount exceeds the reservation: the total would be above 100": {60, 50},
		"balances: the amount is negative":                                           {-1, -2},
	} {
		requireEqual(t, getTransferError(t, amounts[0], amounts[1]), expected)
		requireEqual(t, getTransferError(t, amounts[1], amounts[0]), expected)
	}
}

func TestSortedTransfersFailWithTheErrorOfTheFirstKey(t *testing.T) {
	shares := map[string]int64{"d": 101, "c": 101, "a": -1, "b": 101}
	for range 20 {
		completion := runInOrder(t, func(tx *reprise.Tx) (any, error) {
			reservation, err := balances.Reserve(tx, "payer", 100)
			for payee, amount := range reprise.SortByKey(shares) {
				if err == nil {
					err = reservation.Transfer(payee, amount)
				}
			}
			return nil, err
		}, newSuccess()).Completion
		requireEqual(t, completion.ErrorMessage, "balances: the amount is negative")
	}
}
