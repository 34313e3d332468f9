package checker

import (
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

func checkFixture(f *fixture) (evaluations []*Evaluation, table string) {
	report := CheckHistory(&f.History)
	var text strings.Builder
	report.Print(&text)
	return slices.Concat(report.Claims, report.Measurements), text.String()
}

func TestCorrectHistoryPasses(t *testing.T) {
	if evaluations, table := checkFixture(newFixture()); len(GetFailures(evaluations, nil)) > 0 {
		t.Errorf("the correct history fails:\n%s", table)
	}
}

func TestEmptyHistoryFailsEveryClaim(t *testing.T) {
	evaluations, table := checkFixture(&fixture{})
	if len(GetFailures(evaluations, nil)) != len(evaluations) {
		t.Errorf("a claim passes without evidence:\n%s", table)
	}
}

func setStatus(status, code string) func(*record.Observation) {
	return func(o *record.Observation) { o.Status, o.Code = status, code }
}

func delayReport(id string, millis int64) func(*fixture) {
	return func(f *fixture) { f.getObservation(id, record.Stream).Received = toTime(millis) }
}

const operatorError = "an operator has ended the wait for the reply"

// loseReply ends the contract "forged", which has no fetch timeout then, with outcome_unknown and errorText.
func loseReply(errorText string) func(*fixture) {
	return func(f *fixture) {
		input := &f.getWrite("forged").Input
		input.Behavior, input.FetchTimeoutMillis = schema.Unavailable, 0
		f.changeOutcome("forged", func(o *record.Observation) { o.Code, o.Error = "outcome_unknown", errorText })
	}
}

func TestLostReplyJustifiesAnAbortAfterAllowAbort(t *testing.T) {
	f := newFixture()
	loseReply("the connection was closed")(f)
	var evaluation Evaluation
	checkAborts(buildIndex(&f.History), &evaluation)
	if evaluation.ViolationCount > 0 {
		t.Errorf("the correct history fails: %v", evaluation.Examples)
	}
}

func TestConflictProvesAMessageOnlyBeforeTheBackup(t *testing.T) {
	for millis, isViolation := range map[int64]bool{backupMillis - 50: true, backupMillis + 50: false} {
		f := newFixture()
		f.addProof(millis-10, record.Unknown, "buffered-proof", "delayed")
		f.addProof(millis, record.Conflict, "buffered-proof", "delayed").HasOtherPayload = true
		f.restored.Fetches, f.restored.getObservation("delayed", record.Drained).Status = nil, record.Open
		var evaluation Evaluation
		checkJoinedHistories(checkMessagesSurvive)(buildIndex(&f.History), &evaluation)
		if (evaluation.ViolationCount > 0) != isViolation {
			t.Errorf("a conflict at %d ms gives %q, expected a violation: %t", millis, evaluation.Examples, isViolation)
		}
	}
}

// defect is a change to the correct history, with a claim that must detect it.
type defect struct {
	claim, name string
	apply       func(*fixture)
}

var defects = []defect{
	{"1.starts-survive", "lost start", func(f *fixture) { f.getWrite("refused").Answer = record.Accepted }},
	{"1.starts-survive", "stuck after its fetch", func(f *fixture) { f.getObservation("forged", record.Drained).Status = record.Open }},
	{"1.outcomes-stable", "lost commit", func(f *fixture) { f.getObservation("paid", record.Final).Status = record.NotFound }},
	{"1.outcomes-stable", "changed result", func(f *fixture) { f.getObservation("paid", record.Final).Result.Payout++ }},
	{"1.messages-survive", "lost proof", func(f *fixture) { f.getObservation("paid", record.Drained).Status = record.Open }},
	{"1.messages-survive", "timeout despite a proof", func(f *fixture) {
		f.getWrite("forged").Input.TimeoutMillis, f.getFetch(710).Request.Choice = 5000, schema.TimeoutChoice
	}},
	{"1.cancellations-survive", "lost cancellation", func(f *fixture) { f.changeOutcome("cancelled", setStatus(record.Committed, "")) }},
	{"1.ids-deduplicated", "start accepted twice", func(f *fixture) { f.addContract(30_000, "paid", schema.IdempotentFeed) }},
	{"1.ids-deduplicated", "message accepted twice", func(f *fixture) { f.addProof(450, record.Accepted, "proof", "paid") }},
	{"1.ids-deduplicated", "input of the repetition", func(f *fixture) { f.getObservation("paid", record.Final).Audit.Attempt++ }},
	{"1.duplicates-have-originals", "only request", func(f *fixture) { f.getWrite("proof").Answer = record.Duplicate }},
	{"1.duplicates-have-originals", "only cancellation", func(f *fixture) {
		f.getCancellation("cancelled").Answer = record.Duplicate
	}},
	{"1.duplicates-have-originals", "not forwarded", func(f *fixture) { f.getWrite("refused").Answer = record.Duplicate }},
	{"1.duplicates-have-originals", "conflict with nothing", func(f *fixture) { f.getWrite("refused").Answer = record.Conflict }},
	{"1.start-conflicts-refused", "answered as a retry", func(f *fixture) { f.getWriteAt(150).Answer = record.Duplicate }},
	{"1.start-conflicts-refused", "answered as a retry after an upgrade", func(f *fixture) {
		f.addCommand(130, 140, record.RaiseVersion, "raise")
		f.getWriteAt(150).Answer = record.Duplicate
	}},
	{"1.message-conflicts-refused", "answered as a retry", func(f *fixture) { f.getWriteAt(402).Answer = record.Duplicate }},
	{"1.retries-never-conflict", "start", func(f *fixture) { f.getWriteAt(155).Answer = record.Conflict }},
	{"1.retries-never-conflict", "message", func(f *fixture) { f.getWriteAt(6050).Answer = record.Conflict }},
	{"1.cancellations-survive", "acknowledged after a commit", func(f *fixture) {
		f.addWrite(600, record.Duplicate, record.Write{Kind: record.Cancel, ID: "paid"})
	}},
	{"1.messages-survive", "timeout despite an arrival", func(f *fixture) {
		input, arrival := &f.getWrite("forged").Input, f.getWrite("proof-of-forged")
		input.Voyage, input.TimeoutMillis, f.getFetch(710).Request.Choice = "voyage", 5000, schema.TimeoutChoice
		arrival.Kind, arrival.Name, arrival.Key = record.Publish, schema.ArrivalsTopic, "voyage"
	}},
	{"1.messages-consumed-once", "two consumers", func(f *fixture) {
		f.changeOutcome("consumer-1", func(o *record.Observation) { o.Result.Choice = "message-0" })
	}},
	{"1.messages-consumed-once", "three of two consumers", func(f *fixture) {
		f.changeOutcome("consumer-1", func(o *record.Observation) { o.Result.Choice = "shared" })
	}},
	{"1.messages-survive", "one of two consumers", func(f *fixture) {
		f.changeOutcome("sharer-1", setStatus(record.Aborted, "cancelled"))
		f.getObservation("sharer-1", record.Drained).Status = record.Open
	}},
	{"1.refusals-have-no-effect", "refused start exists", func(f *fixture) { f.getWrite("probe").Answer = record.Refused }},
	{"1.refusals-have-no-effect", "refused proof matches", func(f *fixture) { f.getWrite("proof-of-forged").Answer = record.Refused }},
	{"1.lookups-linearizable", "stale state", func(f *fixture) {
		f.addObservation(600, record.Query, record.Observation{ID: "paid", Status: record.Open})
	}},
	{"1.lookups-linearizable", "not found after the acknowledgment", func(f *fixture) { f.getObservation("paid", record.Query).Status = record.NotFound }},
	{"1.stream-exactly-once", "repeated outcome", func(f *fixture) { f.addObservation(600, record.Stream, *f.getObservation("paid", record.Stream)) }},
	{"1.stream-exactly-once", "skipped outcome", func(f *fixture) { f.getObservation("paid", record.Stream).Source = record.Query }},
	{"1.nodes-recover", "node exited", func(f *fixture) { f.Recoveries[0].Error = "node 0/1 exited by itself" }},
	{"2.reads-are-snapshots", "half of a transfer", func(f *fixture) { f.getRead(500).Values[1] = 0 }},
	{"2.reads-are-snapshots", "visible reservation", func(f *fixture) { f.getRead(210).Values[0] -= 1000 }},
	{"2.reads-are-snapshots", "executed twice", func(f *fixture) { f.getRead(52_000).Values[2] = 2 }},
	{"2.uncommitted-invisible", "suspended effect", func(f *fixture) { f.getRead(210).Values[2] = 1 }},
	{"2.uncommitted-invisible", "aborted effect", func(f *fixture) { f.getRead(52_000).Values[4] = 1 }},
	{"2.reads-are-fresh", "stale after the report", func(f *fixture) { f.addRead(440, []schema.Key{accountKey("shipper")}, 1e9).Timestamp = 300 }},
	{"2.reads-are-fresh", "stale after another read", func(f *fixture) {
		delayReport("paid", 3000)(f)
		f.addRead(600, []schema.Key{accountKey("shipper")}, 1e9).Timestamp = 300
	}},
	{"2.money-conserved", "created cent", func(f *fixture) { f.getRead(52_000).Values[1]++ }},
	{"2.locks-serialize", "lost update", func(f *fixture) {
		f.changeOutcome("increment-1", func(o *record.Observation) { o.Result.Previous = []int64{0} })
	}},
	{"2.reservations-released", "leaked reservation", func(f *fixture) { f.changeOutcome("probe", setStatus(record.Aborted, "insufficient_funds")) }},
	{"3.majority-attests", "two attesters", func(f *fixture) { f.getObservation("paid", record.Final).Audit.Attesters = []uint32{1, 2, 2} }},
	{"3.majority-attests", "dead attester", func(f *fixture) { f.getObservation("after-crash", record.Final).Audit.Attesters[0] = 0 }},
	{"3.divergence-refused", "mismatching replica's result", func(f *fixture) {
		f.changeOutcome("diverging", func(o *record.Observation) { o.Result.Choice = schema.DivergentChoice })
	}},
	{"3.divergence-refused", "mismatching replica counted", func(f *fixture) { f.getWrite("diverging").Input.DivergingSlots = []int{2} }},
	{"3.state-hashes-agree", "other hash", func(f *fixture) { f.addStatus(11_000, 0, 2, record.Status{AppliedIndex: 7, StateHash: "other"}) }},
	{"3.one-leader-per-term", "two leaders", func(f *fixture) { f.addStatus(11_000, 0, 2, record.Status{Role: "leader", Term: 1}) }},
	{"4.at-most-once", "resent request", func(f *fixture) { f.addFetch(715, "forged", schema.AtMostOnceFeed, "proof-of-forged", 0) }},
	{"4.at-most-once", "resent after 503", func(f *fixture) { f.getFetch(750).Status = 503 }},
	{"4.failure-is-certain", "failure after 503", func(f *fixture) { f.getFetch(760).Status = 503 }},
	{"4.failure-is-certain", "422 after a lost reply", func(f *fixture) { f.getFetch(750).Status = 0 }},
	{"4.refusals-only-delay", "failure after 429", func(f *fixture) { f.getFetch(760).Status = 429 }},
	{"4.same-idempotency-key", "new key", func(f *fixture) { f.getFetch(405).IdempotencyKey = "new" }},
	{"4.same-idempotency-key", "shared key", func(f *fixture) { f.getFetch(710).IdempotencyKey = f.getFetch(405).IdempotencyKey }},
	{"4.one-reply-seen", "two replies", func(f *fixture) { f.addFetch(425, "paid", schema.ConfirmFeed, "proof", 405) }},
	{"4.one-reply-seen", "other price", func(f *fixture) { f.getFetch(410).Quote.Price++ }},
	{"4.no-request-after-reply", "replay fetches", func(f *fixture) { f.addFetch(23_100, "paid", schema.IdempotentFeed, "proof", 0) }},
	{"4.bad-signatures-rejected", "replayed quote used", func(f *fixture) { f.getWrite("paid").Input.Behavior = schema.Replayed }},
	{"5.no-acknowledgment", "write in an outage", func(f *fixture) { f.getWrite("delayed-proof").Answer = record.Accepted }},
	{"5.no-acknowledgment", "duplicate of a write in an outage", func(f *fixture) { f.addProof(6500, record.Duplicate, "delayed-proof", "delayed") }},
	{"5.no-acknowledgment", "open transaction reported as ended in an outage", func(f *fixture) {
		f.addWrite(6500, record.Duplicate, record.Write{Kind: record.Cancel, ID: "delayed"})
	}},
	{"5.no-acknowledgment", "open transaction reported as committed in an outage", func(f *fixture) {
		f.addWrite(6500, record.Refused, record.Write{Kind: record.Cancel, ID: "delayed"}).Code = "failed_precondition"
	}},
	{"5.no-read", "read in an outage", func(f *fixture) { f.addRead(7000, []schema.Key{accountKey("carrier")}, 500) }},
	{"5.no-progress", "resumption in an outage", func(f *fixture) { f.getFetch(9210).Received = toTime(7000) }},
	{"5.no-progress", "commit in an outage", delayReport("delayed", 7000)},
	{"5.minority-refuses", "isolated leader accepts", func(f *fixture) { f.getWrite("refused").Answer = record.Accepted }},
	{"5.deadline-in-outage", "commit after the deadline", func(f *fixture) { f.getWrite("delayed").DeadlineMillis = 3000 }},
	{"5.other-groups-commit", "other group stalls", delayReport("elsewhere", 9500)},
	{"5.other-groups-read", "other group refuses", func(f *fixture) { f.getRead(8100).Error = "unavailable" }},
	{"6.choices-never-change", "other match", func(f *fixture) { f.getFetch(410).Request.Choice = schema.TimeoutChoice }},
	{"6.choices-never-change", "other random number", func(f *fixture) { f.changeOutcome("paid", func(o *record.Observation) { o.Result.Nonce++ }) }},
	{"6.records-only-grow", "rewritten record", func(f *fixture) { f.getObservation("paid", record.Query).Audit.Record = []byte{9} }},
	{"6.choices-valid", "other sender", func(f *fixture) { f.getWrite("proof").Sender = "another-carrier" }},
	{"6.choices-valid", "expired message", func(f *fixture) {
		proof := f.getWrite("delayed-proof")
		proof.Call, proof.Answer, proof.TTLMillis = newCall(2000), record.Accepted, 200
	}},
	{"aborts-justified", "early deadline", func(f *fixture) { f.getWrite("timer").DeadlineMillis = 2000 }},
	{"aborts-justified", "unknown outcome without an operator", func(f *fixture) {
		input := &f.getWrite("forged").Input
		input.ForbidsAbort, input.FetchTimeoutMillis = true, 0
		f.changeOutcome("forged", setStatus(record.Aborted, "outcome_unknown"))
	}},
	{"aborts-justified", "unknown outcome without AllowAbort or an operator", func(f *fixture) {
		loseReply("the connection was closed")(f)
		f.getWrite("forged").Input.ForbidsAbort = true
	}},
	{"aborts-justified", "operator despite AllowAbort", loseReply(operatorError)},
	{"aborts-justified", "innocent program", func(f *fixture) { f.changeOutcome("forged", setStatus(record.Aborted, "worker_crash")) }},
	{"aborts-justified", "funds were sufficient", func(f *fixture) { f.changeOutcome("forged", setStatus(record.Aborted, "insufficient_funds")) }},
	{"aborts-justified", "invalid signature without a timeout", func(f *fixture) { f.getWrite("forged").Input.FetchTimeoutMillis = 0 }},
	{"aborts-justified", "early fetch timeout", func(f *fixture) { f.getWrite("forged").Input.FetchTimeoutMillis = 1000 }},
	{"time-accurate", "wrong clock", func(f *fixture) { f.getFetch(710).Request.NowMicros += 3600e6 }},
	{"aborts-list-requests", "unlisted request", func(f *fixture) {
		f.changeOutcome("forged", func(o *record.Observation) { o.SentKeys = nil })
	}},
	{"aborts-list-requests", "cancelled without AllowAbort", func(f *fixture) {
		f.getWrite("forged").Input.ForbidsAbort = true
		f.changeOutcome("forged", setStatus(record.Aborted, "cancelled"))
	}},
	{"cancellation-disabled", "cancelled after its request", func(f *fixture) { f.changeOutcome("forged", setStatus(record.Aborted, "cancelled")) }},
	{"cancellation-disabled", "refused before the last request", func(f *fixture) {
		f.addWrite(412, record.Refused, record.Write{Kind: record.Cancel, ID: "paid"}).Code = "failed_precondition"
	}},
	{"cancellation-disabled", "refused while it is open", func(f *fixture) {
		f.addWrite(422, record.Refused, record.Write{Kind: record.Cancel, ID: "paid"}).Code = "failed_precondition"
		f.addObservation(425, record.Query, record.Observation{ID: "paid", Status: record.Open})
	}},
	{"cancellation-disabled", "refused although it is enabled", func(f *fixture) { f.getWrite("forged").Input.DisablesCancellation = false }},
	{"cancellation-disabled", "refused before the proof", func(f *fixture) { f.getCancellation("forged").Call = newCall(650) }},
	{"effects-at-commit", "lost start", func(f *fixture) { f.removeTransaction("child-of-relay") }},
	{"effects-at-commit", "start despite an abort", func(f *fixture) { f.addChildCommit("child-of-aborted-relay") }},
	{"effects-at-commit", "start before the commit", delayReport("child-of-relay", 3100)},
	{"effects-at-commit", "lost message", func(f *fixture) {
		f.changeOutcome("receiver-of-relay", setStatus(record.Aborted, "cancelled"))
		f.getObservation("receiver-of-relay", record.Drained).Status = record.Open
	}},
	{"effects-at-commit", "message despite an abort", func(f *fixture) {
		f.changeOutcome("receiver-of-aborted-relay", func(o *record.Observation) {
			o.Status, o.Code, o.Result.Choice = record.Committed, "", schema.GetRelayedID("aborted-relay")
		})
	}},
	{"effects-at-commit", "message before the commit", delayReport("receiver-of-relay", 3100)},
	{"error-codes-documented", "not forwarded", func(f *fixture) { f.getWrite("refused-proof").Code = "not_leader" }},
	{"error-codes-documented", "internal error of a write", func(f *fixture) { f.getWrite("refused-proof").Code = "internal" }},
	{"malformed-refused", "accepted payload", func(f *fixture) { f.getWrite("malformed-proof").Answer = record.Accepted }},
	{"programs-abort-alone", "other code", func(f *fixture) { f.changeOutcome("loop", setStatus(record.Aborted, "panic")) }},
	{"full-disk-named", "no cause", func(f *fixture) { f.Statuses[len(f.Statuses)-1].Reason = "" }},
	{"failover-after-crash", "slow election", delayReport("after-crash", 22_100)},
	{"failover-after-silence", "slow election", delayReport("after-silence", 15_100)},
	{"p99-one-follower", "two slow commits", func(f *fixture) {
		delayReport("plain-0", 27_000)(f)
		delayReport("plain-1", 27_000)(f)
	}},
	{"deadline-lateness", "late abort", delayReport("timer", 3100)},
	{"deadline-lateness", "late abort after an upgrade", func(f *fixture) {
		f.addCommand(2400, 2600, record.RaiseVersion, "raise")
		delayReport("timer", 4800)(f)
	}},
}

func TestDefectsAreDetected(t *testing.T) {
	testedClaims := map[string]bool{}
	for _, defect := range slices.Concat(defects, operationDefects) {
		testedClaims[defect.claim] = true
		t.Run(defect.claim+"/"+defect.name, func(t *testing.T) {
			f := newFixture()
			defect.apply(f)
			evaluations, table := checkFixture(f)
			if findFirst(evaluations, func(e *Evaluation) bool { return e.Name == defect.claim }).ViolationCount == 0 {
				t.Errorf("the claim does not detect the defect:\n%s", table)
			}
		})
	}
	for _, claim := range slices.Concat(claims, measurements) {
		if !testedClaims[claim.name] {
			t.Errorf("no defect tests the claim %s", claim.name)
		}
	}
}
