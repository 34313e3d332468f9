package checker

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// inFlightTolerance bounds how long a request of a crashed or deposed leader may take to reach the feed.
const inFlightTolerance = time.Second

// checkAtMostOnce requires that the endpoint that is not idempotent gets a request again only after 401 or 429.
func checkAtMostOnce(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if fetches := t.getFetches(schema.AtMostOnceFeed); len(fetches) > 0 {
			isRepeated := slices.ContainsFunc(fetches[:len(fetches)-1], func(f *record.Fetch) bool { return !f.IsDeferred() })
			e.require(!isRepeated, "%s sent %d requests, from %v to %v", t.id, len(fetches), fetches[0].Received, fetches[len(fetches)-1].Received)
		}
	}
}

// checkFailuresCertain requires that a program gets ErrFetchFailed only if the feed declined every attempt.
func checkFailuresCertain(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if t.getCode() == "fetch_failed" {
			e.require(!slices.ContainsFunc(t.fetches, (*record.Fetch).MayBeProcessed),
				"%s aborted with fetch_failed, but one of its %d requests may have been processed", t.id, len(t.fetches))
		}
	}
}

// checkDeferredFetches requires that 401 and 429 do not fail a fetch before its timeout. Only requests that were sent
// again to the endpoint that is not idempotent count as evidence.
func checkDeferredFetches(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if len(t.fetches) == 0 || !t.fetches[0].IsDeferred() {
			continue
		}
		if len(t.getFetches(schema.AtMostOnceFeed)) > 1 {
			e.EvidenceCount++
		}
		if t.getCode() == "fetch_failed" && !t.hasRejectedRequest() && !t.mayHaveFetchTimeout() {
			e.addViolation("%s aborted with fetch_failed after status %d", t.id, t.fetches[0].Status)
		}
	}
}

func (t *transaction) hasRejectedRequest() bool {
	return slices.ContainsFunc(t.fetches, (*record.Fetch).IsRejected)
}

// mayHaveFetchTimeout reports whether the timeout for the quote can have expired before t's outcome was reported.
func (t *transaction) mayHaveFetchTimeout() bool {
	timeoutMillis := t.start.Input.FetchTimeoutMillis
	earliestExpiry := t.getEarliestResumption().AddMillis(timeoutMillis).Add(-clockTolerance)
	return timeoutMillis > 0 && earliestExpiry < t.outcome.Received
}

// hasUnusableReply reports whether the feed's own answers explain an unknown outcome of t's request for a quote.
// An idempotent request is sent again after a lost reply, so only a later rejection ends it.
func (t *transaction) hasUnusableReply() bool {
	if t.start.Input.Behavior.HasInvalidSignature() {
		return len(t.fetches) > 0
	}
	if t.start.Input.Endpoint != schema.AtMostOnceFeed && !t.hasRejectedRequest() {
		return false
	}
	return slices.ContainsFunc(t.fetches, func(f *record.Fetch) bool {
		return f.Quote == nil && f.MayBeProcessed()
	})
}

// checkIdempotencyKeys requires a one-to-one relation of fetches and keys. Only resent requests count as evidence.
func checkIdempotencyKeys(x *index, e *Evaluation) {
	type operation struct{ contract, endpoint string }
	keys, operations := map[operation]string{}, map[string]operation{}
	for _, fetch := range x.Fetches {
		current := operation{fetch.Request.Contract, fetch.Endpoint}
		if key, found := keys[current]; found {
			e.require(key == fetch.IdempotencyKey, "%v was sent with the keys %q and %q", current, key, fetch.IdempotencyKey)
		}
		if other, found := operations[fetch.IdempotencyKey]; found && other != current || fetch.IdempotencyKey == "" {
			e.addViolation("%v and %v share the key %q", other, current, fetch.IdempotencyKey)
		}
		keys[current], operations[fetch.IdempotencyKey] = fetch.IdempotencyKey, current
	}
}

// getReceivedQuote returns the quote that the transaction first confirmed, or nil.
func (t *transaction) getReceivedQuote() *schema.Quote {
	confirmations := t.getFetches(schema.ConfirmFeed)
	for _, fetch := range t.getFetches(t.start.Input.Endpoint) {
		if len(confirmations) > 0 && fetch.Quote != nil && fetch.Quote.Serial == confirmations[0].Request.Serial {
			return fetch.Quote
		}
	}
	return nil
}

// checkOneReply requires that all confirmations and the result name one reply to the transaction's own
// request, and that the payout follows from its price.
func checkOneReply(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		confirmations := t.getFetches(schema.ConfirmFeed)
		if t.start.Program != schema.SettleProgram || len(confirmations) == 0 && !t.isCommitted() {
			continue
		}
		quote := t.getReceivedQuote()
		e.require(quote != nil, "%s used a quote that the feed did not send for it", t.id)
		if quote == nil {
			continue
		}
		for _, confirmation := range confirmations {
			if confirmation.Request.Serial != quote.Serial {
				e.addViolation("%s confirmed the quotes %d and %d", t.id, quote.Serial, confirmation.Request.Serial)
			}
		}
		payout := t.start.Input.Litres * quote.Price
		if t.isCommitted() && (t.outcome.Result.Serial != quote.Serial || t.outcome.Result.Payout != payout || payout > t.start.Input.Amount) {
			e.addViolation("%s confirmed %+v, and committed %+v for %+v", t.id, *quote, t.outcome.Result, t.start.Input)
		}
	}
}

// checkNoRequestAfterReply requires that a request is not sent again once its reply is known to be
// committed: a confirmation proves that for the quote, and a commit for the confirmation. A paused or
// isolated leader may still send a request that it had been cleared to send.
func checkNoRequestAfterReply(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		checkFetches := func(fetches []*record.Fetch, replyCommitted record.Time) {
			for _, fetch := range fetches {
				isLate := fetch.Received > replyCommitted.Add(inFlightTolerance)
				e.require(!isLate || slices.ContainsFunc(x.Faults, func(fault *record.Fault) bool {
					return fault.Kind == record.Silence && x.isHomeGroup(t.id, fault.Group) &&
						t.start.Sent < fault.From.Add(inFlightTolerance) && fault.Began < fetch.Received && fetch.Received < fault.To.Add(2*inFlightTolerance)
				}), "%s sent a request to %s at %v, but its reply was committed by %v", t.id, fetch.Endpoint, fetch.Received, replyCommitted)
			}
		}
		if confirmations := t.getFetches(schema.ConfirmFeed); len(confirmations) > 0 {
			checkFetches(t.getFetches(t.start.Input.Endpoint), confirmations[0].Received)
			if t.isCommitted() {
				checkFetches(confirmations, t.outcome.Received)
			}
		}
	}
}

func checkSignatures(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if behavior := t.start.Input.Behavior; behavior.HasInvalidSignature() && len(t.fetches) > 0 {
			e.require(!t.isCommitted() && len(t.getFetches(schema.ConfirmFeed)) == 0, "%s received a reply that was %s", t.id, behavior)
		}
	}
}
