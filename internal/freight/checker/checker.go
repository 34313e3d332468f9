// Package checker decides from a trace and a player's observation files whether every answer was
// right. It shares no logic with the engine or the settlement program.
//
// Every rule holds for any order of concurrent events and under any fault: the checker reports only
// what no correct execution could have produced. It relies on one property of the player, that no
// event is sent before its scheduled time.
package checker

import (
	"context"
	"fmt"
	"sync"
	"time"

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

const maxExamplesPerRule = 10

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
	OutcomeNames     []string
	FeedRequestCount int
	// OtherContractIDs are the contracts that are in the feed's log of a continuation, but not in its trace.
	// The caller must verify that an earlier trace has finished them.
	OtherContractIDs []string
	// AccountGroups holds the owner of each account that has a final balance.
	AccountGroups []uint16
	// FinalBalances has the indexes of the accounts. It is complete if the decision passed and is not partial.
	FinalBalances []int64
}

type checker struct {
	Options
	Result
	ctx   context.Context
	index *trace.Index
	// balances has the indexes of the accounts.
	balances []finalBalance
	// decisionMutex guards Decision.
	decisionMutex sync.Mutex
}

// Check loads the observation files in directories, one per player, and checks them against index.
// It returns an error if a file cannot be read or parsed. Its time is O(n log n) in the trace's lines.
func Check(ctx context.Context, index *trace.Index, directories []string, options Options) (*Result, error) {
	c := &checker{Options: options, ctx: ctx, index: index}
	c.Decision = Decision{Passed: true, IsPartial: index.Shard.Count > 1, ViolationCounts: map[Rule]int{}}
	c.AccountGroups = make([]uint16, index.AccountNames.Len())
	c.FinalBalances = make([]int64, index.AccountNames.Len())
	if err := c.loadDirectories(directories); err != nil {
		return nil, err
	}
	for contractIndex := range c.Contracts {
		c.checkContract(contractIndex)
	}
	c.checkKeysAreDistinct()
	c.checkLinesExist()
	if !c.Decision.IsPartial {
		c.checkAccounts()
	}
	return &c.Result, context.Cause(ctx)
}

func (c *checker) reportViolation(rule Rule, format string, arguments ...any) {
	c.decisionMutex.Lock()
	defer c.decisionMutex.Unlock()
	c.Decision.AddViolation(rule, format, arguments...)
}

func (c *checker) reportContract(rule Rule, contractIndex int, format string, arguments ...any) {
	c.reportViolation(rule, "contract %q "+format, append([]any{c.index.ContractIDs.Get(contractIndex)}, arguments...)...)
}

// checkLinesExist covers reads and balances; checkContract covers outcomes.
func (c *checker) checkLinesExist() {
	for readIndex := range c.Reads {
		if !c.Reads[readIndex].hasLine && c.index.Shard.OwnsIndex(readIndex) {
			c.reportViolation(RuleRecord, "read %d has no line", readIndex)
		}
	}
	for account := range c.balances {
		if !c.balances[account].hasLine && c.index.Shard.OwnsIndex(account) {
			c.reportViolation(RuleRecord, "account %q has no line", c.index.AccountNames.Get(account))
		}
	}
}
