package checker

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// The fixture's backup is taken from backupMillis until 100 ms later. The restored cluster holds its timers from
// holdMillis, and is resumed at resumeMillis.
const (
	backupMillis = 4500
	holdMillis   = 60_500
	resumeMillis = 61_000
)

func (f *fixture) addCommand(from, to int64, kind record.CommandKind, subject string) *record.Command {
	command := &record.Command{Kind: kind, Subject: subject, Expected: record.Success, Began: toTime(from), Ended: toTime(to)}
	f.Commands = append(f.Commands, command)
	return command
}

func (f *fixture) getCommand(subject string) *record.Command {
	return findFirst(f.Commands, func(command *record.Command) bool { return command.Subject == subject })
}

func (f *fixture) addAccess(millis int64, token, method, code string) *record.Access {
	access := &record.Access{Call: newCall(millis), Method: method, Code: code}
	access.Token = token
	f.Accesses = append(f.Accesses, access)
	return access
}

func (f *fixture) getAccess(millis int64) *record.Access {
	return findFirst(f.Accesses, func(access *record.Access) bool { return access.Sent == toTime(millis) })
}

func (f *fixture) addExport(millis int64, counter string, values map[string]map[string]int64) *record.Export {
	export := &record.Export{Call: newCall(millis), Counter: counter, Timestamp: millis, Values: values}
	f.Exports = append(f.Exports, export)
	return export
}

func newBalances(paid int64) map[string]map[string]int64 {
	return map[string]map[string]int64{schema.AccountsCounter: {"shipper": 1e9 - paid, "carrier": paid}}
}

// addTokens revokes a token while node 0/0 is crashed, and uses it and three others.
func (f *fixture) addTokens() {
	f.Tokens = []*record.Token{{Name: "revoked", Expiry: toTime(1e6)}, {Name: "valid", Expiry: toTime(1e6)}, {Name: "expiring", Expiry: toTime(1000)}, {Name: "absent"}}
	f.addAccess(100, "expiring", "read", "")
	f.addAccess(2000, "expiring", "read", "unauthenticated")
	f.addAccess(2100, "absent", "read", "unauthenticated")
	f.addAccess(2200, "valid", "describe", "permission_denied").OutOfScope = true
	f.addAccess(2300, "valid", "read", "")
	stream := f.addAccess(12_500, "revoked", record.StreamMethod, "unauthenticated")
	stream.Received, stream.LastIDs = toTime(20_200), []string{"after-silence"}
	f.addCommand(20_100, 20_500, record.Revoke, "revoked")
	f.addAccess(23_100, "revoked", "read", "unavailable")

	forbidden := f.addProof(320, record.Refused, "forbidden-proof", "paid")
	forbidden.Token, forbidden.OutOfScope, forbidden.Code = "valid", true, "permission_denied"
	f.getFetch(405).QuotesSecret = true
	f.addCommand(53_000, 53_001, record.ScanLogs, "logs")
}

// addMaintenance adds one command of each procedure, and a maintenance that covers the first contracts.
func (f *fixture) addMaintenance() {
	for _, kind := range []record.CommandKind{record.Stop, record.Replace, record.Reload} {
		f.addCommand(43_000, 43_100, kind, string(kind))
	}
	refused := f.addCommand(43_000, 43_100, record.Upgrade, "early upgrade")
	refused.Expected, refused.Error = record.Failure, "node 0/4 supports 1 to 1"
	f.addAccess(43_200, "", record.ReplacedMachineMethod, "unavailable")
	f.getFetch(710).HasRetiredKey = true

	f.addFault(44_000, 45_000, record.Maintenance)
	f.addContract(44_100, "maintained", schema.AtMostOnceFeed).OutlastsFaults = true
	f.addWrite(44_200, record.Accepted, record.Write{Kind: record.Cancel, ID: "maintained"})
	f.addOutcome(44_300, "maintained", "cancelled", schema.Result{})
}

// addDeployments activates a second deployment at 46 s, migrates to it at 47 s, and pauses it from 48 s to 49 s.
func (f *fixture) addDeployments() {
	f.addCommand(-20, -10, record.Activate, "first")
	f.addCommand(46_000, 46_100, record.Activate, "second")
	f.addCommand(47_000, 47_100, record.Migrate, "second")
	f.addCommand(48_000, 48_100, record.PauseDeployment, "second")
	f.addCommand(49_000, 49_100, record.ResumeDeployment, "second")
	f.addCommand(53_000, 53_100, record.VerifyAudit, "audit")
	f.addCommand(53_000, 53_100, record.VerifyAudit, "altered audit").Expected = record.Failure
	f.getCommand("altered audit").Error = "exit status 1"

	f.addStart(45_500, "unmigrated", schema.IncrementProgram, schema.Input{})
	f.addOutcome(46_500, "unmigrated", "", schema.Result{})
	f.addTransaction(46_200, "on-second", schema.IncrementProgram, schema.Input{}, schema.Result{})
	f.addContract(45_500, "migrated", schema.IdempotentFeed)
	f.addProof(48_200, record.Accepted, "proof-of-migrated", "migrated")
	f.addSettlement(49_100, "migrated", "proof-of-migrated")
	f.addContract(48_300, "while-paused", schema.IdempotentFeed).Answer = record.Refused
	f.setDeployment("on-second", "second")
	f.setDeployment("migrated", "second")
}

func (f *fixture) setDeployment(id, deployment string) {
	f.getObservation(id, record.Final).Audit.Deployment = deployment
}

var signatureAlarms = []string{`endpoint "at-most-once" has sent an invalid signature`}

// addLeaderStatus adds a status of the first leader of group 0.
func (f *fixture) addLeaderStatus(millis int64, alarms []string) {
	f.addStatus(millis, 0, 0, record.Status{Role: "leader", Serving: true, Term: 1, Alarms: alarms})
}

func (f *fixture) addInspections() {
	f.addExport(510, schema.AccountsCounter, newBalances(500))
	f.addExport(6200, "", nil).Error = "unavailable"

	f.addProof(160, record.Accepted, "unmatched-proof", "paid").Sender = "another-carrier"
	open := record.Summary{ID: "paid", Status: record.Open, Program: schema.SettleProgram}
	committed := record.Summary{ID: "paid", Status: record.Committed, Program: schema.SettleProgram}
	outcome := f.getObservation("paid", record.Stream)
	f.Descriptions = []*record.Description{
		{
			Call: newCall(220), Summary: open, Attempt: 2, ReservedAmount: 1000,
			AwaitedKeys: []schema.Key{{Object: schema.ProofsChannel, Name: "paid"}}, UnmatchedIDs: []string{"unmatched-proof"},
		},
		{Call: newCall(520), Summary: committed, Attempt: 2, Timestamp: outcome.Timestamp, Result: outcome.Result, MessageID: "proof"},
	}
	f.Listings = []*record.Listing{{Call: newCall(420), Prefix: "pai", Entries: []record.Summary{open, committed}}}
	f.Healths = []*record.Health{
		{Call: newCall(24_000), HealthyGroups: []bool{true, true}, IsSafeToStop: true, Counts: [3]uint64{5, 4, 1}},
		{Call: newCall(30_000), HealthyGroups: []bool{false, true}, Counts: [3]uint64{6, 4, 1}},
	}
	f.addLeaderStatus(650, nil)
	f.addLeaderStatus(2000, signatureAlarms)
	f.addLeaderStatus(70_000, nil)
	f.addCommand(10_000, 61_000, record.WaitForAlarms, "alarms")
	f.Scrapes = []*record.Scrape{{Call: newCall(530), StartCount: 2, OutcomeCount: 2}}
}

// addRestoration adds a backup in which "delayed" and "expired" are open, and the history of its restored cluster.
func (f *fixture) addRestoration() {
	f.addCommand(backupMillis, backupMillis+100, record.CreateBackup, "backup")
	f.restored = &fixture{}
	r := f.restored
	f.Restores = map[string]*record.History{"backup": &r.History}

	addOutcome := func(millis int64, outcome record.Observation) {
		r.addObservation(millis, record.Stream, outcome)
		r.addObservation(70_000, record.Drained, outcome)
		outcome.Audit = f.getObservation(outcome.ID, record.Final).Audit
		r.addObservation(71_000, record.Final, outcome)
	}
	for _, outcome := range f.Observations {
		if outcome.Source == record.Stream && outcome.Received < toTime(backupMillis) {
			r.addObservation(60_000, record.Restored, *outcome)
			addOutcome(59_000, *outcome)
		}
	}
	for _, id := range []string{"delayed", "expired"} {
		r.addObservation(60_000, record.Restored, record.Observation{ID: id, Status: record.Open})
	}
	r.addExport(60_100, schema.AccountsCounter, newBalances(500))
	r.addCommand(holdMillis, holdMillis+10, record.ReleaseEndpoint, schema.IdempotentFeed)
	r.addObservation(holdMillis+100, record.TimersHeld, record.Observation{ID: "expired", Status: record.Open})
	r.addCommand(resumeMillis, resumeMillis+10, record.Resume, "all groups")

	repetition := r.addContract(61_100, "paid", schema.IdempotentFeed)
	repetition.Answer, repetition.Input.Attempt = record.Conflict, 1000
	addOutcome(61_200, record.Observation{ID: "expired", Status: record.Aborted, Code: "deadline"})
	r.addProof(61_300, record.Accepted, "new-proof", "delayed")
	request := r.addFetch(61_310, "delayed", schema.IdempotentFeed, "new-proof", 0).Request
	addOutcome(61_330, record.Observation{
		ID: "delayed", Status: record.Committed, Timestamp: 61_330, Result: schema.Result{Choice: request.Choice, NowMicros: request.NowMicros, Payout: 500},
	})

	// A probe from during the backup finds its predecessor's reservation, and the account is probed again.
	wholeBalance := schema.Input{Payer: "carrier", Amount: 500, ExpectedCode: schema.CodeRequested}
	f.addTransaction(backupMillis+10, "probe-in-backup", schema.ReserveProgram, wholeBalance, schema.Result{})
	addOutcome(61_250, record.Observation{ID: "probe-in-backup", Status: record.Aborted, Code: "insufficient_funds"})
	wholeBalance.Amount = 1000
	r.addTransaction(70_500, "last-probe", schema.ReserveProgram, wholeBalance, schema.Result{})
	r.addTransaction(70_600, "last-excess-probe", schema.ReserveProgram, schema.Input{Payer: "carrier", Amount: 1001, ExpectedCode: "insufficient_funds"}, schema.Result{})
	for _, observation := range r.Observations {
		if strings.HasPrefix(observation.ID, "last-") && observation.Source != record.Stream {
			observation.Call = newCall(71_000)
		}
	}
	r.addRead(72_000, []schema.Key{accountKey("shipper"), accountKey("carrier"), markKey("paid")}, 1e9-1000, 1000, 1).Final = true
	for _, answer := range []record.Answer{record.Duplicate, record.Conflict} {
		start := *f.getWrite("paid")
		start.Answer = answer
		if answer == record.Conflict {
			start.Input.Attempt = 1001
		}
		r.Expiries = append(r.Expiries, &record.Expiry{
			FirstReported: toTime(80_000), IsExpired: true, Status: record.Committed,
			Timestamp: f.getObservation("paid", record.Stream).Timestamp, RepeatedStart: &start,
		})
	}
	r.Recoveries = []*record.Recovery{{Scenario: "restore"}}
}

const acceptedInOverload, refusedInOverload = schema.OverloadIDPrefix + "-accepted", schema.OverloadIDPrefix + "-refused"

func (f *fixture) addOverload() {
	f.addTransaction(45_200, acceptedInOverload, schema.DepositProgram, schema.Input{Payee: "carrier"}, schema.Result{})
	refused := f.addStart(45_200, refusedInOverload, schema.DepositProgram, schema.Input{Payee: "carrier"})
	refused.Answer, refused.Code = record.Refused, "overloaded"
	f.addObservation(51_000, record.Final, record.Observation{ID: refusedInOverload, Status: record.NotFound})
}

// removeTransaction deletes every report of id.
func (f *fixture) removeTransaction(id string) {
	f.Observations = slices.DeleteFunc(f.Observations, func(o *record.Observation) bool { return o.ID == id })
}
