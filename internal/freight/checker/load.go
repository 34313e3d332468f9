package checker

import (
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// Outcome is an index of Result.OutcomeNames. Values from outcomeCount on are unexpected outcomes.
type Outcome uint8

// The outcomes that the checker knows.
const (
	OutcomeMissing Outcome = iota
	OutcomeUnanswered
	OutcomeNotFound
	OutcomeSuspended
	OutcomeCommitted
	OutcomeInsufficientFunds
	OutcomeEscrowExceeded
	OutcomeQuoteFailed
	OutcomeDeadline
	OutcomeCancelled
	OutcomeOverflow
	outcomeCount
)

var outcomeNames = [outcomeCount]string{
	"missing", observation.Unanswered, observation.NotFound, observation.Suspended, observation.Committed,
	observation.AbortedPrefix + "insufficient_funds", observation.AbortedPrefix + "escrow_exceeded",
	observation.AbortedPrefix + "quote_failed", observation.AbortedPrefix + "deadline",
	observation.AbortedPrefix + "cancelled", observation.AbortedPrefix + "overflow",
}

// IsFinal reports whether the outcome is a commit or an abort.
func (o Outcome) IsFinal() bool { return o >= OutcomeCommitted }

// Contract is what was observed about one contract. A time that was not observed is trace.Never.
type Contract struct {
	StartedAt, FinishedAt        trace.Time
	cancelledAt                  trace.Time
	firstRequestAt, firstPriceAt trace.Time
	payout, timestamp            int64
	keyHash                      xxh3.Uint128
	Group                        uint16
	Outcome                      Outcome
	price                        uint8
	isReleasePending             bool
	hasInvalidSignature          bool
	// hasError means that the final query failed, so the outcome may be out of date.
	hasError bool
}

// Read is what was observed about one read.
type Read struct {
	sentAt trace.Time
	// ReceivedAt is trace.Never unless the read returned balances.
	ReceivedAt           trace.Time
	timestamp            int64
	hasLine, hasBalances bool
}

type finalBalance struct {
	amount             int64
	hasLine, hasAmount bool
}

// The range of the feed's prices.
const minPrice, maxPrice = 100, 200

const stripeCount = 1021

// stripe is the lock of some contracts, reads and accounts.
type stripe struct {
	sync.Mutex
	feedRequestCount, failedFeedRequestCount int
	_                                        [40]byte // Keeps neighbors out of this cache line.
}

func (c *Checker) lockStripe(index int) *stripe {
	locked := &c.stripes[index%stripeCount]
	locked.Lock()
	return locked
}

// getOutcome returns the Outcome with the given text, which it adds to OutcomeNames if it is unexpected.
func (c *Checker) getOutcome(name string) Outcome {
	if outcome := slices.Index(outcomeNames[:], name); outcome >= 0 {
		return Outcome(outcome)
	}
	c.resultMutex.Lock()
	defer c.resultMutex.Unlock()
	if outcome := slices.Index(c.OutcomeNames, name); outcome >= 0 {
		return Outcome(outcome)
	}
	if len(c.OutcomeNames) <= math.MaxUint8 {
		c.OutcomeNames = append(c.OutcomeNames, strings.Clone(name))
	}
	return Outcome(len(c.OutcomeNames) - 1)
}

func (c *Checker) getOutcomeName(outcome Outcome) string {
	c.resultMutex.Lock()
	defer c.resultMutex.Unlock()
	return c.OutcomeNames[outcome]
}

func (c *Checker) reportUnknownContract(fileName, id string) {
	c.reportViolation(RuleRecord, "%s names contract %q, which is not in the trace", fileName, id)
}

func getTime(at *trace.Time) trace.Time {
	if at == nil {
		return trace.Never
	}
	return *at
}

// AddOutcome adds a line of observation.OutcomesFile.
func (c *Checker) AddOutcome(line *observation.OutcomeLine) {
	contractIndex, found := c.index.ContractIDs.Find(line.ID)
	if !found {
		c.reportUnknownContract(observation.OutcomesFile, line.ID)
		return
	}
	defer c.lockStripe(contractIndex).Unlock()
	contract := &c.Contracts[contractIndex]
	if contract.Outcome != OutcomeMissing {
		c.reportContract(RuleAgreement, contractIndex, "has more than one answer: %s, and %s",
			c.getOutcomeName(contract.Outcome), line.Outcome)
		return
	}
	contract.Outcome, contract.Group = c.getOutcome(line.Outcome), uint16(line.Group)
	contract.StartedAt, contract.FinishedAt, contract.cancelledAt = getTime(line.StartedAt), getTime(line.FinishedAt), getTime(line.CancelledAt)
	contract.timestamp, contract.isReleasePending, contract.hasError = line.Timestamp, line.IsReleasePending, line.Error != ""
	if line.Payout != nil {
		contract.payout = *line.Payout
	}
	if (line.Payout != nil) != (contract.Outcome == OutcomeCommitted) || (line.FinishedAt != nil) != contract.Outcome.IsFinal() {
		c.reportContract(RuleRecord, contractIndex, "is %s, which does not agree with the presence of payout and finished_ms", line.Outcome)
	}
	if contract.hasError {
		c.reportContract(RuleUnfinished, contractIndex, "could not be queried at the end: %s", line.Error)
	}
}

// addOtherContract records a feed request for a contract that is not in the trace.
func (c *Checker) addOtherContract(id string) {
	// A former leader that resumes after a pause can repeat the request of a contract that an earlier trace settled.
	if !c.index.IsContinuation {
		c.reportUnknownContract(observation.FeedFile, id)
		return
	}
	c.resultMutex.Lock()
	defer c.resultMutex.Unlock()
	c.OtherContractIDs = append(c.OtherContractIDs, strings.Clone(id))
}

// AddFeedRequest adds a line of observation.FeedFile.
func (c *Checker) AddFeedRequest(line *observation.FeedLine) {
	contractIndex, found := c.index.ContractIDs.Find(line.Contract)
	if !found {
		c.addOtherContract(line.Contract)
		return
	}
	locked := c.lockStripe(contractIndex)
	defer locked.Unlock()
	locked.feedRequestCount++
	contract, keyHash := &c.Contracts[contractIndex], xxh3.HashString128(line.IdempotencyKey)
	switch {
	case contract.firstRequestAt == trace.Never:
		contract.keyHash = keyHash
	case contract.keyHash != keyHash:
		c.reportContract(RuleFetch, contractIndex, "was fetched with a second idempotency key, %q", line.IdempotencyKey)
	case c.IsFeedNonIdempotent:
		c.reportContract(RuleFetch, contractIndex, "was fetched more than once from an endpoint that is not idempotent")
	}
	contract.firstRequestAt = min(contract.firstRequestAt, line.At)
	switch {
	case line.Price == 0:
		locked.failedFeedRequestCount++
	case line.Price < minPrice || line.Price > maxPrice:
		c.reportContract(RuleRecord, contractIndex, "has price %d; expected %d to %d", line.Price, minPrice, maxPrice)
	case contract.price != 0 && int64(contract.price) != line.Price:
		c.reportContract(RuleFetch, contractIndex, "has two prices, %d and %d", contract.price, line.Price)
	default:
		contract.price, contract.hasInvalidSignature = uint8(line.Price), line.HasInvalidSignature
		contract.firstPriceAt = min(contract.firstPriceAt, line.At)
	}
}

// AddRead adds a line of observation.ReadsFile.
func (c *Checker) AddRead(line *observation.ReadLine) {
	defer c.lockStripe(max(line.Index, 0)).Unlock()
	if line.Index < 0 || line.Index >= len(c.Reads) || c.Reads[line.Index].hasLine {
		c.reportViolation(RuleRecord, "read %d is repeated or not in the trace", line.Index)
		return
	}
	read, scheduled := &c.Reads[line.Index], c.index.Reads.Get(line.Index)
	read.hasLine = true
	if line.Error != "" {
		c.reportViolation(RuleUnfinished, "read %d failed: %s", line.Index, line.Error)
		return
	}
	if line.SentAt < scheduled.At || line.ReceivedAt < line.SentAt {
		c.reportViolation(RuleRecord, "read %d is scheduled at %v, but was sent at %v and received at %v", line.Index, scheduled.At, line.SentAt, line.ReceivedAt)
	}
	balances := c.readBalances[scheduled.Start:scheduled.End]
	for position, account := range c.index.GetReadAccounts(line.Index) {
		var found bool
		balances[position], found = line.Balances[c.index.AccountNames.Get(int(account))]
		if !found {
			c.reportViolation(RuleRecord, "read %d lacks account %q", line.Index, c.index.AccountNames.Get(int(account)))
			return
		}
	}
	read.sentAt, read.ReceivedAt, read.timestamp = line.SentAt, line.ReceivedAt, line.Timestamp
	read.hasBalances = true
}

// AddBalance adds a line of observation.BalancesFile.
func (c *Checker) AddBalance(line *observation.BalanceLine) {
	account, found := c.index.AccountNames.Find(line.Account)
	defer c.lockStripe(max(account, 0)).Unlock()
	switch {
	case !found || c.balances[account].hasLine:
		c.reportViolation(RuleRecord, "account %q is repeated or not in the trace", line.Account)
	case line.Balance == nil:
		c.balances[account].hasLine = true
		c.reportViolation(RuleUnfinished, "account %q has no final balance: %s", line.Account, line.Error)
	default:
		c.balances[account] = finalBalance{amount: *line.Balance, hasLine: true, hasAmount: true}
		c.AccountGroups[account], c.FinalBalances[account] = uint16(line.Group), *line.Balance
	}
}
