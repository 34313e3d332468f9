package simulator

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func isUnlockedWriteSeed(seed uint64) bool { return seed%8 == 2 }

// scheduleUnlockedWrites starts concurrent chains of writes to script.LatestMap within duration. Each write starts when the
// previous outcome is reported, and overlaps a read.
func scheduleUnlockedWrites(c *Cluster, duration time.Duration) {
	const burstCount, chainCount, chainLength = 2, 4, 4
	w := &workload{Cluster: c}
	var keys []*reprisev1.ReadKey
	for _, key := range mapKeys {
		keys = append(keys, &reprisev1.ReadKey{Map: script.LatestMap, Key: key})
	}
	var startWrite func(remainingCount int)
	startWrite = func(remainingCount int) {
		var input script.Script
		for range 1 + c.random.IntN(3) {
			input.Instructions = append(input.Instructions,
				script.Instruction{Kind: script.KindSetLatest, Key: drawElement(c.random, mapKeys...), Amount: c.random.Int64N(5)})
		}
		id := w.newID(fmt.Sprint("latest-", c.random.IntN(10)))
		c.Start(id, script.ProgramName, input, 0)
		c.Schedule(c.drawDuration(0, 20*time.Millisecond), func() { w.readOnce(keys) })
		if remainingCount > 1 {
			c.OnOutcome(id, func(*reprisev1.Transaction) { startWrite(remainingCount - 1) })
		}
	}
	for range burstCount {
		burstTime := c.drawDuration(0, duration)
		for range chainCount {
			c.Schedule(burstTime+c.drawDuration(0, 5*time.Millisecond), func() { startWrite(chainLength) })
		}
	}
}
