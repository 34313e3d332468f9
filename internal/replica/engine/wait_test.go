package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/participant"
)

// newSelectBody commits if the Select returns expectedIndex.
func newSelectBody(expectedIndex int, cases ...reprise.Case) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		if index := tx.Select(cases...); index != expectedIndex {
			return reprise.Errorf(fmt.Sprint("case_", index), "the case is unexpected")
		}
		return nil
	}
}

func TestUntilIsAFixedCutoffForADelayedWait(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for sendDelay, expectedIndex := range map[time.Duration]int{980 * time.Millisecond: 0, time.Second: 1} {
			runForEachGroup(t, func(c placementCluster, home int) {
				key := c.findKey("key", 1)
				c.isCutOff[0] = true
				id := c.runBody(home, newSelectBody(expectedIndex, getOrderReceiver(kind, key), reprise.Until(time.UnixMicro(c.time+second))))
				c.advanceTime(sendDelay)
				c.sendOrder(kind, key, "sender")
				c.endOutageAfter(time.Minute)
				c.requireOutcome(id, "committed")
			})
		}
	}
}

func TestUntilGetsATimelyMessageThatWasReturnedBeforeItsWait(t *testing.T) {
	for cutoff, expectedIndex := range map[int64]int{second: 0, -second: 1} {
		runForEachGroup(t, func(c placementCluster, home int) {
			key, until := c.findKey("key", 1), reprise.Until(time.UnixMicro(c.time+cutoff))
			receiver := getOrderReceiver(keyspace.Channel, key)
			c.sendOrder(keyspace.Channel, key, "sender")
			holder := c.runBody(home, func(tx *reprise.Tx) error {
				tx.Select(receiver)
				tx.Sleep(time.Minute)
				return reprise.Errorf("returned", "the holder returns its message")
			})
			c.advanceTime(time.Minute)
			c.requireOutcome(holder, "returned")
			id := c.runBody(home, newSelectBody(expectedIndex, receiver, until))
			c.advanceTime(time.Second)
			c.requireOutcome(id, "committed")
		})
	}
}

func TestEarliestOfAfterAndUntilWins(t *testing.T) {
	c := newPlacementCluster(t, 1)
	now := time.UnixMicro(c.time)
	minute, hour := reprise.Until(now.Add(time.Minute)), reprise.Until(now.Add(time.Hour))
	c.requireOutcome(c.runBody(0, newSelectBody(1, reprise.After(0), reprise.Until(time.Time{}))), "committed")
	c.runBody(0, newSelectBody(2, hour, reprise.After(time.Hour), minute))
	c.runBody(0, newSelectBody(1, hour, reprise.After(time.Minute)))
	c.advanceTime(59 * time.Second)
	c.requireCommitCount(1)
	c.advanceTime(time.Second)
	c.requireCommitCount(3)
	c.requireOutcome(c.runBody(0, newSelectBody(0, reprise.Until(now.AddDate(9000, 0, 0)))), abortcode.LimitExceeded)
}

// The second branch extends the default deadline after the first has sent its request.
func TestWaitInAnotherGroupOutlastsItsOriginalDeadline(t *testing.T) {
	for _, isUpdateDelayed := range []bool{false, true} {
		c := newPlacementCluster(t, 2)
		key := c.findKey("key", 1)
		id := c.runBody(0, func(tx *reprise.Tx) error {
			tx.Go(func() error { return newSelectBody(0, orderChannel.Key(key))(tx) })
			tx.Sleep(time.Second)
			tx.Sleep(10 * dayDuration)
			return tx.Wait()
		})
		c.isCutOff[0] = isUpdateDelayed
		c.advanceTime(time.Minute)
		later := c.runBody(1, newReceiverBody(keyspace.Channel, key, 30*dayDuration, "second"))
		c.endOutageAfter(8 * dayDuration)
		c.sendOrder(keyspace.Channel, key, "first")
		c.sendOrder(keyspace.Channel, key, "second")
		c.advanceTime(3 * dayDuration)
		c.requireOutcome(id, "committed")
		c.requireOutcome(later, map[bool]string{false: "committed", true: "first_at_0"}[isUpdateDelayed])
		c.requireNoLeak()
	}
}

func TestTimersOfOneTransactionKeepTheirOrderBehindABacklog(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, owner int) {
		c.checksInvariants = false
		for index := range 500 {
			c.queueBody(0, newSelectBody(0, reprise.After(time.Second)))
			c.queueBody(0, newSelectBody(0, reprise.After(time.Second), orderChannel.Key(c.findKey(index, 0))))
		}
		c.runBody(0, func(tx *reprise.Tx) error {
			slept := reprise.NewPrivateChannel[int](tx)
			tx.Go(func() error {
				tx.Sleep(2 * time.Second)
				slept.Send(0)
				return nil
			})
			return newSelectBody(0, slept, orderChannel.Key(c.findKey("key", owner)), reprise.After(3*time.Second))(tx)
		})
		c.time += 10 * second
		c.runUntilIdle()
		c.requireCommitCount(1001)
	})
}

func (c placementCluster) runBodyWithDeadline(home int, deadline time.Duration, body func(*reprise.Tx) error) (id string) {
	id = c.queueBody(home, body)
	starts := c.next[home].Starts
	starts[len(starts)-1].Duration = deadline.Microseconds()
	c.runUntilIdle()
	return id
}

// runAbortingHolder sends a message to key. A transaction of group 0 receives it, and aborts after holdTime.
func (c placementCluster) runAbortingHolder(key string, holdTime time.Duration) {
	c.sendOrder(keyspace.Channel, key, "client")
	c.runBody(0, func(tx *reprise.Tx) error {
		tx.Select(orderChannel.Key(key))
		tx.Sleep(holdTime)
		return errBranchFailed
	})
}

func TestExpiredWaitGetsNoReturnedMessage(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 0)
	c.runAbortingHolder(key, 8*time.Second)
	expired := c.runBody(1, newReceiverBody(keyspace.Channel, key, 2*time.Second, "timeout"))
	c.isCutOff[1] = true
	c.advanceTime(10 * time.Second)
	receiver := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Second, "client"))
	c.advanceTime(3 * time.Second)
	c.requireOutcome(receiver, "committed")
	c.endOutageAfter(0)
	c.requireOutcome(expired, "committed")
}

func TestOverdueWaiterOfAFailedGroupGetsNoMessageOrLock(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 0)
	c.runBody(0, newLockerBody(time.Minute, 8*time.Second, key))
	c.runBodyWithDeadline(1, 2*time.Second, newLockerBody(time.Minute, 0, key))
	c.runBodyWithDeadline(1, 2*time.Second, newReceiverBody(keyspace.Channel, key, time.Minute, "client"))
	c.isCutOff[1] = true
	c.advanceTime(10 * time.Second)
	c.sendOrder(keyspace.Channel, key, "client")
	receiver := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Second, "client"))
	locker := c.runBody(0, newLockerBody(time.Second, 0, key))
	c.advanceTime(3 * time.Second)
	c.requireOutcome(receiver, "committed")
	c.requireOutcome(locker, "committed")
}

func TestFastClockOfAnOwnerShortensNoDeadline(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.states[1].shared.Root.Time = c.time + 30*second
	id := c.runBodyWithDeadline(0, 20*time.Second, func(tx *reprise.Tx) error {
		tx.Select(orderChannel.Key(key))
		return nil
	})
	c.advanceTime(time.Second)
	c.sendOrder(keyspace.Channel, key, "client")
	c.advanceTime(20 * time.Second)
	c.requireOutcome(id, "committed")
}

func TestReservationDoesNotWaitForAnUnreachableParticipantOfItsHolder(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 0)
		c.runBody(0, func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, 100) })
		reserve := func(tx *reprise.Tx) error {
			_, err := orderFunds.Reserve(tx, key, 100)
			return err
		}
		c.isCutOff[2] = true
		holder := c.runBody(home, func(tx *reprise.Tx) error {
			if err := reserve(tx); err != nil {
				return err
			}
			return orderFunds.Add(tx, c.findKey("other", 2), 1)
		})
		// The first reservation shows that the holder stays undecided. The second waits for a barrier at most.
		for _, maxDelay := range []time.Duration{2 * time.Second, 2 * participant.PrepareBarrierInterval} {
			id := c.runBody(0, reserve)
			c.advanceTime(maxDelay)
			c.requireOutcome(id, "insufficient_funds")
		}
		c.endOutageAfter(0)
		c.requireOutcome(holder, "committed")
		c.requireOutcome(c.runBody(0, reserve), "committed")
	})
}

func TestReservationWaitsForTheUnreachableHomeOfAReportedCredit(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("key", 0)
	c.commitUnnoticed(func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, 100) })
	id := c.runBody(0, func(tx *reprise.Tx) error {
		_, err := orderFunds.Reserve(tx, key, 100)
		return err
	})
	c.endOutageAfter(10 * time.Second)
	c.requireOutcome(id, "committed")
}

func TestLockOfAReportedCommitCausesNoTimeout(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		lock := func(tx *reprise.Tx) error { return lockKey(tx, key, time.Second) }
		c.commitUnnoticed(lock)
		id := c.runBody(home, lock)
		c.advanceTime(time.Minute)
		c.requireOutcome(id, "")
		c.states[1] = reloadState(t, c.states[1])
		c.endOutageAfter(0)
		c.requireOutcome(id, "committed")
	})
}

func TestLockTimeoutDoesNotWaitForTheDecisionOfAPreparedHolder(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		lock := func(tx *reprise.Tx) error { return lockKey(tx, key, time.Second) }
		c.withholdDecisions = true
		holder := c.runBody(2, lock)
		c.withholdDecisions = false
		id := c.runBody(home, lock)
		c.advanceTime(time.Second)
		c.requireOutcome(id, "lock_timeout")
		c.certifyTransaction(holder)
	})
}

func TestFurtherUndecidedCreditsDelayNoReservation(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("fees", 1)
		for _, maxDelay := range []time.Duration{2 * time.Second, 500 * time.Millisecond} {
			c.startUndecidedCredit(home, key, 10)
			id := c.runBody(1, newReservationBody(key, 10, reprise.ErrInsufficientFunds))
			c.advanceTime(maxDelay)
			c.requireOutcome(id, "committed")
		}
		// Reservations wait again once those credits are decided.
		c.endOutageAfter(0)
		c.startUndecidedCredit(home, key, 10)
		id := c.runBody(1, newReservationBody(key, 30, nil))
		c.endOutageAfter(500 * time.Millisecond)
		c.requireOutcome(id, "committed")
	})
}

func TestNowIsNeverBeforeATimeoutThatAnOwnerHasDecided(t *testing.T) {
	const timeout = time.Second
	waits := map[string]func(tx *reprise.Tx, key string, startTime time.Time){
		"lock": func(tx *reprise.Tx, key string, _ time.Time) { _ = lockKey(tx, key, timeout) },
	}
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		waits[fmt.Sprintf("After, kind %c", kind)] = func(tx *reprise.Tx, key string, _ time.Time) {
			tx.Select(getOrderReceiver(kind, key), reprise.After(timeout))
		}
		waits[fmt.Sprintf("Until, kind %c", kind)] = func(tx *reprise.Tx, key string, startTime time.Time) {
			tx.Select(getOrderReceiver(kind, key), reprise.Until(startTime.Add(timeout)))
		}
	}
	for name, wait := range waits {
		t.Run(name, func(t *testing.T) {
			c := newPlacementCluster(t, 2)
			key := c.findKey("key", 1)
			c.runBody(1, func(tx *reprise.Tx) error {
				defer tx.Sleep(3 * timeout)
				return lockKey(tx, key, timeout)
			})
			id := c.runBody(0, func(tx *reprise.Tx) error {
				startTime := tx.Now()
				wait(tx, key, startTime)
				if tx.Now().Sub(startTime) < timeout {
					return reprise.Errorf("early", "tx.Now precedes the timeout")
				}
				return nil
			})
			c.states[1].shared.Root.Time = c.time + 2*timeout.Microseconds()
			c.advanceTime(timeout / 2)
			c.states[0] = reloadState(t, c.states[0])
			c.advanceTime(timeout / 2)
			c.requireOutcome(id, "committed")
		})
	}
}
