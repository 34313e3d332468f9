package node

import (
	"context"
	"fmt"
	"os"
	"time"
)

const (
	stealSampleInterval = 200 * time.Millisecond
	// stealWindowSamples is the number of intervals that one value covers.
	stealWindowSamples = 6
	// minDemandTicks, one core in ticks of 10 ms, keeps the value of a nearly idle machine near zero.
	minDemandTicks = 20 * stealWindowSamples
)

// cpuTicks is the time of all CPUs since the boot.
type cpuTicks struct{ busy, steal int64 }

// parseCPUTicks parses the first line of /proc/stat.
func parseCPUTicks(content string) (cpuTicks, error) {
	var user, nice, system, idle, ioWait, interrupt, softInterrupt, steal int64
	_, err := fmt.Sscanf(content, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &steal)
	return cpuTicks{busy: user + nice + system + interrupt + softInterrupt, steal: steal}, err
}

func computeStealPercent(earlier, later cpuTicks) uint32 {
	steal := max(later.steal-earlier.steal, 0)
	return uint32(100 * steal / max(later.busy-earlier.busy+steal, minDemandTicks))
}

// reportStealTime tells the replica how much CPU time the hypervisor withholds, so that it can hand over
// leadership. It does nothing without /proc/stat.
func (n *node) reportStealTime(ctx context.Context) {
	ticker := time.NewTicker(stealSampleInterval)
	defer ticker.Stop()
	for samples := []cpuTicks(nil); ; {
		content, err := os.ReadFile("/proc/stat")
		if err != nil {
			return
		}
		sample, err := parseCPUTicks(string(content))
		if err != nil {
			return
		}
		samples = append(samples[max(0, len(samples)-stealWindowSamples):], sample)
		if current := n.instance.Load(); current != nil && len(samples) > stealWindowSamples {
			percent := computeStealPercent(samples[0], sample)
			current.loop.Post(func() { current.replica.SetStealPercent(percent) })
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
