package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// runWithLatency runs rounds of 1 ms for duration, and returns the size of their log entries.
func (c *cluster) runWithLatency(duration time.Duration) (logBytes int) {
	for range duration.Milliseconds() {
		c.time += time.Millisecond.Microseconds()
		c.runRound()
		for _, log := range c.logs {
			logBytes += len(log[len(log)-1])
		}
	}
	return logBytes
}

func (c *cluster) countOutcomes(expected string) (count int) {
	for _, outcome := range c.outcomes {
		if outcome == expected {
			count++
		}
	}
	return count
}

// queueLockPair starts a transaction that locks heldKey, sleeps for 1 s, and then requests requestedKey.
func (c placementCluster) queueLockPair(index int, heldKey, requestedKey string, timeout time.Duration) (id string) {
	return c.queueBody(index%len(c.states), func(tx *reprise.Tx) error {
		if err := lockKey(tx, heldKey, time.Minute); err != nil {
			return err
		}
		tx.Sleep(time.Second)
		return lockKey(tx, requestedKey, timeout)
	})
}

func newLargeDeadlockCluster(t *testing.T, groupCount int) placementCluster {
	c := newPlacementCluster(t, groupCount)
	c.checksInvariants = false // They cost time in proportion to the state, in each of thousands of entries.
	return c
}

func TestDeadlockOfManyUpgradesHasLinearCost(t *testing.T) {
	const count, maxBytesPerTransaction = 1000, 2500
	for _, timeoutStep := range []time.Duration{0, -time.Millisecond} {
		c := newLargeDeadlockCluster(t, 3)
		for index := range count {
			c.queueLockPair(index, "shared:key", "key", time.Minute+time.Duration(index)*timeoutStep)
		}
		logBytes := c.runWithLatency(4 * time.Second)
		commitCount, timeoutCount := c.countOutcomes("committed"), c.countOutcomes("lock_timeout")
		if commitCount != 1 || timeoutCount != count-1 || logBytes/count > maxBytesPerTransaction {
			t.Fatalf("%d commits, %d timeouts and %d log bytes per transaction, expected 1, %d and at most %d",
				commitCount, timeoutCount, logBytes/count, count-1, maxBytesPerTransaction)
		}
		c.requireNoLeak()
	}
}

func TestDeadlockOfTwoUpgradesAmongManyReadersIsDetected(t *testing.T) {
	c := newLargeDeadlockCluster(t, 3)
	for index := range 500 {
		c.queueBody(index%3, newLockerBody(time.Minute, time.Hour, "shared:key"))
	}
	victim := c.queueLockPair(0, "shared:key", "key", time.Minute)
	c.queueLockPair(1, "shared:key", "key", 2*time.Minute)
	c.runWithLatency(2 * time.Second)
	c.requireOutcome(victim, "lock_timeout")
}

func TestLongCycleEndsOnlyItsEarliestTimeout(t *testing.T) {
	for _, groupCount := range []int{1, 3} {
		for _, count := range []int{8, 9, 10, 300} {
			c := newLargeDeadlockCluster(t, groupCount)
			c.setWorkBudget(50)
			var victim string
			for index := range count {
				victim = c.queueLockPair(index, fmt.Sprint(index), fmt.Sprint((index+1)%count),
					time.Hour-time.Duration(index)*time.Second)
			}
			c.runWithLatency(8 * time.Second)
			c.requireOutcome(victim, "lock_timeout")
			delete(c.outcomes, victim)
			c.requireCommitCount(count - 1)
			c.requireNoLeak()
		}
	}
}

func TestProbesOfALongChainHaveBoundedCost(t *testing.T) {
	const count, maxBytesPerSecond = 500, 5000
	c := newLargeDeadlockCluster(t, 3)
	c.queueBody(0, newLockerBody(time.Minute, time.Hour, fmt.Sprint(count)))
	for index := range count {
		c.queueLockPair(index, fmt.Sprint(index), fmt.Sprint(index+1), time.Minute)
	}
	c.runWithLatency(4 * time.Second)
	if logBytes := c.runWithLatency(time.Second); logBytes/count > maxBytesPerSecond || len(c.outcomes) > 0 {
		t.Fatalf("%d log bytes per waiter and second and %d outcomes, expected at most %d and none",
			logBytes/count, len(c.outcomes), maxBytesPerSecond)
	}
}

func TestLongCycleInOneGroupIsTraversedInSeveralEntries(t *testing.T) {
	const count, workBudget = 100, 10
	c := newPlacementCluster(t, 1)
	for index := range count {
		c.queueLockPair(index, fmt.Sprint(index), fmt.Sprint((index+1)%count), time.Minute)
	}
	c.advanceTime(time.Second)
	c.setWorkBudget(workBudget)
	c.time += firstProbeInterval.Microseconds()
	entryCount := 0
	for ; c.states[0].HasDueTimer(c.time) && len(c.outcomes) == 0; entryCount++ {
		c.runRound()
		if c.states[0].hasContinuations() {
			t.Fatal("hasContinuations is true, expected deferred probes to delay no timeout or barrier")
		}
	}
	if entryCount < 2*count/workBudget {
		t.Fatalf("two laps took %d entries, expected at least %d", entryCount, 2*count/workBudget)
	}
	c.runUntilIdle()
	if commitCount := c.countOutcomes("committed"); commitCount != count-1 {
		t.Fatalf("%d commits, expected %d", commitCount, count-1)
	}
}

func TestQueuedWaiterIsNoVictimWithoutACycle(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, owner int) {
		a, b := c.findKey("a", owner), c.findKey("b", 0)
		c.runBody(0, newLockerBody(time.Minute, 20*time.Second, "shared:"+a))
		c.runBody(owner, newLockerBody(30*time.Second, 0, a))
		c.runBody(0, newLockerBody(time.Minute, 0, b, "shared:"+a))
		c.advanceTime(25 * time.Second)
		c.requireCommitCount(3)
	})
}

// Even after a timely detection, the transactions commit one by one, and most of their timeouts pass meanwhile.
func TestKnownIssueLongCycleTimesOutBeforeItsDetection(t *testing.T) {
	const count = 1000
	c := newLargeDeadlockCluster(t, 3)
	for index := range count {
		c.queueLockPair(index, fmt.Sprint(index), fmt.Sprint((index+1)%count), time.Second)
	}
	c.runWithLatency(2*time.Second - time.Millisecond)
	victimCount := c.countOutcomes("lock_timeout")
	c.runWithLatency(time.Second)
	var err error
	if timeoutCount := c.countOutcomes("lock_timeout"); victimCount == 0 && timeoutCount > count/2 {
		err = fmt.Errorf("the cycle had no victim before the first timeout, and %d of %d transactions got lock_timeout", timeoutCount, count)
	}
	testkit.ExpectFailure(t, err)
}
