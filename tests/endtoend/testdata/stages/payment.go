package main

import (
	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
)

// pay sends 1 of the account "payer" to the bank. The first release then fails as its ID says.
func pay(tx *reprise.Tx, allowsAbort bool) (string, error) {
	if allowsAbort {
		tx.AllowAbort()
	}
	funds, err := accounts.Reserve(tx, "payer", 1)
	if err != nil {
		return "", err
	}
	if _, err := bank.Fetch(tx, tx.ID()); err != nil {
		return "", err
	}
	if isSecondRelease {
		return "", funds.Withdraw(1)
	}
	switch tx.ID() {
	case "invalid-result":
		return "\xff", nil
	case "unknown-stage":
		return "", tx.Continue("unknown", nil)
	case "deadlock":
		reprise.NewPrivateChannel[int](tx).Receive()
	case "own-error":
		return "", reprise.Errorf(abortcode.InvalidArgument, "the program refuses the receipt")
	}
	return "", accounts.Add(tx, "", 1)
}
