// Package settlement settles freight contracts: it holds a shipper's funds in escrow until delivery,
// prices the fuel with a signed quote, and pays the carrier. All amounts are cents.
package settlement

import (
	"cmp"
	"fmt"
	"math"
)

// The names under which clients and operators address the programs and their objects.
const (
	SettleProgram     = "settle"
	DepositProgram    = "deposit"
	AccountsCounter   = "accounts"
	ProofsChannel     = "proofs"
	ArrivalsTopic     = "arrivals"
	FuelPriceEndpoint = "fuel-price"
)

// The codes with which Settle aborts.
const (
	CodeInsufficientFunds = "insufficient_funds"
	CodeQuoteFailed       = "quote_failed"
	CodeEscrowExceeded    = "escrow_exceeded"
)

// MaxNameBytes limits the names of accounts, lanes and voyages.
const MaxNameBytes = 256

// Contract is the input of Settle. The transaction ID is the contract ID.
type Contract struct {
	Shipper    string `json:"shipper"`
	Carrier    string `json:"carrier"`
	Lane       string `json:"lane"`
	Base       int64  `json:"base"`
	FuelLitres int64  `json:"fuel_litres"`
	Escrow     int64  `json:"escrow"`
	// Voyage, if not empty, lets the arrival of that voyage stand in for a proof of delivery.
	Voyage string `json:"voyage,omitempty"`
	// QuoteTimeoutMillis, unless zero, aborts a delivered contract that has no valid quote after that time.
	QuoteTimeoutMillis uint32 `json:"quote_timeout_ms,omitempty"`
	// Document is free text, such as a cargo manifest. It is kept in the transaction's record.
	Document string `json:"document,omitempty"`
}

// Validate refuses negative amounts, and names that are missing or too long.
func (c Contract) Validate() error {
	return cmp.Or(
		validateAccount("shipper", c.Shipper),
		validateAccount("carrier", c.Carrier),
		validateLength("lane", c.Lane),
		validateAmount("base", c.Base),
		validateAmount("fuel_litres", c.FuelLitres),
		validateAmount("escrow", c.Escrow),
		validateLength("voyage", c.Voyage),
	)
}

// computePayout returns Base + FuelLitres*price for a valid contract and a positive price, or false
// if that exceeds the largest int64.
func (c Contract) computePayout(price int64) (int64, bool) {
	if c.FuelLitres > (math.MaxInt64-c.Base)/price {
		return 0, false
	}
	return c.Base + c.FuelLitres*price, true
}

// Receipt is the result of Settle.
type Receipt struct {
	Payout int64 `json:"payout"`
}

// Deposit is the input of the deposit program.
type Deposit struct {
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

// Validate refuses a negative amount, and an account name that is missing or too long.
func (d Deposit) Validate() error {
	return cmp.Or(validateAccount("account", d.Account), validateAmount("amount", d.Amount))
}

// Proof is a carrier's proof of delivery. Its key names the contract, and its sender the carrier.
type Proof struct {
	// Document is free text, such as a delivery note. It is kept in the transaction's record.
	Document string `json:"document,omitempty"`
}

// Arrival announces the arrival of a voyage. Its key and its sender carry all information.
type Arrival struct{}

// QuoteRequest asks the feed for the fuel price of one contract.
type QuoteRequest struct {
	Contract string `json:"contract"`
	Lane     string `json:"lane"`
}

// Quote is the feed's reply.
type Quote struct {
	// Price is per litre.
	Price int64 `json:"price"`
}

// Validate refuses a price that is missing or not positive.
func (q Quote) Validate() error {
	if q.Price <= 0 {
		return fmt.Errorf("price: %d is not positive", q.Price)
	}
	return nil
}

func validateAccount(field, name string) error {
	if name == "" {
		return fmt.Errorf("%s: the account name is empty", field)
	}
	return validateLength(field, name)
}

func validateLength(field, name string) error {
	if len(name) > MaxNameBytes {
		return fmt.Errorf("%s: %d bytes exceed the limit of %d", field, len(name), MaxNameBytes)
	}
	return nil
}

func validateAmount(field string, amount int64) error {
	if amount < 0 {
		return fmt.Errorf("%s: %d is below the minimum of 0", field, amount)
	}
	return nil
}
