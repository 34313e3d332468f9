package scheduler

import (
	"slices"
	"time"
)

// Class is a kind of work with its own share of the window.
type Class uint8

// The values of Class.
const (
	ClassStep    Class = iota // Steps of running transactions
	ClassControl              // Cancellations, terminations and due timers
	ClassMessage              // Messages and publications of clients
	ClassBacklog              // Wake-ups, child starts, repeated fetches, and the work that a fault has left
	ClassStart                // Starts of clients
	ClassChunk                // Messages of other groups. Each flow has the weight of the class.
	ClassCount
)

// classes has the weight of each Class, the expected wait beyond which a client's write is refused, and the aging period
// of its background work.
var classes = [ClassCount]struct {
	name                 string
	weight               int
	maxWait, agingPeriod time.Duration
}{
	ClassStep:    {"step", 8, 0, 0},
	ClassControl: {"control", 2, time.Second, 2500 * time.Millisecond},
	ClassMessage: {"message", 2, 250 * time.Millisecond, 0},
	ClassBacklog: {"backlog", 1, 0, 15 * time.Second},
	ClassStart:   {"start", 2, 100 * time.Millisecond, 0},
	ClassChunk:   {"chunk", 16, 0, 2500 * time.Millisecond},
}

// String returns the label of the class in metrics.
func (c Class) String() string { return classes[c].name }

const (
	// quantum is the number of items in one turn of a flow. A class gets one quantum per unit of weight.
	quantum = 8
	// The window may be full of items that cannot end. After stallTimeout, 1/stallDivisor of it is granted again.
	stallTimeout = 100 * time.Millisecond
	stallDivisor = 16
)

// Scheduler divides the window among flows.
type Scheduler struct {
	window  window
	classes [ClassCount]classState
	// turn is the class that gets the next slot.
	turn Class
	// now is the time of the last Dispatch, and openTime that of the last one with a free slot.
	now, openTime time.Duration
	// activeCount is the argument of the last Dispatch.
	activeCount int
	// These are from the last SetDownstreamCounts. downstreamCount includes queuedRequestCount.
	queuedRequestCount, downstreamCount int
	loadLimiter                         loadLimiter
	// spareCount is how many more items may begin before background work yields, and headroomCount before maxActivePercent.
	spareCount, headroomCount int
	// clientsEndTime is clientMemory after the last start or message, and overloadEndTime after the last long wait of those.
	clientsEndTime, overloadStartTime, overloadEndTime time.Duration
	// round counts the calls of Dispatch.
	round uint64
}

type classState struct {
	// flows holds the flows with items. The first has the turn.
	flows []*Flow
	// usedCount is the number of items that the class has begun in its present turn.
	usedCount int
	credit    backgroundCredit
	// isBackgroundWaiting tells whether the last Dispatch has left background work waiting for capacity.
	isBackgroundWaiting bool
}

// New returns a Scheduler whose window never exceeds maxWindow.
func New(now time.Duration, maxWindow int) *Scheduler {
	w := newWindow(now, maxWindow)
	return &Scheduler{window: w, loadLimiter: loadLimiter{limit: max(minLoadLimit, w.size/backgroundDivisor)}, now: now, openTime: now}
}

// Dispatch begins waiting items until the window is full. activeCount is the number of active items.
func (s *Scheduler) Dispatch(now time.Duration, activeCount int) {
	elapsed := now - s.now
	s.now, s.activeCount = now, activeCount
	s.beginBackgroundRound(elapsed)
	s.round++
	freeCount := s.window.size - activeCount
	if now-s.openTime >= stallTimeout {
		freeCount = max(freeCount, 1+s.window.size/stallDivisor)
	}
	if freeCount > 0 {
		s.openTime = now
	}
	for idleCount := Class(0); freeCount > 0 && idleCount < ClassCount; {
		class := &s.classes[s.turn]
		deficit := max(1, s.getWeight(s.turn)*quantum-class.usedCount)
		// The weight of ClassChunk falls as soon as one of its flows is empty.
		limit := min(freeCount, deficit, quantum*max(1, len(class.flows)))
		begunCount := s.serveClass(class, limit)
		freeCount -= begunCount
		class.usedCount += begunCount
		idleCount++
		if begunCount == limit {
			idleCount = 0
		}
		if begunCount == deficit || begunCount < limit {
			class.usedCount, s.turn = 0, (s.turn+1)%ClassCount
		}
	}
	s.endBackgroundRound()
}

// GetLoad returns the active items at the last Dispatch, relative to 1/backgroundDivisor of the window.
func (s *Scheduler) GetLoad() float64 {
	return float64(s.activeCount*backgroundDivisor) / float64(s.window.size)
}

// getWeight lets the share of chunks grow with the number of sending groups, as the messages per transaction do.
func (s *Scheduler) getWeight(class Class) int {
	if class == ClassChunk {
		return classes[class].weight * max(1, len(s.classes[class].flows))
	}
	return classes[class].weight
}

// serveClass begins fewer than limit items only if all flows of class are empty or have declined.
func (s *Scheduler) serveClass(class *classState, limit int) (begunCount int) {
	for declinedCount := 0; begunCount < limit && declinedCount < len(class.flows); {
		flow := class.flows[0]
		if flow.declinedRound == s.round {
			declinedCount++
		} else {
			begunCount += flow.beginItems(min(limit-begunCount, quantum-flow.usedCount))
			declinedCount = 0
		}
		if flow.length == 0 || flow.usedCount >= quantum || flow.declinedRound == s.round {
			class.flows, flow.usedCount, flow.isListed = slices.Delete(class.flows, 0, 1), 0, flow.length > 0
			if flow.isListed {
				class.flows = append(class.flows, flow)
			}
		}
	}
	return begunCount
}

// GetMaxWait returns the expected wait beyond which a client's write of class is refused.
func (s *Scheduler) GetMaxWait(class Class) time.Duration {
	return classes[class].maxWait + s.window.roundTime
}

// MeasureClass returns the number of waiting items of class, and the longest expected wait of its flows.
func (s *Scheduler) MeasureClass(class Class) (length int, wait time.Duration) {
	for _, flow := range s.classes[class].flows {
		length, wait = length+flow.length, max(wait, flow.GetExpectedWait())
	}
	return length, wait
}
