package checker

import (
	"slices"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// forEachRepeatedStart visits each start that was answered as a repetition, and whose transaction has an audit.
func (x *index) forEachRepeatedStart(visit func(start *record.Write, hasStoredInput bool)) {
	for _, t := range x.transactions {
		if t.final == nil || t.final.Audit == nil {
			continue
		}
		for _, start := range t.starts {
			if start.IsRepetition() {
				visit(start, start.Input.Attempt == t.final.Audit.Attempt)
			}
		}
	}
}

// checkStartConflicts requires that a start with another program or input than its transaction's is no duplicate.
func checkStartConflicts(x *index, e *Evaluation) {
	x.forEachRepeatedStart(func(start *record.Write, hasStoredInput bool) {
		if !hasStoredInput {
			e.require(start.Answer == record.Conflict,
				"the start of %s with another input was answered as %s: %+v", start.ID, start.Answer, start.Call)
		}
	})
}

// checkMessageConflicts requires the same of a message with another payload than the acknowledged one.
func checkMessageConflicts(x *index, e *Evaluation) {
	for _, write := range x.Writes {
		if write.HasOtherPayload && write.IsAcknowledged() {
			e.require(write.Answer == record.Conflict,
				"%s with another payload was answered as %s: %+v", write.ID, write.Answer, write.Call)
		}
	}
}

// checkIdenticalRetries requires that a start or message with the stored content is no conflict.
func checkIdenticalRetries(x *index, e *Evaluation) {
	checkRetry := func(write *record.Write) {
		e.require(write.Answer != record.Conflict,
			"the identical retry of %s %s is a conflict at %v: %s", write.Kind, write.ID, write.Received, write.Error)
	}
	x.forEachRepeatedStart(func(start *record.Write, hasStoredInput bool) {
		if hasStoredInput {
			checkRetry(start)
		}
	})
	for _, write := range x.Writes {
		if write.IsRepetition() && !write.HasOtherPayload && slices.Contains(x.messages[write.ID], write) {
			checkRetry(write)
		}
	}
}
