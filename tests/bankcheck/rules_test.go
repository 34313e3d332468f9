package bankcheck

import (
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

// evidence joins what the client, the bank, the operator and the ledger know about a finished contract.
type evidence struct {
	contract
	transfers     []transferEvidence
	followUpCount int64
}

type transferEvidence struct {
	schema.Transfer
	bankEntry
	// resolutionTime is when a resolution was acknowledged, or zero.
	resolutionTime time.Time
	bookedAmount   int64
	// receipt is that in the result of a commit.
	receipt schema.Receipt
}

func (t transferEvidence) isPaid() bool { return len(t.paidKeys) > 0 }

func (t transferEvidence) isUnbookedPayment() bool { return t.isPaid() && t.bookedAmount == 0 }

func (e evidence) isCommitted() bool { return e.outcome.Status == client.StatusCommitted }

func (e evidence) hasCode(codes ...string) bool { return slices.Contains(codes, e.outcome.ErrorCode) }

func (e evidence) hasPayment() bool { return slices.ContainsFunc(e.transfers, transferEvidence.isPaid) }

func (e evidence) hasFaultyEnding() bool {
	return slices.Contains([]schema.Ending{schema.Panic, schema.LimitExceeded, schema.Overflow}, e.payment.Ending)
}

func (e evidence) holdsForEachTransfer(predicate func(transferEvidence) bool) bool {
	return !slices.ContainsFunc(e.transfers, func(t transferEvidence) bool { return !predicate(t) })
}

func (e evidence) listsUnbookedPayments() bool {
	return e.holdsForEachTransfer(func(t transferEvidence) bool {
		return !t.isUnbookedPayment() || slices.ContainsFunc(e.outcome.SentRequests, func(request client.SentRequest) bool {
			return request.IdempotencyKey == t.paidKeys[0] && request.Endpoint == t.Endpoint
		})
	})
}

func (e evidence) listSentKeys() (keys []string) {
	for _, request := range e.outcome.SentRequests {
		keys = append(keys, request.IdempotencyKey)
	}
	return keys
}

// uncertainCodes tell a program that a request may have been processed.
var uncertainCodes = []string{"outcome_unknown", "undecodable_reply"}

// rules are the promises of docs/guarantees.md about requests with effects. Each must apply to some contract of a run.
var rules = []struct {
	name           string
	applies, holds func(evidence) bool
}{
	{
		"a commit books the confirmed transfers, and an abort none",
		func(e evidence) bool { return len(e.transfers) > 0 },
		func(e evidence) bool {
			return e.holdsForEachTransfer(func(t transferEvidence) bool {
				if t.bookedAmount == 0 {
					return !e.isCommitted() || e.payment.IgnoresFailure && t.receipt == schema.Receipt{}
				}
				return t.bookedAmount == 1 && t.isPaid() && t.receipt.Account == t.GetAccount()
			})
		},
	},
	{"an abort lists each paid transfer", func(e evidence) bool { return !e.isCommitted() && e.hasPayment() }, evidence.listsUnbookedPayments},
	{
		"a commit lists each paid transfer whose reply it lacks",
		func(e evidence) bool {
			return e.isCommitted() && slices.ContainsFunc(e.transfers, transferEvidence.isUnbookedPayment)
		},
		evidence.listsUnbookedPayments,
	},
	{
		"no transfer is paid twice",
		evidence.hasPayment,
		func(e evidence) bool {
			return e.holdsForEachTransfer(func(t transferEvidence) bool { return len(t.paidKeys) <= 1 })
		},
	},
	{
		"each abort has a cause",
		func(e evidence) bool { return !e.isCommitted() },
		func(e evidence) bool {
			return e.hasCode(uncertainCodes...) || e.hasCode("fetch_failed", schema.AbandonedCode, string(e.payment.Ending)) ||
				e.hasCode("cancelled") && e.interruption == byCancel || e.hasCode("deadline") && e.interruption == byDeadline ||
				e.hasCode("terminated") && (e.interruption == byTerminate || e.wasHeld && !e.allowsAbort())
		},
	},
	{
		"a deadline waits for the answers, and a program that then returns commits",
		func(e evidence) bool {
			needsNoWait := e.payment.Ending == schema.Commit || e.payment.Ending == schema.ReadAndCommit
			return e.interruption == byDeadline && needsNoWait && e.hasPayment() && e.holdsForEachTransfer(transferEvidence.isPaid)
		},
		func(e evidence) bool { return !e.hasCode("deadline") },
	},
	{
		"Cancel is refused after a payment",
		func(e evidence) bool { return e.interruption == byCancel && e.hasPayment() && !e.allowsAbort() },
		func(e evidence) bool { return !e.hasCode("cancelled") },
	},
	{
		"a panic, a limit or a failed commit aborts nothing after a payment",
		func(e evidence) bool { return e.hasFaultyEnding() && e.hasPayment() && !e.allowsAbort() },
		func(e evidence) bool { return !e.hasCode(string(e.payment.Ending)) },
	},
	{
		"only such a failure holds a transaction",
		func(e evidence) bool { return e.wasHeld },
		evidence.hasFaultyEnding,
	},
	{
		"by default a lost or unusable reply does not reach the program",
		func(e evidence) bool { return e.payment.Policy == schema.Default },
		func(e evidence) bool { return !e.hasCode(uncertainCodes...) },
	},
	{
		"ErrFetchFailed means that the transfer is unpaid",
		func(e evidence) bool { return e.hasCode("fetch_failed") },
		func(e evidence) bool {
			return slices.ContainsFunc(e.transfers, func(t transferEvidence) bool {
				return strings.HasPrefix(e.outcome.ErrorMessage, t.GetAccount()+":") && !t.isPaid()
			})
		},
	},
	{
		"a resolution stops the attempts, and is never replaced",
		func(e evidence) bool {
			return slices.ContainsFunc(e.transfers, func(t transferEvidence) bool { return !t.resolutionTime.IsZero() })
		},
		func(e evidence) bool {
			return e.holdsForEachTransfer(func(t transferEvidence) bool {
				// An attempt that was written before the resolution can reach the handler after it.
				isAttemptedLater := slices.ContainsFunc(t.attemptTimes, t.resolutionTime.Add(time.Second).Before)
				return t.resolutionTime.IsZero() || !isAttemptedLater && (t.bookedAmount == 0 || t.receipt.Issuer == operatorIssuer)
			})
		},
	},
	{
		"Cancel and Terminate succeed only for an abort, and a refusal has no effect",
		func(e evidence) bool { return e.interruption == byCancel || e.interruption == byTerminate },
		func(e evidence) bool {
			if e.interruptionErr == nil {
				return !e.isCommitted() && (!e.wasHeld || e.allowsAbort())
			}
			return e.isCommitted() || e.interruption == byCancel && !e.allowsAbort() && !e.hasCode("cancelled")
		},
	},
	{
		"an acknowledged message precedes a later Cancel",
		func(e evidence) bool {
			return e.interruption == byCancel && e.payment.AwaitsApproval && len(e.transfers) == 0
		},
		evidence.isCommitted,
	},
	{
		"a follow-up runs once, with the cause and the requests of the abort",
		func(e evidence) bool {
			return e.followUpCount > 0 || e.outcome.FollowUpID != "" || e.payment.Policy == schema.StartOnAbort && !e.isCommitted() && e.hasPayment()
		},
		func(e evidence) bool {
			var abort schema.Abort
			return e.payment.Policy == schema.StartOnAbort && !e.isCommitted() && e.followUpCount == 1 && e.followUp.Result.Decode(&abort) == nil &&
				abort.TransactionID == e.id && e.hasCode(abort.ErrorCode) && slices.Equal(abort.IdempotencyKeys, e.listSentKeys())
		},
	},
}
