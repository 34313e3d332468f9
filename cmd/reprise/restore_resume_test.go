package main

import "testing"

func TestResumeStartsNoTimersBeforeOverdueRequestsEnd(t *testing.T) {
	for name, test := range map[string]struct {
		flags       resumeFlags
		policy      string
		activeCount uint64
		isRefused   bool
	}{
		"send with the timers":     {resumeFlags{uncertainKeys: requestsSend}, "", 1, true},
		"unknown with the timers":  {resumeFlags{uncertainKeys: requestsUnknown}, "", 1, true},
		"endpoint with the timers": {resumeFlags{endpointRequests: map[string]string{"bank": requestsSend}}, requestsSend, 1, true},
		"earlier hold":             {resumeFlags{}, requestsHold, 1, true},
		"send before the timers":   {resumeFlags{holdsTimers: true, uncertainKeys: requestsSend}, "", 1, false},
		"pending released request": {resumeFlags{}, requestsSend, 1, true},
		"finished requests":        {resumeFlags{}, requestsSend, 0, false},
		"explicit hold":            {resumeFlags{uncertainKeys: requestsHold}, requestsSend, 1, false},
	} {
		test.flags.isSourceStopped, test.flags.abortsOverdue = true, !test.flags.holdsTimers
		err := test.flags.checkDecisions(restoreStatusOutput{
			OverdueTransactionCount: 2, OverdueActiveCount: test.activeCount, HasUncertainKeys: true,
			Groups: []restoredGroup{{State: stateTimersHeld, UncertainKeys: test.policy}},
		})
		if (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
