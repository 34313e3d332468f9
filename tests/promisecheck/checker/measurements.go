package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

const (
	// SettlingTime is how long after a fault's end the cluster still counts as disturbed for timers.
	SettlingTime = 5 * time.Second
	// minLatencySampleCount is the least number of contracts from which a p99 is computed.
	minLatencySampleCount = 100
)

var measurements = []claim{
	{"failover-after-crash", func(x *index, e *Evaluation) { measureFailover(x, e, record.Crash, 2*time.Second) }},
	{"failover-after-silence", func(x *index, e *Evaluation) { measureFailover(x, e, record.Silence, 3*time.Second) }},
	{"p99-one-follower", measureFollowerLatency},
	{"deadline-lateness", measureDeadlineLateness},
	// The steps of a graceful stop have time limits, and so have elections and locks.
	{"operations.no-abort", checkMaintenanceAborts},
	{"operations.no-failed-call", checkMaintenanceCalls},
}

// sample is a measured duration, with a description for the case that it exceeds its limit.
type sample struct {
	duration    time.Duration
	description string
}

func evaluateSamples(e *Evaluation, samples []sample, limit time.Duration) {
	var durations []time.Duration
	for _, sample := range samples {
		e.require(sample.duration <= limit, "%s: %v exceeds the limit of %v", sample.description, sample.duration, limit)
		durations = append(durations, sample.duration.Round(time.Millisecond))
	}
	if len(durations) > 0 {
		e.Summary = fmt.Sprintf(" (median %v, maximum %v, limit %v)", getPercentile(durations, 50), slices.Max(durations), limit)
	}
}

func getPercentile(durations []time.Duration, percent int) time.Duration {
	slices.Sort(durations)
	return durations[(len(durations)*percent+99)/100-1]
}

// affectsLeader reports whether the node that last reported serving before the fault is among its nodes.
func (x *index) affectsLeader(fault *record.Fault) bool {
	var latest *record.Status
	for _, status := range x.Statuses {
		if status.Serving && status.Node.Group == fault.Group && status.Received < fault.Began && (latest == nil || status.Sent > latest.Sent) {
			latest = status
		}
	}
	return latest != nil && fault.Affects(*latest.Node)
}

// measureFailover measures from the beginning of a fault that disables the leader and leaves a majority
// until a client learns of the commit of a transaction that became runnable in that group during the fault.
func measureFailover(x *index, e *Evaluation, kind record.FaultKind, limit time.Duration) {
	var samples []sample
	for _, fault := range x.Faults {
		if fault.Kind != kind || fault.RemovesMajority() || x.isDisturbed(fault.Began, fault.To, fault) || !x.affectsLeader(fault) {
			continue
		}
		firstCommit := never
		for _, t := range x.transactions {
			if t.isCommitted() && t.outcome.Group == fault.Group && t.getEarliestResumption() > fault.From {
				firstCommit = min(firstCommit, t.outcome.Received)
			}
		}
		samples = append(samples, sample{firstCommit.Sub(fault.Began), fmt.Sprintf("%s at %v", fault.Name, fault.Began)})
	}
	evaluateSamples(e, samples, limit)
}

// isPlainContract reports whether t is a contract without hazards that was suspended when the Go client
// sent its only proof.
func (t *transaction) isPlainContract() bool {
	input := t.start.Input
	return t.start.Program == schema.SettleProgram && input.Behavior == "" && input.SleepMillis == 0 && input.TimeoutMillis == 0 &&
		len(t.cancels) == 0 && (t.getCode() == "" || t.getCode() == "cancelled") &&
		len(t.messages) == 1 && t.isMatch(t.messages[0]) && t.messages[0][0].Node == nil && t.messages[0][0].Name == schema.ProofsChannel &&
		t.starts.getAcknowledgment().Add(100*time.Millisecond) < t.messages[0][0].Sent
}

// measureFollowerLatency measures, for each fault of a single follower, the p99 from sending a proof
// until the commit is reported.
func measureFollowerLatency(x *index, e *Evaluation) {
	var samples []sample
	for _, fault := range x.Faults {
		if len(fault.Slots) != 1 || !fault.DisablesNodes() && fault.Kind != record.Slowdown ||
			x.isDisturbed(fault.Began, fault.To, fault) || x.affectsLeader(fault) {
			continue
		}
		var latencies []time.Duration
		for _, t := range x.transactions {
			if !t.isPlainContract() {
				continue
			}
			if sent := t.messages[0][0].Sent; fault.Began <= sent && sent <= fault.To {
				reported := never
				if t.isCommitted() {
					reported = t.outcome.Received
				}
				latencies = append(latencies, min(reported, sent.Add(time.Hour)).Sub(sent))
			}
		}
		if len(latencies) >= minLatencySampleCount {
			samples = append(samples, sample{getPercentile(latencies, 99), fmt.Sprintf("p99 of %d contracts, %s at %v", len(latencies), fault.Name, fault.Began)})
		}
	}
	evaluateSamples(e, samples, 100*time.Millisecond)
}

// measureDeadlineLateness measures from a deadline until its abort is reported, while no fault other
// than a clock jump is in effect. A deadline that passes during the pause of an upgrade is due once timers run again.
func measureDeadlineLateness(x *index, e *Evaluation) {
	var samples []sample
	for _, t := range x.transactions {
		_, deadline := t.getDeadlineRange()
		if t.start.Program == schema.ExpireProgram && t.outcome != nil && deadline < never &&
			!x.isDisturbed(deadline.Add(-SettlingTime), deadline.Add(clockTolerance), nil) {
			dueTime := deadline
			for _, upgrade := range x.getCommands(record.RaiseVersion) {
				if upgrade.Began <= deadline && deadline < upgrade.Ended {
					dueTime = upgrade.Ended
				}
			}
			samples = append(samples, sample{t.outcome.Received.Sub(dueTime), fmt.Sprintf("%s at %v", t.id, deadline)})
		}
	}
	evaluateSamples(e, samples, clockTolerance)
}
