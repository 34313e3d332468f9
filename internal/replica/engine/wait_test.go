package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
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
