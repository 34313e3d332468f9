package workerpool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A new leader puts the slow and the fast runnable steps of a program into the same batches.
func TestFastStepOvertakesSlowStepsOfItsBatch(t *testing.T) {
	t.Parallel()
	const loopCount = 8
	h := newHarness(t, Config{CPULimit: 500 * time.Millisecond, MaxIsolatedWorkers: 1})
	loop, fast := h.newTask("delay", faultyInput{Text: "1h"}), h.newTask("delay", faultyInput{Text: "0s"})
	call, _ := h.submitWithdrawable(append(slices.Repeat([]*programpb.Task{loop}, loopCount), fast)...)
	h.waitUntil("the fast task has its result", func() bool { return call.results[loopCount] != nil })
	if !slices.Contains(call.results[:loopCount-1], nil) {
		t.Error("the fast task ended after the looping tasks had reached CPULimit, expected before")
	}
}

// Only an attempt shows whether a task is slow.
func TestKnownIssueFastStepWaitsForOneAttemptAtEachSlowStep(t *testing.T) {
	t.Parallel()
	const loopCount, cpuLimit = sharedTimeDivisor + 2, 200 * time.Millisecond
	h := newHarness(t, Config{CPULimit: cpuLimit, MaxIsolatedWorkers: 1})
	loop, fast := h.newTask("delay", faultyInput{Text: "1h"}), h.newTask("delay", faultyInput{Text: "0s"})
	startTime := time.Now()
	call, _ := h.submitWithdrawable(append(slices.Repeat([]*programpb.Task{loop}, loopCount), fast)...)
	h.waitUntil("the fast task has its result", func() bool { return call.results[loopCount] != nil })
	var violation error
	if elapsed := time.Since(startTime); elapsed > cpuLimit {
		violation = fmt.Errorf("the fast task ended after %v, expected at most CPULimit=%v", elapsed, cpuLimit)
	}
	testkit.AllowFailure(t, violation)
}

func TestSuspectsYieldToGroupsOfTheirProgramWithoutStarving(t *testing.T) {
	const slowCount = 3 * sharedTimeDivisor
	var queue isolationQueue
	addJob := func(program string, taskCount int) {
		queue.addJob(&job{isSuspect: taskCount == 1, taskCount: taskCount, first: &programpb.Task{Name: program}}, false)
	}
	addJob("mixed", slowCount+2)
	addJob("other", 1)
	suspectCount, jobsSinceOther := 0, 0
	for {
		j := queue.takeJob(func(j *job) *job { return j })
		jobsSinceOther++
		switch {
		case j.first.Name == "other":
			jobsSinceOther = 0
			addJob("other", 1)
		case jobsSinceOther > 2:
			t.Fatalf("another program waited for %d jobs, expected at most 2", jobsSinceOther)
		case j.isSuspect:
			suspectCount++
		case j.taskCount > 2: // Its first task is slow.
			addJob("mixed", 1)
			addJob("mixed", j.taskCount-1)
		default:
			if suspectCount == 0 || suspectCount > slowCount/sharedTimeDivisor {
				t.Fatalf("%d suspects preceded the fast tasks, expected 1 to %d", suspectCount, slowCount/sharedTimeDivisor)
			}
			return
		}
	}
}
