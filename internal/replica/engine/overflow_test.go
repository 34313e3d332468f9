package engine

import (
	"bytes"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// In these tests group 1 owns the counters. A credit with home 1 commits locally, and one with home 0 has to prepare.

func newCreditBody(amount int64, keys ...string) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		for _, key := range keys {
			if err := orderFunds.Add(tx, key, amount); err != nil {
				return err
			}
		}
		return nil
	}
}

func newDebitBody(amount int64, key string) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		reservation, err := orderFunds.Reserve(tx, key, amount)
		if err != nil {
			return err
		}
		return reservation.Withdraw(amount)
	}
}

func (c placementCluster) createCounter(prefix string, owner int, amount int64) (key string) {
	key = c.findKey(prefix, owner)
	c.requireOutcome(c.runBody(owner, newCreditBody(amount, key)), "committed")
	return key
}

// createDebitedCounter returns a counter that stores the largest int64, although group 2 has reported a debit of 100.
func (c placementCluster) createDebitedCounter() (key string) {
	key = c.createCounter("key", 1, math.MaxInt64)
	c.commitUnnoticed(newDebitBody(100, key))
	return key
}

func TestOverflowCheckIncludesAReportedDebit(t *testing.T) {
	for amount, expected := range map[int64]string{100: "committed", 101: abortcode.Overflow} {
		runForEachGroup(t, func(c placementCluster, home int) {
			id := c.runBody(home, newCreditBody(amount, c.createDebitedCounter()))
			c.endOutageAfter(100 * time.Millisecond)
			c.requireOutcome(id, expected)
		})
	}
}

func TestOverflowCheckExcludesTheCreditOfAReportedAbort(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.createCounter("key", 1, math.MaxInt64-100)
		c.withholdDecisions = true
		cancelledID := c.runBody(2, newCreditBody(100, key))
		c.withholdDecisions, c.isCutOff[2] = false, true
		c.next[2].Cancellations = []string{cancelledID}
		c.runUntilIdle()
		c.advanceTime(releaseTimeout)
		c.requireOutcome(cancelledID, abortcode.Cancelled)
		id := c.runBody(home, newCreditBody(100, key))
		c.endOutageAfter(5 * time.Second)
		c.requireOutcome(id, "committed")
	})
}

func TestDebitIncludesAReportedCredit(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		c.commitUnnoticed(newCreditBody(math.MaxInt64, key))
		id := c.runBody(home, newDebitBody(math.MaxInt64, key))
		c.endOutageAfter(100 * time.Millisecond)
		c.requireOutcome(id, "committed")
	})
}

func TestOverflowCheckWaitsForEachCounter(t *testing.T) {
	for home := range 2 {
		c := newPlacementCluster(t, 4)
		firstKey, secondKey := c.createDebitedCounter(), c.createCounter("second", 1, math.MaxInt64)
		c.withholdDecisions = true
		debitID := c.runBody(3, newDebitBody(100, secondKey))
		c.withholdDecisions, c.isCutOff[3] = false, true
		c.certifyTransaction(debitID)
		id := c.runBody(home, newCreditBody(100, firstKey, secondKey))
		c.isCutOff[2] = false
		c.endOutageAfter(time.Second)
		c.requireOutcome(id, "committed")
		c.requireNoLeak()
	}
}

func TestOnlyTheFirstOfTwoWaitingCreditsFits(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		body := newCreditBody(100, c.createDebitedCounter())
		firstID, secondID := c.runBody(home, body), c.runBody(home, body)
		c.endOutageAfter(time.Second)
		c.requireOutcome(firstID, "committed")
		c.requireOutcome(secondID, abortcode.Overflow)
	})
}

func TestCreditWithinTheLimitDoesNotWait(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.createCounter("key", 1, math.MaxInt64-1)
		c.commitUnnoticed(newDebitBody(100, key))
		c.requireOutcome(c.runBody(home, newCreditBody(2, key)), "")
		c.requireOutcome(c.runBody(home, newCreditBody(1, key)), "committed")
	})
}

func TestDeadlineAndCancellationEndAnOverflowWait(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		body := newCreditBody(100, c.createDebitedCounter())
		cancelledID, expiringID := c.runBody(home, body), c.runBody(home, body)
		c.next[home].Cancellations = []string{cancelledID}
		c.runUntilIdle()
		c.requireOutcome(cancelledID, abortcode.Cancelled)
		c.advanceTime(30 * 24 * time.Hour)
		c.requireOutcome(expiringID, abortcode.Deadline)
	})
}

func TestMessageOfAWaitingCreditIsDeliveredAfterAWithdrawal(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.createDebitedCounter()
		id := c.runBody(home, func(tx *reprise.Tx) error {
			if err := orderFunds.Add(tx, key, 100); err != nil {
				return err
			}
			return newSenderBody(keyspace.Channel, key, "program")(tx)
		})
		c.endOutageAfter(2 * withdrawalTimeout)
		c.requireOutcome(id, "committed")
		c.requireOutcome(c.runBody(home, newReceiverBody(keyspace.Channel, key, time.Hour, "program")), "committed")
	})
}

// Group 3 is an unreachable participant, which keeps the sender undecided after its deferred prepare.
func TestWithdrawalDuringAnOverflowWaitLeavesNoFence(t *testing.T) {
	c := newPlacementCluster(t, 4)
	key := c.createDebitedCounter()
	c.isCutOff[3] = true
	id := c.runBody(0, func(tx *reprise.Tx) error {
		if err := newCreditBody(100, key, c.findKey("other", 3))(tx); err != nil {
			return err
		}
		return newSenderBody(keyspace.Channel, key, "program")(tx)
	})
	c.advanceTime(2 * withdrawalTimeout)
	c.isCutOff[2] = false
	c.advanceTime(time.Second)
	receiverID := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Millisecond, "timeout"))
	c.advanceTime(time.Second)
	c.requireOutcome(receiverID, "committed")
	c.endOutageAfter(0)
	c.requireOutcome(id, "committed")
	c.requireNoLeak()
}

func TestOverflowWaitSurvivesASnapshot(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		data := mapData{}
		c.states[1].AttachData(data)
		id := c.runBody(home, newCreditBody(100, c.createDebitedCounter()))
		var dump bytes.Buffer
		frozen, loaded := c.states[1].Freeze(), New(1, len(c.states))
		testkit.RequireNoError(c, frozen.Dump(&dump))
		frozen.Release()
		loaded.AttachData(maps.Clone(data))
		testkit.RequireNoError(c, loaded.Load(&dump))
		c.states[1] = loaded
		c.endOutageAfter(0)
		c.requireOutcome(id, "committed")
	})
}

func TestRepetitionOfADeferredPrepareIsSkipped(t *testing.T) {
	c := newPlacementCluster(t, 3)
	number, _ := c.states[0].FindTransactionNumber(c.runBody(0, newCreditBody(100, c.createDebitedCounter())))
	if !c.states[1].isRepeatedMessage(0, &groupMessage{kind: kindPrepare, transaction: number}) {
		t.Errorf("isRepeatedMessage is false for the deferred PREPARE of transaction %d", number)
	}
}

// Each transaction is prepared on the counter in the home group of the other one.
func TestCreditsThatWaitForEachOtherDoNotDeadlock(t *testing.T) {
	for _, prepareVersion := range []uint32{formatversion.Version4 - 1, formatversion.Version4} {
		c := newPlacementCluster(t, 2)
		c.setFormatVersion(prepareVersion)
		c.withholdDecisions = true
		body := newCreditBody(1<<62, c.findKey("key", 0), c.findKey("key", 1))
		ids := []string{c.queueBody(0, body), c.runBody(1, body)}
		if version := c.states[0].GetFormatVersion(); version != prepareVersion {
			t.Fatalf("the format version is %d, expected %d", version, prepareVersion)
		}
		c.setFormatVersion(formatversion.Version4)
		c.runUntilIdle()
		for _, id := range ids {
			c.certifyTransaction(id)
		}
		c.advanceTime(prepareBarrierInterval)
		c.advanceTime(prepareBarrierInterval)
		for _, id := range ids {
			if outcome := c.outcomes[id]; outcome != "committed" && outcome != abortcode.Overflow {
				t.Errorf("prepareVersion=%d: %s has the outcome %q, expected a commit or an overflow", prepareVersion, id, outcome)
			}
		}
		c.requireNoLeak()
	}
}

func TestOverflowCheckOfVersion3DoesNotWait(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		c.setFormatVersion(formatversion.Version4 - 1)
		c.requireOutcome(c.runBody(home, newCreditBody(100, c.createDebitedCounter())), abortcode.Overflow)
	})
}
