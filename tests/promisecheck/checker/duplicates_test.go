package checker

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

func TestChangeOfLeaderExplainsOnlyAForwardedDuplicate(t *testing.T) {
	for name, test := range map[string]struct {
		termBefore, termAfter  uint64
		noForward, isViolation bool
	}{
		"handover during the call": {termBefore: 1, termAfter: 2},
		"not forwarded":            {termBefore: 1, termAfter: 2, noForward: true, isViolation: true},
		"same leader":              {termBefore: 1, termAfter: 1, isViolation: true},
		"earlier handover":         {termBefore: 2, termAfter: 2, isViolation: true},
	} {
		f := newFixture()
		write := f.getWrite("proof")
		write.Answer, write.NoForward, f.Statuses = record.Duplicate, test.noForward, nil
		addStatus := func(at record.Time, term uint64) {
			f.Statuses = append(f.Statuses, &record.Status{Call: record.Call{Sent: at, Received: at, Node: write.Node}, Serving: true, Term: term})
		}
		addStatus(write.Sent.Add(-2*time.Millisecond), 1)
		addStatus(write.Sent.Add(-time.Millisecond), test.termBefore)
		addStatus(write.Received.Add(time.Millisecond), test.termAfter)
		addStatus(write.Received.Add(2*time.Millisecond), 3)
		var evaluation Evaluation
		checkDuplicatesHaveOriginals(buildIndex(&f.History), &evaluation)
		if (evaluation.ViolationCount > 0) != test.isViolation {
			t.Errorf("%s gives %q, expected a violation: %t", name, evaluation.Examples, test.isViolation)
		}
	}
}
