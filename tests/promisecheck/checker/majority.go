package checker

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// isWriteForGroup reports whether write is known to belong to group. The owners of topic and queue keys
// are not observable.
func (x *index) isWriteForGroup(write *record.Write, group int) bool {
	if write.Name == "" {
		return x.isHomeGroup(write.ID, group)
	}
	return write.Name == schema.ProofsChannel && x.isHomeGroup(write.Key, group)
}

// isWithoutMajority reports whether call was sent during fault, and could reach no majority of its group.
func isWithoutMajority(call record.Call, fault *record.Fault) bool {
	isDirect := fault.Kind == record.Silence && call.NoForward && fault.Affects(*call.Node)
	return fault.Contains(call.Sent, call.Sent) && (fault.RemovesMajority() || isDirect)
}

// mayPredate reports whether what a duplicate answer to write asserts can have been durable at time.
func (x *index) mayPredate(write *record.Write, time record.Time) bool {
	t := x.byID[write.ID]
	if write.Kind != record.Cancel || t == nil {
		return x.getRequests(write).getEarliestEffect() < time
	}
	// The duplicate of a cancellation asserts that the transaction has ended, not only that it has started.
	earliestEnd := t.starts.getEarliestEffect()
	switch {
	case t.getCode() == "cancelled":
		earliestEnd = max(earliestEnd, t.cancels.getEarliestEffect())
	case t.getCode() == "deadline":
		earliestDeadline, _ := t.getDeadlineRange()
		earliestEnd = max(earliestEnd, earliestDeadline.Add(-clockTolerance))
	case t.isCommitted():
		earliestEnd = max(earliestEnd, t.getEarliestResumption())
	}
	return earliestEnd < time
}

// requireNoAcknowledgment checks the writes for the fault's group that could reach no majority. Only the
// repetition of a write that was already durable may succeed, as a duplicate.
func requireNoAcknowledgment(x *index, e *Evaluation, fault *record.Fault) {
	for _, write := range x.Writes {
		if isWithoutMajority(write.Call, fault) && x.isWriteForGroup(write, fault.Group) {
			t := x.byID[write.ID]
			reportsCommit := isRefusedAsTooLate(write) && t != nil && !x.mayRefuseCancellation(t)
			isRepetition := (write.IsRepetition() || reportsCommit) && x.mayPredate(write, fault.From)
			e.require(!write.IsAcknowledged() && !reportsCommit || write.Received > fault.To || isRepetition,
				"%s %s was answered as %s in %+v during %+v", write.Kind, write.ID, write.Answer, write.Call, fault)
		}
	}
}

// requireNoRead checks the reads of the fault's group that could reach no majority.
func requireNoRead(x *index, e *Evaluation, fault *record.Fault) {
	isOwned := func(key schema.Key) bool {
		owner, known := x.owners[key]
		return known && owner == fault.Group
	}
	for _, read := range x.Reads {
		if isWithoutMajority(read.Call, fault) && slices.ContainsFunc(read.Keys, isOwned) {
			e.require(read.Error != "" || read.Received > fault.To, "read %+v succeeded during %+v", read.Call, fault)
		}
	}
}

func checkNoAcknowledgment(x *index, e *Evaluation) {
	for _, outage := range x.getOutages() {
		requireNoAcknowledgment(x, e, outage)
	}
}

func checkNoRead(x *index, e *Evaluation) {
	for _, outage := range x.getOutages() {
		requireNoRead(x, e, outage)
	}
}

// checkMinority requires that a node that is cut off from its group's majority serves no write and no
// read by itself.
func checkMinority(x *index, e *Evaluation) {
	for _, fault := range x.Faults {
		if fault.Kind == record.Silence && !fault.RemovesMajority() {
			requireNoAcknowledgment(x, e, fault)
			requireNoRead(x, e, fault)
		}
	}
}

// checkNoProgress requires that a transaction that became runnable during an outage neither resumes in
// that group nor commits a change to it before the outage ends, unless its home can have had an intent.
func checkNoProgress(x *index, e *Evaluation) {
	for _, outage := range x.getOutages() {
		for _, t := range x.transactions {
			if runnable := t.getEarliestResumption(); !outage.Contains(runnable, runnable) {
				continue
			}
			if len(t.fetches) > 0 && x.isHomeGroup(t.id, outage.Group) {
				e.require(t.fetches[0].Received > outage.To, "%s resumed at %v during %+v", t.id, t.fetches[0].Received, outage)
			}
			if t.isCommitted() && x.needsGroup(t, outage) {
				e.require(t.outcome.Received > outage.To, "%s committed at %v during %+v", t.id, t.outcome.Received, outage)
			}
		}
	}
}

// needsGroup reports whether the committed transaction t changed a key of the group of outage on which its home had no intent.
func (x *index) needsGroup(t *transaction, outage *record.Fault) bool {
	for key, delta := range t.getEffects() {
		if owner, known := x.owners[key]; known && owner == outage.Group && delta != 0 && !x.mayHaveIntent(t.outcome.Group, key, outage) {
			return true
		}
	}
	return false
}

// mayHaveIntent reports whether home is another group that was changing the counter key when outage began. It keeps that intent
// while the owner is silent.
func (x *index) mayHaveIntent(home int, key schema.Key, outage *record.Fault) bool {
	const maxIdleDuration = time.Second
	return home != outage.Group && key.Object == schema.AccountsCounter && slices.ContainsFunc(x.versions[key], func(v version) bool {
		earlier := v.commit
		return earlier.outcome.Group == home && earlier.getEarliestResumption() < outage.From && earlier.outcome.Received.Add(maxIdleDuration) > outage.Began
	})
}

// checkDeadlinesInOutages requires that a transaction whose deadline passed during an outage of its home
// group, and that could not have finished before the outage, aborts with deadline.
func checkDeadlinesInOutages(x *index, e *Evaluation) {
	for _, outage := range x.getOutages() {
		for _, t := range x.transactions {
			earliest, latest := t.getDeadlineRange()
			if t.outcome == nil || !x.isHomeGroup(t.id, outage.Group) || !outage.Contains(earliest, latest.Add(clockTolerance)) {
				continue
			}
			if t.start.Program == schema.ExpireProgram || t.getCode() == "deadline" || t.getEarliestResumption() > outage.From {
				e.require(t.getCode() == "deadline" || t.getCode() == "cancelled",
					"the deadline of %s passed by %v during %+v, and it ended as %+v", t.id, latest, outage, t.outcome)
			}
		}
	}
}

// requireOtherGroupActivity requires that countSuccesses finds an operation in the second half of each outage that
// leaves another group undisturbed.
func requireOtherGroupActivity(x *index, e *Evaluation, operation string, countSuccesses func(start, end record.Time) int) {
	for _, outage := range x.getOutages() {
		hasOtherGroup := slices.ContainsFunc(x.Statuses, func(status *record.Status) bool { return status.Node.Group != outage.Group })
		if !hasOtherGroup || outage.To <= outage.From || slices.ContainsFunc(x.Faults, func(other *record.Fault) bool {
			return other.Group != outage.Group && other.Began < outage.To && outage.Began < other.To
		}) {
			continue
		}
		successCount := countSuccesses((outage.From+outage.To)/2, outage.To)
		e.EvidenceCount += successCount
		if successCount == 0 {
			e.addViolation("no other group served a %s in the second half of %+v", operation, outage)
		}
	}
}

// checkOtherGroups requires that transactions elsewhere start and commit in the second half of an outage.
func checkOtherGroups(x *index, e *Evaluation) {
	requireOtherGroupActivity(x, e, "commit", func(start, end record.Time) (commitCount int) {
		for _, t := range x.transactions {
			if t.isCommitted() && t.start.Sent > start && t.outcome.Received < end {
				commitCount++
			}
		}
		return commitCount
	})
}

// checkOtherGroupReads requires that reads elsewhere succeed in the second half of an outage.
func checkOtherGroupReads(x *index, e *Evaluation) {
	requireOtherGroupActivity(x, e, "read", func(start, end record.Time) (readCount int) {
		for _, read := range x.reads {
			if read.Sent > start && read.Received < end {
				readCount++
			}
		}
		return readCount
	})
}
