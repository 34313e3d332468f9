package engine

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestLockTimeoutExcludesTheTimeForWhichTimersAreHeld(t *testing.T) {
	for _, phase := range []string{"in the backup", "held", "restored twice"} {
		for owner := range 2 {
			t.Run(fmt.Sprint(phase, ", owner ", owner), func(t *testing.T) {
				c := newOrderingCluster(t, 2)
				if phase != "in the backup" {
					c.restoreAndHoldTimers()
				}
				// The lock becomes free 0, 100 and 200 s after the resumption.
				input := waitInput{Keys: []string{c.findKey("key", owner)}, Timeout: 150 * time.Second, Sleep: 100 * time.Second}
				expected := []string{"committed", "committed", "committed", "lock_timeout"}
				for index := range expected {
					c.startTransaction(c.findKey(index, 0), "lock", input, 0)
					c.runUntilIdle()
				}
				if phase != "held" {
					c.restoreAndHoldTimers()
				}
				c.advanceTime(10 * time.Minute)
				// An interrupted command resumes only one group.
				c.next[1].Resumption = &enginepb.Resumption{}
				c.advanceTime(10 * time.Minute)
				c.resumeAllGroups(false)
				c.advanceTime(400 * time.Second)
				for index, outcome := range expected {
					c.requireOutcome(c.findKey(index, 0), outcome)
				}
				c.requireNoLeak()
			})
		}
	}
}

func TestLockWaiterIsActiveOnlyPastItsDeadline(t *testing.T) {
	c := newOrderingCluster(t, 1)
	c.restoreAndHoldTimers()
	c.next[0].Resumption = newEndpointHold()
	for index, deadline := range []time.Duration{0, 0, 2 * time.Minute} {
		c.startTransaction(fmt.Sprint(index), "lock", waitInput{Keys: []string{"key"}, Timeout: time.Minute, Sleep: time.Second}, deadline.Microseconds())
	}
	c.advanceTime(10 * time.Minute)
	scan := c.states[0].BeginOverdueScan(c.time)
	if !c.states[0].ContinueOverdueScan(scan, 100) || scan.PastTimeout.Count != 2 || scan.ActiveCount != 1 {
		t.Errorf("the scan is %+v, expected 2 past a timeout and ActiveCount 1", scan)
	}
}

func newEndpointHold() *enginepb.Resumption {
	return &enginepb.Resumption{HoldsTimers: true, EndpointPolicies: []*enginepb.EndpointPolicy{{Endpoint: "bank", Policy: policyHold}}}
}

func TestMessageTimeoutCountsFromTheResumption(t *testing.T) {
	for name, test := range map[string]struct {
		isInBackup, holdsEndpoint       bool
		timeout, deadline, messageDelay time.Duration
		expected                        string
	}{
		"new wait":                 {false, false, 5 * time.Minute, 0, 4 * time.Minute, "sender"},
		"new wait, late":           {false, false, 5 * time.Minute, 0, 6 * time.Minute, "timeout"},
		"near deadline":            {false, false, 5 * time.Minute, 14 * time.Minute, 3 * time.Minute, "timeout"},
		"short wait":               {true, true, 5 * time.Second, 0, 4 * time.Second, "sender"},
		"short wait, late":         {true, true, 5 * time.Second, 0, 6 * time.Second, "timeout"},
		"short wait, no hold":      {true, false, 5 * time.Second, 0, time.Second, "timeout"},
		"long wait":                {true, true, time.Hour, 0, 59 * time.Second, "sender"},
		"long wait, late":          {true, true, time.Hour, 0, 61 * time.Second, "timeout"},
		"long wait without a hold": {true, false, time.Hour, 0, time.Second, "timeout"},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachKey(t, func(c *cluster, id string, input waitInput) {
				if !test.isInBackup {
					c.restoreAndHoldTimers()
				}
				input.Timeout = test.timeout
				c.startTransaction(id, "receive", input, test.deadline.Microseconds())
				if test.isInBackup {
					c.restoreAndHoldTimers()
				}
				if test.holdsEndpoint {
					c.next[0].Resumption = newEndpointHold()
				}
				c.advanceTime(10 * time.Minute)
				c.resumeAllGroups(false)
				// The message precedes the timers of its entry.
				c.time += test.messageDelay.Microseconds()
				c.sendOrder(input.Kind, input.Keys[0], "sender")
				c.advanceTime(10 * time.Second)
				c.requireOutcome(id, test.expected)
			})
		})
	}
}

func TestKnownIssueOverdueReceiverMissesTheMessageOfADelayedProgram(t *testing.T) {
	var violation error
	c := newPaymentCluster(t, 4, func(tx *reprise.Tx) {
		if tx.ID() == "sender" {
			tx.Sleep(time.Minute)
			orderChannel.Key("key").Send(tx, orderPayload{})
		} else if tx.Select(orderChannel.Key("key"), reprise.After(time.Hour)) == 1 {
			violation = errors.New("a wait of 1 h timed out although the sender sleeps for 1 min")
		}
	})
	c.startTransaction("sender", "program", 0, 0)
	c.runEvents("start restore resume")
	testkit.ExpectFailure(t, violation)
}

// The wait gets no time after the resumption, so only the accept time of the message lets it win.
func TestMessageThatAHeldOwnerAcceptsPrecedesAnOverdueTimeout(t *testing.T) {
	c := newOrderingCluster(t, 2)
	id, key := c.findKey("id", 0), c.findKey("key", 1)
	c.startTransaction(id, "receive", waitInput{Keys: []string{key}, Kind: keyspace.Channel, Timeout: 30 * time.Minute}, 0)
	c.restoreAndHoldTimers()
	c.next[0].Resumption = &enginepb.Resumption{}
	c.sendOrder(keyspace.Channel, key, "sender")
	c.advanceTime(10 * time.Second)
	c.requireOutcome(id, "sender")
}
