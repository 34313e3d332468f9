package checker

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// checkChoicesStable requires that every request and the result disclose the same message or timeout,
// random number and time. A request is sent only after the choices before it are committed.
func checkChoicesStable(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if len(t.fetches) == 0 {
			continue
		}
		first := t.fetches[0].Request
		requireSameChoices := func(choice string, nonce, nowMicros int64) {
			e.require(choice == first.Choice && nonce == first.Nonce && nowMicros == first.NowMicros,
				"%s disclosed %+v, and later choice %q, nonce %d and time %d", t.id, first, choice, nonce, nowMicros)
		}
		for _, fetch := range t.fetches[1:] {
			requireSameChoices(fetch.Request.Choice, fetch.Request.Nonce, fetch.Request.NowMicros)
		}
		if t.isCommitted() {
			requireSameChoices(t.outcome.Result.Choice, t.outcome.Result.Nonce, t.outcome.Result.NowMicros)
		}
	}
}

// checkRecordsGrow requires that each audited record is a prefix of the final one.
func checkRecordsGrow(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if t.final == nil || t.final.Audit == nil {
			continue
		}
		for _, observation := range t.observations {
			if audit := observation.Audit; observation != t.final && audit != nil && len(audit.Record) > 0 {
				e.require(bytes.HasPrefix(t.final.Audit.Record, audit.Record),
					"the record of %s was %x at %v, and is finally %x", t.id, audit.Record, observation.Received, t.final.Audit.Record)
			}
		}
	}
}

// checkChoicesValid requires that a received message had been sent to the receiver's key, by the right
// sender, and had not expired, and that a timeout did not fire early.
func checkChoicesValid(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		choice := t.getChoice()
		if choice == "" {
			continue
		}
		var disclosed record.Time
		if len(t.fetches) > 0 {
			disclosed = t.fetches[0].Received
		} else {
			disclosed = t.outcome.Received
		}
		isAvailable := func(message requests) bool {
			expiry := message.getAcknowledgment().AddMillis(message[0].TTLMillis).Add(clockTolerance)
			return message[0].ID == choice && t.isMatch(message) && t.start.Sent < expiry
		}
		isPossible := choice == schema.TimeoutChoice && t.start.Input.TimeoutMillis > 0 || slices.ContainsFunc(t.messages, isAvailable)
		e.require(isPossible && t.getEarliestResumption() < disclosed, "%s disclosed the impossible choice %q at %v", t.id, choice, disclosed)
	}
	for _, fetch := range x.Fetches {
		if x.byID[fetch.Request.Contract] == nil {
			e.addViolation("%s sent a request, but was never started", fetch.Request.Contract)
		}
	}
}
