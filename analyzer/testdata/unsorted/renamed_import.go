package main

import sdk "github.com/gendry-freight/reprise"

func payShares(_ *sdk.Tx, escrow *sdk.Reservation, shares map[string]int64) (string, error) {
	for payee, amount := range shares {
		if err := escrow.Transfer(payee, amount); err != nil {
			return "", err
		}
	}
	return joinNames(nil, nil), nil
}
