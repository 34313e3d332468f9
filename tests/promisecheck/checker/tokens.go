package checker

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// validity is what the history says about a token.
type validity struct {
	expiry record.Time
	// revocationBegan is that of the first attempt, and revocation the first one that succeeded, or nil.
	revocationBegan record.Time
	revocation      *record.Command
}

func (x *index) indexTokens() {
	x.tokens = map[string]*validity{"": {expiry: never, revocationBegan: never}}
	for _, token := range x.Tokens {
		x.tokens[token.Name] = &validity{expiry: token.Expiry, revocationBegan: never}
	}
	for _, command := range sortByTime(x.Commands, func(command *record.Command) record.Time { return command.Ended }) {
		if token := x.tokens[command.Subject]; command.Kind == record.Revoke && token != nil {
			token.revocationBegan = min(token.revocationBegan, command.Began)
			if command.Error == "" && token.revocation == nil {
				token.revocation = command
			}
		}
	}
}

// hasWrongClock reports whether a clock jump can have affected call. Nodes determine expiry by their own clocks.
func (x *index) hasWrongClock(call record.Call) bool {
	return slices.ContainsFunc(x.Faults, func(fault *record.Fault) bool {
		return fault.Kind == record.ClockJump && fault.Began <= call.Received && call.Sent <= fault.To.Add(SettlingTime)
	})
}

// isRevoked reports whether a revocation of the call's token had returned at time.
func (x *index) isRevoked(call record.Call, time record.Time) bool {
	revocation := x.tokens[call.Token].revocation
	return revocation != nil && revocation.Ended < time
}

// isInvalid reports whether the call's token was never valid, or had expired at time.
func (x *index) isInvalid(call record.Call, time record.Time) bool {
	expiry := x.tokens[call.Token].expiry
	return expiry == 0 || expiry.Add(clockTolerance) < time && !x.hasWrongClock(call)
}

func (x *index) isForbidden(call record.Call) bool {
	return call.OutOfScope || x.isRevoked(call, call.Sent) || x.isInvalid(call, call.Sent)
}

// attempt is a write or an access. code is empty if it succeeded.
type attempt struct {
	record.Call
	method, code string
}

func (a attempt) String() string {
	return fmt.Sprintf("%s with %s at node %v from %v to %v got the code %q", a.method, a.Token, a.Node, a.Sent, a.Received, a.code)
}

func (a attempt) isDenied() bool { return a.code == "unauthenticated" || a.code == "permission_denied" }

func (x *index) forEachAttempt(visit func(attempt)) {
	for _, write := range x.Writes {
		visit(attempt{write.Call, string(write.Kind) + " " + write.ID, write.Code})
	}
	for _, access := range x.Accesses {
		visit(attempt{access.Call, access.Method, access.Code})
	}
}

// requireDenials requires that no selected attempt gets further than the check of its token. A node may also be
// unavailable, and a call without an answer is no evidence.
func requireDenials(x *index, e *Evaluation, isSelected func(attempt) bool) {
	x.forEachAttempt(func(a attempt) {
		if a.Token != "" && a.code != "outcome_unknown" && isSelected(a) {
			e.require(a.isDenied() || a.code == "unavailable", "%v", a)
		}
	})
}

func checkScopes(x *index, e *Evaluation) {
	requireDenials(x, e, func(a attempt) bool { return a.OutOfScope })
}

func checkInvalidTokens(x *index, e *Evaluation) {
	requireDenials(x, e, func(a attempt) bool { return x.isInvalid(a.Call, a.Sent) })
}

func checkRevokedTokens(x *index, e *Evaluation) {
	requireDenials(x, e, func(a attempt) bool { return x.isRevoked(a.Call, a.Sent) })
}

// checkReturningNodes determines the revoked tokens at the nodes that were away for the whole revocation.
func checkReturningNodes(x *index, e *Evaluation) {
	requireDenials(x, e, func(a attempt) bool {
		revocation := x.tokens[a.Token].revocation
		return x.isRevoked(a.Call, a.Sent) && slices.ContainsFunc(x.Faults, func(fault *record.Fault) bool {
			return fault.DisablesNodes() && fault.Affects(*a.Node) && fault.Contains(revocation.Began, revocation.Ended)
		})
	})
}

// checkValidTokens requires that no call within the scopes of a valid token is denied.
func checkValidTokens(x *index, e *Evaluation) {
	x.forEachAttempt(func(a attempt) {
		token := x.tokens[a.Token]
		if a.OutOfScope || min(token.revocationBegan, token.expiry.Add(-clockTolerance)) <= a.Received || a.isDenied() && x.hasWrongClock(a.Call) {
			return
		}
		if a.isDenied() || a.Token != "" && a.code == "" {
			e.require(!a.isDenied(), "%v", a)
		}
	})
}

// checkForbiddenWrites requires that a write that had to be denied left no trace, whatever its answer was.
func checkForbiddenWrites(x *index, e *Evaluation) {
	areForbidden := func(all requests) bool {
		return len(all) > 0 && !slices.ContainsFunc(all, func(write *record.Write) bool { return !x.isForbidden(write.Call) })
	}
	for _, t := range x.transactions {
		if areForbidden(t.starts) {
			e.require(t.final != nil && t.final.Status == record.NotFound, "%s was started with %s, and its final state is %+v", t.id, t.start.Token, t.final)
		}
		if t.drained == nil {
			continue
		}
		earlyCancels := slices.DeleteFunc(slices.Clone(t.cancels), func(cancel *record.Write) bool { return cancel.Sent > t.drained.Sent })
		if areForbidden(earlyCancels) {
			e.require(t.drained.Code != "cancelled", "%s was cancelled with %s", t.id, earlyCancels[0].Token)
		}
		for _, message := range t.messages {
			if areForbidden(message) {
				e.require(t.getChoice() != message[0].ID, "%s received %s, which was sent with %s", t.id, message[0].ID, message[0].Token)
			}
		}
	}
}

// checkStreamsEnd requires that a stream that has delivered outcomes delivers none of a transaction that was
// started after the stream's token was revoked or had expired.
func checkStreamsEnd(x *index, e *Evaluation) {
	for _, stream := range x.Accesses {
		if stream.Method != record.StreamMethod || len(stream.LastIDs) == 0 {
			continue
		}
		e.require(!slices.ContainsFunc(stream.LastIDs, func(id string) bool {
			t := x.byID[id]
			return t != nil && (x.isRevoked(stream.Call, t.starts[0].Sent) || x.isInvalid(stream.Call, t.starts[0].Sent))
		}), "the stream with %s at node %v delivered %v, and ended at %v with %q", stream.Token, stream.Node, stream.LastIDs, stream.Received, stream.Code)
	}
}

// checkSecrets requires that no record or error has the endpoints' secret, which the feed quotes in its failures.
func checkSecrets(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if !slices.ContainsFunc(t.fetches, func(fetch *record.Fetch) bool { return fetch.QuotesSecret }) {
			continue
		}
		e.require(!slices.ContainsFunc(t.observations, func(o *record.Observation) bool {
			return strings.Contains(o.Error, schema.FeedSecret) || o.Audit != nil && bytes.Contains(o.Audit.Record, []byte(schema.FeedSecret))
		}), "the record or the error of %s contains the endpoint's secret", t.id)
	}
	checkCommands(record.ScanLogs)(x, e)
}
