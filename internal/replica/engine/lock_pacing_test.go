package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The leader sets PausesAnswers while many transactions wait for a step or a decision.
func TestPausedAnswersPaceTheGrantsOfALock(t *testing.T) {
	const waiterCount, workBudget = 100, 10
	c := newPlacementCluster(t, 1)
	c.setWorkBudget(workBudget)
	holder := c.runBody(0, newLockerBody(time.Minute, time.Hour, "key"))
	for range waiterCount {
		c.queueBody(0, newLockerBody(time.Minute, 0, "shared:key"))
	}
	c.runUntilIdle()
	c.next[0].Cancellations = []string{holder}
	c.applyNext(0)
	for range waiterCount {
		c.next[0].PausesAnswers = true
		c.applyNext(0)
		if stepCount := len(c.next[0].Steps); stepCount > 0 {
			t.Fatalf("an entry with PausesAnswers has made %d waiters runnable, expected none", stepCount)
		}
	}
	// The lock became free in time, although the answers follow the timeouts.
	c.time += time.Hour.Microseconds()
	c.advanceTime(time.Second)
	delete(c.outcomes, holder)
	c.requireCommitCount(waiterCount)
	c.requireNoLeak()
}

func TestKnownIssueLockGrantsIgnoreTheBacklog(t *testing.T) {
	const waiterCount, workBudget = 100, 10
	c := newPlacementCluster(t, 1)
	c.setWorkBudget(workBudget)
	holder := c.runBody(0, newLockerBody(time.Minute, time.Hour, "key"))
	for range waiterCount {
		c.queueBody(0, newLockerBody(time.Minute, 0, "shared:key"))
	}
	c.runUntilIdle()
	c.next[0].Cancellations = []string{holder}
	c.applyNext(0)
	previousCount := c.states[0].lockWaiters.GetCount()
	c.next[0].PausesAnswers = true
	c.applyNext(0)
	var err error
	if grantCount := previousCount - c.states[0].lockWaiters.GetCount(); grantCount >= workBudget {
		err = fmt.Errorf("an entry with PausesAnswers has granted %d locks, expected fewer than %d", grantCount, workBudget)
	}
	testkit.ExpectFailure(t, err)
}
