// Package capacity sells the container slots of a voyage in a descending-price auction. All amounts are cents.
//
// A booking sleeps until the round in which the price reaches its limit, and then competes for a slot.
// Each slot is one channel message, so it has one buyer without any lock that the bookings share.
package capacity

import (
	"fmt"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise"
)

// The shared objects of the programs. Their key is the voyage, unless a comment gives another.
var (
	Accounts   = reprise.NewCounter("accounts")
	Auctions   = reprise.NewMap[string, Terms]("auctions")
	SoldCounts = reprise.NewCounter("sold-counts")
	// Allocations has the key FormatSlotKey(voyage, slot).
	Allocations = reprise.NewMap[string, Allocation]("allocations")
	// Openings carries the carrier's signal for the first round.
	Openings = reprise.NewChannel[struct{}]("openings")
	// Slots carries the numbers of the unsold slots.
	Slots = reprise.NewChannel[int64]("slots")
	// Rounds has the key (voyage, round index).
	Rounds   = reprise.NewTopic[struct{}]("rounds")
	Closures = reprise.NewTopic[struct{}]("closures")
)

// auctioneer is the sender of the programs' own messages.
const auctioneer = "auctioneer"

// Programs lists what the auction executable serves.
var Programs = []reprise.Program{
	reprise.NewProgram("announce", Announce), reprise.NewProgram("round", RunRound),
	reprise.NewProgram("book", Book), reprise.NewProgram("deposit", CreditDeposit),
}

// Announce stores the terms, so that bookings can start.
func Announce(tx *reprise.Tx, terms Terms) (struct{}, error) {
	_, exists, err := Auctions.GetForUpdate(tx, terms.Voyage)
	if err != nil {
		return struct{}{}, err
	}
	if exists {
		return struct{}{}, reprise.Errorf(CodeAuctionExists, "voyage %q already has an auction", terms.Voyage)
	}
	startRound(tx, Round{Terms: terms})
	return struct{}{}, Auctions.Set(tx, terms.Voyage, terms)
}

func startRound(tx *reprise.Tx, round Round) {
	tx.Start(reprise.StartRequest{ID: fmt.Sprint("round/", round.Terms.Voyage, "/", round.Index), Program: "round", Input: round})
}

// RunRound opens one round or closes the auction. Publications appear only at a commit, so each round is
// a transaction of its own, which starts the next.
func RunRound(tx *reprise.Tx, round Round) (struct{}, error) {
	terms, sender := round.Terms, reprise.WithSender(auctioneer)
	if round.Index == 0 {
		Openings.Key(terms.Voyage).From(terms.Carrier).Receive(tx)
		// Unsold slots expire with the last round.
		ttl := reprise.WithTTL(time.Duration(terms.RoundCount) * terms.getRoundDuration())
		for slot := range terms.SlotCount {
			Slots.Key(terms.Voyage).Send(tx, slot, sender, ttl)
		}
	} else {
		tx.Sleep(terms.getRoundDuration())
		if round.Index == terms.RoundCount || SoldCounts.Get(tx, terms.Voyage) == terms.SlotCount {
			Closures.Key(terms.Voyage).Publish(tx, struct{}{}, sender)
			return struct{}{}, nil
		}
	}
	Rounds.Key(terms.Voyage, strconv.FormatInt(round.Index, 10)).Publish(tx, struct{}{}, sender)
	startRound(tx, Round{Terms: terms, Index: round.Index + 1})
	return struct{}{}, nil
}

// Book buys one slot at the first price within the booking's limit. The price stays reserved meanwhile.
func Book(tx *reprise.Tx, b Booking) (Allocation, error) {
	terms, exists, err := Auctions.GetUnlocked(tx, b.Voyage) // Terms never change.
	if err != nil {
		return Allocation{}, err
	}
	if !exists {
		return Allocation{}, reprise.Errorf(CodeUnknownAuction, "voyage %q has no auction", b.Voyage)
	}
	round, price := terms.findFirstRound(b.Limit)
	if round >= terms.RoundCount {
		return Allocation{}, reprise.Errorf(CodeLimitTooLow, "limit %d is below the price of the last round", b.Limit)
	}
	payment, err := Accounts.Reserve(tx, b.Shipper, price)
	if err != nil {
		return Allocation{}, err
	}

	closure := Closures.Key(b.Voyage).From(auctioneer)
	var slot reprise.Message[int64]
	if tx.Select(closure, Rounds.Key(b.Voyage, strconv.FormatInt(round, 10)).From(auctioneer)) == 0 ||
		tx.Select(closure, Slots.Key(b.Voyage).From(auctioneer).Into(&slot)) == 0 {
		return Allocation{}, reprise.Errorf(CodeNoSlot, "the auction of voyage %q has closed", b.Voyage)
	}

	// An abort from here on returns the slot to the channel, where the next booking gets it.
	allocation := Allocation{Booking: tx.ID(), Slot: slot.Value, Price: price}
	if err := Allocations.Set(tx, FormatSlotKey(b.Voyage, slot.Value), allocation); err != nil {
		return Allocation{}, err
	}
	if err := SoldCounts.Add(tx, b.Voyage, 1); err != nil {
		return Allocation{}, err
	}
	return allocation, payment.Transfer(terms.Carrier, price)
}

// CreditDeposit adds a deposit to its account.
func CreditDeposit(tx *reprise.Tx, d Deposit) (struct{}, error) {
	return struct{}{}, Accounts.Add(tx, d.Account, d.Amount)
}
