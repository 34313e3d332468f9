// Package checker decides from a trace and a player's observations whether every answer was
// right. It shares no logic with the engine or the settlement program.
//
// Every rule holds for any order of concurrent events and under any fault: the checker reports only
// what no correct execution could have produced. It relies on one property of the player, that no
// event is sent before its scheduled time. The rules are:
//
//   - record: Each contract, read and account has a line, and nothing else has one.
//   - agreement: All answers for a contract agree, and no acknowledged contract is lost.
//   - unfinished: Every request was answered, every due contract finished, and each balance covers its suspended
//     contracts. Overload or an outage can break only this rule.
//   - fetch: A contract has one idempotency key of its own and one price, and no request before it is ready. Without
//     deduplication it has one request at most.
//   - commit: The payout follows from the logged price and fits the escrow. The quote was valid, and preceded the
//     commit, an acknowledged cancel and the deadline (within 250 ms).
//   - abort: The deadline had passed; a cancel had been sent; the price exceeded the escrow; the quote was invalid, or
//     the endpoint not idempotent; the funds could have been held by others. Any other reason is a violation, except
//     overflow when the balances sum beyond int64.
//   - balance: Each final balance is the initial one plus its commits, and no reservation exceeded what the account
//     could have held.
//   - read: A read includes every commit that a client knew before it was sent, and none that was impossible when it
//     returned. Its values are exactly the commits up to its timestamp, so it is one snapshot.
package checker

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/exchange"
	"github.com/gendry-freight/reprise/internal/freight/parallel"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// Rule classifies a violation.
type Rule string

// The rules. RuleUnfinished is the only one that overload or an outage can break without a wrong answer.
const (
	// RuleRecord: each contract, read and account has one well-formed line, and nothing else has one.
	RuleRecord Rule = "record"
	// RuleAgreement: answers for one contract agree, and an acknowledged contract is never lost.
	RuleAgreement Rule = "agreement"
	// RuleUnfinished: every request is answered and every due contract finishes.
	RuleUnfinished Rule = "unfinished"
	RuleFetch      Rule = "fetch"
	RuleCommit     Rule = "commit"
	RuleAbort      Rule = "abort"
	RuleBalance    Rule = "balance"
	RuleRead       Rule = "read"
)

const (
	maxExamplesPerRule = 10
	// contractsPerRange is the unit of parallel work.
	contractsPerRange = 1 << 14
)

// Options describe how the observations were made.
type Options struct {
	// IsFeedNonIdempotent means that the feed did not deduplicate, so a request must never be repeated.
	IsFeedNonIdempotent bool
	// QuoteTimeout is the contracts' limit for a valid quote, or zero.
	QuoteTimeout time.Duration
	// FeedTolerance bounds the difference between the clock of the feed or of a node, and a player's.
	FeedTolerance trace.Time
	// PlayerTolerance bounds the difference between the clocks of two players.
	PlayerTolerance trace.Time
	// Peers is nil unless the index is one player's part of a population, which all players check at the same time.
	Peers *exchange.Peers
}

// Decision is the result of a check.
type Decision struct {
	Passed bool `json:"passed"`
	// IsPartial means that only one shard was checked, which leaves out balances, funds and reads.
	IsPartial       bool         `json:"partial,omitzero"`
	ViolationCounts map[Rule]int `json:"violation_counts"`
	// Examples describe the first violations of each rule.
	Examples []string `json:"examples"`
}

// AddViolation counts a violation, and keeps its description if it is among the first of its rule.
func (v *Decision) AddViolation(rule Rule, format string, arguments ...any) {
	v.Passed = false
	v.ViolationCounts[rule]++
	if v.ViolationCounts[rule] <= maxExamplesPerRule {
		v.Examples = append(v.Examples, string(rule)+": "+fmt.Sprintf(format, arguments...))
	}
}

// AddDecision adds the violations that another player has found.
func (v *Decision) AddDecision(other Decision) {
	exampleCounts := map[Rule]int{}
	v.Examples = slices.DeleteFunc(append(v.Examples, other.Examples...), func(example string) bool {
		rule, _, _ := strings.Cut(example, ":")
		exampleCounts[Rule(rule)]++
		return exampleCounts[Rule(rule)] > maxExamplesPerRule
	})
	for rule, count := range other.ViolationCounts {
		v.ViolationCounts[rule] += count
	}
	v.Passed, v.IsPartial = v.Passed && other.Passed, v.IsPartial || other.IsPartial
}

// HasWrongAnswer reports whether any rule other than RuleUnfinished was violated.
func (v *Decision) HasWrongAnswer() bool {
	for rule := range v.ViolationCounts {
		if rule != RuleUnfinished {
			return true
		}
	}
	return false
}

// Result holds the decision and the loaded observations.
type Result struct {
	Decision Decision
	// Contracts and Reads have the indexes of the trace's index.
	Contracts []Contract
	Reads     []Read
	// OutcomeNames maps an Outcome to its text.
	OutcomeNames []string
	// FailedFeedRequestCount of the FeedRequestCount requests got no price.
	FeedRequestCount, FailedFeedRequestCount int
	// OtherContractIDs are the contracts that are in the feed's log of a continuation, but not in its trace.
	// The caller must verify that an earlier trace has finished them.
	OtherContractIDs []string
	// AccountGroups holds the owner of each account that has a final balance.
	AccountGroups []uint16
	// FinalBalances has the indexes of the accounts. It has those of the shard if the decision passed.
	FinalBalances []int64
}

// Checker collects the observations of one trace, and then checks them. Its Add methods are safe for concurrent use,
// accept lines in any order, and retain nothing of them. Result is valid after CheckObservations.
type Checker struct {
	Options
	Result
	index *trace.Index
	// balances has the indexes of the accounts, and readBalances those of the index's ReadAccounts.
	balances     []finalBalance
	readBalances []int64
	// stripes[index%stripeCount] guards the contract, the read and the account with that index while lines are added.
	stripes [stripeCount]stripe
	// resultMutex guards Decision, OutcomeNames, OtherContractIDs and remoteViolations. It is locked after a stripe.
	resultMutex sync.Mutex
	// remoteViolations is indexed by player.
	remoteViolations [][]remoteViolation
}

// New returns a Checker without observations.
func New(index *trace.Index, options Options) *Checker {
	accountCount := index.AccountNames.Len()
	c := &Checker{
		Options: options, index: index,
		balances: make([]finalBalance, accountCount), readBalances: make([]int64, len(index.ReadAccounts)),
		Result: Result{
			Decision:      Decision{Passed: true, IsPartial: index.Shard.Count > 1 && options.Peers == nil, ViolationCounts: map[Rule]int{}},
			Contracts:     make([]Contract, index.Contracts.Len()),
			Reads:         slices.Repeat([]Read{{ReceivedAt: trace.Never}}, index.Reads.Len()),
			OutcomeNames:  slices.Clone(outcomeNames[:]),
			AccountGroups: make([]uint16, accountCount), FinalBalances: make([]int64, accountCount),
		},
	}
	parallel.VisitIndexes(len(c.Contracts), contractsPerRange, func(contractIndex int) {
		c.Contracts[contractIndex] = Contract{
			StartedAt: trace.Never, FinishedAt: trace.Never, cancelledAt: trace.Never,
			firstRequestAt: trace.Never, firstPriceAt: trace.Never,
		}
	})
	return c
}

// CheckObservations must be called once, after all lines have been added. It fails only if ctx ends or an exchange
// with Peers fails. The Decision of each player has other violations.
func (c *Checker) CheckObservations(ctx context.Context) (*Result, error) {
	parallel.VisitIndexes(len(c.Contracts), contractsPerRange, c.checkContract)
	c.checkLinesExist()
	for index := range c.stripes {
		c.FeedRequestCount += c.stripes[index].feedRequestCount
		c.FailedFeedRequestCount += c.stripes[index].failedFeedRequestCount
	}
	if c.Peers != nil {
		err := c.checkJointly(ctx)
		return &c.Result, cmp.Or(context.Cause(ctx), err)
	}
	parallel.RunTasks(c.checkKeysAreDistinct, func() {
		if c.index.Shard.Count <= 1 {
			c.checkAccounts(ctx, c.listAccounts(), c.newSide)
		}
	})
	return &c.Result, context.Cause(ctx)
}

func (c *Checker) reportViolation(rule Rule, format string, arguments ...any) {
	c.resultMutex.Lock()
	defer c.resultMutex.Unlock()
	c.Decision.AddViolation(rule, format, arguments...)
}

func (c *Checker) reportContract(rule Rule, contractIndex int, format string, arguments ...any) {
	c.reportViolation(rule, "contract %q "+format, append([]any{c.index.ContractIDs.Get(contractIndex)}, arguments...)...)
}

// checkLinesExist covers reads and balances; checkContract covers outcomes.
func (c *Checker) checkLinesExist() {
	for readIndex := range c.Reads {
		if !c.Reads[readIndex].hasLine && c.index.OwnsRead(readIndex) {
			c.reportViolation(RuleRecord, "read %d has no line", readIndex)
		}
	}
	for account := range c.balances {
		if !c.balances[account].hasLine && c.index.Shard.OwnsIndex(account) {
			c.reportViolation(RuleRecord, "account %q has no line", c.index.AccountNames.Get(account))
		}
	}
}
