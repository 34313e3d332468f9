package simulator

import (
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
)

const (
	// maxRecentEntryAge is the age up to which an applied entry tells a process the present time.
	maxRecentEntryAge = 400 * time.Millisecond
	// slowClockMargin is the amount by which a clock must be behind the log to be recognized as slow.
	slowClockMargin = 2 * time.Second
	// clockSamplingTime is the time in which a leader samples the clock of a node that has returned.
	clockSamplingTime = 500 * time.Millisecond
	// clockSampleTimeout is for how long a peer may still use a reading from before a jump.
	clockSampleTimeout = 6 * time.Second
)

// clockState is what the time check needs to know about a node.
type clockState struct {
	// hasAppliedRecentEntry belongs to the present process.
	hasAppliedRecentEntry bool
	// pastOffsets lists the offsets that the wall clock had before its jumps.
	pastOffsets []pastOffset
}

type pastOffset struct{ offset, endTime time.Duration }

func (c *Cluster) getTrueTime() time.Time {
	return simulation.StartTime.Add(c.World.Now() + c.skippedTime)
}

// SkipTime advances the true time and all wall clocks at once, but no monotonic clock. It first isolates each node until its
// term has ended and its samples of other clocks have expired, and then heals the network.
func (c *Cluster) SkipTime(duration time.Duration) {
	for _, node := range c.ListNodes() {
		c.World.Isolate(node.ID)
	}
	c.World.RunFor(clockSampleTimeout)
	defer c.World.Heal()
	for _, node := range c.ListNodes() {
		node.Machine.SetClockOffset(node.getClockOffset() + c.skippedTime + duration)
	}
	c.skippedTime += duration
}

func (n *Node) getClockOffset() time.Duration { return n.GetWallTime().Sub(n.cluster.getTrueTime()) }

// SetClockOffset sets the difference between this node's wall clock and the true time.
func (n *Node) SetClockOffset(offset time.Duration) {
	n.clock.pastOffsets = append(n.clock.pastOffsets, pastOffset{n.getClockOffset(), n.cluster.World.Now()})
	n.Machine.SetClockOffset(offset + n.cluster.skippedTime)
}

func (n *Node) recordEntryTime(entryTime int64) {
	if n.cluster.getTrueTime().Sub(time.UnixMicro(entryTime)) <= maxRecentEntryAge {
		n.clock.hasAppliedRecentEntry = true
	}
}

// getTimeAllowance returns what docs/guarantees.md allows for an entry that n proposes now. It is zero unless n has
// restarted. The lag is the largest error of a slow clock that the log does not expose, and the lead that of a fast clock.
func (n *Node) getTimeAllowance() (allowance checker.TimeAllowance) {
	c := n.cluster
	if c.settledTime > 0 && c.World.Now() >= c.settledTime+clockSamplingTime {
		return allowance
	}
	downtime := c.getTrueTime().Sub(time.UnixMicro(n.state.GetTime()))
	allowOffset := func(offset time.Duration) {
		if !n.clock.hasAppliedRecentEntry && -offset-slowClockMargin < downtime && -offset > maxClockSkew {
			allowance.Lag = max(allowance.Lag, -offset)
		}
		if n.GetStartCount() > 1 && offset > maxClockSkew {
			allowance.Lead = max(allowance.Lead, offset)
		}
	}
	for _, node := range c.groups[n.ID.Group] {
		allowOffset(node.getClockOffset())
		for _, past := range node.clock.pastOffsets {
			if c.World.Now()-past.endTime <= clockSampleTimeout {
				allowOffset(past.offset)
			}
		}
	}
	return allowance
}
