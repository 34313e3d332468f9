package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/deadlock"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// queueDeadlockVictims runs a round of detection on the connected groups, and one on each group that is cut off. It reports
// whether there is a victim.
func (c *cluster) queueDeadlockVictims() (hasVictims bool) {
	sides := [][]deadlock.Group{make([]deadlock.Group, len(c.states))}
	for group, state := range c.states {
		side := sides[0]
		if c.isCutOff[group] {
			side = make([]deadlock.Group, len(c.states))
			sides = append(sides, side)
		}
		side[group] = state
	}
	for _, side := range sides {
		for group, victims := range deadlock.FindVictims(side) {
			c.next[group].DeadlockVictims = append(c.next[group].DeadlockVictims, victims...)
			hasVictims = hasVictims || len(victims) > 0
		}
	}
	return hasVictims
}

// One detector runs before the grant of thirdKey and one after it, and both log their victims afterwards.
func TestGrantBetweenTwoDetectorsAbortsOneTransaction(t *testing.T) {
	c := newPlacementCluster(t, 2)
	firstKey, secondKey := c.findKey("first", 1), c.findKey("second", 1)
	thirdKey := c.findKey("third", 0)
	c.runBody(1, func(tx *reprise.Tx) error {
		err := lockKey(tx, thirdKey, time.Minute)
		tx.Select(orderChannel.Key(thirdKey))
		return err
	})
	survivor := c.runBody(0, func(tx *reprise.Tx) error {
		if err := newLockerBody(time.Minute, time.Second, firstKey)(tx); err != nil {
			return err
		}
		tx.Go(func() error { return lockKey(tx, thirdKey, 20*time.Second) })
		tx.Go(func() error { return lockKey(tx, secondKey, 40*time.Second) })
		return tx.Wait()
	})
	victim := c.runBody(1, newLockerBody(30*time.Second, time.Second, secondKey, firstKey))
	c.advanceTime(time.Second)
	delayedVictims := deadlock.FindVictims([]deadlock.Group{c.states[0], c.states[1]})
	c.sendOrder(keyspace.Channel, thirdKey, "client")
	c.runUntilIdle()
	if len(slices.Concat(delayedVictims...)) != 1 || !c.queueDeadlockVictims() {
		t.Fatalf("the first detector has the victims %v, expected one for each detector", delayedVictims)
	}
	for group, victims := range delayedVictims {
		c.next[group].DeadlockVictims = append(c.next[group].DeadlockVictims, victims...)
	}
	c.advanceTime(5 * time.Second)
	c.requireOutcome(victim, "lock_timeout")
	c.requireOutcome(survivor, "committed")
}

func TestDeadlockFailsNoQueuedWriter(t *testing.T) {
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
	if victimCount, commitCount := c.countOutcomes("lock_timeout"), c.countOutcomes("committed"); victimCount != 1 || commitCount != writerCount+1 {
		t.Fatalf("%d victims and %d commits, expected 1 and %d", victimCount, commitCount, writerCount+1)
	}
}

// requireOneVictim expects that, within duration, victim and no other transaction gets lock_timeout.
func (c placementCluster) requireOneVictim(victim string, duration time.Duration) {
	c.Helper()
	for range duration / (100 * time.Millisecond) {
		c.advanceTime(100 * time.Millisecond)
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

// runWithLatency runs rounds of 1 ms for duration, and returns the size of their log entries.
func (c *cluster) runWithLatency(duration time.Duration) (logBytes int) {
	for elapsed := range duration.Milliseconds() {
		if elapsed%100 == 0 {
			c.queueDeadlockVictims()
		}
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

func TestLongChainHasNoVictimAndLogsNothing(t *testing.T) {
	const count = 500
	c := newLargeDeadlockCluster(t, 3)
	c.runUntilIdle()
	idleBytes := c.runWithLatency(time.Second)
	c.queueBody(0, newLockerBody(time.Minute, time.Hour, fmt.Sprint(count)))
	for index := range count {
		c.queueLockPair(index, fmt.Sprint(index), fmt.Sprint(index+1), time.Minute)
	}
	c.runWithLatency(4 * time.Second)
	if logBytes := c.runWithLatency(time.Second); logBytes != idleBytes || len(c.outcomes) > 0 {
		t.Fatalf("%d log bytes and %d outcomes, expected the %d bytes of empty entries and none", logBytes, len(c.outcomes), idleBytes)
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
func TestLongCycleHasOneVictimBeforeItsFirstTimeout(t *testing.T) {
	const count = 1000
	c := newLargeDeadlockCluster(t, 3)
	for index := range count {
		c.queueLockPair(index, fmt.Sprint(index), fmt.Sprint((index+1)%count), time.Second)
	}
	c.runWithLatency(2*time.Second - time.Millisecond)
	if victimCount := c.countOutcomes("lock_timeout"); victimCount != 1 {
		t.Fatalf("%d victims before the first timeout, expected 1", victimCount)
	}
}

func TestPagesOfAScanListEachRequestOnce(t *testing.T) {
	for _, hashBits := range []int{1, 64} {
		c := newPlacementCluster(t, 1)
		c.states[0].SetAddressHashBits(hashBits)
		const keyCount, readerCount, writerCount = 5, 3, 2
		for index := range keyCount * (readerCount + writerCount) {
			key := fmt.Sprint(index % keyCount)
			if index < keyCount*readerCount {
				key = "shared:" + key
			}
			c.runBody(0, newLockerBody(time.Minute, time.Hour, key))
		}
		for limit := 1; limit < 30; limit++ {
			isListed, rowCount := map[uint64]bool{}, 0
			for cursor := (&peerpb.LockCursor{}); cursor != nil; {
				var page []*peerpb.LockRequest
				page, cursor = c.states[0].ScanLockRequests(cursor, limit, 0)
				for _, r := range page[:min(limit, len(page))] {
					isListed[r.Transaction], rowCount = true, rowCount+1
				}
			}
			if expected := keyCount * (readerCount + writerCount); rowCount != expected || len(isListed) != expected {
				t.Fatalf("pages of %d list %d rows of %d transactions, expected %d", limit, rowCount, len(isListed), expected)
			}
		}
	}
}

// newUpgradeCluster returns a cluster in which count readers of one key wait for its exclusive lock.
func newUpgradeCluster(t *testing.T, count int) placementCluster {
	c := newLargeDeadlockCluster(t, 2)
	for index := range count {
		c.queueLockPair(index, "shared:key", "key", time.Minute)
	}
	c.advanceTime(time.Second)
	return c
}

func TestOneRoundEndsADeadlockOfSeveralPages(t *testing.T) {
	const count = 10_000
	c := newUpgradeCluster(t, count)
	c.queueDeadlockVictims()
	c.runUntilIdle()
	if victimCount, commitCount := c.countOutcomes("lock_timeout"), c.countOutcomes("committed"); victimCount != count-1 || commitCount != 1 {
		t.Fatalf("%d victims and %d commits, expected %d and 1", victimCount, commitCount, count-1)
	}
}

// The reader is queued only because the timer of the expired writer has not fired yet.
func TestOverdueWriterClosesNoCycle(t *testing.T) {
	c := newPlacementCluster(t, 1)
	c.runBody(0, newLockerBody(time.Minute, time.Second, "shared:a", "b"))
	writer := c.runBody(0, newLockerBody(2*time.Second, 0, "a"))
	c.runBody(0, newLockerBody(time.Minute, time.Second, "b", "shared:a"))
	c.advanceTime(time.Second)
	c.time += 2 * time.Second.Microseconds()
	c.states[0].Apply(&enginepb.Entry{Time: c.time})
	if countRows(c.states[0], "lock.waiters") != 3 || c.queueDeadlockVictims() {
		t.Fatalf("%d waiters and the victims %v, expected 3 and none", countRows(c.states[0], "lock.waiters"), c.next[0].DeadlockVictims)
	}
	c.advanceTime(5 * time.Second)
	c.requireOutcome(writer, "lock_timeout")
	delete(c.outcomes, writer)
	c.requireCommitCount(2)
}
