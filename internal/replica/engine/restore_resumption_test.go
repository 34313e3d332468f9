package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// startLockTransaction starts a transaction that locks a key of group 0 and then sleeps for holdDuration. It returns the ID.
func (c *cluster) startLockTransaction(prefix string, home int, timeout, holdDuration time.Duration) string {
	id := c.findKey(prefix, home)
	c.startTransaction(id, "lock", waitInput{Keys: []string{c.findKey("key", 0)}, Timeout: timeout, Sleep: holdDuration}, 0)
	c.runUntilIdle()
	return id
}

func (c *cluster) checkNoLockTimeout(id string) error {
	if c.outcomes[id] == "lock_timeout" {
		return fmt.Errorf("transaction %s has outcome lock_timeout, expected committed", id)
	}
	c.requireOutcome(id, "committed")
	return nil
}

// runInterruptedResume applies resumption only in group 0, and acts as the leader of group 1.
func runInterruptedResume(t *testing.T, resumption *enginepb.Resumption) error {
	c := newOrderingCluster(t, 2)
	c.restoreAndHoldTimers()
	c.startLockTransaction("holder", 1, time.Minute, time.Second)
	waiter := c.startLockTransaction("waiter", 0, time.Minute, time.Second)
	c.next[0].Resumption = resumption
	c.runUntilIdle()
	if c.states[1].GetRestoration().IsResumptionDue {
		c.next[1].Resumption = &enginepb.Resumption{}
	}
	c.advanceTime(2 * time.Minute)
	c.resumeAllGroups(false)
	c.advanceTime(10 * time.Second)
	return c.checkNoLockTimeout(waiter)
}

func TestInterruptedResumeTimesOutNoLockWaiter(t *testing.T) {
	testkit.RequireNoError(t, runInterruptedResume(t, &enginepb.Resumption{}))
}

func TestKnownIssueInterruptedResumeWithNewDecisionsTimesOutLockWaiters(t *testing.T) {
	testkit.ExpectFailure(t, runInterruptedResume(t, &enginepb.Resumption{UncertainKeyPolicy: policyUnknown}))
}

func TestResumptionIsNotDueWithoutTheSameDecisions(t *testing.T) {
	for name, test := range map[string]struct {
		resumption *enginepb.Resumption
		// beforeDelivery runs while the announcement of group 0 is in its outbox.
		beforeDelivery func(*cluster)
	}{
		"non-idempotent requests": {resumption: &enginepb.Resumption{RepeatsRequests: true}},
		"uncertain keys":          {resumption: &enginepb.Resumption{UncertainKeyPolicy: policyHold}},
		"endpoint":                {resumption: &enginepb.Resumption{EndpointPolicies: newEndpointHold().EndpointPolicies}},
		"paused":                  {&enginepb.Resumption{}, nil},
		"further restore":         {&enginepb.Resumption{}, (*cluster).restoreAndHoldTimers},
	} {
		c := newOrderingCluster(t, 2)
		c.runUntilIdle()
		for _, state := range c.states {
			state.MarkRestored("backup")
		}
		if name != "paused" {
			c.resumeAllGroups(true)
		}
		c.isCutOff[1], c.next[0].Resumption = true, test.resumption
		c.runUntilIdle()
		if test.beforeDelivery != nil {
			test.beforeDelivery(c)
		}
		c.isCutOff[1] = false
		c.advanceTime(time.Second)
		if c.states[1].GetRestoration().IsResumptionDue {
			t.Errorf("%s: IsResumptionDue is true, expected false", name)
		}
	}
}

// runRestoredLockWaits runs test after each order of a restore's events, with the waiter's home group 1 cut off. The
// waiter has a timeout of one minute. The events "owner" and "home" start the timers of that group.
func runRestoredLockWaits(t *testing.T, test func(c *cluster, holder, waiter string)) {
	for _, script := range []string{
		"wait restore home owner",
		"wait restore owner delay home",
		"restore wait home owner",
		"restore wait owner delay home",
		"restore home wait owner",
		"restore owner wait delay home",
		"restore wait restore owner home",
		"restore wait home owner restore owner delay home",
		"restore wait owner disconnect home restore connect owner delay home",
		"restore owner disconnect home wait restore connect owner delay home",
	} {
		t.Run(script, func(t *testing.T) {
			c := newOrderingCluster(t, 2)
			holder, waiter := c.startLockTransaction("holder", 0, time.Minute, 24*time.Hour), ""
			for event := range strings.FieldsSeq(script) {
				switch event {
				case "wait":
					waiter = c.startLockTransaction("waiter", 1, time.Minute, time.Second)
				case "restore":
					c.restoreAndHoldTimers()
				case "owner":
					c.next[0].Resumption = &enginepb.Resumption{}
				case "home":
					c.next[1].Resumption = &enginepb.Resumption{}
				case "delay":
					c.advanceTime(10 * time.Minute)
				default:
					c.isCutOff[1] = event == "disconnect"
				}
				c.runUntilIdle()
			}
			c.isCutOff[1] = true
			test(c, holder, waiter)
			c.requireNoLeak()
		})
	}
}

func TestRestoredWaiterOfAnUnreachableGroupGetsNoLockAfterItsTimeout(t *testing.T) {
	runRestoredLockWaits(t, func(c *cluster, holder, waiter string) {
		c.advanceTime(61 * time.Second)
		c.next[0].Cancellations = []string{holder}
		successor := c.startLockTransaction("successor", 0, time.Minute, time.Second)
		c.advanceTime(2 * time.Minute)
		c.requireOutcome(successor, "committed")
		c.isCutOff[1] = false
		c.advanceTime(time.Minute)
		c.requireOutcome(waiter, "lock_timeout")
	})
}

func TestRestoredWaiterOfAnUnreachableGroupGetsTheLockBeforeItsTimeout(t *testing.T) {
	runRestoredLockWaits(t, func(c *cluster, holder, waiter string) {
		c.advanceTime(59 * time.Second)
		c.next[0].Cancellations = []string{holder}
		c.advanceTime(2 * time.Minute)
		c.isCutOff[1] = false
		c.advanceTime(time.Minute)
		c.requireOutcome(waiter, "committed")
	})
}

// The owner cannot distinguish this home group from one whose timers are still held.
func TestKnownIssueWaiterOfAGroupThatResumesInAPartitionGetsTheLockAfterItsTimeout(t *testing.T) {
	c := newOrderingCluster(t, 2)
	c.restoreAndHoldTimers()
	holder := c.startLockTransaction("holder", 0, time.Minute, 5*time.Minute)
	c.startLockTransaction("waiter", 1, time.Minute, time.Second)
	c.isCutOff[1] = true
	c.resumeAllGroups(false)
	c.advanceTime(10 * time.Minute)
	c.requireOutcome(holder, "committed")
	successor := c.startLockTransaction("successor", 0, time.Minute, time.Second)
	c.advanceTime(2 * time.Minute)
	testkit.ExpectFailure(t, c.checkNoLockTimeout(successor))
}

// restoreWithEndpointHold returns a cluster in the state timers_held, in which transaction t has started.
func restoreWithEndpointHold(t *testing.T, program body) *paymentCluster {
	c := newPaymentCluster(t, 4, program).runEvents("restore")
	c.next[0].Resumption = &enginepb.Resumption{HoldsTimers: true, EndpointPolicies: []*enginepb.EndpointPolicy{{Endpoint: "bank", Policy: policyHold}}}
	return c.runEvents("start")
}

func TestShortResumedTimeoutDoesNotDelayASender(t *testing.T) {
	var violation error
	c := restoreWithEndpointHold(t, func(tx *reprise.Tx) {
		if tx.ID() == "sender" {
			tx.Select(orderChannel.Key("unused"), reprise.After(time.Second))
			orderChannel.Key("key").Send(tx, orderPayload{})
		} else if tx.Select(orderChannel.Key("key"), reprise.After(30*time.Second)) == 1 {
			violation = errors.New("a wait of 30 s timed out although the sender waits for 1 s")
		}
	})
	c.startTransaction("sender", "program", 0, 0)
	c.runUntilIdle()
	c.runEvents("resume").advanceTime(2 * time.Minute)
	testkit.RequireNoError(t, violation)
	c.requireOutcome("t", "committed")
}

func TestShortResumedTimeoutEndsBeforeARepeatedMessageExpires(t *testing.T) {
	var violation error
	c := restoreWithEndpointHold(t, func(tx *reprise.Tx) {
		tx.Select(orderChannel.Key("unused"), reprise.After(time.Second))
		if tx.Select(orderChannel.Key("key"), reprise.After(time.Second)) == 1 {
			violation = errors.New("a message with a TTL of 30 s expired during a wait of 1 s")
		}
	})
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", "key"), "sender", (30 * time.Second).Microseconds())
	c.runUntilIdle()
	c.runEvents("resume").advanceTime(2 * time.Minute)
	testkit.RequireNoError(t, violation)
	c.requireOutcome("t", "committed")
}

// scanOverdue completes an OverdueScan of group 0 in steps of one item.
func (c *cluster) scanOverdue() *OverdueScan {
	scan := c.states[0].BeginOverdueScan(c.time)
	for !c.states[0].ContinueOverdueScan(scan, 1) {
	}
	return scan
}

func TestReleasedRequestIsDelayedUntilItsReply(t *testing.T) {
	for script, expectedCount := range map[string]uint64{
		"restore bank=hold start":                                        1,
		"restore bank=hold start disconnect bank=send":                   1,
		"disconnect start restore bank=hold bank=send":                   1,
		"restore bank=send disconnect start restore bank=hold bank=send": 1,
		"restore bank=hold start disconnect bank=send recover":           0,
		"restore bank=hold start bank=unknown":                           0,
		"restore bank=hold start bank=send disconnect message":           0,
		"restore bank=hold bank=send disconnect start":                   0,
		"disconnect start restore":                                       0,
	} {
		c := newBankCluster(t, 4, func(tx *reprise.Tx) {
			payPayee(tx, "a")
			payPayee(tx, receiveSender(tx))
		}, mockBank{}).runEvents(script)
		if count := c.scanOverdue().DelayedCount; count != expectedCount {
			t.Errorf("%q: DelayedCount is %d, expected %d", script, count, expectedCount)
		}
	}
}

// With an ActiveCount and a DelayedCount of 0, restore resume starts the timers.
func TestKnownIssueResumeIgnoresTheSecondRequestOfASender(t *testing.T) {
	c := newBankCluster(t, 4, func(tx *reprise.Tx) {
		if tx.ID() == "receiver" {
			orderChannel.Key("key").Receive(tx)
			return
		}
		payPayee(tx, "a")
		payPayee(tx, receiveSender(tx))
		orderChannel.Key("key").Send(tx, orderPayload{})
	}, mockBank{}).runEvents("restore bank=hold start")
	c.startTransaction("receiver", "program", 0, time.Minute.Microseconds())
	c.advanceTime(2 * time.Minute)
	scan := c.runEvents("bank=send disconnect message").scanOverdue()
	var violation error
	c.runEvents("resume").advanceTime(2 * time.Second)
	if c.outcomes["receiver"] == "deadline" && scan.ActiveCount+scan.DelayedCount == 0 {
		violation = errors.New("ActiveCount and DelayedCount were 0, and the receiver aborted while its sender waited for a request")
	}
	testkit.ExpectFailure(t, violation)
}

// restore resume starts the timers only with a DelayedCount of 0, also if nothing is overdue.
func TestWaitThatIsNotOverdueGetsTheMessageOfADelayedSender(t *testing.T) {
	var violation error
	c := newBankCluster(t, 4, func(tx *reprise.Tx) {
		if tx.ID() != "receiver" {
			payPayee(tx, "a")
			orderChannel.Key("key").Send(tx, orderPayload{})
		} else if tx.Select(orderChannel.Key("key"), reprise.After(5*time.Second)) == 1 {
			violation = errors.New("a wait of 5 s timed out while its sender waited for a released request")
		}
	}, mockBank{}).runEvents("restore bank=hold start")
	c.startTransaction("receiver", "program", 0, 0)
	if scan := c.runEvents("disconnect bank=send").scanOverdue(); scan.PastTimeout.Count+scan.ActiveCount != 0 {
		t.Fatalf("the scan is %+v, expected nothing overdue or active", scan)
	}
	if count := c.scanOverdue().DelayedCount; count != 1 {
		t.Fatalf("DelayedCount is %d before the reply, expected 1", count)
	}
	c.advanceTime(10 * time.Second)
	if count := c.runEvents("recover").scanOverdue().DelayedCount; count != 0 {
		t.Fatalf("DelayedCount is %d after the reply, expected 0", count)
	}
	c.runEvents("resume").advanceTime(10 * time.Second)
	testkit.RequireNoError(t, violation)
	c.requireOutcome("receiver", "committed")
}
