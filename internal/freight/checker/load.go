package checker

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/freight/jsonl"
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
	ReceivedAt trace.Time
	timestamp  int64
	// balances has the indexes of the read's accounts.
	balances []int64
	hasLine  bool
}

type finalBalance struct {
	amount             int64
	hasLine, hasAmount bool
}

// The range of the feed's prices.
const minPrice, maxPrice = 100, 200

// contractLine is a line together with the index of its contract, which is found in parallel.
type contractLine[T any] struct {
	line  T
	index int
}

func (c *checker) loadDirectories(directories []string) error {
	c.OutcomeNames = slices.Clone(outcomeNames[:])
	c.balances = make([]finalBalance, len(c.index.Balances))
	c.Reads = slices.Repeat([]Read{{ReceivedAt: trace.Never}}, c.index.Reads.Len())
	c.Contracts = slices.Repeat([]Contract{{
		StartedAt: trace.Never, FinishedAt: trace.Never, cancelledAt: trace.Never,
		firstRequestAt: trace.Never, firstPriceAt: trace.Never,
	}}, c.index.Contracts.Len())
	for _, directory := range directories {
		err := loadContractFile(c, filepath.Join(directory, observation.OutcomesFile), func(l *observation.OutcomeLine) string { return l.ID }, c.addOutcome)
		if err == nil {
			err = loadContractFile(c, filepath.Join(directory, observation.FeedFile), func(l *observation.FeedLine) string { return l.Contract }, c.addFeedRequest)
		}
		if err == nil {
			err = loadFile(c.ctx, filepath.Join(directory, observation.ReadsFile), unmarshalLine, c.addRead)
		}
		if err == nil {
			err = loadFile(c.ctx, filepath.Join(directory, observation.BalancesFile), unmarshalLine, c.addBalance)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func unmarshalLine[T any](text []byte, line *T) error { return json.Unmarshal(text, line) }

func loadFile[T any](ctx context.Context, path string, parse func([]byte, *T) error, add func(*T)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	err = jsonl.Scan(file, parse, func(line *T) error {
		add(line)
		return ctx.Err()
	})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func loadContractFile[T any](c *checker, path string, getID func(*T) string, add func(int, *T)) error {
	parse := func(text []byte, record *contractLine[T]) error {
		err := unmarshalLine(text, &record.line)
		record.index, _ = c.index.ContractIDs.Find(getID(&record.line))
		return err
	}
	// A former leader that resumes after a pause can repeat the request of a contract that an earlier trace settled.
	allowsOtherContracts := c.index.IsContinuation && filepath.Base(path) == observation.FeedFile
	return loadFile(c.ctx, path, parse, func(record *contractLine[T]) {
		if record.index >= 0 {
			add(record.index, &record.line)
		} else if allowsOtherContracts {
			c.OtherContractIDs = append(c.OtherContractIDs, getID(&record.line))
		} else {
			c.reportViolation(RuleRecord, "%s names contract %q, which is not in the trace", filepath.Base(path), getID(&record.line))
		}
	})
}

func getTime(at *trace.Time) trace.Time {
	if at == nil {
		return trace.Never
	}
	return *at
}

func (c *checker) addOutcome(contractIndex int, line *observation.OutcomeLine) {
	contract := &c.Contracts[contractIndex]
	if contract.Outcome != OutcomeMissing {
		c.reportContract(RuleAgreement, contractIndex, "has more than one answer: %s, and %s", c.OutcomeNames[contract.Outcome], line.Outcome)
		return
	}
	outcome := slices.Index(c.OutcomeNames, line.Outcome)
	if outcome < 0 {
		if len(c.OutcomeNames) <= math.MaxUint8 {
			c.OutcomeNames = append(c.OutcomeNames, line.Outcome)
		}
		outcome = len(c.OutcomeNames) - 1
	}
	contract.Outcome, contract.Group = Outcome(outcome), uint16(line.Group)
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

func (c *checker) addFeedRequest(contractIndex int, line *observation.FeedLine) {
	c.FeedRequestCount++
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
	case line.Price < minPrice || line.Price > maxPrice:
		c.reportContract(RuleRecord, contractIndex, "has price %d; expected %d to %d", line.Price, minPrice, maxPrice)
	case contract.price != 0 && int64(contract.price) != line.Price:
		c.reportContract(RuleFetch, contractIndex, "has two prices, %d and %d", contract.price, line.Price)
	default:
		contract.price, contract.hasInvalidSignature = uint8(line.Price), line.HasInvalidSignature
		contract.firstPriceAt = min(contract.firstPriceAt, line.At)
	}
}

func (c *checker) addRead(line *observation.ReadLine) {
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
	balances := make([]int64, len(scheduled.Accounts))
	for position, account := range scheduled.Accounts {
		var found bool
		balances[position], found = line.Balances[c.index.AccountNames.Get(int(account))]
		if !found {
			c.reportViolation(RuleRecord, "read %d lacks account %q", line.Index, c.index.AccountNames.Get(int(account)))
			return
		}
	}
	read.sentAt, read.ReceivedAt, read.timestamp, read.balances = line.SentAt, line.ReceivedAt, line.Timestamp, balances
}

func (c *checker) addBalance(line *observation.BalanceLine) {
	account, found := c.index.AccountNames.Find(line.Account)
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
