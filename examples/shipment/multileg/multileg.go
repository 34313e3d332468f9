// Package multileg settles a shipment that several carriers move: either every carrier and customs are
// paid, or nobody is. All amounts are cents.
package multileg

import (
	"strconv"
	"time"

	"github.com/gendry-freight/reprise"
)

// The shared objects of the programs.
var (
	Accounts = reprise.NewCounter("accounts")
	// Deliveries, Disputes and Rulings have the key (shipment ID, leg index).
	Deliveries = reprise.NewChannel[struct{}]("deliveries")
	Disputes   = reprise.NewChannel[struct{}]("disputes")
	Rulings    = reprise.NewChannel[Ruling]("rulings")
	// Decisions has the key (shipment ID).
	Decisions = reprise.NewChannel[Decision]("decisions")
)

// Programs lists what the shipment executable serves.
var Programs = []reprise.Program{reprise.NewProgram("ship", Ship).WithDeadline(90 * 24 * time.Hour), reprise.NewProgram("deposit", CreditDeposit)}

// Ship holds the fees and the customs bond until all legs are delivered, customs has cleared the goods and
// every dispute is settled. Then it pays everyone in one commit.
func Ship(tx *reprise.Tx, s Shipment) (Invoice, error) {
	total := s.Bond
	for _, leg := range s.Legs {
		total += leg.Fee
	}
	escrow, err := Accounts.Reserve(tx, s.Shipper, total)
	if err != nil {
		return Invoice{}, err
	}

	// A rejection by customs cancels the branches that still wait for a delivery.
	invoice := Invoice{Payouts: make([]int64, len(s.Legs))}
	tx.Go(func() (err error) {
		invoice.Duty, err = waitForClearance(tx, s.Bond)
		return err
	})
	for index, leg := range s.Legs {
		tx.Go(func() error {
			Deliveries.Key(tx.ID(), strconv.Itoa(index)).From(leg.Carrier).Receive(tx)
			tx.DisableCancellation() // A carrier has done its work, so the shipper cannot withdraw.
			return nil
		})
	}
	if err := tx.Wait(); err != nil {
		return Invoice{}, err
	}

	for index, leg := range s.Legs {
		tx.Go(func() error {
			invoice.Payouts[index] = leg.Fee * waitForCarrierPercent(tx, s, index) / 100
			return escrow.Transfer(leg.Carrier, invoice.Payouts[index])
		})
	}
	if err := tx.Wait(); err != nil {
		return Invoice{}, err
	}
	return invoice, escrow.Transfer(Customs, invoice.Duty) // The rest of the escrow is released.
}

// waitForClearance returns the duty. A repeated hold does not extend the first one.
func waitForClearance(tx *reprise.Tx, bond int64) (int64, error) {
	decisions := Decisions.Key(tx.ID()).From(Customs)
	decision := decisions.Receive(tx)
	if decision.Value.Status == StatusHeld {
		for holdEnd := tx.Now().Add(MaxHoldDuration); decision.Value.Status == StatusHeld; {
			if tx.Select(decisions.Into(&decision), reprise.Until(holdEnd)) == 1 {
				return 0, reprise.Errorf(CodeCustomsTimeout, "customs held the shipment for the limit of %v", MaxHoldDuration)
			}
		}
	}
	if decision.Value.Status == StatusRejected {
		return 0, reprise.Errorf(CodeCustomsRejected, "customs rejected the shipment")
	}
	if decision.Value.Duty > bond {
		return 0, reprise.Errorf(CodeBondExceeded, "duty %d exceeds bond %d", decision.Value.Duty, bond)
	}
	return decision.Value.Duty, nil
}

// waitForCarrierPercent waits for the end of one leg's dispute window, or for the ruling on its dispute.
func waitForCarrierPercent(tx *reprise.Tx, s Shipment, legIndex int) int64 {
	key := []string{tx.ID(), strconv.Itoa(legIndex)}
	window := time.Duration(s.DisputeWindowMs) * time.Millisecond
	if tx.Select(Disputes.Key(key...).From(s.Shipper), reprise.After(window)) == 1 {
		return 100
	}
	var ruling reprise.Message[Ruling]
	if tx.Select(Rulings.Key(key...).From(Arbiter).Into(&ruling), reprise.After(RulingTimeout)) == 1 {
		return 100
	}
	return ruling.Value.CarrierPercent
}

// CreditDeposit adds a deposit to its account.
func CreditDeposit(tx *reprise.Tx, d Deposit) (struct{}, error) {
	return struct{}{}, Accounts.Add(tx, d.Account, d.Amount)
}
