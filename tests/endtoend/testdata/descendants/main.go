// Command descendants serves a program whose follow-up starts a child, which needs the funds of that program.
package main

import "github.com/gendry-freight/reprise"

var (
	accounts = reprise.NewCounter("accounts")
	proofs   = reprise.NewChannel[struct{}]("proofs")
)

type order struct{ Account, ChildID string }

func depositFunds(tx *reprise.Tx, in order) (int, error) { return 0, accounts.Add(tx, in.Account, 1) }

func reserveFunds(tx *reprise.Tx, in order) (int, error) {
	_, err := accounts.Reserve(tx, in.Account, 1)
	return 0, err
}

func holdFunds(tx *reprise.Tx, in order) (int, error) {
	tx.StartOnAbort(reprise.FollowUp{Program: "replace", Input: in})
	_, err := reserveFunds(tx, in)
	proofs.Key(tx.ID()).Receive(tx)
	return 0, err
}

func startReplacement(tx *reprise.Tx, in order) (int, error) {
	tx.Start(reprise.StartRequest{ID: in.ChildID, Program: "reserve", Input: in})
	return 0, nil
}

func main() {
	reprise.Serve(reprise.NewProgram("deposit", depositFunds), reprise.NewProgram("reserve", reserveFunds),
		reprise.NewProgram("hold", holdFunds), reprise.NewProgram("replace", startReplacement))
}
