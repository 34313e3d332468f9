package checker

import (
	"testing"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

func setAccessCode(millis int64, code string) func(*fixture) {
	return func(f *fixture) { f.getAccess(millis).Code = code }
}

func failCommand(subject string) func(*fixture) {
	return func(f *fixture) { f.getCommand(subject).Error = "exit status 1" }
}

func abortMaintainedContract(code string) func(*fixture) {
	return func(f *fixture) { f.changeOutcome("maintained", setStatus(record.Aborted, code)) }
}

// rejectMaintainedContract ends an idempotent request whose only reply is 422 with outcome_unknown. Meanwhile the
// leader's term rises by termIncrement.
func rejectMaintainedContract(termIncrement uint64) func(*fixture) {
	return func(f *fixture) {
		f.getWrite("maintained").Input.Endpoint = schema.IdempotentFeed
		fetch := f.addFetch(44_150, "maintained", schema.IdempotentFeed, "proof-of-maintained", 0)
		fetch.Status, fetch.Quote = 422, nil
		f.addStatus(44_050, 0, 0, record.Status{Role: "leader", Serving: true, Term: 100})
		f.addStatus(44_400, 0, int(termIncrement), record.Status{Role: "leader", Serving: true, Term: 100 + termIncrement})
		abortMaintainedContract("outcome_unknown")(f)
	}
}

// operationDefects are the defects for the claims on security, operations, inspection, monitoring and backups.
var operationDefects = []defect{
	{"operations.no-abort", "rejection that a handover makes uncertain", rejectMaintainedContract(1)},
	{"security.valid-admitted", "valid token denied", setAccessCode(2300, "unauthenticated")},
	{"security.valid-admitted", "early expiry", setAccessCode(100, "unauthenticated")},
	{"security.valid-admitted", "application denied", func(f *fixture) { f.getWrite("refused").Code = "permission_denied" }},
	{"security.scopes-enforced", "query served", setAccessCode(2200, "")},
	{"security.scopes-enforced", "existence disclosed", setAccessCode(2200, "not_found")},
	{"security.scopes-enforced", "write accepted", func(f *fixture) { f.getWrite("forbidden-proof").Code = "" }},
	{"security.invalid-denied", "expired token", setAccessCode(2000, "")},
	{"security.invalid-denied", "absent token", setAccessCode(2100, "")},
	{"security.revocation-succeeds", "failed command", failCommand("revoked")},
	{"security.revoked-denied", "read served", setAccessCode(23_100, "")},
	{"security.returning-nodes-deny", "read served", setAccessCode(23_100, "")},
	{"security.denials-have-no-effect", "forbidden proof matches", func(f *fixture) { f.getFetch(405).Request.Choice = "forbidden-proof" }},
	{"security.denials-have-no-effect", "start with a revoked token", func(f *fixture) { f.getWrite("after-crash").Token = "revoked" }},
	{"security.denials-have-no-effect", "cancellation without a token", func(f *fixture) {
		f.getCancellation("cancelled").Token = "absent"
	}},
	{"security.streams-end", "outcome after the revocation", func(f *fixture) { f.getAccess(12_500).LastIDs = []string{"after-crash"} }},
	{"security.streams-end", "outcome after the expiry", func(f *fixture) { f.getAccess(12_500).Token = "expiring" }},
	{"security.secrets-hidden", "in a record", func(f *fixture) { f.getObservation("paid", record.Final).Audit.Record = []byte(schema.FeedSecret) }},
	{"security.secrets-hidden", "in a log", failCommand("logs")},
	{"operations.restart", "exit status 1", failCommand(string(record.Stop))},
	{"operations.upgrade", "raised despite an old node", func(f *fixture) { f.getCommand("early upgrade").Error = "" }},
	{"operations.replace", "node never votes", failCommand(string(record.Replace))},
	{"operations.old-machine-refuses", "read served", setAccessCode(43_200, "")},
	{"operations.reload", "endpoints unchanged", failCommand(string(record.Reload))},
	{"operations.retired-key-rejected", "reply used", func(f *fixture) { f.getFetch(410).HasRetiredKey = true }},
	{"operations.no-abort", "lost reply", abortMaintainedContract("outcome_unknown")},
	{"operations.no-abort", "uncertain rejection without a handover", rejectMaintainedContract(0)},
	{"operations.no-abort", "lock timeout", abortMaintainedContract("lock_timeout")},
	{"operations.no-abort", "killed worker", abortMaintainedContract("worker_crash")},
	{"operations.no-failed-call", "failed start", func(f *fixture) { f.getWrite("maintained").Answer = record.Unknown }},
	{"operations.no-failed-call", "cancellation refused although it is enabled", func(f *fixture) {
		cancel := f.getCancellation("maintained")
		cancel.OutlastsFaults, cancel.Answer, cancel.Code = true, record.Refused, "failed_precondition"
	}},
	{"operations.no-failed-call", "cancellation refused before it is disabled", func(f *fixture) {
		f.getWrite("maintained").Input.DisablesCancellation = true
		refused := f.addWrite(44_150, record.Refused, record.Write{Kind: record.Cancel, ID: "maintained"})
		refused.OutlastsFaults, refused.Code = true, "failed_precondition"
	}},
	{"operations.no-failed-call", "uncertain cancellation that misses an acknowledged start", func(f *fixture) {
		cancel := f.getCancellation("maintained")
		cancel.OutlastsFaults, cancel.Answer, cancel.Code, cancel.Error = true, record.Unknown, "outcome_unknown", "no transaction has the ID"
	}},
	{"operations.no-failed-call", "failed read", func(f *fixture) {
		read := f.addRead(44_500, nil)
		read.OutlastsFaults, read.Error = true, "unavailable"
	}},
	{"releases.succeed", "failed command", failCommand("second")},
	{"releases.right-deployment", "start on the previous deployment", func(f *fixture) { f.setDeployment("on-second", "first") }},
	{"releases.right-deployment", "start before the activation", func(f *fixture) { f.setDeployment("paid", "second") }},
	{"releases.right-deployment", "moved without a migration", func(f *fixture) { f.setDeployment("unmigrated", "second") }},
	{"releases.right-deployment", "not migrated", func(f *fixture) { f.setDeployment("migrated", "first") }},
	{"releases.pause-stops", "start accepted", func(f *fixture) { f.getWrite("while-paused").Answer = record.Accepted }},
	{"releases.pause-stops", "request sent", func(f *fixture) { f.getFetch(49_110).Received = toTime(48_500) }},
	{"releases.pause-stops", "commit", delayReport("migrated", 48_500)},
	{"audit.verifies", "correct file refused", failCommand("audit")},
	{"audit.verifies", "altered file accepted", func(f *fixture) { f.getCommand("altered audit").Error = "" }},
	{"export.is-snapshot", "half of a transfer", func(f *fixture) { delete(f.Exports[0].Values[schema.AccountsCounter], "carrier") }},
	{"export.is-snapshot", "unknown key", func(f *fixture) { f.Exports[0].Values[schema.AccountsCounter]["other"] = 1 }},
	{"export.is-snapshot", "repeated key", func(f *fixture) { f.Exports[0].RepeatedKeyCount = 1 }},
	{"export.is-snapshot", "two timestamps", func(f *fixture) { f.Exports[0].OtherTimestampCount = 1 }},
	{"export.is-fresh", "old snapshot", func(f *fixture) {
		f.addExport(440, schema.AccountsCounter, map[string]map[string]int64{schema.AccountsCounter: {"shipper": 1e9}}).Timestamp = 300
	}},
	{"export.needs-majority", "export in an outage", func(f *fixture) { f.addExport(7000, schema.AccountsCounter, newBalances(500)) }},
	{"describe.agrees", "other result", func(f *fixture) { f.Descriptions[1].Result.Payout++ }},
	{"describe.agrees", "other message", func(f *fixture) { f.Descriptions[1].MessageID = "unmatched-proof" }},
	{"describe.agrees", "stale state", func(f *fixture) { f.Descriptions[1].Status = record.Open }},
	{"describe.agrees", "not found", func(f *fixture) { f.Descriptions[0].Status = record.NotFound }},
	{"describe.explains-wait", "no unmatched message", func(f *fixture) { f.Descriptions[0].UnmatchedIDs = nil }},
	{"describe.explains-wait", "no reservation", func(f *fixture) { f.Descriptions[0].ReservedAmount = 0 }},
	{"list.agrees", "omitted transaction", func(f *fixture) { f.Listings[0].Entries = nil }},
	{"list.agrees", "repeated entry", func(f *fixture) { f.Listings[0].Entries[0].Status = record.Committed }},
	{"list.agrees", "other outcome", func(f *fixture) { f.Listings[0].Entries[1].Status = record.Aborted }},
	{"list.agrees", "filter ignored", func(f *fixture) { f.Listings[0].Prefix = "other" }},
	{"monitoring.faults-shown", "healthy", func(f *fixture) { f.Healths[1].HealthyGroups[0] = true }},
	{"monitoring.faults-shown", "safe to stop", func(f *fixture) { f.Healths[1].IsSafeToStop = true }},
	{"monitoring.all-groups-shown", "no groups", func(f *fixture) { f.Healths[1].HealthyGroups = nil }},
	{"monitoring.signature-alarm", "no alarm", func(f *fixture) { f.addLeaderStatus(1800, nil) }},
	{"monitoring.signature-alarm", "alarm ends early", func(f *fixture) { f.addLeaderStatus(55_000, nil) }},
	{"monitoring.alarms-end", "cluster stays degraded", failCommand("alarms")},
	{"monitoring.alarms-end", "alarm outlasts its minute", func(f *fixture) { f.addLeaderStatus(66_000, signatureAlarms) }},
	{"monitoring.alarms-end", "alarm without an invalid reply", func(f *fixture) { f.addLeaderStatus(690, signatureAlarms) }},
	{"monitoring.alarms-end", "alarm outlasts the leadership", func(f *fixture) {
		f.addStatus(17_000, 0, 0, record.Status{Role: "follower", Term: 2, Alarms: signatureAlarms})
		f.addStatus(18_500, 0, 0, record.Status{Role: "follower", Term: 2, Alarms: signatureAlarms})
	}},
	{"monitoring.counts-grow", "reset by a failover", func(f *fixture) { f.Healths[1].Counts[1] = 0 }},
	{"monitoring.counted-once", "followers count", func(f *fixture) { f.Scrapes[0].OutcomeCount *= 5 }},
	{"backup.succeeds", "failed command", failCommand("backup")},
	{"backup.is-complete", "not restored", func(f *fixture) { f.Restores = nil }},
	{"backup.is-complete", "lost start", func(f *fixture) { f.restored.removeTransaction("delayed") }},
	{"backup.is-complete", "commit is open again", func(f *fixture) { f.restored.getObservation("paid", record.Restored).Status = record.Open }},
	{"backup.is-complete", "lost message", func(f *fixture) {
		f.addProof(4200, record.Accepted, "buffered-proof", "delayed")
		f.restored.Fetches, f.restored.getObservation("delayed", record.Drained).Status = nil, record.Open
	}},
	{"backup.is-complete", "stuck after its request", func(f *fixture) { f.restored.getObservation("delayed", record.Drained).Status = record.Open }},
	{"backup.is-consistent", "debit without credit", func(f *fixture) { delete(f.restored.Exports[0].Values[schema.AccountsCounter], "carrier") }},
	{"restore.succeeds", "node does not start", func(f *fixture) { f.restored.Recoveries[0].Error = "node 0/1 does not answer" }},
	{"restore.holds-requests", "request sent", func(f *fixture) { f.restored.Fetches[0].Received = toTime(holdMillis - 1) }},
	{"restore.holds-requests", "deadline ended", func(f *fixture) {
		setStatus(record.Aborted, "deadline")(f.restored.getObservation("expired", record.Restored))
	}},
	{"restore.holds-timers", "deadline ended", func(f *fixture) {
		setStatus(record.Aborted, "deadline")(f.restored.getObservation("expired", record.TimersHeld))
	}},
	{"restore.holds-timers", "deadline never ends", func(f *fixture) {
		setStatus(record.Open, "")(f.restored.getObservation("expired", record.Drained))
	}},
	{"restore.holds-timers", "deadline is postponed", func(f *fixture) {
		f.restored.addObservation(resumeMillis+6000, record.Query, record.Observation{ID: "expired", Status: record.Open})
	}},
	{"restore.holds-timers", "timeout fired", func(f *fixture) {
		f.getWrite("expired").Input.TimeoutMillis = 10_000
		f.restored.addFetch(holdMillis+50, "expired", schema.IdempotentFeed, schema.TimeoutChoice, 0)
	}},
	{"restore.holds-timers", "sleep ended", func(f *fixture) {
		f.getWrite("expired").Input.SleepMillis = 10_000
		setStatus(record.Committed, "")(f.restored.getObservation("expired", record.TimersHeld))
	}},
	{"restore.holds-timers", "proof ignored", func(f *fixture) { f.restored.addProof(holdMillis+50, record.Accepted, "overdue-proof", "expired") }},
	{"retention.outcomes-remain", "early expiry", func(f *fixture) { f.restored.Expiries[0].FirstReported = toTime(5000) }},
	{"retention.outcomes-remain", "expiry undone", func(f *fixture) { f.restored.Expiries[0].IsExpired = false }},
	{"retention.outcomes-remain", "forgotten", func(f *fixture) { f.restored.Expiries[0].Status = record.NotFound }},
	{"retention.outcomes-remain", "other timestamp", func(f *fixture) { f.restored.Expiries[0].Timestamp++ }},
	{"retention.outcomes-remain", "result still decodes", func(f *fixture) { f.restored.Expiries[0].HasResult = true }},
	{"retention.ids-deduplicated", "accepted again", func(f *fixture) { f.restored.Expiries[0].RepeatedStart.Answer = record.Accepted }},
	{"retention.ids-deduplicated", "retry conflicts", func(f *fixture) { f.restored.Expiries[0].RepeatedStart.Answer = record.Conflict }},
	{"retention.ids-deduplicated", "other input matches", func(f *fixture) { f.restored.Expiries[1].RepeatedStart.Answer = record.Duplicate }},
	{"retention.ids-deduplicated", "other input matches an ID from before the upgrade", func(f *fixture) {
		f.addCommand(721, 722, record.RaiseVersion, "raise")
		f.restored.Expiries[1].RepeatedStart.Answer = record.Duplicate
	}},
	{"retention.ids-deduplicated", "no digest", func(f *fixture) {
		start := f.restored.Expiries[0].RepeatedStart
		start.Answer, start.Code = record.Refused, "already_used"
	}},
	{"overload.refuses-or-commits", "refused start exists", func(f *fixture) { f.getObservation(refusedInOverload, record.Final).Status = record.Open }},
	{"overload.refuses-or-commits", "accepted start aborts", func(f *fixture) { f.changeOutcome(acceptedInOverload, setStatus(record.Aborted, "cpu_limit")) }},
	{"restore.money-conserved", "created cent", func(f *fixture) { f.restored.getRead(72_000).Values[1]++ }},
	{"restore.money-conserved", "leaked reservation", func(f *fixture) {
		f.restored.changeOutcome("last-probe", setStatus(record.Aborted, "insufficient_funds"))
	}},
	{"restore.money-conserved", "over-reservation on the idle cluster", func(f *fixture) {
		f.restored.changeOutcome("last-excess-probe", setStatus(record.Aborted, schema.CodeRequested))
	}},
	{"restore.money-conserved", "over-reservation during the backup", func(f *fixture) {
		f.getWrite("probe-in-backup").Input.ExpectedCode = "insufficient_funds"
		f.restored.changeOutcome("probe-in-backup", setStatus(record.Aborted, schema.CodeRequested))
	}},
	{"restore.money-conserved", "other outcome during the backup", func(f *fixture) {
		f.restored.changeOutcome("probe-in-backup", setStatus(record.Aborted, "replay_mismatch"))
	}},
	{"restore.money-conserved", "balance not probed again", func(f *fixture) { f.restored.removeTransaction("last-probe") }},
	{"restore.money-conserved", "excess not probed again", func(f *fixture) { f.restored.removeTransaction("last-excess-probe") }},
	{"restore.executes-once", "start accepted again", func(f *fixture) { f.restored.getWrite("paid").Answer = record.Accepted }},
	{"restore.executes-once", "second mark", func(f *fixture) { f.restored.getRead(72_000).Values[2] = 2 }},
	{"restore.contracts-settle", "contract stays suspended", func(f *fixture) { f.restored.changeOutcome("delayed", setStatus(record.Aborted, "cancelled")) }},
	{"restore.contracts-settle", "timeout that the program did not set", abortRestoredContract(0, quoteTimeoutError)},
	{"restore.contracts-settle", "early timeout", abortRestoredContract(600, quoteTimeoutError)},
	{"restore.contracts-settle", "lost reply", abortRestoredContract(10, schema.IdempotentFeed+": its reply is lost")},
	{"restore.contracts-settle", "timeout of another request",
		abortRestoredContract(10, schema.ConfirmFeed+": the timeout expired")},
	{"restore.requests-safe", "other idempotency key", func(f *fixture) { f.restored.Fetches[0].IdempotencyKey = "new" }},
	{"restore.requests-safe", "request that is not idempotent", func(f *fixture) { f.restored.addFetch(61_400, "delayed", schema.AtMostOnceFeed, "new-proof", 0) }},
}

const quoteTimeoutError = schema.IdempotentFeed + ": the timeout expired"

// abortRestoredContract ends "delayed" with outcome_unknown, 30 ms after its proof in the restored cluster.
func abortRestoredContract(fetchTimeoutMillis int64, message string) func(*fixture) {
	return func(f *fixture) {
		f.getWrite("delayed").Input.FetchTimeoutMillis = fetchTimeoutMillis
		f.restored.Fetches, f.restored.getObservation("delayed", record.Drained).Status = nil, record.Open
		f.restored.changeOutcome("delayed", func(o *record.Observation) {
			o.Status, o.Code, o.Error = record.Aborted, "outcome_unknown", message
		})
	}
}

func TestRestoredContractMayAbortAfterItsFetchTimeout(t *testing.T) {
	f := newFixture()
	abortRestoredContract(10, quoteTimeoutError)(f)
	var evaluation Evaluation
	checkRestorations(checkRestoredSettlements)(buildIndex(&f.History), &evaluation)
	if evaluation.ViolationCount > 0 {
		t.Errorf("the violations are %q, expected none", evaluation.Examples)
	}
}
