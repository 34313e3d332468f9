package checker

import (
	"runtime"

	"golang.org/x/sync/errgroup"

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
	contract                   int32
	amount, timestamp          int64
	earliestAt, acknowledgedAt trace.Time
}

// balanceBounds bound a balance by the times that players observed. Debits are positive.
type balanceBounds struct {
	initial                                 int128
	acknowledgedCredits, acknowledgedDebits timeline
	possibleCredits, possibleDebits         timeline
}

func (c *checker) checkAccounts() {
	accounts := make([]account, len(c.balances))
	for contractIndex := range int32(len(c.Contracts)) {
		terms := c.index.Contracts.Get(int(contractIndex))
		accounts[terms.Shipper].shipped = append(accounts[terms.Shipper].shipped, contractIndex)
		if terms.Carrier != terms.Shipper {
			accounts[terms.Carrier].carried = append(accounts[terms.Carrier].carried, contractIndex)
		}
	}
	for readIndex := range c.Reads {
		for position, balance := range c.Reads[readIndex].balances {
			owner := &accounts[c.index.Reads.Get(readIndex).Accounts[position]]
			owner.reads = append(owner.reads, accountRead{readIndex, balance})
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for accountIndex := range accounts {
		account := &accounts[accountIndex]
		account.name, account.final = c.index.AccountNames.Get(accountIndex), c.balances[accountIndex]
		account.initial = newTotal(c.index.Balances[accountIndex])
		group.Go(func() error {
			if c.ctx.Err() == nil {
				c.checkAccount(account)
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

func (c *checker) checkAccount(account *account) {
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
func (c *checker) listPostings(account *account) (postings []posting, isComplete bool) {
	for sign, contracts := range map[int64][]int32{-1: account.shipped, 1: account.carried} {
		for _, contractIndex := range contracts {
			terms, contract := c.index.Contracts.Get(int(contractIndex)), &c.Contracts[contractIndex]
			if !contract.Outcome.IsFinal() && terms.TriggerAt != trace.Never {
				return nil, false
			}
			if contract.Outcome == OutcomeCommitted && contract.payout != 0 && terms.Shipper != terms.Carrier {
				// The earliest time is capped so that a commit without a price is reported only once.
				earliestAt := min(c.getEarliestCommitTime(terms, contract), contract.FinishedAt)
				postings = append(postings, posting{contractIndex, sign * contract.payout, contract.timestamp, earliestAt, contract.FinishedAt})
			}
		}
	}
	return postings, true
}

func newBalanceBounds(initial int128, postings []posting) *balanceBounds {
	bounds := &balanceBounds{initial: initial}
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
func (c *checker) checkReservations(account *account, bounds *balanceBounds) {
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
func (c *checker) listClaims(account *account) (claims, releases timeline) {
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
