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
	// shipped and carried are the contracts with this shipper, and with this carrier and another shipper.
	shipped, carried []int32
	reads            []accountRead
}

type accountRead struct {
	index   int
	balance int64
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

func (c *Checker) checkAccounts(ctx context.Context) {
	accounts := c.listAccounts()
	// The hottest accounts are neighbors, so a goroutine takes one at a time.
	parallel.VisitIndexes(len(accounts), 1, func(accountIndex int) {
		account := accounts[accountIndex]
		account.name, account.final = c.index.AccountNames.Get(accountIndex), c.balances[accountIndex]
		account.initial = newTotal(c.index.Balances[accountIndex])
		if ctx.Err() == nil {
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
	for readIndex := range c.Reads {
		scheduled := c.index.Reads.Get(readIndex)
		for position := scheduled.Start; position < scheduled.End && c.Reads[readIndex].hasBalances; position++ {
			owner := &accounts[c.index.ReadAccounts[position]]
			owner.reads = append(owner.reads, accountRead{readIndex, c.readBalances[position]})
		}
	}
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
	for _, side := range [...]struct {
		sign      int64
		contracts []int32
	}{{-1, account.shipped}, {1, account.carried}} {
		for _, contractIndex := range side.contracts {
			terms, contract := c.index.Contracts.Get(int(contractIndex)), &c.Contracts[contractIndex]
			if !contract.Outcome.IsFinal() && terms.TriggerAt != trace.Never {
				return nil, false
			}
			if contract.Outcome == OutcomeCommitted && contract.payout != 0 && terms.Shipper != terms.Carrier {
				// The earliest time is capped so that a commit without a price is reported only once.
				earliestAt := min(c.getEarliestCommitTime(terms, contract), contract.FinishedAt)
				postings = append(postings,
					posting{side.sign * contract.payout, contract.timestamp, earliestAt, contract.FinishedAt})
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
	var refused []int
	for _, contractIndex := range account.shipped {
		terms, contract := c.index.Contracts.Get(int(contractIndex)), &c.Contracts[contractIndex]
		switch {
		case contract.Outcome == OutcomeInsufficientFunds:
			refused = append(refused, int(contractIndex))
		case contract.Outcome == OutcomeSuspended:
			suspendedEscrow = suspendedEscrow.addTotal(newTotal(terms.Escrow))
		case contract.firstRequestAt != trace.Never:
			// A contract that was priced before this one started, and committed, has held its payout since.
			highest := bounds.initial.addTotal(bounds.possibleCredits.sumUntil(contract.firstRequestAt + c.FeedTolerance)).
				subtractTotal(bounds.possibleDebits.sumBefore(terms.At - 2*c.FeedTolerance))
			if highest.compareTo(terms.Escrow) < 0 {
				c.reportContract(RuleBalance, int(contractIndex), "reserved %d, but account %q had at most %v", terms.Escrow, account.name, highest)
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
	for _, contractIndex := range refused {
		terms, contract := c.index.Contracts.Get(contractIndex), &c.Contracts[contractIndex]
		sentAt := terms.At - c.PlayerTolerance
		lowest := bounds.initial.addTotal(bounds.acknowledgedCredits.sumBefore(sentAt)).addTotal(releases.sumBefore(sentAt)).
			subtractTotal(claims.sumUntil(contract.FinishedAt + c.PlayerTolerance))
		if lowest.compareTo(terms.Escrow) >= 0 || terms.Escrow == 0 {
			c.reportContract(RuleAbort, contractIndex, "aborted with insufficient_funds for escrow %d, but account %q had at least %v free",
				terms.Escrow, account.name, lowest)
		}
	}
}

// listClaims returns each escrow from the earliest time that it could be held, and the part that
// returned to the shipper from the time that a client knew it.
func (c *Checker) listClaims(account *account) (claims, releases timeline) {
	for _, contractIndex := range account.shipped {
		terms, contract := c.index.Contracts.Get(int(contractIndex)), &c.Contracts[contractIndex]
		if contract.Outcome == OutcomeInsufficientFunds {
			continue
		}
		claims.addAmount(terms.At, terms.Escrow)
		if released := terms.Escrow; contract.Outcome.IsFinal() && !contract.isReleasePending {
			if terms.Shipper != terms.Carrier {
				released -= contract.payout
			}
			releases.addAmount(contract.FinishedAt, released)
		}
	}
	claims.accumulateAmounts()
	releases.accumulateAmounts()
	return claims, releases
}
