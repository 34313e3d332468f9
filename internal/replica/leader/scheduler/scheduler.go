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

// classes has the weight of each Class, and the expected wait beyond which a client's write is refused.
var classes = [ClassCount]struct {
	name    string
	weight  int
	maxWait time.Duration
}{
	ClassStep:    {"step", 8, 0},
	ClassControl: {"control", 2, time.Second},
	ClassMessage: {"message", 2, 250 * time.Millisecond},
	ClassBacklog: {"backlog", 1, 0},
	ClassStart:   {"start", 2, 100 * time.Millisecond},
	ClassChunk:   {"chunk", 16, 0},
}

// String returns the label of the class in metrics.
func (c Class) String() string { return classes[c].name }

const (
	// quantum is the number of items in one turn of a flow. A class gets one quantum per unit of weight.
	quantum = 8
	// The window may be full of items that cannot end. After stallTimeout, 1/stallDivisor of it is granted again.
	stallTimeout = 100 * time.Millisecond
	stallDivisor = 16
	// Background work has no end of demand, and would keep every queue of the group full. It fills only 1/backgroundDivisor
	// of the window. Beyond that it gets one window per backgroundPeriod, in bursts of up to maxBackgroundCredit. Sustained
	// demand must not fall behind forever, so it gets a further window for each agingPeriod in which that rate has limited it.
	backgroundDivisor   = 3
	backgroundPeriod    = 500 * time.Millisecond
	agingPeriod         = 3 * time.Second
	maxBackgroundCredit = maxAllowance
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
	// backgroundLimit is how many more background items this Dispatch may begin.
	backgroundLimit  int
	backgroundCredit float64
	// backgroundAge rises while backgroundCredit is used up, and falls otherwise.
	backgroundAge time.Duration
	// round counts the calls of Dispatch.
	round uint64
}

type classState struct {
	// flows holds the flows with items. The first has the turn.
	flows []*Flow
	// usedCount is the number of items that the class has begun in its present turn.
	usedCount int
}

// New returns a Scheduler whose window never exceeds maxWindow.
func New(now time.Duration, maxWindow int) *Scheduler {
	return &Scheduler{window: newWindow(now, maxWindow), now: now, openTime: now}
}

// Dispatch begins waiting items until the window is full. activeCount is the number of active items.
func (s *Scheduler) Dispatch(now time.Duration, activeCount int) {
	s.addBackgroundCredit(now - s.now)
	s.backgroundLimit = max(s.window.size/backgroundDivisor-activeCount, int(s.backgroundCredit))
	s.now, s.activeCount = now, activeCount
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
}

func (s *Scheduler) addBackgroundCredit(elapsed time.Duration) {
	if s.backgroundCredit < 1 {
		s.backgroundAge += elapsed
	} else {
		s.backgroundAge = max(0, s.backgroundAge-elapsed)
	}
	windowCount := max(1, float64(s.backgroundAge)/float64(agingPeriod)) * float64(elapsed) / float64(backgroundPeriod)
	s.backgroundCredit = min(maxBackgroundCredit, s.backgroundCredit+windowCount*float64(s.window.size))
}

// GetLoad returns the active items at the last Dispatch, relative to the number from which background work yields.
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
		if flow.length == 0 || flow.usedCount == quantum || flow.declinedRound == s.round {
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
