package engine

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The grant of thirdKey changes the victim rank of the first transaction between the visits of two probes.
func TestGrantDuringProbesAbortsOneTransaction(t *testing.T) {
	c := newPlacementCluster(t, 2)
	firstKey, secondKey := c.findKey("first", 1), c.findKey("second", 1)
	thirdKey := c.findKey("third", 0)
	c.runBody(1, func(tx *reprise.Tx) error {
		err := lockKey(tx, thirdKey, time.Minute)
		tx.Select(orderChannel.Key(thirdKey))
		return err
	})
	firstID := c.runBody(0, func(tx *reprise.Tx) error {
		if err := newLockerBody(time.Minute, time.Second, firstKey)(tx); err != nil {
			return err
		}
		tx.Go(func() error { return lockKey(tx, thirdKey, 20*time.Second) })
		tx.Go(func() error { return lockKey(tx, secondKey, 40*time.Second) })
		return tx.Wait()
	})
	secondID := c.runBody(1, newLockerBody(30*time.Second, time.Second, secondKey, firstKey))
	c.advanceTime(time.Second)
	for round := range 10 {
		if round == 5 {
			c.time += home.FirstProbeInterval.Microseconds()
		}
		if round == 1 {
			c.sendOrder(keyspace.Channel, thirdKey, "client")
		}
		c.runRound()
	}
	c.advanceTime(5 * time.Second)
	outcomes := []string{c.outcomes[firstID], c.outcomes[secondID]}
	if !slices.Contains(outcomes, "committed") || !slices.Contains(outcomes, "lock_timeout") {
		t.Fatalf("the outcomes are %q, expected one commit and one lock_timeout", outcomes)
	}
}

func TestKnownIssueDeadlockFailsEveryQueuedWriter(t *testing.T) {
	const writerCount = 20
	c := newPlacementCluster(t, 1)
	c.runBody(0, newLockerBody(time.Minute, time.Second, "shared:first", "shared:second"))
	c.runBody(0, newLockerBody(time.Minute, time.Second, "second", "shared:first"))
	for range writerCount {
		c.runBody(0, newLockerBody(time.Minute, 0, "first"))
	}
	for range 10 {
		c.advanceTime(time.Second)
	}
	victimCount := 0
	for _, outcome := range c.outcomes {
		if outcome == "lock_timeout" {
			victimCount++
		}
	}
	var err error
	if victimCount > 1 {
		err = fmt.Errorf("victimCount is %d with writerCount %d, expected 1", victimCount, writerCount)
	}
	testkit.ExpectFailure(t, err)
}

// requireOneVictim expects that, within duration, victim and no other transaction gets lock_timeout.
func (c placementCluster) requireOneVictim(victim string, duration time.Duration) {
	c.Helper()
	for range duration / home.FirstProbeInterval {
		c.advanceTime(home.FirstProbeInterval)
		for _, state := range c.states {
			testkit.RequireNoError(c, state.CheckInvariants())
		}
	}
	c.requireOutcome(victim, "lock_timeout")
	if count := c.countOutcomes("lock_timeout"); count != 1 {
		c.Fatalf("%d transactions got lock_timeout, expected 1", count)
	}
	c.requireNoLeak()
}

// queueSharedCycle starts a cycle whose transactions hold the keys 0 to length-1 shared.
func (c placementCluster) queueSharedCycle(length, homeCount int) (victim string) {
	for index := range length {
		victim = c.queueLockPair(index%homeCount, fmt.Sprint("shared:", index), fmt.Sprint((index+1)%length),
			time.Minute-time.Duration(index)*time.Second)
	}
	return victim
}

func TestSuspendedReadersHideNoDeadlock(t *testing.T) {
	for _, groupCount := range []int{1, 3} {
		for _, cycleLength := range []int{6, 12} {
			c := newLargeDeadlockCluster(t, groupCount)
			for index := range 20 * cycleLength {
				c.queueBody(index%groupCount, newLockerBody(time.Minute, time.Hour, fmt.Sprint("shared:", index/20)))
			}
			c.requireOneVictim(c.queueSharedCycle(cycleLength, groupCount), 3*time.Second)
		}
	}
}

// The readers wait for a chain of two locks, which either lasts or ends before the cycle is complete.
func TestWaitingReadersHideNoDeadlock(t *testing.T) {
	const cycleLength, readerCount = 6, 8
	for _, groupCount := range []int{1, 3} {
		for _, holdTime := range []time.Duration{time.Hour, 900 * time.Millisecond} {
			c := newLargeDeadlockCluster(t, groupCount)
			c.runBody(0, newLockerBody(time.Minute, holdTime, "last"))
			c.runBody(0, newLockerBody(time.Minute, 0, "first", "last"))
			for index := range readerCount * cycleLength {
				c.queueBody(index%groupCount, func(tx *reprise.Tx) error {
					err := newLockerBody(time.Minute, 0, fmt.Sprint("shared:", index/readerCount), "shared:first")(tx)
					if err == nil {
						tx.Sleep(time.Hour)
					}
					return err
				})
			}
			c.requireOneVictim(c.queueSharedCycle(cycleLength, groupCount), 6*time.Second)
		}
	}
}

func TestWaitingBranchesHideNoDeadlock(t *testing.T) {
	const cycleLength, branchCount = 6, 12
	for _, groupCount := range []int{1, 3} {
		c := newLargeDeadlockCluster(t, groupCount)
		c.runBody(0, newLockerBody(time.Minute, time.Hour, "busy"))
		var victim string
		for index := range cycleLength {
			victim = c.queueBody(index%groupCount, func(tx *reprise.Tx) error {
				for range branchCount {
					tx.Go(func() error { return lockKey(tx, "shared:busy", time.Minute) })
				}
				if err := lockKey(tx, fmt.Sprint(index), time.Minute); err != nil {
					return err
				}
				tx.Sleep(time.Second)
				return lockKey(tx, fmt.Sprint((index+1)%cycleLength), time.Duration(50-index)*time.Second)
			})
		}
		c.requireOneVictim(victim, 8*time.Second)
	}
}

func TestLockThatIsGrantedDuringAWaitGetsTheDepth(t *testing.T) {
	c := newLargeDeadlockCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(0, newLockerBody(time.Minute, time.Hour, "busy"))
	c.runBody(0, func(tx *reprise.Tx) error {
		tx.Go(func() error {
			tx.Sleep(time.Second)
			return lockKey(tx, "shared:"+key, time.Minute)
		})
		return newLockerBody(time.Minute, 0, c.findKey("first", 1), "busy")(tx)
	})
	c.advanceTime(2 * time.Second)
	if count := countRows(c.states[1], "lock.waitingHolders"); count != 2 {
		t.Fatalf("%d locks have a depth, expected 2", count)
	}
	c.requireNoLeak()
}

func TestReportsOfDepthsArePaidFromTheWorkBudget(t *testing.T) {
	const transactionCount, lockCount, workBudget = 20, 10, 15
	c := newLargeDeadlockCluster(t, 2)
	c.runBody(0, newLockerBody(time.Minute, 10*time.Second, "busy"))
	for range transactionCount {
		c.runBody(0, func(tx *reprise.Tx) (err error) {
			for index := range lockCount {
				err = errors.Join(err, lockKey(tx, "shared:"+c.findKey(index, 1), time.Minute))
			}
			err = errors.Join(err, lockKey(tx, "shared:busy", time.Minute))
			tx.Sleep(time.Hour)
			return err
		})
	}
	c.setWorkLimit(workBudget)
	c.applyEntry = func(state *State, encoded []byte) *Result {
		previousCount := countRows(state, "lock.waitingHolders")
		result := applyEncoded(state, encoded)
		if change := countRows(state, "lock.waitingHolders") - previousCount; max(change, -change) > 2*(workBudget+lockCount) {
			t.Fatalf("one entry has changed %d items, with a work budget of %d", change, workBudget)
		}
		return result
	}
	for _, expectedCount := range []int{transactionCount * lockCount, 0} {
		c.advanceTime(6 * time.Second)
		if count := countRows(c.states[1], "lock.waitingHolders"); count != expectedCount {
			t.Fatalf("%d locks have a depth, expected %d", count, expectedCount)
		}
	}
	c.requireNoLeak()
}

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
			c.setWorkLimit(50)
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
	c.setWorkLimit(workBudget)
	c.time += home.FirstProbeInterval.Microseconds()
	entryCount := 0
	for ; (c.states[0].HasDueTimer(c.time) || c.states[0].HasBacklog()) && len(c.outcomes) == 0; entryCount++ {
		c.runRound()
		if c.states[0].tasks.HasTasks(tasks.Control) {
			t.Fatal("a control task is queued, expected deferred probes to delay no timeout or barrier")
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
