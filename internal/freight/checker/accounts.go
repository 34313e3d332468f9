package checker

import (
	"context"

	"github.com/gendry-freight/reprise/internal/freight/parallel"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// account collects everything that concerns one account.
type account struct {
	name    string
	initial int128
	final   finalBalance
	// shipped and carried select the contracts with this shipper, and with this carrier and another shipper, for getSide.
	shipped, carried []int32
	getSide          func(position int32, isShipper bool) contractSide
	reads            []accountRead
}

// contractSide is all that the check of an account needs to know about one contract. It can come from another player.
type contractSide struct {
	Account  int32
	Contract contractReference
	Outcome  Outcome
	// IsUnknown means that the contract may have committed, but has no outcome.
	IsShipper, IsUnknown, IsReleasePending, IsFetched bool
	// Change is the effect of the commit on the account.
	Change, Timestamp, Escrow int64
	// A time that has not been observed is zero, which is not sent. FinishedAt needs an outcome, and EarliestAt a Change.
	At, FirstRequestAt, EarliestAt, FinishedAt trace.Time
}

func (c *Checker) newSide(contractIndex int32, isShipper bool) contractSide {
	terms, contract := c.index.Contracts.Get(int(contractIndex)), &c.Contracts[contractIndex]
	side := contractSide{
		Account: terms.Carrier, Contract: c.newReference(int(contractIndex)), Outcome: contract.Outcome, IsShipper: isShipper,
		IsUnknown: !contract.Outcome.IsFinal() && terms.TriggerAt != trace.Never, IsReleasePending: contract.isReleasePending,
	}
	if contract.Outcome.IsFinal() {
		side.FinishedAt = contract.FinishedAt
	}
	if contract.Outcome == OutcomeCommitted && terms.Shipper != terms.Carrier {
		// The earliest time is capped so that a commit without a price is reported only once.
		side.Change, side.Timestamp, side.EarliestAt = contract.payout, contract.timestamp, min(c.getEarliestCommitTime(terms, contract), contract.FinishedAt)
	}
	if isShipper {
		side.Account, side.Change, side.Escrow, side.At = terms.Shipper, -side.Change, terms.Escrow, terms.At
		if contract.firstRequestAt != trace.Never {
			side.IsFetched, side.FirstRequestAt = true, contract.firstRequestAt
		}
	}
	return side
}

// accountRead is the value of one account in one read. It can come from another player.
type accountRead struct {
	Account, Player    int32
	Index              int
	Balance, Timestamp int64
	SentAt, ReceivedAt trace.Time
}

func (c *Checker) visitAccountReads(visit func(accountRead)) {
	player := int32(c.Peers.GetShard().Index)
	for readIndex, read := range c.Reads {
		scheduled := c.index.Reads.Get(readIndex)
		for position := scheduled.Start; position < scheduled.End && read.hasBalances; position++ {
			visit(accountRead{c.index.ReadAccounts[position], player, readIndex, c.readBalances[position], read.timestamp, read.sentAt, read.ReceivedAt})
		}
	}
}

// posting is the effect of one commit on one account. The commit took place between earliestAt and
// acknowledgedAt.
type posting struct {
	amount, timestamp          int64
	earliestAt, acknowledgedAt trace.Time
}

// balanceBounds bound a balance by the times that players observed. Debits are positive.
type balanceBounds struct {
	initial                                 int128
	acknowledgedCredits, acknowledgedDebits timeline
	possibleCredits, possibleDebits         timeline
}

// checkAccounts checks those of accounts that belong to the shard.
func (c *Checker) checkAccounts(ctx context.Context, accounts []account, getSide func(position int32, isShipper bool) contractSide) {
	// The hottest accounts are neighbors, so a goroutine takes one at a time.
	parallel.VisitIndexes(len(accounts), 1, func(accountIndex int) {
		account := accounts[accountIndex]
		account.name, account.final = c.index.AccountNames.Get(accountIndex), c.balances[accountIndex]
		account.initial, account.getSide = newTotal(c.index.Balances[accountIndex]), getSide
		if c.index.Shard.OwnsIndex(accountIndex) && ctx.Err() == nil {
			c.checkAccount(&account)
		}
	})
}

// listAccounts returns the contracts and reads of each account.
func (c *Checker) listAccounts() []account {
	accounts := make([]account, len(c.balances))
	parallel.RunTasks(func() {
		for contractIndex := range c.Contracts {
			shipper := &accounts[c.index.Contracts.Get(contractIndex).Shipper]
			shipper.shipped = append(shipper.shipped, int32(contractIndex))
		}
	}, func() {
		for contractIndex := range c.Contracts {
			if terms := c.index.Contracts.Get(contractIndex); terms.Carrier != terms.Shipper {
				accounts[terms.Carrier].carried = append(accounts[terms.Carrier].carried, int32(contractIndex))
			}
		}
	})
	c.visitAccountReads(func(read accountRead) { accounts[read.Account].reads = append(accounts[read.Account].reads, read) })
	return accounts
}

func (c *Checker) checkAccount(account *account) {
	postings, isComplete := c.listPostings(account)
	if !isComplete {
		return // The unfinished contract is reported, and any balance could follow from it.
	}
	expected := account.initial
	for _, posting := range postings {
		expected = expected.addTotal(newTotal(posting.amount))
	}
	if final := account.final; final.hasAmount && (expected.compareTo(final.amount) != 0 || final.amount < 0) {
		c.reportViolation(RuleBalance, "account %q ends with %d, but its initial balance %v and its %d commits give %v",
			account.name, final.amount, account.initial, len(postings), expected)
	}
	bounds := newBalanceBounds(account.initial, postings)
	c.checkReservations(account, bounds)
	c.checkReadBounds(account, bounds)
	c.checkSnapshots(account, postings)
}

// listPostings returns the commits that change the account, or false if an outcome that could is unknown.
func (c *Checker) listPostings(account *account) (postings []posting, isComplete bool) {
	postings = make([]posting, 0, len(account.shipped)+len(account.carried))
	for kind, positions := range [...][]int32{account.shipped, account.carried} {
		for _, position := range positions {
			side := account.getSide(position, kind == 0)
			if side.IsUnknown {
				return nil, false
			}
			if side.Change != 0 {
				postings = append(postings, posting{side.Change, side.Timestamp, side.EarliestAt, side.FinishedAt})
			}
		}
	}
	return postings, true
}

func newBalanceBounds(initial int128, postings []posting) *balanceBounds {
	creditCount := 0
	for index := range postings {
		if postings[index].amount > 0 {
			creditCount++
		}
	}
	debitCount := len(postings) - creditCount
	bounds := &balanceBounds{
		initial:             initial,
		acknowledgedCredits: make(timeline, 0, creditCount), possibleCredits: make(timeline, 0, creditCount),
		acknowledgedDebits: make(timeline, 0, debitCount), possibleDebits: make(timeline, 0, debitCount),
	}
	for _, posting := range postings {
		if posting.amount > 0 {
			bounds.acknowledgedCredits.addAmount(posting.acknowledgedAt, posting.amount)
			bounds.possibleCredits.addAmount(posting.earliestAt, posting.amount)
		} else {
			bounds.acknowledgedDebits.addAmount(posting.acknowledgedAt, -posting.amount)
			bounds.possibleDebits.addAmount(posting.earliestAt, -posting.amount)
		}
	}
	for _, amounts := range []timeline{bounds.acknowledgedCredits, bounds.acknowledgedDebits, bounds.possibleCredits, bounds.possibleDebits} {
		amounts.accumulateAmounts()
	}
	return bounds
}

// checkReservations checks that each refused reservation could have lacked funds, and that each
// granted one could have had them.
func (c *Checker) checkReservations(account *account, bounds *balanceBounds) {
	var suspendedEscrow int128
	var refused []contractSide
	for _, position := range account.shipped {
		switch side := account.getSide(position, true); {
		case side.Outcome == OutcomeInsufficientFunds:
			refused = append(refused, side)
		case side.Outcome == OutcomeSuspended:
			suspendedEscrow = suspendedEscrow.addTotal(newTotal(side.Escrow))
		case side.IsFetched:
			// A contract that was priced before this one started, and committed, has held its payout since.
			highest := bounds.initial.addTotal(bounds.possibleCredits.sumUntil(side.FirstRequestAt + c.FeedTolerance + c.PlayerTolerance)).
				subtractTotal(bounds.possibleDebits.sumBefore(side.At - 2*c.FeedTolerance - c.PlayerTolerance))
			if highest.compareTo(side.Escrow) < 0 {
				c.reportReference(RuleBalance, side.Contract, "reserved %d, but account %q had at most %v", side.Escrow, account.name, highest)
			}
		}
	}
	if account.final.hasAmount && suspendedEscrow.compareTo(max(account.final.amount, 0)) > 0 {
		c.reportViolation(RuleUnfinished, "account %q ends with %d, but its suspended contracts hold %v; some must abort with insufficient_funds",
			account.name, account.final.amount, suspendedEscrow)
	}
	if len(refused) == 0 {
		return
	}
	claims, releases := c.listClaims(account)
	for _, side := range refused {
		sentAt := side.At - c.PlayerTolerance
		lowest := bounds.initial.addTotal(bounds.acknowledgedCredits.sumBefore(sentAt)).addTotal(releases.sumBefore(sentAt)).
			subtractTotal(claims.sumUntil(side.FinishedAt + c.PlayerTolerance))
		if lowest.compareTo(side.Escrow) >= 0 || side.Escrow == 0 {
			c.reportReference(RuleAbort, side.Contract, "aborted with insufficient_funds for escrow %d, but account %q had at least %v free",
				side.Escrow, account.name, lowest)
		}
	}
}

// listClaims returns each escrow from the earliest time that it could be held, and the part that
// returned to the shipper from the time that a client knew it.
func (c *Checker) listClaims(account *account) (claims, releases timeline) {
	for _, position := range account.shipped {
		side := account.getSide(position, true)
		if side.Outcome == OutcomeInsufficientFunds {
			continue
		}
		claims.addAmount(side.At, side.Escrow)
		if side.Outcome.IsFinal() && !side.IsReleasePending {
			releases.addAmount(side.FinishedAt, side.Escrow+side.Change)
		}
	}
	claims.accumulateAmounts()
	releases.accumulateAmounts()
	return claims, releases
}
