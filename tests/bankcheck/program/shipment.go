package main

import (
	"strconv"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

var proofs = reprise.NewChannel[struct{}]("proofs")

// runLeg is one stage of a shipment. Its result is the number of unpaid legs.
func runLeg(tx *reprise.Tx, shipment schema.Shipment) (int, error) {
	escrow, err := ledger.Reserve(tx, schema.ShipperAccount+shipment.ID, shipment.GetEscrow())
	if err != nil {
		return 0, err
	}
	tx.StartOnAbort(reprise.FollowUp{Program: "charge-fee", Input: shipment.ID, Reservations: []*reprise.Reservation{escrow}})
	proofs.Key(tx.ID()).Where("leg", strconv.Itoa(tx.GetStage())).Receive(tx)
	if err := escrow.Transfer(schema.CarrierAccount+shipment.ID, schema.LegPrice); err != nil {
		return 0, err
	}
	shipment.LegCount--
	if shipment.LegCount == 0 {
		return 0, nil
	}
	return shipment.LegCount, tx.Continue("ship", shipment)
}

// chargeFee returns the inherited amount. It sleeps so that takeBalance can compete for that.
func chargeFee(tx *reprise.Tx, shipmentID string) (int64, error) {
	tx.Sleep(20 * time.Millisecond)
	inheritedAmount := ledger.GetInheritedAmount(tx, schema.ShipperAccount+shipmentID)
	escrow, err := ledger.Reserve(tx, schema.ShipperAccount+shipmentID, inheritedAmount)
	if err != nil {
		return 0, err
	}
	return inheritedAmount, escrow.Transfer(schema.FeeAccount+shipmentID, schema.Fee)
}

// takeBalance withdraws and returns the shipper's whole balance. It aborts while any part of that is reserved.
func takeBalance(tx *reprise.Tx, shipmentID string) (int64, error) {
	account := schema.ShipperAccount + shipmentID
	balance := ledger.Get(tx, account)
	funds, err := ledger.Reserve(tx, account, balance)
	if err != nil {
		return 0, err
	}
	return balance, funds.Withdraw(balance)
}
