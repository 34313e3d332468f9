package checker

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// checkAborts requires a cause in the history for each abort, and that no transaction commits that must abort.
func checkAborts(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if t.isCommitted() && t.start.Input.ExpectedCode != "" {
			e.addViolation("%s committed, expected the code %s", t.id, t.start.Input.ExpectedCode)
		}
		if t.outcome != nil && !t.isCommitted() {
			e.require(x.isAbortJustified(t), "%s with input %+v aborted without cause: %+v", t.id, t.start.Input, t.outcome)
		}
	}
}

func (x *index) isAbortJustified(t *transaction) bool {
	input := t.start.Input
	switch t.getCode() {
	case "deadline":
		earliest, _ := t.getDeadlineRange()
		return earliest.Add(-clockTolerance) < t.outcome.Received
	case "cancelled":
		return t.cancels.getEarliestEffect() < t.outcome.Received
	case "insufficient_funds":
		return input.ExpectedCode == t.getCode() || x.mayLackFunds(t)
	case "invalid_signature":
		return input.Behavior.HasInvalidSignature() && len(t.fetches) > 0 && t.mayHaveFetchTimeout()
	case "outcome_unknown":
		// A leader can also change without an injected fault, so the history cannot show more.
		mayBeUnknown := input.Endpoint == schema.AtMostOnceFeed || t.hasRejectedRequest() || t.mayHaveFetchTimeout()
		if strings.Contains(t.outcome.Error, "an operator") {
			mayBeUnknown = mayBeUnknown && input.ForbidsAbort || input.Behavior.HasInvalidSignature()
		} else if input.ForbidsAbort && input.FetchTimeoutMillis == 0 {
			return false // The request has to wait for the operator.
		}
		return mayBeUnknown && len(t.getFetches(schema.ConfirmFeed)) == 0
	case "fetch_failed":
		return t.hasRejectedRequest() || t.mayHaveFetchTimeout()
	case schema.CodeOverEscrow:
		quote := t.getReceivedQuote()
		return quote != nil && input.Litres*quote.Price > input.Amount
	case "lock_timeout":
		return t.start.Program == schema.IncrementProgram
	case "replay_mismatch":
		return len(input.DivergingSlots) > 0
	default:
		return t.getCode() != "" && t.getCode() == input.ExpectedCode
	}
}

// mayLackFunds reports whether the payer's final balance is too low for every transaction of the run to
// reserve as much as t.
func (x *index) mayLackFunds(t *transaction) bool {
	input := t.start.Input
	balance := getLastValue(x.versions[schema.Key{Object: schema.AccountsCounter, Name: input.Payer}])
	return input.Payer != "" && balance/int64(len(x.transactions)) < input.Amount
}

// checkTime requires that the recorded time lies between a transaction's resumption and its request, and
// that no transaction commits that resumed after its deadline.
func checkTime(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		resumed := t.getEarliestResumption()
		if len(t.fetches) > 0 {
			now := record.Time(t.fetches[0].Request.NowMicros)
			e.require(resumed.Add(-clockTolerance) < now && now < t.fetches[0].Received.Add(clockTolerance),
				"%s got the time %v between %v and %v", t.id, now, resumed, t.fetches[0].Received)
		}
		if _, deadline := t.getDeadlineRange(); t.isCommitted() && resumed > deadline.Add(clockTolerance) {
			e.addViolation("%s committed, but resumed after %v with a deadline before %v", t.id, resumed, deadline)
		}
	}
}

func checkMalformedMessages(x *index, e *Evaluation) {
	for _, write := range x.Writes {
		if write.Malformed && (write.IsAcknowledged() || write.Code == "invalid_argument") {
			e.require(!write.IsAcknowledged(), "the malformed %s was acknowledged", write.ID)
		} else if write.Code == "invalid_argument" {
			e.addViolation("the valid %s %s was refused at %v: %s", write.Kind, write.ID, write.Received, write.Error)
		}
	}
}

// checkErrorCodes requires that a raw call gets not_leader only if it forbade forwarding, and that a write never gets internal.
func checkErrorCodes(x *index, e *Evaluation) {
	x.forEachAttempt(func(a attempt) {
		if a.Node != nil && a.code != "" {
			e.require(a.code != "not_leader" || a.NoForward, "%v, although it allowed forwarding", a)
		}
	})
	for _, write := range x.Writes {
		if write.Code == "internal" {
			e.addViolation("%s %s got the code internal at %v: %s", write.Kind, write.ID, write.Received, write.Error)
		}
	}
}

func isRefusedAsTooLate(write *record.Write) bool {
	return write.Kind == record.Cancel && write.Code == "failed_precondition"
}

// mayBeTooLate reports whether the program can have disabled cancellation or committed before cancel was answered. It
// does so only after its wait for a message, and then is never cancelled.
func (x *index) mayBeTooLate(cancel *record.Write) bool {
	t := x.byID[cancel.ID]
	return t != nil && (x.mayRefuseCancellation(t) || t.mayHaveCommittedBy(cancel.Received)) &&
		t.getEarliestResumption() <= cancel.Received && t.getCode() != "cancelled"
}

// mayHaveCommittedBy reports whether t committed, and neither its last fetch nor a lookup shows it open after time.
func (t *transaction) mayHaveCommittedBy(time record.Time) bool {
	if fetches := t.getFetches(schema.ConfirmFeed); len(fetches) > 0 && time < fetches[0].Received {
		return false
	}
	return t.isCommitted() && !slices.ContainsFunc(t.observations, func(o *record.Observation) bool {
		return time < o.Sent && !o.IsFinished()
	})
}

// checkDisabledCancellations requires that a contract whose request shows that it has disabled cancellation is not
// cancelled afterwards, and that no other one is refused before a commit. Only the first counts as evidence.
func checkDisabledCancellations(x *index, e *Evaluation) {
	for _, write := range x.Writes {
		if isRefusedAsTooLate(write) && !x.mayBeTooLate(write) {
			e.addViolation("the cancellation of %s was refused at %v, although its program cannot have disabled it or committed: %s", write.ID, write.Received, write.Error)
		}
	}
	for _, t := range x.transactions {
		if t.start.Input.DisablesCancellation && len(t.fetches) > 0 && len(t.cancels) > 0 {
			e.require(t.getCode() != "cancelled", "%s disabled cancellation before its request at %v, and was cancelled", t.id, t.fetches[0].Received)
		}
	}
}

// mayRefuseCancellation reports whether t can refuse a cancellation while it is open.
func (x *index) mayRefuseCancellation(t *transaction) bool {
	return t.start.Input.DisablesCancellation || t.start.Input.ForbidsAbort
}

// checkAbortsAfterRequests requires that an abort lists each request that the feed may have processed, and that a
// contract without AllowAbort is not cancelled after one.
func checkAbortsAfterRequests(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if t.getCode() == "" {
			continue
		}
		for _, fetch := range t.fetches {
			if !fetch.MayBeProcessed() {
				continue
			}
			e.require(slices.Contains(t.outcome.SentKeys, fetch.IdempotencyKey),
				"%s aborted with %s, and does not list its request %s", t.id, t.getCode(), fetch.IdempotencyKey)
			if t.start.Input.ForbidsAbort && t.getCode() == "cancelled" {
				e.addViolation("%s was cancelled after its request at %v, although it allows no abort", t.id, fetch.Received)
			}
		}
	}
}
