// Nextversion is the executable that `make soak` deploys in the middle of its run. Contracts of the first deployment
// replay on it and pay the same amounts, but their receipts differ.
package main

import (
	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

// receipt extends settlement.Receipt.
type receipt struct {
	Payout int64 `json:"payout"`
	// Refund is the part of the escrow that returned to the shipper.
	Refund int64 `json:"refund"`
}

func settleWithRefund(tx *reprise.Tx, contract settlement.Contract) (receipt, error) {
	settled, err := settlement.Settle(tx, contract)
	return receipt{Payout: settled.Payout, Refund: contract.Escrow - settled.Payout}, err
}

func main() {
	reprise.Serve(
		reprise.NewProgram(settlement.SettleProgram, settleWithRefund),
		reprise.NewProgram(settlement.DepositProgram, settlement.CreditDeposit),
	)
}
