package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// The tests of this file require the same answer wherever a key lives, and whatever the delay between the groups.

var (
	orderFunds      = reprise.NewCounter("order-funds")
	errBranchFailed = errors.New("the branch has failed")
)

// placementCluster runs functions as transactions.
type placementCluster struct {
	*cluster
	bodies map[string]func(*reprise.Tx) error
}

func newPlacementCluster(t *testing.T, groupCount int) placementCluster {
	c := placementCluster{newOrderingCluster(t, groupCount), map[string]func(*reprise.Tx) error{}}
	c.runtime = execution.NewRuntime(reprise.NewProgram("body", func(tx *reprise.Tx, _ int) (int, error) {
		return 0, c.bodies[tx.ID()](tx)
	}))
	return c
}

// runForEachGroup runs test on three groups, once with group 0 and once with group 1.
func runForEachGroup(t *testing.T, test func(c placementCluster, group int)) {
	for group := range 2 {
		t.Run(fmt.Sprint("group ", group), func(t *testing.T) {
			c := newPlacementCluster(t, 3)
			test(c, group)
			clear(c.isCutOff)
			c.requireNoLeak()
		})
	}
}

func (c placementCluster) queueBody(home int, body func(*reprise.Tx) error) (id string) {
	id = c.findKey(fmt.Sprint("id", len(c.bodies)), home)
	c.bodies[id] = body
	c.startTransaction(id, "body", 0, 0)
	return id
}

func (c placementCluster) runBody(home int, body func(*reprise.Tx) error) (id string) {
	id = c.queueBody(home, body)
	c.runUntilIdle()
	return id
}

func getOrderReceiver(kind keyspace.Kind, key string) reprise.Receiver[orderPayload] {
	if kind == keyspace.Topic {
		return orderTopic.Key(key).Receiver
	}
	return orderChannel.Key(key).Receiver
}

// newReceiverBody commits if the senders are the expected ones, with "timeout" for a timeout.
func newReceiverBody(kind keyspace.Kind, key string, timeout time.Duration, expected ...string) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		for index, sender := range expected {
			message := reprise.Message[orderPayload]{Sender: "timeout"}
			tx.Select(getOrderReceiver(kind, key).Into(&message), reprise.After(timeout))
			if message.Sender != sender {
				return reprise.Errorf(fmt.Sprint(message.Sender, "_at_", index), "the sender is unexpected")
			}
		}
		return nil
	}
}

func newSenderBody(kind keyspace.Kind, key, sender string) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		if kind == keyspace.Topic {
			orderTopic.Key(key).Publish(tx, orderPayload{}, reprise.WithSender(sender))
		} else {
			orderChannel.Key(key).Send(tx, orderPayload{}, reprise.WithSender(sender))
		}
		return nil
	}
}

// lockKey takes a shared lock if key has the prefix "shared:".
func lockKey(tx *reprise.Tx, key string, timeout time.Duration) (err error) {
	if key, isShared := strings.CutPrefix(key, "shared:"); isShared {
		_, _, err = orderLocks.WithLockTimeout(timeout).Get(tx, key)
	} else {
		_, _, err = orderLocks.WithLockTimeout(timeout).GetForUpdate(tx, key)
	}
	return err
}

// newLockerBody locks the keys in turn, and sleeps for holdTime after each.
func newLockerBody(timeout, holdTime time.Duration, keys ...string) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		_, err := lockOrders(tx, waitInput{Keys: keys, Timeout: timeout, Sleep: holdTime})
		return err
	}
}

func TestLosingCaseNeitherHidesNorReordersMessages(t *testing.T) {
	for _, senders := range [][]string{{"first"}, {"first", "second"}} {
		runForEachGroup(t, func(c placementCluster, home int) {
			winning, losing := c.findKey("winning", 2), c.findKey("losing", 1)
			selector := c.runBody(2, func(tx *reprise.Tx) error {
				tx.Select(orderChannel.Key(winning), orderChannel.Key(losing))
				return nil
			})
			c.isCutOff[2] = true
			c.sendOrder(keyspace.Channel, winning, "winner")
			for _, sender := range senders {
				c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", losing), sender, second)
			}
			c.runUntilIdle()
			receiver := c.runBody(home, newReceiverBody(keyspace.Channel, losing, 0, "first"))
			c.advanceTime(5 * time.Second)
			c.isCutOff[2] = false
			c.advanceTime(time.Second)
			c.requireOutcome(selector, "committed")
			c.requireOutcome(receiver, "committed")
		})
	}
}

// commitUnnoticed commits body in group 2, and cuts that group off before the other groups learn of the commit.
func (c placementCluster) commitUnnoticed(body func(*reprise.Tx) error) {
	c.withholdDecisions = true
	id := c.runBody(2, body)
	c.withholdDecisions, c.isCutOff[2] = false, true
	c.certifyTransaction(id)
	c.requireOutcome(id, "committed")
}

func TestMessageOfAReportedCommitPrecedesLaterTimeoutsAndMessages(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for _, next := range []string{"timeout", "client"} {
			runForEachGroup(t, func(c placementCluster, home int) {
				key := c.findKey("key", 1)
				c.commitUnnoticed(newSenderBody(kind, key, "program"))
				if next == "client" {
					c.sendOrder(kind, key, next)
				}
				receiver := c.runBody(home, newReceiverBody(kind, key, 0, "program", next))
				unrelated := c.runBody(home, newReceiverBody(kind, c.findKey("other", 1), 0, "timeout"))
				c.advanceTime(5 * time.Second)
				c.requireOutcome(unrelated, "committed")
				c.isCutOff[2] = false
				c.advanceTime(time.Second)
				c.requireOutcome(receiver, "committed")
			})
		}
	}
}

func TestCancelledReservationDoesNotBlockTheNextOne(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, owner int) {
		key := c.findKey("key", owner)
		c.runBody(0, func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, 100) })
		c.requireOutcome(c.runBody(0, func(tx *reprise.Tx) error {
			reserveFunds := func() error {
				_, err := orderFunds.Reserve(tx, key, 100)
				return err
			}
			tx.Go(reserveFunds)
			tx.Go(func() error { return errBranchFailed })
			_ = tx.Wait()
			return reserveFunds()
		}), "committed")
	})
}

func TestPrivateCaseDoesNotReorderMessages(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, owner int) {
		key := c.findKey("key", owner)
		c.sendOrder(keyspace.Channel, key, "first")
		c.sendOrder(keyspace.Channel, key, "second")
		c.runUntilIdle()
		c.requireOutcome(c.runBody(0, func(tx *reprise.Tx) error {
			private := reprise.NewPrivateChannel[int](tx)
			tx.Go(func() error {
				private.Send(1)
				return nil
			})
			tx.Select(private, orderChannel.Key(key))
			return newReceiverBody(keyspace.Channel, key, time.Second, "first", "second")(tx)
		}), "committed")
	})
}

// This cluster enables no intents, so a holder in another group prepares before its verdict. The owner does not wait for one that
// will commit under an intent instead; see the documentation of reprise.Counter.
func TestReservationWaitsForAnUndecidedLocalOrPreparedHolder(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, holderHome int) {
		key := c.findKey("key", 0)
		c.runBody(0, func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, 100) })
		reserveFunds := func(tx *reprise.Tx) error {
			_, err := orderFunds.Reserve(tx, key, 100)
			return err
		}
		c.withholdDecisions = true
		holder := c.runBody(holderHome, reserveFunds)
		c.withholdDecisions = false
		next := c.runBody(0, reserveFunds)
		c.certifyTransaction(holder)
		c.requireOutcome(next, "committed")
	})
}

func TestBranchesShareALockDespiteAWaiterBetweenThem(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, owner int) {
		key := c.findKey("key", owner)
		c.runBody(0, newLockerBody(time.Minute, 2*time.Second, key))
		c.runBody(0, func(tx *reprise.Tx) error {
			tx.Go(func() error { return lockKey(tx, key, time.Minute) })
			tx.Sleep(time.Second)
			return errors.Join(lockKey(tx, key, time.Minute), tx.Wait())
		})
		c.runBody(0, newLockerBody(time.Minute, 0, key))
		c.advanceTime(4 * time.Second)
		c.requireCommitCount(3)
	})
}

func TestDeadlockThroughAQueueFailsAHolder(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, owner int) {
		a, b := c.findKey("a", owner), c.findKey("b", 0)
		victim := c.runBody(0, newLockerBody(50*time.Second, time.Second, "shared:"+a, b))
		writer := c.runBody(owner, newLockerBody(30*time.Second, 0, a))
		last := c.runBody(0, newLockerBody(time.Minute, time.Second, b, "shared:"+a))
		c.advanceTime(10 * time.Second)
		c.requireOutcome(victim, "lock_timeout")
		c.requireOutcome(writer, "committed")
		c.requireOutcome(last, "committed")
	})
}

func TestDeadlockOfBranchesAbortsOneTransaction(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, otherHome int) {
		newBody := func(held, requested string, timeouts ...time.Duration) func(*reprise.Tx) error {
			return func(tx *reprise.Tx) error {
				_ = newLockerBody(time.Minute, 100*time.Millisecond, held+"0", held+"1")(tx)
				for index, timeout := range timeouts {
					tx.Go(func() error { return lockKey(tx, fmt.Sprint(requested, index), timeout) })
				}
				return tx.Wait()
			}
		}
		for range 30 {
			a := c.queueBody(0, newBody("a", "b", 10*time.Second, 40*time.Second))
			b := c.queueBody(otherHome, newBody("b", "a", 20*time.Second, 30*time.Second))
			c.advanceTime(2 * time.Second)
			c.requireOutcome(a, "lock_timeout")
			c.requireOutcome(b, "committed")
		}
	})
}

// The wait of the second transaction ends before the delayed request of the first arrives.
func TestWaitsAtDifferentTimesAreNoDeadlock(t *testing.T) {
	c := newPlacementCluster(t, 2)
	a, b, d := c.findKey("a", 0), c.findKey("b", 0), c.findKey("d", 0)
	c.runBody(1, newLockerBody(time.Minute, 3*time.Second, d, a))
	c.runBody(0, func(tx *reprise.Tx) error {
		err := lockKey(tx, b, time.Minute)
		tx.Go(func() error { return lockKey(tx, d, time.Hour) })
		tx.Go(func() error {
			tx.Sleep(2 * time.Second)
			return errBranchFailed
		})
		_ = tx.Wait()
		tx.Sleep(5 * time.Second)
		return err
	})
	c.runBody(0, newLockerBody(time.Minute, 0, a, b))
	c.isCutOff[1] = true
	c.advanceTime(4 * time.Second)
	c.isCutOff[1] = false
	c.advanceTime(20 * time.Second)
	c.requireCommitCount(3)
}

func TestExpiredLockWaitBlocksNoOtherWaiter(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		c.runBody(1, newLockerBody(time.Minute, time.Hour, "shared:"+key))
		c.runBody(2, newLockerBody(3*time.Second, 0, key))
		reader := c.runBody(home, newLockerBody(10*time.Second, 0, "shared:"+key))
		c.isCutOff[2] = true
		c.advanceTime(4 * time.Second)
		c.requireOutcome(reader, "committed")
	})
}

func TestUnreachableWaiterGetsALockOnlyIfReleasedBeforeItsTimeout(t *testing.T) {
	for holdTime, expected := range map[time.Duration]string{time.Second: "committed", 6 * time.Second: "lock_timeout"} {
		runForEachGroup(t, func(c placementCluster, home int) {
			key := c.findKey("key", 1)
			c.runBody(1, newLockerBody(time.Minute, holdTime, key))
			waiter := c.runBody(home, newLockerBody(4*time.Second, 0, key))
			c.isCutOff[0] = true
			c.advanceTime(20 * time.Second)
			c.advanceTime(5 * time.Hour)
			c.isCutOff[0] = false
			c.advanceTime(time.Second)
			c.requireOutcome(waiter, expected)
		})
	}
}

func TestPublicationReachesExactlyTheWaitsWithinItsTTL(t *testing.T) {
	for _, isSubscribed := range []bool{false, true} {
		runForEachGroup(t, func(c placementCluster, home int) {
			key := c.findKey("key", 1)
			if isSubscribed {
				c.runBody(home, newReceiverBody(keyspace.Topic, key, time.Minute, "sender"))
			}
			early := c.runBody(home, newReceiverBody(keyspace.Topic, key, 12*time.Second, "sender"))
			c.isCutOff[0] = true
			c.sendMessage(keyspace.NewAddress(keyspace.Topic, "orders", key), "sender", second)
			c.advanceTime(8 * time.Second)
			late := c.runBody(home, newReceiverBody(keyspace.Topic, key, 2*time.Second, "timeout"))
			c.isCutOff[0] = false
			c.advanceTime(10 * time.Second)
			c.requireOutcome(early, "committed")
			c.requireOutcome(late, "committed")
		})
	}
}

func TestFastClockOfAnOwnerHidesNoEarlierMessageOrRelease(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic, keyspace.Map} {
		c := newPlacementCluster(t, 2)
		key := c.findKey("key", 1)
		c.states[1].shared.Root.Time = c.time + second
		body := newReceiverBody(kind, key, 0, "sender")
		if kind == keyspace.Map {
			body = func(tx *reprise.Tx) error { return lockKey(tx, key, time.Millisecond) }
			c.runBody(1, body)
		} else {
			c.runBody(1, newSenderBody(kind, key, "sender"))
		}
		id := c.runBody(0, body)
		c.advanceTime(time.Second)
		c.requireOutcome(id, "committed")
	}
}

func TestCopyOfAPublicationExpiresWhileLogTimeLags(t *testing.T) {
	const lag = 20 * second
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(0, newReceiverBody(keyspace.Topic, key, time.Minute, "sender"))
	c.states[1].shared.Root.Time += lag
	c.sendMessage(keyspace.NewAddress(keyspace.Topic, "orders", key), "sender", second)
	for range 5 {
		c.time += second
		c.states[1].shared.Root.Time += second
		c.next[0].ElapsedTime, c.next[0].LatestTime = second, c.time+lag
		c.runRound()
	}
	late := c.runBody(0, newReceiverBody(keyspace.Topic, key, time.Minute, "timeout"))
	c.advanceTime(2 * time.Minute)
	c.requireOutcome(late, "committed")
}

func TestDelayedWaitReceivesAMessageOnlyIfItArrivesWithinTheTTL(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for delay, expected := range map[time.Duration]string{980 * time.Millisecond: "sender", time.Second: "timeout"} {
			c := newPlacementCluster(t, 2)
			key := c.findKey("key", 1)
			c.isCutOff[0] = true
			id := c.runBody(0, newReceiverBody(kind, key, 10*time.Second, expected))
			c.sendMessage(keyspace.NewAddress(kind, "orders", key), "sender", second)
			c.endOutageAfter(delay)
			c.advanceTime(10 * time.Second)
			c.requireOutcome(id, "committed")
			c.requireNoLeak()
		}
	}
}

func TestFastClockAndDelayHideNoEarlierMessage(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.states[1].shared.Root.Time = c.time + second
	c.runBody(1, newSenderBody(keyspace.Channel, key, "sender"))
	c.isCutOff[0] = true
	id := c.runBody(0, newReceiverBody(keyspace.Channel, key, 0, "sender"))
	c.advanceTime(time.Second)
	c.isCutOff[0] = false
	c.advanceTime(time.Second)
	c.requireOutcome(id, "committed")
}

func TestTTLOfAProgramMessageCountsFromItsCommit(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for startDelay, expected := range map[time.Duration]string{time.Second: "program", 5 * time.Second: "timeout"} {
			runForEachGroup(t, func(c placementCluster, home int) {
				key := c.findKey("key", 1)
				c.commitUnnoticed(func(tx *reprise.Tx) error {
					sendMessage := orderChannel.Key(key).Send
					if kind == keyspace.Topic {
						sendMessage = orderTopic.Key(key).Publish
					}
					sendMessage(tx, orderPayload{}, reprise.WithSender("program"), reprise.WithTTL(2*time.Second))
					return nil
				})
				c.advanceTime(startDelay)
				receiver := c.runBody(home, newReceiverBody(kind, key, time.Second, expected))
				c.advanceTime(10 * time.Second)
				c.isCutOff[2] = false
				c.advanceTime(time.Second)
				c.requireOutcome(receiver, "committed")
			})
		}
	}
}

func TestExpiredMessageReachesNoLaterWait(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		c.isCutOff[2] = true
		c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", second)
		c.advanceTime(2 * time.Second)
		late := c.runBody(home, newReceiverBody(keyspace.Channel, key, time.Second, "timeout"))
		c.advanceTime(2 * time.Second)
		c.requireOutcome(late, "committed")
	})
}

func (c placementCluster) checkCommit(id string) error {
	if outcome := c.outcomes[id]; outcome != "committed" {
		return fmt.Errorf("transaction %s has the outcome %q, expected a commit", id, outcome)
	}
	return nil
}
