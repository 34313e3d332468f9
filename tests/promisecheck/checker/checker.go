package checker

import (
	"fmt"
	"io"
	"path"
	"slices"
	"text/tabwriter"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

const maxExampleCount = 5

// claim is a statement from the documentation. The number in its name is that of the promise.
type claim struct {
	name  string
	check func(*index, *Evaluation)
}

var claims = []claim{
	{"1.starts-survive", checkStartsSurvive},
	{"1.outcomes-stable", checkOutcomesStable},
	{"1.messages-survive", checkMessagesSurvive},
	{"1.cancellations-survive", checkCancellationsSurvive},
	{"1.ids-deduplicated", checkIDsDeduplicated},
	{"1.duplicates-have-originals", checkDuplicatesHaveOriginals},
	{"1.start-conflicts-refused", checkStartConflicts},
	{"1.message-conflicts-refused", checkMessageConflicts},
	{"1.retries-never-conflict", checkIdenticalRetries},
	{"1.messages-consumed-once", checkMessagesConsumedOnce},
	{"1.refusals-have-no-effect", checkRefusals},
	{"1.lookups-linearizable", checkLookupsLinearizable},
	{"1.stream-exactly-once", checkStream},
	{"1.nodes-recover", checkRecoveries},
	{"2.reads-are-snapshots", checkSnapshots},
	{"2.uncommitted-invisible", checkUncommittedInvisible},
	{"2.reads-are-fresh", checkFreshness},
	{"2.money-conserved", checkConservation},
	{"2.locks-serialize", checkLocks},
	{"2.reservations-released", checkReservations},
	{"3.majority-attests", checkAttesters},
	{"3.divergence-refused", checkDivergence},
	{"3.state-hashes-agree", checkStateHashes},
	{"3.one-leader-per-term", checkLeaders},
	{"4.at-most-once", checkAtMostOnce},
	{"4.failure-is-certain", checkFailuresCertain},
	{"4.refusals-only-delay", checkDeferredFetches},
	{"4.same-idempotency-key", checkIdempotencyKeys},
	{"4.one-reply-seen", checkOneReply},
	{"4.no-request-after-reply", checkNoRequestAfterReply},
	{"4.bad-signatures-rejected", checkSignatures},
	{"5.no-acknowledgment", checkNoAcknowledgment},
	{"5.no-read", checkNoRead},
	{"5.no-progress", checkNoProgress},
	{"5.minority-refuses", checkMinority},
	{"5.deadline-in-outage", checkDeadlinesInOutages},
	{"5.other-groups-commit", checkOtherGroups},
	{"5.other-groups-read", checkOtherGroupReads},
	{"6.choices-never-change", checkChoicesStable},
	{"6.records-only-grow", checkRecordsGrow},
	{"6.choices-valid", checkChoicesValid},
	{"aborts-justified", checkAborts},
	{"time-accurate", checkTime},
	{"cancellation-disabled", checkDisabledCancellations},
	{"aborts-list-requests", checkAbortsAfterRequests},
	{"effects-at-commit", checkRelays},
	{"error-codes-documented", checkErrorCodes},
	{"malformed-refused", checkMalformedMessages},
	{"programs-abort-alone", checkMisbehavingPrograms},
	{"full-disk-named", checkFullDisks},
	{"security.valid-admitted", checkValidTokens},
	{"security.scopes-enforced", checkScopes},
	{"security.invalid-denied", checkInvalidTokens},
	{"security.revocation-succeeds", checkCommands(record.Revoke)},
	{"security.revoked-denied", checkRevokedTokens},
	{"security.returning-nodes-deny", checkReturningNodes},
	{"security.denials-have-no-effect", checkForbiddenWrites},
	{"security.streams-end", checkStreamsEnd},
	{"security.secrets-hidden", checkSecrets},
	{"operations.restart", checkCommands(record.Stop, record.WaitForHealth)},
	{"operations.upgrade", checkCommands(record.Upgrade, record.RaiseVersion)},
	{"operations.replace", checkCommands(record.Replace)},
	{"operations.old-machine-refuses", checkReplacedMachines},
	{"operations.reload", checkCommands(record.Reload)},
	{"operations.retired-key-rejected", checkRetiredKeys},
	{"releases.succeed", checkCommands(record.Activate, record.Migrate, record.PauseDeployment, record.ResumeDeployment, record.OtherDeploymentCommand)},
	{"releases.right-deployment", checkDeployments},
	{"releases.pause-stops", checkPausedDeployments},
	{"audit.verifies", checkCommands(record.VerifyAudit)},
	{"export.is-snapshot", checkExportSnapshots},
	{"export.is-fresh", checkExportFreshness},
	{"export.needs-majority", checkExportsInOutages},
	{"describe.agrees", checkDescriptions},
	{"describe.explains-wait", checkStuckContracts},
	{"list.agrees", checkListings},
	{"monitoring.faults-shown", checkFaultsShown},
	{"monitoring.all-groups-shown", checkGroupsShown},
	{"monitoring.signature-alarm", checkSignatureAlarmRaised},
	{"monitoring.alarms-end", checkAlarmsEnd},
	{"monitoring.counts-grow", checkActivity},
	{"monitoring.counted-once", checkMetrics},
	{"backup.succeeds", checkCommands(record.CreateBackup, record.VerifyBackup)},
	{"backup.is-complete", checkJoinedHistories(checkStartsSurvive, checkOutcomesStable, checkMessagesSurvive, checkCancellationsSurvive,
		checkLookupsLinearizable, checkChoicesStable, checkRecordsGrow)},
	{"backup.is-consistent", checkJoinedHistories(checkExportSnapshots, checkExportFreshness, checkSnapshots, checkLocks, checkMessagesConsumedOnce, checkRelays)},
	{"restore.succeeds", checkJoinedHistories(checkRecoveries, checkCommands(record.Resume, record.ReleaseEndpoint))},
	{"restore.holds-requests", checkRestorations(checkHeldRequests)},
	{"restore.holds-timers", checkRestorations(checkHeldTimers)},
	{"restore.money-conserved", checkRestorations(checkRestoredMoney)},
	{"restore.executes-once", checkRestorations(checkRestoredExecutions)},
	{"restore.contracts-settle", checkRestorations(checkRestoredSettlements)},
	{"restore.requests-safe", checkRestorations(checkRestoredRequests)},
	{"retention.outcomes-remain", checkJoinedHistories(checkExpiredOutcomes)},
	{"retention.ids-deduplicated", checkJoinedHistories(checkExpiredIDs)},
	{"overload.refuses-or-commits", checkOverload},
}

// Evaluation is the result for one claim or one measurement.
type Evaluation struct {
	Name string
	// EvidenceCount is the number of cases in which the history could have contradicted the claim.
	EvidenceCount  int
	ViolationCount int
	// Examples describes the first violations.
	Examples []string
	// Summary holds the figures of a measurement.
	Summary string
}

// require counts one piece of evidence, and a violation unless condition holds.
func (e *Evaluation) require(condition bool, format string, arguments ...any) {
	e.EvidenceCount++
	if !condition {
		e.addViolation(format, arguments...)
	}
}

func (e *Evaluation) addViolation(format string, arguments ...any) {
	e.ViolationCount++
	if len(e.Examples) < maxExampleCount {
		e.Examples = append(e.Examples, fmt.Sprintf(format, arguments...))
	}
}

// Report holds the evaluations on a history. Claims hold on any machine. Measurements have time limits,
// which an overloaded machine can miss.
type Report struct {
	Claims       []*Evaluation
	Measurements []*Evaluation
}

// CheckHistory checks history.
func CheckHistory(history *record.History) Report {
	x := buildIndex(history)
	return Report{Claims: evaluateClaims(x, claims), Measurements: evaluateClaims(x, measurements)}
}

func evaluateClaims(x *index, list []claim) []*Evaluation {
	var evaluations []*Evaluation
	for _, claim := range list {
		evaluation := &Evaluation{Name: claim.name}
		claim.check(x, evaluation)
		evaluations = append(evaluations, evaluation)
	}
	return evaluations
}

// GetFailures returns the names of the evaluations that have a violation or, unless their name matches
// one of optionalPatterns as in path.Match, no evidence.
func GetFailures(evaluations []*Evaluation, optionalPatterns []string) []string {
	var names []string
	for _, evaluation := range evaluations {
		isOptional := slices.ContainsFunc(optionalPatterns, func(pattern string) bool {
			isMatch, _ := path.Match(pattern, evaluation.Name) // A malformed pattern matches nothing.
			return isMatch
		})
		if evaluation.ViolationCount > 0 || evaluation.EvidenceCount == 0 && !isOptional {
			names = append(names, evaluation.Name)
		}
	}
	return names
}

// Print writes a table of all evaluations, followed by examples of violations.
func (r Report) Print(output io.Writer) {
	evaluations := slices.Concat(r.Claims, r.Measurements)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CLAIM\tEVIDENCE\tVIOLATIONS\tRESULT")
	for _, evaluation := range evaluations {
		result := "ok"
		if evaluation.ViolationCount > 0 {
			result = "VIOLATED"
		} else if evaluation.EvidenceCount == 0 {
			result = "NO EVIDENCE"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s%s\n", evaluation.Name, evaluation.EvidenceCount, evaluation.ViolationCount, result, evaluation.Summary)
	}
	table.Flush()
	for _, evaluation := range evaluations {
		for _, example := range evaluation.Examples {
			fmt.Fprintf(output, "%s: %s\n", evaluation.Name, example)
		}
	}
}
