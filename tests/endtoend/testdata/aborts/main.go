// Command aborts serves a program that pays and then waits, and its compensation.
package main

import (
	"errors"
	"time"

	"github.com/gendry-freight/reprise"
)

var (
	bank      = reprise.NewEndpoint[string, struct{}]("bank")
	receipts  = reprise.NewEndpoint[string, int64]("bank")
	typedBank = reprise.NewEndpoint[string, struct{ Receipt string }]("bank")
	totals    = reprise.NewCounter("totals")
	proofs    = reprise.NewChannel[int64]("amounts")
)

// variant is set by the linker. "allowing" makes payForReceipt call AllowAbort, and "typed" makes payAndWait read its reply and payForCheckedReceipt reject it.
var variant string

func payForReceipt(tx *reprise.Tx, _ struct{}) (int64, error) {
	if variant == "allowing" {
		tx.AllowAbort()
	}
	return receipts.Fetch(tx, tx.ID())
}

// checkedReceipt blocks its worker, which prolongs the check of a reply, except in the variant "typed".
type checkedReceipt int64

var checkedBank = reprise.NewEndpoint[string, checkedReceipt]("bank")

func (checkedReceipt) Validate() error {
	if variant != "typed" {
		time.Sleep(time.Hour) //reprise:ignore
	}
	return errors.New("the receipt is invalid")
}

func payForCheckedReceipt(tx *reprise.Tx, _ struct{}) (checkedReceipt, error) {
	return checkedBank.Fetch(tx, tx.ID())
}

func payAndWait(tx *reprise.Tx, _ struct{}) (reply struct{ Receipt string }, err error) {
	if variant == "typed" {
		reply, err = typedBank.Fetch(tx, tx.ID())
	} else {
		_, err = bank.Fetch(tx, tx.ID())
	}
	proofs.Key(tx.ID()).Receive(tx)
	return reply, err
}

// payBesidePanic is held before it reads its reply, except in the variant "typed".
func payBesidePanic(tx *reprise.Tx, input struct{}) (struct{ Receipt string }, error) {
	tx.Go(func() error {
		proofs.Key("panic").Receive(tx)
		if variant != "typed" {
			panic("held")
		}
		return nil
	})
	return payAndWait(tx, input)
}

// payAndCredit pays, and adds the amount of a message to a counter.
func payAndCredit(tx *reprise.Tx, hasFollowUp bool) (struct{}, error) {
	if hasFollowUp {
		tx.StartOnAbort(reprise.FollowUp{Program: "compensate"})
	}
	if _, err := bank.Fetch(tx, tx.ID()); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, totals.Add(tx, "total", proofs.Key(tx.ID()).Receive(tx).Value)
}

// payBesideWait pays, and then issues another payment and a wait until cutoff in one step.
func payBesideWait(tx *reprise.Tx, cutoff time.Time) (struct{}, error) {
	sendPayment := func() error {
		_, err := bank.Fetch(tx, tx.ID())
		return err
	}
	if err := sendPayment(); err != nil {
		return struct{}{}, err
	}
	tx.Go(sendPayment)
	tx.Go(func() error {
		tx.Select(proofs.Key(tx.ID()), reprise.Until(cutoff))
		return nil
	})
	return struct{}{}, tx.Wait()
}

func compensatePayment(tx *reprise.Tx, _ struct{}) (reprise.Abort, error) {
	abort, _ := tx.GetParentAbort()
	return abort, nil
}

func changeTotal(tx *reprise.Tx, delta int64) (struct{}, error) {
	if delta > 0 {
		return struct{}{}, totals.Add(tx, "total", delta)
	}
	reservation, err := totals.Reserve(tx, "total", -delta)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, reservation.Withdraw(-delta)
}

func main() {
	reprise.Serve(reprise.NewProgram("pay-and-credit", payAndCredit), reprise.NewProgram("compensate", compensatePayment),
		reprise.NewProgram("change-total", changeTotal), reprise.NewProgram("pay-beside-wait", payBesideWait),
		reprise.NewProgram("pay-for-receipt", payForReceipt), reprise.NewProgram("pay-and-wait", payAndWait),
		reprise.NewProgram("pay-beside-panic", payBesidePanic), reprise.NewProgram("pay-for-checked-receipt", payForCheckedReceipt))
}
