package checker

import (
	"slices"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// checkSnapshots requires that each read returns exactly the effects of the commits whose timestamp is
// at or below its own.
func checkSnapshots(x *index, e *Evaluation) {
	for _, read := range x.reads {
		e.EvidenceCount++
		if len(read.Values) != len(read.Keys) {
			e.addViolation("read %+v has %d values for %d keys", read.Call, len(read.Values), len(read.Keys))
			continue
		}
		for position, key := range read.Keys {
			expected := getLastValue(x.versions[key][:x.countVersions(key, read.Timestamp)])
			if value := read.Values[position]; value != expected || value < 0 {
				e.addViolation("read %+v at timestamp %d: %v is %d, expected %d", read.Call, read.Timestamp, key, value, expected)
				break
			}
		}
	}
}

// forEachValue calls visit for each value of each successful read.
func (x *index) forEachValue(visit func(read *record.Read, key schema.Key, value int64)) {
	for _, read := range x.reads {
		for position, value := range read.Values[:min(len(read.Values), len(read.Keys))] {
			visit(read, read.Keys[position], value)
		}
	}
}

// checkUncommittedInvisible requires, without relying on timestamps, that the mark of a transaction is
// zero if it aborted, or if it had not yet been sent the message that resumed it.
func checkUncommittedInvisible(x *index, e *Evaluation) {
	x.forEachValue(func(read *record.Read, key schema.Key, value int64) {
		t := x.byID[key.Name]
		if key.Object == schema.MarksCounter && t != nil && (!t.isCommitted() || read.Received < t.getEarliestResumption()) {
			e.require(value == 0, "read %+v sees the mark %d of the suspended or aborted %s", read.Call, value, t.id)
		}
	})
}

// getDisclosureTimes returns for each commit when it was first reported or included in a read's answer.
func (x *index) getDisclosureTimes() map[*transaction]record.Time {
	// firstReads[key][i] is the earliest answer that includes version i and no later one.
	firstReads := map[schema.Key][]record.Time{}
	for key, versions := range x.versions {
		firstReads[key] = slices.Repeat([]record.Time{never}, len(versions))
	}
	x.forEachValue(func(read *record.Read, key schema.Key, _ int64) {
		if count := x.countVersions(key, read.Timestamp); count > 0 {
			firstReads[key][count-1] = min(firstReads[key][count-1], read.Received)
		}
	})
	disclosures := map[*transaction]record.Time{}
	for key, versions := range x.versions {
		firstRead := never
		for position, version := range slices.Backward(versions) {
			firstRead = min(firstRead, firstReads[key][position])
			disclosed, found := disclosures[version.commit]
			if !found {
				disclosed = version.commit.outcome.Received
			}
			disclosures[version.commit] = min(disclosed, firstRead)
		}
	}
	return disclosures
}

// checkFreshness requires that a read includes every commit on its keys that was disclosed before the
// read was sent. checkSnapshots has established that a read's timestamp says which commits it includes.
func checkFreshness(x *index, e *Evaluation) {
	disclosures := x.getDisclosureTimes()
	// firstDisclosed[key][i] is the commit that was disclosed first among versions i and later.
	firstDisclosed := map[schema.Key][]*transaction{}
	for key, versions := range x.versions {
		commits := make([]*transaction, len(versions))
		first := versions[len(versions)-1].commit
		for position, version := range slices.Backward(versions) {
			if disclosures[version.commit] < disclosures[first] {
				first = version.commit
			}
			commits[position] = first
		}
		firstDisclosed[key] = commits
	}
	x.forEachValue(func(read *record.Read, key schema.Key, _ int64) {
		commits := firstDisclosed[key]
		if len(commits) == 0 || disclosures[commits[0]] >= read.Sent {
			return
		}
		e.EvidenceCount++
		if omitted := commits[x.countVersions(key, read.Timestamp):]; len(omitted) > 0 && disclosures[omitted[0]] < read.Sent {
			e.addViolation("read %+v of %v at timestamp %d omits %s (timestamp %d), which was disclosed at %v",
				read.Call, key, read.Timestamp, omitted[0].id, omitted[0].outcome.Timestamp, disclosures[omitted[0]])
		}
	})
}

// checkConservation requires that the final balances add up to the committed deposits.
func checkConservation(x *index, e *Evaluation) {
	var deposited, total int64
	for _, t := range x.transactions {
		if t.isCommitted() && t.start.Program == schema.DepositProgram {
			deposited += t.start.Input.Amount
		}
	}
	x.forEachValue(func(read *record.Read, key schema.Key, value int64) {
		if read.Final && key.Object == schema.AccountsCounter {
			e.EvidenceCount++
			total += value
		}
	})
	if total != deposited {
		e.addViolation("the final balances add up to %d, and the deposits to %d", total, deposited)
	}
}

// checkLocks requires that each increment read the value that its predecessor in timestamp order wrote.
func checkLocks(x *index, e *Evaluation) {
	for key, versions := range x.versions {
		if key.Object != schema.SequencesMap {
			continue
		}
		for _, version := range versions {
			t := version.commit
			position, previous := slices.Index(t.start.Input.Keys, key.Name), t.outcome.Result.Previous
			e.require(position < len(previous) && previous[position] == version.value-1,
				"%s read %v from %v, expected %d for %v", t.id, previous, t.start.Input.Keys, version.value-1, key)
		}
	}
}

// checkReservations checks the transactions that reserve an idle account's balance, or one cent more.
func checkReservations(x *index, e *Evaluation) { checkExpectedCodes(x, e, schema.ReserveProgram) }

func checkExpectedCodes(x *index, e *Evaluation, program string) {
	for _, t := range x.transactions {
		if t.start.Program == program && t.outcome != nil {
			e.require(t.getCode() == t.start.Input.ExpectedCode, "%s with input %+v ended as %+v", t.id, t.start.Input, t.outcome)
		}
	}
}
