package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// startScheduledChild acts as the leader for a tx.Start with the ID "child".
func (c *paymentCluster) startScheduledChild() {
	for _, sequence := range c.states[0].ListStartChecks() {
		c.next[0].StartChecks = append(c.next[0].StartChecks, &enginepb.StartCheck{Sequence: sequence, Deployment: 1})
	}
	c.runUntilIdle()
	if _, sequences := c.states[0].ListLeaderWork(); len(sequences) > 0 {
		c.startTransaction("child", "program", 0, 0)
		c.next[0].Starts[0].MayHaveRunInSource = c.states[0].GetScheduledStart(sequences[0]).MayHaveRunInSource
		c.next[0].ResolvedScheduledStarts = sequences
		c.runUntilIdle()
	}
}

// checkRestoredKey returns an error if restoredScript sends the request "a" under another key than sourceScript.
func checkRestoredKey(t *testing.T, run body, sourceScript, restoredScript string) error {
	runScript := func(script string) *paymentCluster {
		c := newPaymentCluster(t, 3, run)
		for event := range strings.FieldsSeq(script) {
			c.runEvents(event).startScheduledChild()
		}
		return c
	}
	expected, restored := runScript(sourceScript).keys["a"], runScript(restoredScript)
	actual := restored.keys["a"]
	if expected == "" || actual == "" {
		t.Fatalf("the keys are %q and %q, expected a request in both clusters", expected, actual)
	}
	if actual != expected && len(restored.uncertainBodies) == 0 {
		return fmt.Errorf("after %q the key is %q, expected %q or a held request", restoredScript, actual, expected)
	}
	return nil
}

func TestKnownIssueBackupBeforeRepeatUpgradeChangesIdempotencyKeys(t *testing.T) {
	run := func(tx *reprise.Tx) { payPayee(tx, "a") }
	const sourceScript = "restore resume repeat-upgrade start"
	testkit.RequireNoError(t, checkRestoredKey(t, run, sourceScript, "restore resume repeat-upgrade restore resume start"))
	// The same restore must also match a source that never passed --repeat-upgrade.
	testkit.RequireNoError(t, checkRestoredKey(t, run, "restore resume start", "restore resume restore resume start"))
	testkit.ExpectFailure(t, checkRestoredKey(t, run, sourceScript, "restore resume restore resume start"))
}

func TestKnownIssueUnrepeatedUpgradeChangesIdempotencyKeys(t *testing.T) {
	run := func(tx *reprise.Tx) { payPayee(tx, "a") }
	testkit.RequireNoError(t, checkRestoredKey(t, run, "raise start", "restore resume repeat-upgrade start"))
	testkit.ExpectFailure(t, checkRestoredKey(t, run, "raise start", "restore resume start"))
}

func TestKnownIssueRepeatUpgradeChangesTheKeysOfALaterChild(t *testing.T) {
	run := func(tx *reprise.Tx) {
		if tx.ID() == "child" {
			payPayee(tx, "a")
			return
		}
		tx.Sleep(time.Hour)
		tx.Start(reprise.StartRequest{ID: "child", Program: "program", Input: 0})
	}
	testkit.RequireNoError(t, checkRestoredKey(t, run, "start timeout", "restore resume start timeout repeat-upgrade"))
	// The same restore must also match a source that was raised to version 4 before the child started.
	testkit.RequireNoError(t, checkRestoredKey(t, run, "start raise timeout", "restore resume start repeat-upgrade timeout"))
	testkit.ExpectFailure(t, checkRestoredKey(t, run, "start timeout", "restore resume start repeat-upgrade timeout"))
}

// RestoreService.completeEndpointPolicies adds the hold only in a group that uses the endpoint's deployment.
func TestKnownIssueMissingEndpointPreventsCompletionOfAnInterruptedResume(t *testing.T) {
	c := newOrderingCluster(t, 2)
	c.restoreAndHoldTimers()
	for _, entry := range c.next {
		entry.Configuration = &enginepb.Configuration{}
	}
	c.next[0].Resumption = &enginepb.Resumption{
		HoldsTimers: true, EndpointPolicies: []*enginepb.EndpointPolicy{{Endpoint: "missing", Policy: policyHold}},
	}
	c.runUntilIdle()
	c.next[0].Resumption = &enginepb.Resumption{}
	c.runUntilIdle()
	var violation error
	if !c.states[1].GetRestoration().IsResumptionDue {
		violation = errors.New("IsResumptionDue is false in group 1, expected true")
	}
	testkit.ExpectFailure(t, violation)
}

func TestGroupsWithDifferentConfigurationsCompleteAnInterruptedResume(t *testing.T) {
	c := newOrderingCluster(t, 2)
	c.restoreAndHoldTimers()
	for _, entry := range c.next {
		entry.Configuration, entry.Resumption = &enginepb.Configuration{}, newEndpointHold()
	}
	c.next[0].Configuration.Endpoints = []*enginepb.EndpointDeclaration{{Name: "bank", Idempotent: true}}
	c.runUntilIdle()
	c.next[0].Resumption = &enginepb.Resumption{}
	c.runUntilIdle()
	if !c.states[1].GetRestoration().IsResumptionDue {
		t.Error("IsResumptionDue is false in group 1, expected true")
	}
}

func TestHoldOfAMissingEndpointPostponesTimeouts(t *testing.T) {
	c := newOrderingCluster(t, 1)
	c.startTransaction("receiver", "receive", waitInput{Keys: []string{"key"}, Timeout: 5 * time.Second}, 0)
	c.restoreAndHoldTimers()
	c.next[0].Configuration, c.next[0].Resumption = &enginepb.Configuration{}, newEndpointHold()
	c.advanceTime(time.Minute)
	c.next[0].Resumption = &enginepb.Resumption{}
	c.runUntilIdle()
	c.advanceTime(time.Second)
	if c.states[0].GetUsage().OpenTransactionCount == 0 {
		t.Error("the receiver ended 1s after the resumption, expected a timeout of 5s")
	}
}
