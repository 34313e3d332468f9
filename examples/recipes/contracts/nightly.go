package contracts

import (
	"time"

	"github.com/gendry-freight/reprise"
)

// ScheduleNightly starts one sweep per day from dueTime on, and shows the ID of the last.
func ScheduleNightly(tx *reprise.Tx, dueTime time.Time) (string, error) {
	tx.Select(reprise.Until(dueTime))
	id := tx.ID() + "/" + dueTime.UTC().Format(time.DateOnly)
	tx.Start(reprise.StartRequest{ID: id, Program: "sweep"})
	return id, tx.Continue("nightly", dueTime.Add(24*time.Hour))
}

// SweepFees pays out the collected fees.
func SweepFees(tx *reprise.Tx, _ struct{}) (Payment, error) {
	amount := Accounts.Get(tx, "fees")
	if amount == 0 {
		return Payment{}, nil
	}
	return PayOut(tx, Posting{"fees", amount})
}
