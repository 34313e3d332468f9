// Package groupclock computes the time that a leader writes into log entries, so that two wrong clocks
// in a group can neither expire transactions early nor stop their expiry.
//
// The time is the latest that a majority of the clocks has reached. That can lag when a slow clock is among
// only three, so up to two clocks that are behind the log do not count, and the time also advances with the
// monotonic clock, from the last entry on. It can still lag after an outage; latesttime.go keeps that lag
// from shortening the timers that are set meanwhile.
//
//   - A new leader whose clock is slightly ahead of the log stays up to 100 ms behind that clock, so that small
//     differences between clocks do not end deadlines early.
//   - If log time may lag after an outage, an entry also carries the latest possible time; the difference is its margin. A
//     new deadline, timeout or TTL then gets two timers: one counts from the latest possible time, and one on the leaders'
//     monotonic clocks. Each can be late but not early, so the wait ends when the first of them fires.
package groupclock

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// tolerance is the largest difference between clocks that agree.
	tolerance = 500 * time.Millisecond
	// maxSampleDelay bounds the time that a usable sample may have spent in queues.
	maxSampleDelay = time.Second
	// slowMargin exceeds the distance by which the sample of a correct clock can trail the log.
	slowMargin    = maxSampleDelay + 2*tolerance
	sampleTimeout = 5 * time.Second
	// The monotonic advance is slower than real time by 1/slewDivisor, so that drift cannot accumulate
	// and a time that is ahead converges.
	slewDivisor = 100
	// maxOffset bounds the distance by which a leader stays behind its own clock. The distance shrinks by
	// 1/driftDivisor of the elapsed time, which is as much as a clock may drift.
	maxOffset    = 100 * time.Millisecond
	driftDivisor = 10_000
)

// Clock is the group's time as one replica sees it. Times are microseconds since the Unix epoch.
type Clock struct {
	loop  platform.Loop
	peers [platform.GroupSize]peer
	// origin is added to the monotonic times that peers echo. It differs between processes, so an echo that was
	// meant for an earlier process proves nothing to this one.
	origin time.Duration
	// floor is a time that the log has reached.
	floor sample
	// offset is how far this node's clock was ahead of the log when it began to lead.
	offset sample
	// confirmed is the last time that the clocks determined within tolerance, here or on a peer. It only lowers the
	// result of GetLatestTime, so a wrong value cannot advance the log's time.
	confirmed sample
	// lowerBound is the time that a majority of the clocks had reached when they last agreed on this node. It keeps
	// the time from converging to a slow clock while too few clocks are sampled to outvote it.
	lowerBound sample
}

// sample is a reading of a clock, and the local monotonic time at which it was known.
type sample struct {
	time      int64
	localTime time.Duration
}

type peer struct {
	sample
	// maxDelay is the most by which the sample was old when it arrived.
	maxDelay          time.Duration
	lastMonotonicTime int64
}

// New returns a clock without samples.
func New(loop platform.Loop) *Clock {
	startTimeHash := xxh3.Hash(binary.LittleEndian.AppendUint64(nil, uint64(loop.WallTime().UnixNano())))
	return &Clock{loop: loop, origin: time.Duration(startTimeHash >> 2)}
}

// Clone returns a copy of the clock for another loop with the same origin of Now.
func (c *Clock) Clone(loop platform.Loop) *Clock {
	clone := *c
	clone.loop = loop
	return &clone
}

// FillStatus writes this node's clocks into a status for the peer in slot.
func (c *Clock) FillStatus(slot int, status *peerpb.Status) {
	status.WallTime = c.loop.WallTime().UnixMicro()
	status.MonotonicTime = int64(c.origin + c.loop.Now())
	status.EchoedMonotonicTime = c.peers[slot].lastMonotonicTime
	status.ConfirmedTime = c.getConfirmedTime(c.loop.Now())
}

// ReceiveStatus takes a sample from a peer's status. The echo proves that the sample is recent.
// It converts status.EchoedMonotonicTime to a time of this process's loop, or to zero if another process sent it.
func (c *Clock) ReceiveStatus(slot int, status *peerpb.Status) {
	now := c.loop.Now()
	c.peers[slot].lastMonotonicTime = status.MonotonicTime
	status.EchoedMonotonicTime -= int64(c.origin)
	if status.EchoedMonotonicTime < 0 || status.EchoedMonotonicTime > int64(now) {
		status.EchoedMonotonicTime = 0
	} else if delay := now - time.Duration(status.EchoedMonotonicTime); delay <= maxSampleDelay {
		c.peers[slot].sample, c.peers[slot].maxDelay = sample{status.WallTime, now}, delay
		c.updateConfirmedTime(now, status.ConfirmedTime, delay)
	}
}

// ObserveEntry records the time of an applied entry.
func (c *Clock) ObserveEntry(entryTime int64) {
	if now := c.loop.Now(); entryTime > c.getFloor(now) {
		c.floor = sample{entryTime, now}
	}
}

// BeginTerm makes GetTime continue from the previous leader's time if this node's clock is slightly ahead of
// it. A step forward would end every pending deadline early by the difference between the two clocks.
func (c *Clock) BeginTerm() {
	now := c.loop.Now()
	distance := c.loop.WallTime().UnixMicro() - c.floor.time - (now - c.floor.localTime).Microseconds()
	c.offset = (sample{})
	if distance <= tolerance.Microseconds() {
		c.offset = sample{min(distance, maxOffset.Microseconds()), now}
	}
}

func (c *Clock) getOffset(now time.Duration) int64 {
	return max(0, c.offset.time-(now-c.offset.localTime).Microseconds()/driftDivisor)
}

func (c *Clock) getFloor(now time.Duration) int64 {
	if c.floor.time == 0 {
		return 0
	}
	elapsed := (now - c.floor.localTime).Microseconds()
	return c.floor.time + elapsed - elapsed/slewDivisor
}

// readClocks returns the present readings of this node's clock and the sampled ones, in ascending order. Each sample
// is taken to have been delayed by as much as its echo allows, but at most by assumedDelay.
func (c *Clock) readClocks(now time.Duration, ownTime int64, assumedDelay time.Duration, readings []int64) []int64 {
	readings = append(readings, ownTime)
	for _, p := range c.peers {
		if age := now - p.localTime; p.time != 0 && age <= sampleTimeout {
			readings = append(readings, p.time+(age+min(p.maxDelay, assumedDelay)).Microseconds())
		}
	}
	slices.Sort(readings)
	return readings
}

// GetTime returns the time for the next entry.
func (c *Clock) GetTime() int64 { return c.estimateTime(c.getOffset(c.loop.Now())) }

// GetPresentTime is GetTime without the distance that BeginTerm keeps, so that nodes with correct clocks agree on it.
func (c *Clock) GetPresentTime() int64 { return c.estimateTime(0) }

func (c *Clock) estimateTime(offset int64) int64 {
	now, ownTime := c.loop.Now(), c.loop.WallTime().UnixMicro()
	var buffer [platform.GroupSize]int64
	readings := c.readClocks(now, ownTime, 0, buffer[:0])
	if len(readings) < platform.Majority {
		return c.getFloor(now)
	}
	position := len(readings) - platform.Majority
	// A clock that is behind the log is known to be wrong. Leaving it out matters after an outage, when the floor
	// lacks the downtime.
	slowCount, _ := slices.BinarySearch(readings, c.getFloor(now)-slowMargin.Microseconds())
	if slowCount < platform.Majority {
		position = max(position, slowCount)
	}
	estimate := max(readings[position], c.getLowerBound(now))
	// The local clock has no message delay in it.
	if max(ownTime-estimate, estimate-ownTime) <= tolerance.Microseconds() {
		estimate = ownTime - offset
	}
	return max(estimate, c.getFloor(now))
}

// getLowerBound returns zero if the clocks have never agreed.
func (c *Clock) getLowerBound(now time.Duration) int64 {
	if c.lowerBound.time == 0 {
		return 0
	}
	return c.lowerBound.time + GetMinimumElapsedTime(now-c.lowerBound.localTime)
}

// GetQuality reports whether a majority of the clocks is sampled, and whether a majority agrees.
func (c *Clock) GetQuality() (isSampled, agrees bool) {
	readings := c.readClocks(c.loop.Now(), c.loop.WallTime().UnixMicro(), 0, nil)
	for i := platform.Majority - 1; i < len(readings); i++ {
		agrees = agrees || readings[i]-readings[i-platform.Majority+1] <= tolerance.Microseconds()
	}
	return len(readings) >= platform.Majority, agrees
}
