// Command parent serves a program that withdraws funds and leaves their deposit to transactions that it starts.
package main

import (
	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

type withdrawal struct {
	Account  string
	Amount   int64
	Children []child
}

type child struct {
	ID, Program string
	Input       settlement.Deposit
}

var (
	offers = reprise.NewChannel[settlement.Deposit]("offers")
	_      = reprise.NewTopic[settlement.Deposit]("rates")
)

func withdrawFunds(tx *reprise.Tx, input withdrawal) (struct{}, error) {
	reservation, err := settlement.Accounts.Reserve(tx, input.Account, input.Amount)
	if err != nil {
		return struct{}{}, err
	}
	for _, start := range input.Children {
		tx.Start(reprise.StartRequest{ID: start.ID, Program: start.Program, Input: start.Input})
	}
	return struct{}{}, reservation.Transfer("withdrawn", input.Amount)
}

type deferredContract struct {
	ID    string
	Input settlement.Contract
}

// startAfterOffer starts a contract once it has a message on its own ID.
func startAfterOffer(tx *reprise.Tx, contract deferredContract) (struct{}, error) {
	offers.Key(tx.ID()).Receive(tx)
	tx.Start(reprise.StartRequest{ID: contract.ID, Program: settlement.SettleProgram, Input: contract.Input})
	return struct{}{}, nil
}

func main() {
	reprise.Serve(reprise.NewProgram("withdraw", withdrawFunds), reprise.NewProgram("defer", startAfterOffer))
}
