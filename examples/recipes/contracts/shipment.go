package contracts

import (
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
)

// Leg is the part of a shipment that one carrier delivers.
type Leg struct {
	Carrier string `json:"carrier"`
	Price   int64  `json:"price"`
}

// Shipment has the unpaid legs, and the escrow that remains for them.
type Shipment struct {
	Shipper string `json:"shipper"`
	Escrow  int64  `json:"escrow"`
	Legs    []Leg  `json:"legs"`
}

// Validate requires that the escrow covers all legs.
func (s Shipment) Validate() error {
	if len(s.Legs) == 0 {
		return errors.New("legs is empty")
	}
	for index, leg := range s.Legs {
		if leg.Carrier == "" || leg.Price <= 0 || leg.Price > s.Escrow {
			return fmt.Errorf("leg %d needs a carrier and a price from 1 to %d", index, s.Escrow)
		}
		s.Escrow -= leg.Price
	}
	return nil
}

// Proofs has the proofs of delivery. Their attribute "leg" counts from 1.
var Proofs = reprise.NewChannel[struct{}]("proofs")

// Ship pays one leg per stage, and returns the number of unpaid legs.
func Ship(tx *reprise.Tx, s Shipment) (int, error) {
	escrow, err := Accounts.Reserve(tx, s.Shipper, s.Escrow) // A later stage inherits it.
	if err != nil {
		return 0, err
	}
	tx.StartOnAbort(reprise.FollowUp{Program: "fee", Input: s, Reservations: []*reprise.Reservation{escrow}})

	leg, legNumber := s.Legs[0], fmt.Sprint(tx.GetStage())
	Proofs.Key(tx.ID()).From(leg.Carrier).Where("leg", legNumber).Receive(tx)
	if err := escrow.Transfer(leg.Carrier, leg.Price); err != nil {
		return 0, err
	}
	tx.Start(reprise.StartRequest{ID: tx.ID() + "/payout-" + legNumber, Program: "payout", Input: Posting{leg.Carrier, leg.Price}})

	s.Legs, s.Escrow = s.Legs[1:], escrow.GetRemaining()
	if len(s.Legs) == 0 {
		return 0, nil
	}
	return len(s.Legs), tx.Continue("ship", s)
}

// ChargeFee takes a tenth of the remaining escrow of a cancelled shipment.
func ChargeFee(tx *reprise.Tx, s Shipment) (int64, error) {
	if abort, _ := tx.GetParentAbort(); abort.ErrorCode != abortcode.Cancelled {
		return 0, nil
	}
	amount := Accounts.GetInheritedAmount(tx, s.Shipper) / 10
	fee, err := Accounts.Reserve(tx, s.Shipper, amount) // It is inherited.
	if err != nil {
		return 0, err
	}
	return amount, fee.Transfer("fees", amount)
}
