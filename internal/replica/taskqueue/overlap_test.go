package taskqueue

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

func TestFewPartialBatchesOverlapBeforeTheOverlapDelay(t *testing.T) {
	const expectedCount = maxPacedBatches
	for _, interval := range []time.Duration{0, time.Millisecond} {
		m := &manualPlatform{}
		queue := New(Config{
			Loop: m, Executor: m, Interval: interval, IsRemoved: func(uint32) bool { return false },
			FindExecutable: func(uint32) (string, bool) { return "program", true },
		})
		for range maxPacedBatches + 2 {
			queue.Add(1, &programpb.Task{Kind: programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE}, func(*programpb.TaskResult) {})
			queue.Flush()
			m.time += time.Millisecond
		}
		earlyCount := len(m.deliveries)
		m.time += overlapDelay
		queue.Flush()
		if earlyCount != expectedCount || len(m.deliveries) != expectedCount+1 {
			t.Errorf("with Interval %v, %d batches start before overlapDelay and %d in all, expected %d and %d",
				interval, earlyCount, len(m.deliveries), expectedCount, expectedCount+1)
		}
	}
}
