package workerpool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A new leader puts the slow and the fast runnable steps of a program into the same batches.
func TestKnownIssueFastStepWaitsForSlowStepsOfItsBatch(t *testing.T) {
	t.Parallel()
	const loopCount = 8
	h := newHarness(t, Config{CPULimit: 500 * time.Millisecond, MaxIsolatedWorkers: 1})
	loop, fast := h.newTask("delay", faultyInput{Text: "1h"}), h.newTask("delay", faultyInput{Text: "0s"})
	call, _ := h.submitWithdrawable(append(slices.Repeat([]*programpb.Task{loop}, loopCount), fast)...)
	h.waitUntil("the fast task has its result", func() bool { return call.results[loopCount] != nil })
	var violation error
	if !slices.Contains(call.results[:loopCount-1], nil) {
		violation = errors.New("the fast task ended after the looping tasks had reached CPULimit, expected before")
	}
	testkit.AllowFailure(t, violation)
}
