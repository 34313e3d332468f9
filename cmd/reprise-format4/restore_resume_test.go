package main

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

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

func TestResumeRequiresADecisionAboutIdempotentEndpoints(t *testing.T) {
	for name, test := range map[string]struct {
		flags     resumeFlags
		inherited []string
		isRefused bool
	}{
		"no decision":          {resumeFlags{}, nil, true},
		"one of two endpoints": {resumeFlags{endpointRequests: map[string]string{"quotes": requestsSend}}, nil, true},
		"only other decisions": {resumeFlags{uncertainKeys: requestsHold, nonIdempotentRequests: requestsUnknown}, nil, true},
		"all endpoints":        {resumeFlags{idempotentRequests: requestsSend}, nil, false},
		"send despite a hold":  {resumeFlags{idempotentRequests: requestsSend}, []string{"bank=hold"}, true},
		"inherited hold":       {resumeFlags{endpointRequests: map[string]string{"quotes": requestsSend}}, []string{"bank=hold"}, false},
	} {
		test.flags.isSourceStopped, test.flags.holdsTimers = true, true
		// An interrupted command has resumed one group.
		err := test.flags.checkDecisions(restoreStatusOutput{
			IdempotentEndpoints: []string{"bank", "quotes"},
			Groups: []restoredGroup{
				{State: stateTimersHeld, NonIdempotentRequests: requestsUnknown, EndpointRequests: []string{"bank=send", "quotes=send"}},
				{State: statePaused, EndpointRequests: test.inherited},
			},
		})
		if (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}

func TestResumeStartsNoTimersBeforeTheStartsAreRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		group                  restoredGroup
		nonIdempotentEndpoints []string
		needsConfirmation      bool
	}{
		"unknown":           {restoredGroup{NonIdempotentRequests: requestsUnknown}, []string{"wire"}, true},
		"send":              {restoredGroup{NonIdempotentRequests: requestsSend}, []string{"wire"}, false},
		"held endpoint":     {restoredGroup{EndpointRequests: []string{"bank=hold"}}, nil, true},
		"released endpoint": {restoredGroup{EndpointRequests: []string{"bank=send"}}, nil, false},
	} {
		test.group.State = stateTimersHeld
		for _, isConfirmed := range []bool{false, true} {
			flags := resumeFlags{isSourceStopped: true, abortsOverdue: isConfirmed}
			err := flags.checkDecisions(restoreStatusOutput{
				IdempotentEndpoints: []string{"bank"}, NonIdempotentEndpoints: test.nonIdempotentEndpoints, Groups: []restoredGroup{test.group},
			})
			if expected := test.needsConfirmation && !isConfirmed; (err != nil) != expected {
				t.Errorf("%s, --abort-overdue=%t: the error is %v, expected a refusal: %t", name, isConfirmed, err, expected)
			}
		}
	}
}

func TestKnownIssueResumeOfThePreviousReleaseImpliesSend(t *testing.T) {
	flags := resumeFlags{isSourceStopped: true, holdsTimers: true, nonIdempotentRequests: requestsUnknown}
	var violation error
	if flags.checkDecisions(restoreStatusOutput{IdempotentEndpoints: []string{"bank"}, Groups: []restoredGroup{{State: statePaused}}}) == nil {
		violation = errors.New("the requests to an idempotent endpoint are sent without a decision about it")
	}
	testkit.ExpectFailure(t, violation)
}

// The transaction with the request is not overdue, and has another home than the overdue ones.
func TestHeldRequestOfAnotherTransactionBlocksTheTimers(t *testing.T) {
	const policy = reprisev1.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_SEND
	for heldCount := range uint64(2) {
		flags := resumeFlags{isSourceStopped: true, abortsOverdue: true}
		err := flags.checkDecisions(newRestoreStatusOutput([]*reprisev1.RestoreStatus{
			{HoldsTimers: true, UncertainKeyPolicy: policy, HasUncertainKeys: true, HeldRequestCount: heldCount, OpenTransactionCount: 1},
			{HoldsTimers: true, UncertainKeyPolicy: policy, OverdueTimeoutCount: 49},
		}))
		if (err != nil) != (heldCount > 0) {
			t.Errorf("with %d held requests the error is %v, expected a refusal only if a request is held", heldCount, err)
		}
	}
}

// The holder of a lock is not overdue, and has another home than its overdue waiters.
func TestResumeStartsNoTimersWhileOverdueTransactionsMayWaitForAnother(t *testing.T) {
	newStatus := func(delayedCount, openCount, overdueCount uint64) restoreStatusOutput {
		const policy = reprisev1.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_SEND
		return newRestoreStatusOutput([]*reprisev1.RestoreStatus{
			{HoldsTimers: true, UncertainKeyPolicy: policy, HasUncertainKeys: true, DelayedTransactionCount: delayedCount, OpenTransactionCount: openCount},
			{HoldsTimers: true, UncertainKeyPolicy: policy, OverdueTimeoutCount: overdueCount},
		})
	}
	for name, test := range map[string]struct {
		status    restoreStatusOutput
		isRefused bool
	}{
		"pending request":   {newStatus(1, 1, 49), true},
		"release in flight": {newStatus(0, 0, 49), true},
		"fewer overdue":     {newStatus(0, 1, 48), true},
		"idle":              {newStatus(0, 1, 49), false},
		"new transaction":   {newStatus(0, 2, 50), false},
	} {
		test.status.compareWithEarlier(newStatus(0, 1, 49))
		flags := resumeFlags{isSourceStopped: true, abortsOverdue: true}
		if err := flags.checkDecisions(test.status); (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected isRefused=%t", name, err, test.isRefused)
		}
	}
}

// Nothing is overdue, but a wait for the message of a delayed transaction may be about to time out.
func TestResumeStartsNoTimersWhileARequestIsDelayed(t *testing.T) {
	for name, test := range map[string]struct {
		flags        resumeFlags
		delayedCount uint64
		isRefused    bool
	}{
		"pending request":         {resumeFlags{}, 1, true},
		"release with the timers": {resumeFlags{uncertainKeys: requestsSend}, 1, true},
		"release before them":     {resumeFlags{uncertainKeys: requestsSend, holdsTimers: true}, 1, false},
		"override":                {resumeFlags{uncertainKeys: requestsHold}, 1, false},
		"finished request":        {resumeFlags{}, 0, false},
	} {
		const policy = reprisev1.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_SEND
		test.flags.isSourceStopped, test.flags.abortsOverdue = true, !test.flags.holdsTimers
		err := test.flags.checkDecisions(newRestoreStatusOutput([]*reprisev1.RestoreStatus{
			{HoldsTimers: true, UncertainKeyPolicy: policy, HasUncertainKeys: true, DelayedTransactionCount: test.delayedCount},
			{HoldsTimers: true, UncertainKeyPolicy: policy, OpenTransactionCount: 1},
		}))
		if (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected isRefused=%t", name, err, test.isRefused)
		}
	}
}
