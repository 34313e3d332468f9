package multileg

import (
	"errors"
	"fmt"
	"time"
)

// Fixed parties. Customs is also the account that receives duties.
const (
	Customs = "customs"
	Arbiter = "arbiter"
)

// The codes with which Ship aborts, besides insufficient_funds.
const (
	CodeCustomsRejected = "customs_rejected"
	CodeCustomsTimeout  = "customs_timeout"
	CodeBondExceeded    = "bond_exceeded"
)

// These limits keep every sum and product far below the largest int64.
const (
	MaxLegs   = 32
	MaxAmount = 1_000_000_000_000
)

const (
	// MaxHoldDuration is how long customs may hold a shipment before it aborts.
	MaxHoldDuration = 72 * time.Hour
	// RulingTimeout is how long the arbiter has. Without a ruling the carrier is paid in full.
	RulingTimeout = 48 * time.Hour
	// MaxDisputeWindow limits Shipment.DisputeWindowMs.
	MaxDisputeWindow = 30 * 24 * time.Hour
)

// Shipment is the input of Ship. The transaction ID is the shipment's ID.
type Shipment struct {
	Shipper string `json:"shipper"`
	Legs    []Leg  `json:"legs"`
	// Bond is reserved for the duty.
	Bond            int64 `json:"bond"`
	DisputeWindowMs int64 `json:"dispute_window_ms"`
}

// Leg is one carrier's part of the route.
type Leg struct {
	Carrier string `json:"carrier"`
	Fee     int64  `json:"fee"`
}

// Validate refuses missing names and amounts outside the limits.
func (s Shipment) Validate() error {
	errs := []error{
		validateName("shipper", s.Shipper),
		validateRange("legs: count", int64(len(s.Legs)), 1, MaxLegs),
		validateRange("bond", s.Bond, 0, MaxAmount),
		validateRange("dispute_window_ms", s.DisputeWindowMs, 0, MaxDisputeWindow.Milliseconds()),
	}
	for index, leg := range s.Legs {
		errs = append(errs, validateName(fmt.Sprintf("legs[%d].carrier", index), leg.Carrier),
			validateRange(fmt.Sprintf("legs[%d].fee", index), leg.Fee, 0, MaxAmount))
	}
	return errors.Join(errs...)
}

// The values of Decision.Status.
const (
	StatusCleared  = "cleared"
	StatusHeld     = "held"
	StatusRejected = "rejected"
)

// Decision is a message from customs. Duty applies to a cleared shipment.
type Decision struct {
	Status string `json:"status"`
	Duty   int64  `json:"duty"`
}

// Validate refuses an unknown status and a duty outside the limits.
func (d Decision) Validate() error {
	if d.Status != StatusCleared && d.Status != StatusHeld && d.Status != StatusRejected {
		return fmt.Errorf("status: %q is not cleared, held or rejected", d.Status)
	}
	return validateRange("duty", d.Duty, 0, MaxAmount)
}

// Ruling is the arbiter's answer to a dispute.
type Ruling struct {
	// CarrierPercent is the share of the leg's fee that the carrier gets.
	CarrierPercent int64 `json:"carrier_percent"`
}

// Validate refuses a share outside 0 to 100.
func (r Ruling) Validate() error { return validateRange("carrier_percent", r.CarrierPercent, 0, 100) }

// Invoice is the result of Ship.
type Invoice struct {
	// Payouts has one amount per leg.
	Payouts []int64 `json:"payouts"`
	Duty    int64   `json:"duty"`
}

// Deposit is the input of the deposit program.
type Deposit struct {
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

func validateName(field, name string) error {
	if name == "" {
		return fmt.Errorf("%s: the account name is empty", field)
	}
	return nil
}

func validateRange(field string, value, minimum, maximum int64) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s: %d is outside the range %d to %d", field, value, minimum, maximum)
	}
	return nil
}
