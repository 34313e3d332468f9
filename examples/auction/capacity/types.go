package capacity

import (
	"errors"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise"
)

// The codes with which the programs abort, besides insufficient_funds.
const (
	CodeAuctionExists  = "auction_exists"
	CodeUnknownAuction = "unknown_auction"
	CodeLimitTooLow    = "limit_too_low"
	CodeNoSlot         = "no_slot"
)

// The limits of Terms.
const (
	MaxSlots         = 5000
	MaxRounds        = 1000
	MaxPrice         = 1_000_000_000_000
	MaxRoundDuration = 24 * time.Hour
)

// Terms describes the auction of one voyage. The price of round n, from 0, is StartPrice - n*PriceStep.
type Terms struct {
	Voyage          string `json:"voyage"`
	Carrier         string `json:"carrier"`
	SlotCount       int64  `json:"slot_count"`
	StartPrice      int64  `json:"start_price"`
	PriceStep       int64  `json:"price_step"`
	RoundCount      int64  `json:"round_count"`
	RoundDurationMs int64  `json:"round_duration_ms"`
	reprise.UnknownFields
}

// Validate refuses missing names, values outside the limits, and a price that would fall below zero.
func (t Terms) Validate() error {
	if err := errors.Join(
		validateName("voyage", t.Voyage), validateName("carrier", t.Carrier),
		validateRange("slot_count", t.SlotCount, 1, MaxSlots),
		validateRange("start_price", t.StartPrice, 0, MaxPrice),
		validateRange("price_step", t.PriceStep, 1, MaxPrice),
		validateRange("round_duration_ms", t.RoundDurationMs, 1, MaxRoundDuration.Milliseconds()),
	); err != nil {
		return err
	}
	return validateRange("round_count", t.RoundCount, 1, min(MaxRounds, t.StartPrice/t.PriceStep+1))
}

func (t Terms) getRoundDuration() time.Duration {
	return time.Duration(t.RoundDurationMs) * time.Millisecond
}

// findFirstRound returns the first round whose price is at most limit, and that price.
func (t Terms) findFirstRound(limit int64) (round, price int64) {
	round = (max(0, t.StartPrice-limit) + t.PriceStep - 1) / t.PriceStep
	return round, t.StartPrice - round*t.PriceStep
}

// Round is the input of RunRound.
type Round struct {
	Terms Terms `json:"terms"`
	Index int64 `json:"index"`
}

// Booking is the input of Book.
type Booking struct {
	Voyage  string `json:"voyage"`
	Shipper string `json:"shipper"`
	// Limit is the highest price that the shipper pays.
	Limit int64 `json:"limit"`
}

// Validate refuses missing names and a negative limit.
func (b Booking) Validate() error {
	return errors.Join(validateName("voyage", b.Voyage), validateName("shipper", b.Shipper), validateRange("limit", b.Limit, 0, MaxPrice))
}

// Allocation is the result of Book, and the value of Allocations.
type Allocation struct {
	Booking string `json:"booking"`
	Slot    int64  `json:"slot"`
	Price   int64  `json:"price"`
	reprise.UnknownFields
}

// FormatSlotKey returns the key of a slot in Allocations.
func FormatSlotKey(voyage string, slot int64) string { return fmt.Sprint(voyage, "/", slot) }

// Deposit is the input of the deposit program.
type Deposit struct {
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

// validateName leaves room for the suffixes of slot keys and round IDs.
func validateName(field, name string) error {
	return validateRange(field+": length in bytes", int64(len(name)), 1, 200)
}

func validateRange(field string, value, minimum, maximum int64) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s: %d is outside the range %d to %d", field, value, minimum, maximum)
	}
	return nil
}
