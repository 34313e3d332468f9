package engine

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// requireOneVictim expects that, within duration, victim and no other transaction gets lock_timeout.
func (c placementCluster) requireOneVictim(victim string, duration time.Duration) {
	c.Helper()
	for range duration / firstProbeInterval {
		c.advanceTime(firstProbeInterval)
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
	if count := c.states[1].waitingHolders.GetCount(); count != 2 {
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
	c.setWorkBudget(workBudget)
	c.applyEntry = func(state *State, encoded []byte) *Result {
		previousCount := state.waitingHolders.GetCount()
		result := applyEncoded(state, encoded)
		if change := state.waitingHolders.GetCount() - previousCount; max(change, -change) > 2*(workBudget+lockCount) {
			t.Fatalf("one entry has changed %d items, with a work budget of %d", change, workBudget)
		}
		return result
	}
	for _, expectedCount := range []int{transactionCount * lockCount, 0} {
		c.advanceTime(6 * time.Second)
		if count := c.states[1].waitingHolders.GetCount(); count != expectedCount {
			t.Fatalf("%d locks have a depth, expected %d", count, expectedCount)
		}
	}
	c.requireNoLeak()
}
