package settlement

import (
	"time"

	"github.com/gendry-freight/reprise"
)

// The shared objects of the programs.
var (
	// Accounts holds the balances of shippers and carriers.
	Accounts = reprise.NewCounter(AccountsCounter)
	// Proofs has the key (contract ID).
	Proofs = reprise.NewChannel[Proof](ProofsChannel)
	// Arrivals has the key (carrier, voyage).
	Arrivals  = reprise.NewTopic[Arrival](ArrivalsTopic)
	FuelPrice = reprise.NewEndpoint[QuoteRequest, Quote](FuelPriceEndpoint)
)

// Programs lists what the freight executable serves.
var Programs = []reprise.Program{
	reprise.NewProgram(SettleProgram, Settle),
	reprise.NewProgram(DepositProgram, CreditDeposit),
}

// Settle pays the carrier of a contract out of the shipper's escrow once the freight is delivered.
func Settle(tx *reprise.Tx, c Contract) (Receipt, error) {
	escrow, err := Accounts.Reserve(tx, c.Shipper, c.Escrow)
	if err != nil {
		return Receipt{}, err
	}

	// This wait may take hours. From matches the authenticated sender.
	if proof := Proofs.Key(tx.ID()).From(c.Carrier); c.Voyage == "" {
		tx.Select(proof)
	} else {
		tx.Select(proof, Arrivals.Key(c.Carrier, c.Voyage).From(c.Carrier))
	}

	feed := FuelPrice
	if c.QuoteTimeoutMillis > 0 {
		feed = feed.WithTimeout(time.Duration(c.QuoteTimeoutMillis) * time.Millisecond)
	}
	quote, err := feed.Fetch(tx, QuoteRequest{Contract: tx.ID(), Lane: c.Lane})
	if err != nil {
		return Receipt{}, reprise.Errorf(CodeQuoteFailed, "%w", err)
	}
	payout, fits := c.computePayout(quote.Price)
	if !fits || payout > c.Escrow {
		return Receipt{}, reprise.Errorf(CodeEscrowExceeded,
			"base %d + fuel_litres %d * price %d exceeds escrow %d", c.Base, c.FuelLitres, quote.Price, c.Escrow)
	}
	if err := escrow.Transfer(c.Carrier, payout); err != nil {
		return Receipt{}, err
	}
	return Receipt{Payout: payout}, nil // Commits, and releases the rest of the escrow.
}

// CreditDeposit adds a deposit to its account.
func CreditDeposit(tx *reprise.Tx, d Deposit) (struct{}, error) {
	return struct{}{}, Accounts.Add(tx, d.Account, d.Amount)
}
