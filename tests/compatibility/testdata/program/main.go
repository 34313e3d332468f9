// Command program serves the programs of the fixtures. Their stored records must replay on it, so add new
// programs and objects, but change none.
package main

import (
	"os"
	"time"

	"github.com/gendry-freight/reprise"
)

// timeout is close to the longest one.
const timeout = 9 * 365 * 24 * time.Hour

type input struct {
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
	// Key is a voyage, or the key of a note.
	Key string `json:"key"`
}

type quote struct {
	Price int64 `json:"price"`
}

var (
	accounts = reprise.NewCounter("accounts")
	notes    = reprise.NewMap[string, string]("notes").WithLockTimeout(timeout)
	proofs   = reprise.NewChannel[string]("proofs")
	arrivals = reprise.NewTopic[string]("arrivals")
	prices   = reprise.NewEndpoint[string, quote]("prices")
)

func deposit(tx *reprise.Tx, in input) (int64, error) {
	return in.Amount, accounts.Add(tx, in.To, in.Amount)
}

// waitForDelivery returns the payload of the proof or arrival.
func waitForDelivery(tx *reprise.Tx, in input) string {
	var message reprise.Message[string]
	tx.Select(proofs.Key(tx.ID()).From(in.To).Where("class", "reefer").Into(&message), arrivals.Key(in.Key).Into(&message), reprise.After(timeout))
	return message.Value
}

// settle fetches its price after the delivery.
func settle(tx *reprise.Tx, in input) (string, error) {
	escrow, err := accounts.Reserve(tx, in.From, in.Amount)
	if err != nil {
		return "", err
	}
	payload := waitForDelivery(tx, in)
	reply, err := prices.Fetch(tx, tx.ID())
	if err != nil {
		return "", err
	}
	return payload, escrow.Transfer(in.To, reply.Price)
}

// settleQuoted has a choice of most kinds in its record, some from a branch, when it waits for the delivery.
func settleQuoted(tx *reprise.Tx, in input) (string, error) {
	var reply quote
	tx.Go(func() (err error) {
		reply, err = prices.Fetch(tx, tx.ID())
		return err
	})
	escrow, err := accounts.Reserve(tx, in.From, in.Amount)
	if err == nil {
		err = tx.Wait()
	}
	if err != nil {
		return "", err
	}
	tx.Now()
	tx.Random()
	accounts.Get(tx, in.To)
	tx.Sleep(time.Millisecond)
	return waitForDelivery(tx, in), escrow.Transfer(in.To, reply.Price)
}

// appendNote holds an exclusive lock until its proof arrives.
func appendNote(tx *reprise.Tx, in input) (string, error) {
	note, _, err := notes.GetForUpdate(tx, in.Key)
	if err != nil {
		return "", err
	}
	note += waitForDelivery(tx, in)
	return note, notes.Set(tx, in.Key, note)
}

// transferOnceFixed is held until it is migrated to a launcher that sets IS_FIXED.
func transferOnceFixed(tx *reprise.Tx, in input) (string, error) {
	tx.HoldOnPanic()
	escrow, err := accounts.Reserve(tx, in.From, in.Amount)
	if err != nil {
		return "", err
	}
	if os.Getenv("IS_FIXED") == "" {
		panic("IS_FIXED is not set")
	}
	return "fixed", escrow.Transfer(in.To, in.Amount)
}

func getTime(tx *reprise.Tx, _ input) (int64, error) { return tx.Now().Unix(), nil }

func main() {
	reprise.Serve(
		reprise.NewProgram("deposit", deposit), reprise.NewProgram("settle", settle), reprise.NewProgram("settle-quoted", settleQuoted),
		reprise.NewProgram("append-note", appendNote), reprise.NewProgram("transfer-once-fixed", transferOnceFixed), reprise.NewProgram("get-time", getTime),
	)
}
