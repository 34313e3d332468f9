package engine

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// newFilteredReceiverBody commits if the Select returns expectedIndex: 0 for a message of sender, 1 for the timeout.
func newFilteredReceiverBody(kind keyspace.Kind, key, sender string, expectedIndex int) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		if index := tx.Select(getOrderReceiver(kind, key).From(sender), reprise.After(time.Second)); index != expectedIndex {
			return reprise.Errorf("unexpected_case", "Select returned %d, expected %d", index, expectedIndex)
		}
		return nil
	}
}

// The first turn of the wake-up passes over scanning waiters, whose searches end before its last turn.
func TestScanningWaiterReceivesAMessageWhoseWakeUpHasPassedIt(t *testing.T) {
	const receiverCount = 10 * tasks.Quantum
	c := newPlacementCluster(t, 1)
	state := c.states[0]
	for range receiverCount {
		c.queueBody(0, newReceiverBody(keyspace.Channel, "key", time.Hour, "sender"))
	}
	c.runUntilIdle()
	for number := range state.shared.Root.Sequence {
		p, h := state.holds.ModifyWait(core.NewReference(0, number), 0)
		if h == nil {
			continue
		}
		state.channel.StartScan(p, h, h.AppendCases(nil))
	}
	if count := countRows(state, "channel.scanningWaiters"); count != receiverCount {
		t.Fatalf("%d waiters are scanning, expected %d", count, receiverCount)
	}
	c.sendOrder(keyspace.Channel, "key", "sender")
	c.setConsumers(receiverCount)
	c.runUntilIdle()
	c.requireCommitCount(receiverCount)
}

func TestTentativeGrantDelaysNoReceiverWithAnotherFilter(t *testing.T) {
	const selectorCount = 20
	runForEachGroup(t, func(c placementCluster, home int) {
		key, cancellation := c.findKey("key", 1), c.findKey("cancellation", 2)
		for index := range selectorCount {
			c.runBody(2, func(tx *reprise.Tx) error {
				tx.Select(orderChannel.Key(key).From(fmt.Sprint(index)), orderChannel.Key(cancellation))
				return nil
			})
		}
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "early", 0))
		c.isCutOff[2] = true
		for index := range selectorCount {
			c.sendOrder(keyspace.Channel, key, fmt.Sprint(index))
		}
		c.sendOrder(keyspace.Channel, key, "early")
		c.sendOrder(keyspace.Channel, key, "late")
		c.runUntilIdle()
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "late", 0))
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "absent", 1))
		c.advanceTime(2 * time.Second)
		c.requireCommitCount(3)
		c.isCutOff[2] = false
		c.runUntilIdle()
		c.requireCommitCount(3 + selectorCount)
	})
}

func TestPreparedMessageDelaysNoReceiverWithAnotherFilter(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		c.commitUnnoticed(newSenderBody(keyspace.Channel, key, "program"))
		c.sendOrder(keyspace.Channel, key, "client")
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "client", 0))
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "absent", 1))
		c.advanceTime(2 * time.Second)
		c.requireCommitCount(3)
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "program", 0))
		c.advanceTime(2 * time.Second)
		c.isCutOff[2] = false
		c.advanceTime(time.Second)
		c.requireCommitCount(4)
	})
}

func TestUnreachableParticipantOfASenderDelaysNoReceiver(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		runForEachGroup(t, func(c placementCluster, home int) {
			key, account := c.findKey("key", 1), c.findKey("account", 2)
			c.isCutOff[2] = true
			sender := c.runBody(0, func(tx *reprise.Tx) error {
				return errors.Join(orderFunds.Add(tx, account, 1), newSenderBody(kind, key, "program")(tx))
			})
			c.sendOrder(kind, key, "client")
			receiver := c.runBody(home, newReceiverBody(kind, key, 0, "client", "timeout"))
			c.advanceTime(3 * time.Second)
			c.requireOutcome(receiver, "committed")

			// The sender must not commit while its message has no position.
			c.isCutOff[1], c.isCutOff[2] = true, false
			c.advanceTime(10 * time.Second)
			c.requireOutcome(sender, "")
			c.isCutOff[1] = false
			c.runUntilIdle()
			c.requireOutcome(sender, "committed")
			c.requireOutcome(c.runBody(home, newFilteredReceiverBody(kind, key, "program", 0)), "committed")
		})
	}
}

func TestRenewedMessagesPrecedeLaterTimeouts(t *testing.T) {
	const senderCount, messageCount = 3, 2 * core.FreeOutcomeWork
	c := newPlacementCluster(t, 3)
	c.states[1].shared.WorkLimit = 1
	key, account := c.findKey("key", 1), c.findKey("account", 2)
	c.isCutOff[2] = true
	for range senderCount {
		c.queueBody(0, func(tx *reprise.Tx) error {
			for range messageCount {
				orderChannel.Key(key).Send(tx, orderPayload{}, reprise.WithSender("program"))
			}
			return orderFunds.Add(tx, account, 1)
		})
	}
	c.advanceTime(3 * time.Second)
	early := c.runBody(1, newReceiverBody(keyspace.Channel, key, 0, "timeout"))
	c.advanceTime(time.Second)
	c.requireOutcome(early, "committed")
	c.isCutOff[2] = false
	for round := 0; round < 100 && len(c.outcomes) == 1; round++ {
		c.runRound()
	}
	c.isCutOff[0] = true
	late := c.runBody(1, newReceiverBody(keyspace.Channel, key, 0, "program"))
	c.advanceTime(time.Second)
	c.isCutOff[0] = false
	c.advanceTime(time.Second)
	c.requireOutcome(late, "committed")
	c.requireCommitCount(senderCount + 2)
	c.requireNoLeak()
}

func TestUndecidedTransactionDelaysOnlyReservationsThatItCanSatisfy(t *testing.T) {
	c := newPlacementCluster(t, 3)
	fees, account := c.findKey("fees", 1), c.findKey("account", 2)
	newReserverBody := func(amount int64) func(*reprise.Tx) error {
		return func(tx *reprise.Tx) error {
			_, err := orderFunds.Reserve(tx, fees, amount)
			return err
		}
	}
	c.isCutOff[2] = true
	c.runBody(1, func(tx *reprise.Tx) error {
		return errors.Join(orderFunds.Add(tx, fees, 10), orderFunds.Add(tx, account, 1))
	})
	c.withholdDecisions = true
	prepared := c.runBody(0, func(tx *reprise.Tx) error { return orderFunds.Add(tx, fees, 2) })
	c.withholdDecisions = false
	dependent := c.runBody(1, newReserverBody(12))
	excessive := c.runBody(1, newReserverBody(13))
	covered := c.runBody(1, newReserverBody(2))
	reader := c.runBody(1, func(tx *reprise.Tx) error {
		orderFunds.Get(tx, fees)
		return nil
	})
	c.certifyTransaction(prepared)
	c.requireOutcome(reader, "committed")
	c.requireOutcome(covered, "committed")
	c.requireOutcome(excessive, "insufficient_funds")
	c.requireOutcome(dependent, "")
	c.isCutOff[2] = false
	c.advanceTime(time.Second)
	c.requireOutcome(dependent, "committed")
	c.requireNoLeak()
}

func TestBlockedReceiverDelaysNoOtherFilter(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		runForEachGroup(t, func(c placementCluster, home int) {
			key := c.findKey("key", 1)
			c.commitUnnoticed(newSenderBody(kind, key, "program"))
			blocked := c.runBody(home, newFilteredReceiverBody(kind, key, "program", 0))
			c.sendOrder(kind, key, "program")
			c.runBody(home, newFilteredReceiverBody(kind, key, "early", 0))
			c.sendOrder(kind, key, "early")
			c.sendOrder(kind, key, "late")
			c.runBody(home, newFilteredReceiverBody(kind, key, "late", 0))
			c.runBody(home, newFilteredReceiverBody(kind, key, "absent", 1))

			// Only a sweep reaches the receivers that a second fence has blocked.
			c.withholdDecisions = true
			aborted := c.runBody(0, func(tx *reprise.Tx) error {
				return errors.Join(newSenderBody(kind, key, "repeated")(tx), newSenderBody(kind, key, "aborted")(tx))
			})
			c.withholdDecisions = false
			c.sendOrder(kind, key, "repeated")
			c.runBody(home, newFilteredReceiverBody(kind, key, "repeated", 0))
			c.runBody(home, newFilteredReceiverBody(kind, key, "aborted", 1))
			c.next[0].Cancellations = []string{aborted}
			c.advanceTime(2 * time.Second)
			c.requireOutcome(blocked, "")
			delete(c.outcomes, aborted)
			c.requireCommitCount(6)
			c.isCutOff[2] = false
			c.advanceTime(time.Second)
			c.requireOutcome(blocked, "committed")
		})
	}
}

// The first receiver gets the client's message if and only if the prepared one is discarded.
func TestBlockedReceiverKeepsItsPriority(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		runForEachGroup(t, func(c placementCluster, home int) {
			key := c.findKey("key", 1)
			c.withholdDecisions = true
			sender := c.runBody(2, newSenderBody(keyspace.Channel, key, "program"))
			c.withholdDecisions, c.isCutOff[2] = false, true
			firstSender, secondIndex := "client", 1
			if isCommitted {
				firstSender, secondIndex = "program", 0
				c.certifyTransaction(sender)
			}
			c.next[2].Cancellations = []string{sender}
			c.sendOrder(keyspace.Channel, key, "client")
			c.runUntilIdle()
			first := c.runBody(home, newReceiverBody(keyspace.Channel, key, time.Second, firstSender))
			next := c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "client", secondIndex))
			c.advanceTime(2 * time.Second)
			c.isCutOff[2] = false
			c.advanceTime(time.Second)
			c.requireOutcome(first, "committed")
			c.requireOutcome(next, "committed")
		})
	}
}

func TestUnreachableHomeOfAPublisherDelaysNoOtherFilter(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("key", 1)
	c.commitUnnoticed(newSenderBody(keyspace.Topic, key, "program"))
	c.sendOrder(keyspace.Topic, key, "client")
	receiver := c.runBody(1, newFilteredReceiverBody(keyspace.Topic, key, "client", 0))
	c.advanceTime(10 * time.Second)
	testkit.RequireNoError(t, c.checkCommit(receiver))
}

func TestCompetingSelectsAcrossGroupsReceiveInOrder(t *testing.T) {
	const selectorCount, roundsPerRoundTrip = 40, 2
	c := newPlacementCluster(t, 2)
	key, cancellation := c.findKey("key", 1), c.findKey("cancellation", 0)
	for index := range selectorCount {
		c.runBody(0, func(tx *reprise.Tx) error {
			var message reprise.Message[orderPayload]
			tx.Select(orderChannel.Key(key).Into(&message), orderChannel.Key(cancellation))
			if message.Sender != fmt.Sprint(index) {
				return errBranchFailed
			}
			return nil
		})
	}
	for index := range selectorCount {
		c.sendOrder(keyspace.Channel, key, fmt.Sprint(index))
	}
	for range (selectorCount + 2) * roundsPerRoundTrip {
		c.runRound()
	}
	c.requireCommitCount(selectorCount)
}

func TestBranchOfAnUnreachableGroupDelaysNoOtherReceiver(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(0, func(tx *reprise.Tx) error {
		tx.Go(func() error { tx.Sleep(time.Millisecond); return nil })
		return newReceiverBody(keyspace.Channel, key, time.Hour, "first")(tx)
	})
	c.advanceTime(time.Second)
	c.isCutOff[0] = true
	c.sendOrder(keyspace.Channel, key, "first")
	c.sendOrder(keyspace.Channel, key, "second")
	receiver := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Second, "second"))
	c.requireOutcome(receiver, "committed")
}

// A pause of its deployment can delay the step indefinitely.
func TestDelayedStepOfABranchDelaysNoOtherReceiver(t *testing.T) {
	c := newPlacementCluster(t, 1)
	c.runBody(0, func(tx *reprise.Tx) error {
		tx.Go(func() error { return newReceiverBody(keyspace.Channel, "key", time.Hour, "first")(tx) })
		orderChannel.Key("end").Receive(tx)
		return nil
	})
	c.sendOrder(keyspace.Channel, "end", "sender")
	c.sendOrder(keyspace.Channel, "key", "first")
	c.sendOrder(keyspace.Channel, "key", "second")
	c.applyNext(0)
	c.next[0].Steps = nil
	receiver := c.runBody(0, newReceiverBody(keyspace.Channel, "key", time.Second, "second"))
	c.requireOutcome(receiver, "committed")
}

// Only the sender's home group knows whether the commit has been reported.
func TestUnreachableHomeOfASenderDelaysMatchingReceivers(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		c := newPlacementCluster(t, 3)
		key := c.findKey("key", 1)
		c.commitUnnoticed(newSenderBody(kind, key, "program"))
		c.sendOrder(kind, key, "program")
		receiver := c.runBody(1, newReceiverBody(kind, key, time.Second, "program"))
		c.advanceTime(10 * time.Second)
		c.requireOutcome(receiver, "")
		c.endOutageAfter(0)
		c.requireOutcome(receiver, "committed")
	}
}
