package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestDelayedRequestGetsALockThatWasTakenOnlyAfterItsTimeout(t *testing.T) {
	for _, hasEarlierHolder := range []bool{false, true} {
		c := newPlacementCluster(t, 2)
		key := c.findKey("key", 1)
		if hasEarlierHolder {
			c.runBody(1, newLockerBody(time.Minute, time.Second, key))
		}
		c.isCutOff[0] = true
		waiter := c.runBody(0, newLockerBody(2*time.Second, 0, key))
		c.advanceTime(10 * time.Second)
		for range 3 {
			c.runBody(1, newLockerBody(time.Minute, 0, key))
			c.advanceTime(time.Second)
		}
		c.isCutOff[0] = false
		c.advanceTime(time.Second)
		c.requireOutcome(waiter, "committed")
		c.requireNoLeak()
	}
}

func TestDelayedRequestGetsALockAfterAShortIdleInterval(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.isCutOff[0] = true
	waiter := c.runBody(0, newLockerBody(2*time.Second, 0, key))
	for _, idleTime := range []time.Duration{5 * time.Second, 10 * time.Second, time.Second} {
		c.runBody(1, newLockerBody(time.Minute, 0, key))
		c.advanceTime(idleTime)
	}
	c.isCutOff[0] = false
	c.advanceTime(time.Second)
	testkit.RequireNoError(t, c.checkCommit(waiter))
}

// runOvertakenRequest delays a request with a timeout of 2 s until a later one holds the lock for holdTime. It returns
// 20 ms before that timeout has passed since the arrival.
func (c placementCluster) runOvertakenRequest(holdTime time.Duration) (waiter string) {
	key := c.findKey("key", 1)
	c.isCutOff[0] = true
	waiter = c.runBody(0, newLockerBody(2*time.Second, 0, key))
	c.advanceTime(10 * time.Second)
	c.runBody(1, newLockerBody(time.Minute, holdTime, key))
	c.isCutOff[0] = false
	c.advanceTime(1980 * time.Millisecond)
	return waiter
}

func TestTimeoutOfAnOvertakenRequestCountsFromItsArrival(t *testing.T) {
	for holdTime, expected := range map[time.Duration]string{time.Second: "committed", time.Hour: "lock_timeout"} {
		c := newPlacementCluster(t, 2)
		waiter := c.runOvertakenRequest(holdTime)
		c.advanceTime(time.Second)
		c.requireOutcome(waiter, expected)
		c.requireNoLeak()
	}
}

func TestDelayedRequestTimesOutBehindALaterHolder(t *testing.T) {
	c := newPlacementCluster(t, 2)
	waiter := c.runOvertakenRequest(5 * time.Second)
	c.requireOutcome(waiter, "")
	c.advanceTime(20 * time.Millisecond)
	c.requireOutcome(waiter, "lock_timeout")
}

// On one group, the overtaken transaction would have ended before either of the later requests.
func TestOvertakenRequestCausesNoLaterTimeout(t *testing.T) {
	c := newPlacementCluster(t, 2)
	localKey, remoteKey := c.findKey("local", 0), c.findKey("remote", 1)
	c.isCutOff[0] = true
	c.runBody(0, newLockerBody(2*time.Second, 0, localKey, remoteKey))
	c.advanceTime(10 * time.Second)
	c.runBody(1, newLockerBody(time.Minute, time.Hour, "shared:"+remoteKey))
	c.isCutOff[0] = false
	c.runUntilIdle()
	c.advanceTime(5 * time.Second)
	writer := c.runBody(0, newLockerBody(time.Minute, 0, localKey))
	reader := c.runBody(1, newLockerBody(time.Minute, 0, "shared:"+remoteKey))
	c.advanceTime(2 * time.Minute)
	testkit.RequireNoError(t, errors.Join(c.checkCommit(writer), c.checkCommit(reader)))
}

func TestDelayedRequestWaitsItsWholeTimeoutBehindEarlierRequests(t *testing.T) {
	for holdTime, expected := range map[time.Duration]string{
		5 * time.Second: "committed", 10900 * time.Millisecond: "committed", 11100 * time.Millisecond: "lock_timeout",
	} {
		c := newPlacementCluster(t, 2)
		key := c.findKey("key", 1)
		c.runBody(1, newLockerBody(time.Minute, time.Second, key))
		c.runBody(1, newLockerBody(time.Minute, holdTime, key))
		c.isCutOff[0] = true
		waiter := c.runBody(0, newLockerBody(2*time.Second, 0, key))
		c.advanceTime(10 * time.Second)
		c.isCutOff[0] = false
		c.advanceTime(2 * time.Second)
		c.requireOutcome(waiter, expected)
		c.requireNoLeak()
	}
}

func TestDeadlockOfAnOvertakenRequestIsDetected(t *testing.T) {
	c := newPlacementCluster(t, 2)
	localKey, remoteKey := c.findKey("local", 0), c.findKey("remote", 1)
	c.isCutOff[0] = true
	victim := c.runBody(0, newLockerBody(time.Minute, 0, localKey, remoteKey))
	c.advanceTime(2 * time.Minute)
	survivor := c.runBody(1, newLockerBody(time.Hour, 0, remoteKey, localKey))
	c.isCutOff[0] = false
	c.advanceTime(5 * time.Second)
	c.requireOutcome(victim, "lock_timeout")
	c.requireOutcome(survivor, "committed")
	c.requireNoLeak()
}

func TestShortHoldsRetainNothingDuringAnOutage(t *testing.T) {
	c := newPlacementCluster(t, 2)
	c.isCutOff[0] = true
	for index := range 10 {
		c.runBody(1, newLockerBody(time.Minute, 0, c.findKey(index, 1)))
	}
	c.advanceTime(time.Second)
	c.requireCommitCount(10)
	if count := countRows(c.states[1], "lock.locks"); count != 0 {
		t.Fatalf("%d items are retained, expected none", count)
	}
}

func TestFastClockOfAnOwnerDoesNotEndAWaitBehindALaterHolder(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(1, newLockerBody(time.Minute, 900*time.Millisecond, key))
	c.states[1].shared.Root.Time = c.time + second
	c.runRound()
	c.runUntilIdle()
	c.runBody(1, newLockerBody(time.Minute, 100*time.Millisecond, key))
	waiter := c.runBody(0, newLockerBody(300*time.Millisecond, 0, key))
	c.states[1].shared.Root.Time += second / 5
	c.advanceTime(200 * time.Millisecond)
	c.advanceTime(2 * time.Second)
	c.requireOutcome(waiter, "committed")
}

// The lock is free at the start of the wait, but the owner's clock is 500 ms fast and the request is delayed by 1.5 s.
func TestFastClockAndDelayHideNoEarlierRelease(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(1, newLockerBody(time.Minute, 450*time.Millisecond, key))
	c.states[1].shared.Root.Time = c.time + second/2
	c.runRound()
	c.runUntilIdle()
	c.isCutOff[0] = true
	waiter := c.runBody(0, newLockerBody(100*time.Millisecond, 0, key))
	c.advanceTime(1500 * time.Millisecond)
	c.runBody(1, newLockerBody(time.Minute, 20*time.Millisecond, key))
	c.isCutOff[0] = false
	c.advanceTime(100 * time.Millisecond)
	c.advanceTime(time.Second)
	c.requireOutcome(waiter, "committed")
}

func TestBacklogAllowancePacesTheGrantsOfALock(t *testing.T) {
	const waiterCount = 10 * tasks.Quantum
	c := newPlacementCluster(t, 1)
	c.setWorkLimit(4 * tasks.Quantum)
	holder := c.runBody(0, newLockerBody(time.Minute, time.Hour, "key"))
	for range waiterCount {
		c.queueBody(0, newLockerBody(time.Minute, time.Minute, "shared:key"))
	}
	writer := c.runBody(0, newLockerBody(time.Minute, 0, "key"))
	receiver := c.runBody(0, newFilteredReceiverBody(keyspace.Channel, "other", "sender", 1))
	c.next[0].Cancellations = []string{holder}
	c.applyNext(0)
	for _, step := range []struct{ allowance, expectedCount int }{{0, 0}, {1, tasks.Quantum}, {2 * tasks.Quantum, 2 * tasks.Quantum}, {0, 0}} {
		previousCount := countRows(c.states[0], "lock.waiters")
		c.drawAllowances = func() (control, backlog uint32) { return 1000, uint32(step.allowance) }
		c.applyNext(0)
		if grantCount := previousCount - countRows(c.states[0], "lock.waiters"); grantCount != step.expectedCount {
			t.Fatalf("an allowance of %d has granted %d locks, expected %d", step.allowance, grantCount, step.expectedCount)
		}
	}
	// Only the timeouts of the lock wait for its grants.
	c.time += time.Hour.Microseconds()
	for range 20 {
		c.applyNext(0)
	}
	c.requireOutcome(receiver, "committed")
	c.requireOutcome(writer, "")
	// The lock became free in time for the readers, although their answers follow their timeouts.
	c.drawAllowances = getDefaultAllowances
	c.advanceTime(time.Second)
	c.requireOutcome(writer, "lock_timeout")
	c.advanceTime(time.Hour)
	delete(c.outcomes, holder)
	delete(c.outcomes, writer)
	c.requireCommitCount(waiterCount + 1)
	c.requireNoLeak()
}

func TestUpgradeDoesNotOvertakeGrantsThatWaitForATurn(t *testing.T) {
	const readerCount = 2 * tasks.Quantum
	c := newPlacementCluster(t, 1)
	holder := c.runBody(0, newLockerBody(time.Minute, time.Hour, "key"))
	c.runBody(0, newLockerBody(time.Minute, time.Hour, "shared:key", "key"))
	for range readerCount {
		c.runBody(0, newLockerBody(time.Minute, 0, "shared:key"))
	}
	c.runBody(0, newLockerBody(10*time.Hour, 0, "key"))
	c.drawAllowances = func() (control, backlog uint32) { return 100, 0 }
	c.next[0].Cancellations = []string{holder}
	for _, interval := range []time.Duration{0, time.Hour} {
		c.time += interval.Microseconds()
		for range 10 {
			c.applyNext(0)
		}
	}
	c.drawAllowances = getDefaultAllowances
	c.runUntilIdle()
	c.advanceTime(time.Second)
	c.advanceTime(time.Hour)
	c.advanceTime(time.Second)
	delete(c.outcomes, holder)
	c.requireCommitCount(readerCount + 2)
	c.requireNoLeak()
}
