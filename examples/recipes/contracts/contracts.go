// Package contracts has the programs of docs/recipes.md.
package contracts

import "github.com/gendry-freight/reprise"

// Accounts has the balances in cents.
var Accounts = reprise.NewCounter("accounts")

// Programs lists the programs of this package.
var Programs = []reprise.Program{
	reprise.NewProgram("deposit", Deposit), reprise.NewProgram("payout", PayOut),
	reprise.NewProgram("ship", Ship), reprise.NewProgram("fee", ChargeFee),
	reprise.NewProgram("nightly", ScheduleNightly), reprise.NewProgram("sweep", SweepFees),
}

// Posting is an amount for one account.
type Posting struct {
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

// Deposit credits an account.
func Deposit(tx *reprise.Tx, p Posting) (struct{}, error) {
	return struct{}{}, Accounts.Add(tx, p.Account, p.Amount)
}
