package checker

import (
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// checkExpiredOutcomes requires that no outcome expires before the retention has passed, and that an expired one has no
// result and keeps its status, code and timestamp, also after a restart.
func checkExpiredOutcomes(x *index, e *Evaluation) {
	for _, expiry := range x.Expiries {
		t := x.byID[expiry.RepeatedStart.ID]
		if t == nil || t.start == nil || t.outcome == nil {
			continue
		}
		if expiry.FirstReported < t.start.Sent.AddMillis(schema.ShortRetentionMillis).Add(-clockTolerance) {
			e.addViolation("%s was started after %v, and had already expired at %v", t.id, t.start.Sent, expiry.FirstReported)
		}
		isUnchanged := expiry.Status == t.outcome.Status && expiry.Code == t.outcome.Code && expiry.Timestamp == t.outcome.Timestamp
		e.require(isUnchanged && expiry.IsExpired && !expiry.HasResult, "%s ended as %+v, and is %+v after the retention", t.id, t.outcome, expiry)
	}
}

// checkExpiredIDs requires that the start of an expired ID is a duplicate with the same input, and otherwise a conflict.
func checkExpiredIDs(x *index, e *Evaluation) {
	for _, expiry := range x.Expiries {
		start := expiry.RepeatedStart
		isExpected := start.IsRepetition()
		if t := x.byID[start.ID]; t != nil && t.start != nil && t.final != nil && t.final.Audit != nil {
			if start.Input.Attempt == t.final.Audit.Attempt {
				isExpected = start.Answer == record.Duplicate
			} else {
				isExpected = start.Answer == record.Conflict
			}
		}
		e.require(isExpected, "attempt %d of the expired %s was answered as %s: %s", start.Input.Attempt, start.ID, start.Answer, start.Error)
	}
}
