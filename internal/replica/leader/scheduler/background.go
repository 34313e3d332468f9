package scheduler

import (
	"slices"
	"time"
)

// Background work has no end of demand. Behind the scheduler it shares ordered queues with all other work: the log, the
// slots of an endpoint and the streams to other groups. It therefore begins only while those queues are short. The load
// counts the items in all of them, and by Little's law, the load divided by the rate of items is their mean latency.
// journal/background-load-limit.md explains these values.
const (
	// Background work may raise the latency of an item to latencyFactor times its baseline.
	latencyFactor = 1.5
	// A sample moves the baseline by these fractions, so that an earlier overload is soon forgotten.
	baselineDecrease, baselineIncrease = 1.0 / 4, 1.0 / 32
	// minLoadLimit lets a burst begin on an idle group. The limit then grows with the rate.
	minLoadLimit = 64
	// The load limit is 1/backgroundDivisor of the window until the baseline is known, and at least that without clients.
	backgroundDivisor = 3
	// A long backlog delays its own transactions. The limit therefore grows in proportion once it has lasted relaxationPeriod.
	relaxationPeriod = 3 * time.Second
	// maxActivePercent of the window is the limit of the active items, whatever the baseline.
	maxActivePercent = 60
	// A class without spare capacity gets one load limit per creditPeriod. Sustained demand must not fall behind forever, so
	// it gets agingFactor times as much again, times the square of the aging periods for which it has lacked capacity.
	creditPeriod = time.Second
	agingFactor  = 6
	// maxCreditDuration is for how long an unused credit accumulates.
	maxCreditDuration = 250 * time.Millisecond
	// A group counts as serving clients, or as overloaded by them, for clientMemory after the last sign of that.
	clientMemory = time.Second
	// Yielding helps nobody without clients, or once their overload has lasted lastingOverload or caused a wait of
	// severeWait. A class then gets at least one window per backgroundPeriod.
	severeWait       = 500 * time.Millisecond
	lastingOverload  = 2 * clientMemory
	backgroundPeriod = 500 * time.Millisecond
)

// loadLimiter holds the load up to which background work begins.
type loadLimiter struct {
	limit int
	// baseline is the latency of an item in seconds while no background work waits, or zero if that is unknown.
	baseline float64
	// load is the value after the last Dispatch.
	load int
	// backlogAge rises while background work waits, and otherwise decays with a time constant of at most 1 s.
	backlogAge time.Duration
	// These cover the present sample of the window. loadIntegral is in items times seconds.
	loadIntegral     float64
	limitingDuration time.Duration
}

func (l *loadLimiter) addElapsedTime(elapsed time.Duration, isLimiting bool) {
	l.loadIntegral += float64(l.load) * elapsed.Seconds()
	if isLimiting {
		l.limitingDuration, l.backlogAge = l.limitingDuration+elapsed, l.backlogAge+elapsed
	} else {
		l.backlogAge -= min(l.backlogAge, time.Duration(float64(max(l.backlogAge, relaxationPeriod))*elapsed.Seconds()))
	}
}

// endSample adapts the limit to the itemCount items that have ended in elapsed. An item may always take minLatency.
func (l *loadLimiter) endSample(itemCount int, elapsed, minLatency time.Duration) {
	if itemCount > 0 && l.limitingDuration < elapsed/4 {
		switch latency := l.loadIntegral / float64(itemCount); {
		case l.baseline == 0:
			l.baseline = latency
		case latency < l.baseline:
			l.baseline += (latency - l.baseline) * baselineDecrease
		default:
			l.baseline += (latency - l.baseline) * baselineIncrease
		}
	}
	if l.baseline > 0 {
		maxLatency := max(latencyFactor*l.baseline, minLatency.Seconds())
		l.limit = max(minLoadLimit, int(float64(itemCount)*maxLatency/elapsed.Seconds()))
	}
	l.loadIntegral, l.limitingDuration = 0, 0
}

// backgroundCredit guarantees a rate to the background work of one class.
type backgroundCredit struct {
	// slotCount may begin without spare capacity. surplusCount has recently begun beyond the guaranteed rate.
	slotCount, surplusCount float64
	// age rises while the class waits without a surplus, and falls otherwise.
	age time.Duration
}

func (c *backgroundCredit) addElapsedTime(elapsed, agingPeriod time.Duration, isWaiting bool, loadLimit int, minRate float64) {
	if isWaiting && c.surplusCount == 0 {
		c.age += elapsed
	} else {
		c.age = max(0, c.age-elapsed)
	}
	periodCount := float64(c.age) / float64(agingPeriod)
	rate := max(minRate, float64(loadLimit)*(1+agingFactor*periodCount*periodCount)/creditPeriod.Seconds())
	addedCount := rate * elapsed.Seconds()
	c.slotCount = min(c.slotCount+addedCount, maxAllowance, max(1, rate*maxCreditDuration.Seconds()))
	c.surplusCount = max(0, c.surplusCount-addedCount)
}

// chargeSlots lets an item that begins on credit overdraw it.
func (c *backgroundCredit) chargeSlots(slotCount int, isSpare bool) {
	c.slotCount -= float64(slotCount)
	if isSpare && c.slotCount < 0 {
		c.slotCount, c.surplusCount = 0, min(c.surplusCount-c.slotCount, maxAllowance)
	}
}

// SetDownstreamCounts reports the items that wait in short queues outside the window: requests for a slot of their
// endpoint, and messages for another group.
func (s *Scheduler) SetDownstreamCounts(requestCount, messageCount int) {
	s.queuedRequestCount, s.downstreamCount = requestCount, requestCount+messageCount
}

// GetSpareCount returns how many background items could have begun after the last Dispatch, without a credit.
func (s *Scheduler) GetSpareCount() int { return max(0, s.spareCount) }

// beginBackgroundRound precedes the grants of a Dispatch. elapsed is the time since the last one.
func (s *Scheduler) beginBackgroundRound(elapsed time.Duration) {
	s.observeClients()
	l, isLimiting, minRate := &s.loadLimiter, false, 0.0
	if !s.IsServingPromptly() {
		minRate = float64(s.window.size) / backgroundPeriod.Seconds()
	}
	for index := range s.classes {
		if class, agingPeriod := &s.classes[index], classes[index].agingPeriod; agingPeriod > 0 {
			class.credit.addElapsedTime(elapsed, agingPeriod, class.isBackgroundWaiting, min(l.limit, s.window.size), minRate)
			isLimiting = isLimiting || class.isBackgroundWaiting
		}
	}
	l.addElapsedTime(elapsed, isLimiting)
	l.load = s.activeCount + s.downstreamCount
	limit := l.limit
	if s.now >= s.clientsEndTime {
		limit = max(limit, s.window.size/backgroundDivisor)
	}
	// A longer queue wins a larger share of a saturated group, but no further slot of an endpoint.
	relaxedLimit := int(float64(limit) * max(1, l.backlogAge.Seconds()/relaxationPeriod.Seconds()))
	s.headroomCount = s.window.size*maxActivePercent/100 - s.activeCount
	s.spareCount = min(relaxedLimit-l.load, limit-s.queuedRequestCount, s.headroomCount)
}

func (s *Scheduler) observeClients() {
	if s.now >= s.overloadEndTime {
		s.overloadStartTime = s.now
	}
	for _, class := range []Class{ClassMessage, ClassStart} {
		if length, wait := s.MeasureClass(class); length > 0 {
			s.clientsEndTime = s.now + clientMemory
			if wait > s.GetMaxWait(ClassStart) {
				s.overloadEndTime = s.now + clientMemory
			}
			if wait > s.GetMaxWait(ClassStart)+severeWait {
				s.overloadStartTime = s.now - lastingOverload
			}
		}
	}
}

// IsServingPromptly reports whether the group gets starts or messages from clients, and these wait at most briefly.
func (s *Scheduler) IsServingPromptly() bool {
	return s.now < s.clientsEndTime && s.now-s.overloadStartTime < lastingOverload
}

// endBackgroundRound follows the grants of a Dispatch.
func (s *Scheduler) endBackgroundRound() {
	for index := range s.classes {
		class := &s.classes[index]
		class.isBackgroundWaiting = classes[index].agingPeriod > 0 &&
			slices.ContainsFunc(class.flows, func(f *Flow) bool { return f.isBackground && f.length > 0 && !f.isBlocked })
	}
}

// beginBackgroundItems is Flow.begin within the spare capacity or the credit.
func (s *Scheduler) beginBackgroundItems(f *Flow, limit int) (count int) {
	credit, spareCount := &s.classes[f.class].credit, s.spareCount
	if f.class == ClassChunk {
		spareCount = s.headroomCount // A lasting queue of chunks lowers the capacity of both groups.
	}
	limit = min(limit, f.countItems(max(0, spareCount, int(credit.slotCount))))
	if limit > 0 {
		count = f.begin(limit)
		f.isBlocked = count < limit
		credit.chargeSlots(count*f.slotsPerItem, spareCount > 0)
	}
	return count
}
