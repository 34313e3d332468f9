package scheduler

import (
	"testing"
	"time"
)

func TestSustainedTimersKeepUpOnBusyGroup(t *testing.T) {
	const entryInterval, timersPerEntry = 6 * time.Millisecond, 120
	budget, dueCount, maxDueCount := NewBackgroundBudget(0), 0, 0
	budget.AdaptToDelay(0, time.Millisecond, false, false)
	for now := entryInterval; now < 10*time.Minute; now += entryInterval {
		dueCount = max(0, dueCount+timersPerEntry-budget.GetTimerBudget(0))
		maxDueCount = max(maxDueCount, dueCount)
		// The delay stays above its target, whatever the base has become.
		budget.AdaptToDelay(now, budget.baseCommitDelay+2*commitDelayTarget, false, dueCount > 0)
	}
	if lateness := time.Duration(maxDueCount/timersPerEntry) * entryInterval; lateness > 8*time.Second {
		t.Errorf("timers were up to %v late, expected at most 8s", lateness)
	}
}

func TestWakeUpYieldsToOverloadButContinues(t *testing.T) {
	budget, total := NewBackgroundBudget(0), 0
	budget.AdaptToDelay(0, time.Millisecond, false, false)
	budget.AdaptToDelay(0, 100*time.Millisecond, true, false)
	for range 10 * overloadWakePeriod {
		total += budget.TakeWakeBudget(0, false)
	}
	if expected := 10 * MinWakeItems; total != expected {
		t.Errorf("the wake budgets sum to %d, expected %d", total, expected)
	}
}

func TestWakeUpYieldsToRecoveringPeerDespiteFastCommits(t *testing.T) {
	budget, total := NewBackgroundBudget(0), 0
	for range 10 * overloadWakePeriod {
		for range 100 {
			budget.AdaptToDelay(0, time.Millisecond, true, false)
		}
		total += budget.TakeWakeBudget(0, true)
	}
	if expected := 10 * MinWakeItems; total != expected {
		t.Errorf("the wake budgets sum to %d, expected %d", total, expected)
	}
}

func TestFetchBudgetRisesOnlyForLastingBacklog(t *testing.T) {
	budget := NewBackgroundBudget(0)
	budget.AdaptToDelay(0, time.Millisecond, false, false)
	for age, expected := range map[time.Duration]int{fetchGracePeriod - time.Second: 12, fetchGracePeriod: sustainedFetches} {
		budget.AdaptToDelay(age, 100*time.Millisecond, false, true)
		if budget.GetFetchBudget() != expected {
			t.Errorf("a backlog of age %v has the fetch budget %d, expected %d", age, budget.GetFetchBudget(), expected)
		}
	}
}
