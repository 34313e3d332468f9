package fetches

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// journal/endpoint-gate.md explains these values.
const (
	// maxFailureCount is the number of consecutive failures that opens the breaker.
	maxFailureCount = 20
	// The interval between probes doubles from minProbeInterval to maxProbeInterval.
	minProbeInterval = 100 * time.Millisecond
	maxProbeInterval = time.Second
	// slotTolerance is how long after its beginning a slot of the rate limit may be used.
	slotTolerance   = 50 * time.Millisecond
	unlimitedWindow = math.MaxInt32
)

// groupLimits is one group's share of an endpoint's limits. Transaction IDs spread the requests evenly, so the shares
// need no messages. They shrink when groups are added, and those get no shard until all others are within their shares.
type groupLimits struct {
	maxConcurrency int
	// A rate limit divides the wall clock into slots of slotInterval, each of which permits one attempt. Slot n belongs to
	// the group n mod groupCount, whoever leads it. slotInterval is zero without a rate limit.
	slotInterval      time.Duration
	group, groupCount int64
}

func newGroupLimits(endpoint *platform.Endpoint, group, groupCount int) groupLimits {
	limits := groupLimits{
		maxConcurrency: max(1, (endpoint.MaxConcurrency+group)/groupCount), group: int64(group), groupCount: int64(groupCount),
	}
	if rate := endpoint.MaxRequestsPerSecond; rate > 0 {
		// The tolerance keeps late attempts from exceeding the rate within any second.
		limits.slotInterval = time.Duration(math.Ceil(float64(time.Second+slotTolerance) / rate))
	}
	return limits
}

// gateTime has the readings of the monotonic clock, and of the wall clock since the Unix epoch.
type gateTime struct{ monotonic, wall time.Duration }

// endpointGate decides when a leader may start an attempt to one endpoint: within the groupLimits, and either within the
// window or as a probe. Each success widens the window by one, which doubles it per round trip. The circuit breaker is
// open while the window is zero.
type endpointGate struct {
	window int
	// failureCount counts the fetches that have first failed since the last success.
	failureCount int
	// A probe does not wait for earlier attempts, which may hang.
	nextProbeTime, probeInterval time.Duration
	// nextSlot follows the last slot that was used.
	nextSlot int64
}

// closeBreaker forgets all results. It must precede the other calls.
func (g *endpointGate) closeBreaker() {
	*g = endpointGate{window: unlimitedWindow, probeInterval: minProbeInterval, nextSlot: g.nextSlot}
}

func (g *endpointGate) isBreakerOpen() bool { return g.window == 0 }

// permitsStart takes the number of attempts that are claimed or in flight.
func (g *endpointGate) permitsStart(limits *groupLimits, now gateTime, startedCount int) bool {
	return startedCount < limits.maxConcurrency && (startedCount < g.window || now.monotonic >= g.nextProbeTime) &&
		(limits.slotInterval == 0 || g.findSlot(limits, now) <= int64(now.wall/limits.slotInterval))
}

// findSlot returns the group's first slot that is neither used nor expired.
func (g *endpointGate) findSlot(limits *groupLimits, now gateTime) int64 {
	slot := int64((now.wall-slotTolerance)/limits.slotInterval) + 1
	// A later nextSlot is from before a step of the clock or a change of the rate.
	if g.nextSlot <= int64((now.wall+time.Second)/limits.slotInterval)+1 {
		slot = max(slot, g.nextSlot)
	}
	return slot + (limits.group+limits.groupCount-slot%limits.groupCount)%limits.groupCount
}

// recordStart follows a call of permitsStart with the same arguments.
func (g *endpointGate) recordStart(limits *groupLimits, now gateTime, startedCount int) {
	if startedCount >= g.window {
		g.probeInterval = min(2*g.probeInterval, maxProbeInterval)
	}
	g.nextProbeTime = now.monotonic + g.probeInterval
	if limits.slotInterval != 0 {
		g.nextSlot = g.findSlot(limits, now) + 1
	}
}

func (g *endpointGate) recordSuccess() {
	g.window, g.failureCount, g.probeInterval = min(g.window+1, unlimitedWindow), 0, minProbeInterval
}

// recordFailure takes only the first failure of a fetch, so that the retries of some fetches do not stop the others.
func (g *endpointGate) recordFailure(now, retryAfter time.Duration) {
	g.failureCount++
	if g.failureCount >= maxFailureCount {
		g.setWindow(0, now, retryAfter)
	}
}

// recordThrottling takes each status 429. The window shrinks while those outnumber the successes.
func (g *endpointGate) recordThrottling(now, retryAfter time.Duration, startedCount int) {
	g.setWindow(max(0, min(g.window-1, startedCount+maxFailureCount)), now, retryAfter)
}

// setWindow honors retryAfter only up to maxRetryDelay, because it may concern a single account of the service.
func (g *endpointGate) setWindow(window int, now, retryAfter time.Duration) {
	g.window = window
	if window == 0 {
		g.nextProbeTime = max(g.nextProbeTime, now+min(max(retryAfter, minProbeInterval), maxRetryDelay))
	}
}
