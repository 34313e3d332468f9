package checker

import (
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// reportAge bounds the age of a node's report in a cluster status, and readinessDelay the time for which a node
// without a leader is still ready.
const (
	reportAge      = time.Second
	readinessDelay = 2 * time.Second
)

func isExported(export *record.Export, key schema.Key) bool {
	return key.Object != schema.SequencesMap && (export.Counter == "" || export.Counter == key.Object)
}

// checkExportSnapshots requires that an export has, once each, exactly the values other than zero that follow from
// the commits at or below its timestamp.
func checkExportSnapshots(x *index, e *Evaluation) {
	keysByObject := map[string][]schema.Key{}
	for key := range x.versions {
		keysByObject[key.Object] = append(keysByObject[key.Object], key)
	}
	for _, export := range x.Exports {
		if export.Error != "" {
			continue
		}
		e.require(export.RepeatedKeyCount == 0 && export.OtherTimestampCount == 0, "the export at %v repeats %d keys, and %d batches have another timestamp",
			export.Sent, export.RepeatedKeyCount, export.OtherTimestampCount)
		for _, keys := range keysByObject {
			if !isExported(export, keys[0]) {
				continue
			}
			for _, key := range keys {
				expected := getLastValue(x.versions[key][:x.countVersions(key, export.Timestamp)])
				if value := export.Values[key.Object][key.Name]; value != expected {
					e.addViolation("the export at %v with timestamp %d: %v is %d, expected %d", export.Sent, export.Timestamp, key, value, expected)
					break
				}
			}
		}
		for counter, values := range export.Values {
			for name, value := range values {
				if key := (schema.Key{Object: counter, Name: name}); value == 0 || x.versions[key] == nil || !isExported(export, key) {
					e.addViolation("the export of %q at %v has the unexpected row %v = %d", export.Counter, export.Sent, key, value)
				}
			}
		}
	}
}

// checkExportFreshness requires that an export includes each commit on its counters that was disclosed before it began.
func checkExportFreshness(x *index, e *Evaluation) {
	type disclosure struct {
		commit *transaction
		time   record.Time
	}
	var disclosures []disclosure
	for commit, time := range x.getDisclosureTimes() {
		disclosures = append(disclosures, disclosure{commit, time})
	}
	disclosures = sortByTime(disclosures, func(d disclosure) record.Time { return d.time })
	for _, export := range x.Exports {
		if export.Error != "" {
			continue
		}
		e.EvidenceCount++
		for _, d := range disclosures {
			if d.time >= export.Sent {
				break
			}
			if d.commit.outcome.Timestamp <= export.Timestamp {
				continue
			}
			for key, delta := range d.commit.getEffects() {
				if delta != 0 && isExported(export, key) {
					e.addViolation("the export at %v with timestamp %d omits %s (timestamp %d), which was disclosed at %v",
						export.Sent, export.Timestamp, d.commit.id, d.commit.outcome.Timestamp, d.time)
					break
				}
			}
		}
	}
}

func checkExportsInOutages(x *index, e *Evaluation) {
	for _, outage := range x.getOutages() {
		for _, export := range x.Exports {
			if outage.Contains(export.Sent, export.Sent) {
				e.require(export.Error != "" || export.Received > outage.To, "the export at %v succeeded during %+v", export.Sent, outage)
			}
		}
	}
}

// isSummaryPossible reports whether a query that was sent at sent may return summary.
func (x *index) isSummaryPossible(summary record.Summary, sent record.Time) bool {
	t := x.byID[summary.ID]
	switch {
	case summary.Status == record.NotFound:
		return t == nil || sent <= t.starts.getAcknowledgment()
	case t == nil || t.outcome == nil || summary.Program != t.start.Program:
		return false
	case summary.Status == record.Open:
		return sent <= t.outcome.Received
	default:
		return summary.Status == t.outcome.Status && summary.Code == t.outcome.Code
	}
}

// checkDescriptions requires that a description agrees with the outcome, the input and the disclosed choice, and shows
// no earlier state than one that was reported before.
func checkDescriptions(x *index, e *Evaluation) {
	for _, d := range x.Descriptions {
		agrees := x.isSummaryPossible(d.Summary, d.Sent)
		if t := x.byID[d.ID]; agrees && d.Status != record.NotFound {
			choice := t.getChoice()
			agrees = d.Attempt == t.start.Input.Attempt && (d.MessageID == "" || choice == "" || d.MessageID == choice)
			if d.Status == record.Committed {
				agrees = agrees && d.Timestamp == t.outcome.Timestamp && reflect.DeepEqual(d.Result, t.outcome.Result) &&
					(d.MessageID == choice || choice == schema.TimeoutChoice)
			}
		}
		e.require(agrees, "the description %+v contradicts the other reports of %s", d, d.ID)
	}
}

// checkStuckContracts requires that the description of a contract that waits for its proof names that key, the
// reservation, and each proof of another sender. It checks only contracts that nothing can have ended meanwhile.
func checkStuckContracts(x *index, e *Evaluation) {
	for _, d := range x.Descriptions {
		t := x.byID[d.ID]
		if t == nil || t.start.Program != schema.SettleProgram || len(d.AwaitedKeys) == 0 || d.IsPartial || t.start.Input.TimeoutMillis > 0 {
			continue
		}
		earliestDeadline, _ := t.getDeadlineRange()
		if min(earliestDeadline.Add(-clockTolerance), t.cancels.getEarliestEffect()) < d.Received ||
			slices.ContainsFunc(t.messages, func(message requests) bool { return t.isMatch(message) && message.getEarliestEffect() < d.Received }) {
			continue
		}
		lacksMessage := slices.ContainsFunc(t.messages, func(message requests) bool {
			return message.getAcknowledgment() < d.Sent && !slices.Contains(d.UnmatchedIDs, message[0].ID)
		})
		e.require(slices.Contains(d.AwaitedKeys, schema.Key{Object: schema.ProofsChannel, Name: t.id}) && d.ReservedAmount == t.start.Input.Amount && !lacksMessage,
			"the description %+v lacks the proof's key, the reservation of %d or an unmatched message", d, t.start.Input.Amount)
	}
}

// checkListings requires that each entry matches the filter and the other reports, and occurs at most once as open and once
// as finished. A list of all groups must have every transaction that was acknowledged before, unless it was aborting.
func checkListings(x *index, e *Evaluation) {
	type entryKey struct {
		id     string
		isOpen bool
	}
	for _, listing := range x.Listings {
		isListed := map[entryKey]bool{}
		for _, entry := range listing.Entries {
			key := entryKey{entry.ID, entry.Status == record.Open}
			e.require(strings.HasPrefix(entry.ID, listing.Prefix) && !isListed[key] && x.isSummaryPossible(entry, listing.Sent),
				"the list of %q at %v has the wrong or repeated entry %+v", listing.Prefix, listing.Sent, entry)
			isListed[key] = true
		}
		if listing.IsPartial {
			continue
		}
		for _, t := range x.transactions {
			if !strings.HasPrefix(t.id, listing.Prefix) || isListed[entryKey{t.id, true}] || isListed[entryKey{t.id, false}] {
				continue
			}
			mayBeAborting := t.getCode() != "" && listing.Sent < t.outcome.Received && t.outcome.Received < listing.Received.Add(SettlingTime)
			if t.starts.getAcknowledgment() < listing.Sent && !mayBeAborting {
				e.addViolation("the list of %q from %v to %v omits %s, which ended as %+v", listing.Prefix, listing.Sent, listing.Received, t.id, t.outcome)
			}
		}
	}
}

// checkFaultsShown requires that a group with a crashed node or a silent follower is not healthy, and that its other nodes
// are not safe to stop.
func checkFaultsShown(x *index, e *Evaluation) {
	for _, fault := range x.Faults {
		delay := reportAge
		if fault.Kind == record.Silence {
			delay += readinessDelay
		}
		if !fault.DisablesNodes() || fault.Kind == record.Silence && x.affectsLeader(fault) {
			continue
		}
		for _, health := range x.Healths {
			// checkGroupsShown reports a status that lacks the group.
			if fault.Contains(health.Sent.Add(-delay), health.Received) && fault.Group < len(health.HealthyGroups) {
				needsFaultyNode := health.Node.Group == fault.Group && (len(fault.Slots) > 1 || !fault.Affects(*health.Node))
				e.require(!health.HealthyGroups[fault.Group] && !(needsFaultyNode && health.IsSafeToStop), "node %v reported %+v during %+v", health.Node, health, fault)
			}
		}
	}
}

// checkGroupsShown requires that each cluster status has as many groups as the nodes' own statuses show.
func checkGroupsShown(x *index, e *Evaluation) {
	groupCount := 0
	for _, status := range x.Statuses {
		groupCount = max(groupCount, status.Node.Group+1)
	}
	for _, health := range x.Healths {
		e.require(len(health.HealthyGroups) == groupCount, "node %v reported %d groups at %v, expected %d", health.Node, len(health.HealthyGroups), health.Sent, groupCount)
	}
}

// checkActivity requires that the counts of one node's cluster status never decrease within an epoch.
func checkActivity(x *index, e *Evaluation) {
	latest := map[int64]*record.Health{}
	for _, health := range sortByTime(x.Healths, func(health *record.Health) record.Time { return health.Sent }) {
		if earlier := latest[health.ActivityEpoch]; earlier != nil && earlier.Received < health.Sent {
			for position, count := range health.Counts {
				e.require(count >= earlier.Counts[position], "node %v reported the counts %v at %v, and %v at %v", health.Node, earlier.Counts, earlier.Sent, health.Counts, health.Sent)
			}
		}
		latest[health.ActivityEpoch] = health
	}
}

// checkMetrics requires that all nodes together have counted no more starts and outcomes than transactions existed.
func checkMetrics(x *index, e *Evaluation) {
	for _, scrape := range x.Scrapes {
		existingCount := 0
		for _, t := range x.transactions {
			if t.outcome != nil && t.start.Sent < scrape.Received {
				existingCount++
			}
		}
		if count := max(scrape.StartCount, scrape.OutcomeCount); count > 0 {
			e.require(count <= existingCount, "the nodes count %d starts and %d outcomes at %v, but %d transactions existed",
				scrape.StartCount, scrape.OutcomeCount, scrape.Received, existingCount)
		}
	}
}
