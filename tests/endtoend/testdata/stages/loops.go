package main

import (
	"errors"
	"os"

	"github.com/gendry-freight/reprise"
)

var (
	// A receiver of amendments rejects the invalid ones.
	amendments, invalidAmendments = reprise.NewChannel[string]("amendments"), reprise.NewChannel[int]("amendments")

	loopPrograms = []reprise.Program{
		reprise.NewProgram("listen", listen), reprise.NewProgram("amend", amend), reprise.NewProgram("crash", crash), reprise.NewProgram("retry", retry),
	}
)

// listen is granted its proof in each stage, but continues before the branch has received it.
func listen(tx *reprise.Tx, _ struct{}) (int, error) {
	started := reprise.NewPrivateChannel[struct{}](tx)
	tx.Go(func() error {
		tx.Go(func() error { proofs.Key(tx.ID()).Receive(tx); return nil })
		tx.Now()
		started.Send(struct{}{})
		return nil
	})
	started.Receive()
	return tx.GetStage(), tx.Continue("listen", nil)
}

// amend receives one proof per stage. From the sixth on, it then rejects the message of the fifth.
func amend(tx *reprise.Tx, _ struct{}) (int, error) {
	proofs.Key(tx.ID()).Receive(tx)
	tx.Select(amendments.Key(tx.ID()), reprise.After(0))
	if tx.GetStage() == 5 {
		invalidAmendments.Key(tx.ID()).Send(tx, 1)
	}
	return tx.GetStage(), tx.Continue("amend", nil)
}

// crash ends its worker in the second stage.
func crash(tx *reprise.Tx, _ struct{}) (int, error) {
	if tx.GetStage() == 2 {
		os.Exit(1) //reprise:ignore
	}
	tx.StartOnAbort(reprise.FollowUp{Program: "deposit", Input: 1})
	return 1, tx.Continue("crash", nil)
}

// retry is its own follow-up, and aborts at once.
func retry(tx *reprise.Tx, _ struct{}) (int, error) {
	tx.StartOnAbort(reprise.FollowUp{Program: "retry"})
	return 0, errors.New("the attempt has failed")
}
