package checker

import (
	"math"

	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/parallel"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// deadlineSlack is how far the time of a log entry may lag behind a player's clock.
const deadlineSlack = 250 * trace.Millisecond

// checkContract applies the rules that concern one contract alone.
func (c *Checker) checkContract(contractIndex int) {
	terms, contract := c.index.Contracts.Get(contractIndex), &c.Contracts[contractIndex]
	report := func(rule Rule, format string, arguments ...any) {
		c.reportContract(rule, contractIndex, "(%s) "+format, append([]any{c.OutcomeNames[contract.Outcome]}, arguments...)...)
	}
	if contract.firstRequestAt != trace.Never && contract.firstRequestAt+c.FeedTolerance < terms.GetReadyAt() {
		report(RuleFetch, "was fetched at %v, but starts at %v and has its first matching proof or arrival at %v", contract.firstRequestAt, terms.At, terms.TriggerAt)
	}
	if min(contract.StartedAt, contract.FinishedAt) < terms.At {
		report(RuleRecord, "started at %v and finished at %v, but is scheduled at %v", contract.StartedAt, contract.FinishedAt, terms.At)
	}

	switch contract.Outcome {
	case OutcomeMissing:
		report(RuleRecord, "has no line")
	case OutcomeUnanswered, OutcomeNotFound:
		if contract.StartedAt != trace.Never {
			report(RuleAgreement, "was lost after its start was acknowledged at %v", contract.StartedAt)
		} else if !contract.hasError {
			report(RuleUnfinished, "was never acknowledged")
		}
	case OutcomeSuspended:
		if terms.IsDue(c.index.EndAt) && !contract.hasError {
			report(RuleUnfinished, "is due: proof or arrival at %v, cancel at %v, deadline at %v", terms.TriggerAt, terms.CancelAt, terms.At+terms.Deadline)
		}
	case OutcomeCommitted:
		if problem := c.findQuoteProblem(terms, contract); problem != "" {
			report(RuleCommit, "%s", problem)
		} else if payout, isCovered := terms.GetPayout(int64(contract.price)); payout != contract.payout || !isCovered {
			report(RuleCommit, "paid %d, but base %d + fuel_litres %d * price %d is %d, and the escrow is %d",
				contract.payout, terms.Base, terms.FuelLitres, contract.price, payout, terms.Escrow)
		}
	case OutcomeEscrowExceeded, OutcomeOverflow:
		if problem := c.findQuoteProblem(terms, contract); problem != "" {
			report(RuleAbort, "%s", problem)
		} else if payout, isCovered := terms.GetPayout(int64(contract.price)); isCovered != (contract.Outcome == OutcomeOverflow) {
			report(RuleAbort, "has payout %d at price %d, and escrow %d", payout, contract.price, terms.Escrow)
		} else if isCovered && !c.canOverflow() {
			report(RuleAbort, "cannot overflow, because all balances together fit in an int64")
		}
	case OutcomeQuoteFailed:
		// Without deduplication, a leader that fails between its claim and its request also causes this.
		waitTime := contract.FinishedAt - terms.GetReadyAt()
		hasTimedOut := c.QuoteTimeout > 0 && waitTime+c.FeedTolerance >= trace.NewTime(c.QuoteTimeout)
		if waitTime < 0 || !contract.hasInvalidSignature && !c.IsFeedNonIdempotent && !hasTimedOut {
			report(RuleAbort, "got no invalid quote")
		}
	case OutcomeDeadline:
		if contract.FinishedAt+c.FeedTolerance < terms.At+terms.Deadline {
			report(RuleAbort, "finished at %v, before its deadline at %v", contract.FinishedAt, terms.At+terms.Deadline)
		}
	case OutcomeCancelled:
		if contract.FinishedAt < terms.CancelAt {
			report(RuleAbort, "finished at %v, but its first cancel is at %v", contract.FinishedAt, terms.CancelAt)
		}
	case OutcomeInsufficientFunds:
		if contract.firstRequestAt != trace.Never {
			report(RuleFetch, "was fetched without an escrow")
		}
	default:
		report(RuleAbort, "has an outcome that no rule of a contract allows")
	}
}

// findQuoteProblem returns why the contract cannot have finished by using its quote, or "".
func (c *Checker) findQuoteProblem(terms *trace.Contract, contract *Contract) string {
	pricedAt := c.getEarliestCommitTime(terms, contract)
	switch {
	case terms.TriggerAt == trace.Never:
		return "has no matching proof or arrival"
	case contract.price == 0:
		return "has no price in the feed's log"
	case contract.hasInvalidSignature:
		return "used a quote with an invalid signature"
	case contract.FinishedAt < pricedAt:
		return "finished at " + contract.FinishedAt.String() + ", but had its proof or arrival and its price only at " + pricedAt.String()
	case contract.cancelledAt < pricedAt:
		return "was priced at " + pricedAt.String() + ", after its cancel was acknowledged at " + contract.cancelledAt.String()
	case contract.StartedAt+terms.Deadline+deadlineSlack < pricedAt:
		return "was priced at " + pricedAt.String() + ", after its deadline at " + (contract.StartedAt + terms.Deadline).String()
	}
	return ""
}

// getEarliestCommitTime returns a time before which the contract cannot have committed.
func (c *Checker) getEarliestCommitTime(terms *trace.Contract, contract *Contract) trace.Time {
	return max(terms.GetReadyAt(), contract.firstPriceAt-c.FeedTolerance)
}

func (c *Checker) canOverflow() bool {
	var total int64
	for _, balance := range c.index.Balances {
		if balance > math.MaxInt64-total {
			return true
		}
		total += balance
	}
	return false
}

// checkKeysAreDistinct reports contracts that share an idempotency key, and so a quote.
func (c *Checker) checkKeysAreDistinct() {
	// Each bucket scans all contracts, so their number trades memory bandwidth for parallel sorts.
	const bucketCount = 8
	parallel.VisitIndexes(bucketCount, 1, func(bucket int) {
		uses := make([]keyUse, 0, len(c.Contracts)/bucketCount)
		c.visitKeyUses(func(use keyUse) {
			if int(use.Hash.Lo%bucketCount) == bucket {
				uses = append(uses, use)
			}
		})
		c.checkKeyUses(uses)
	})
}

func (c *Checker) visitKeyUses(visit func(keyUse)) {
	for contractIndex := range c.Contracts {
		if contract := &c.Contracts[contractIndex]; contract.firstRequestAt != trace.Never {
			visit(keyUse{contract.keyHash, c.newReference(contractIndex)})
		}
	}
}

// checkKeyUses sorts uses.
func (c *Checker) checkKeyUses(uses []keyUse) {
	compact.SortByKey(uses, func(use *keyUse) int64 { return int64(use.Hash.Hi) })
	for position := 1; position < len(uses); position++ {
		switch previous, current := uses[position-1], uses[position]; {
		case previous.Hash != current.Hash:
		case int(previous.Contract.Player) == c.Peers.GetShard().Index:
			c.reportReference(RuleFetch, current.Contract, "has the idempotency key of contract %q", c.index.ContractIDs.Get(int(previous.Contract.Index)))
		default:
			c.reportReference(RuleFetch, current.Contract, "has the idempotency key of a contract of player %d", previous.Contract.Player)
		}
	}
}
