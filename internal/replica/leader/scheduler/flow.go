package scheduler

import "time"

// ratePeriod is about how far back the rate of a Flow is measured.
const ratePeriod = 250 * time.Millisecond

// Flow counts waiting items of one Class. Its owner keeps the items, in order.
type Flow struct {
	scheduler *Scheduler
	class     Class
	begin     func(limit int) (begunCount int)
	length    int
	isListed  bool
	// isBackground is set for ClassBacklog, for each Allowance, and by SetBackground.
	isBackground bool
	// isBlocked is set if begin has declined the last slots that a background flow was offered.
	isBlocked bool
	// slotsPerItem exceeds 1 only for an Allowance.
	slotsPerItem int
	// usedCount is the number of slots that the flow has taken in its present turn.
	usedCount int
	// declinedRound is the last round in which begin has left a slot unused.
	declinedRound uint64
	// The flow has had items since listTime, and has begun begunCount since rateTime.
	listTime, rateTime time.Duration
	begunCount         float64
}

// NewFlow returns an empty Flow. Dispatch calls begin, which begins up to limit of the oldest items. It may decline
// some, for example while their program has too many tasks.
func (s *Scheduler) NewFlow(class Class, begin func(limit int) (begunCount int)) *Flow {
	return &Flow{scheduler: s, class: class, begin: begin, isBackground: class == ClassBacklog, slotsPerItem: 1}
}

// SetBackground tells whether the flow's items are background work. Its class must have an aging period.
func (f *Flow) SetBackground(isBackground bool) { f.isBackground = isBackground }

// SetLength reports the number of waiting items. Dispatch subtracts those that it begins.
func (f *Flow) SetLength(length int) {
	f.length = length
	if length > 0 && !f.isListed {
		class, now := &f.scheduler.classes[f.class], f.scheduler.now
		class.flows, f.isListed = append(class.flows, f), true
		f.listTime, f.rateTime, f.begunCount = now, now, 0
	}
}

// AddItem is SetLength for one more item. Unlike that, it may be called by the flow's own begin.
func (f *Flow) AddItem() { f.SetLength(f.length + 1) }

// countItems rounds up, so that an item begins with its first slot.
func (f *Flow) countItems(slotCount int) int {
	return (slotCount + f.slotsPerItem - 1) / f.slotsPerItem
}

func (f *Flow) beginItems(limit int) int {
	limit = min(f.countItems(limit), f.length)
	if limit == 0 {
		return 0
	}
	var count int
	if f.isBackground {
		count = f.scheduler.beginBackgroundItems(f, limit)
	} else {
		count = f.begin(limit)
	}
	slotCount := count * f.slotsPerItem
	f.scheduler.spareCount -= slotCount
	f.scheduler.headroomCount -= slotCount
	f.scheduler.loadLimiter.load += slotCount
	if count < limit {
		f.declinedRound = f.scheduler.round
	}
	if elapsed := f.scheduler.now - f.rateTime; elapsed > 2*ratePeriod {
		f.rateTime, f.begunCount = f.rateTime+elapsed/2, f.begunCount/2
	}
	f.length, f.usedCount, f.begunCount = f.length-count, f.usedCount+slotCount, f.begunCount+float64(count)
	return count
}

// GetExpectedWait returns the time that the waiting items need at the flow's recent rate. That rate is known only
// while items wait, so the result never exceeds the time since the flow was empty, and a single burst is not refused.
func (f *Flow) GetExpectedWait() time.Duration {
	if f.length == 0 {
		return 0
	}
	now := f.scheduler.now
	return min(now-f.listTime, time.Duration(float64(now-f.rateTime)*float64(f.length)/max(1, f.begunCount)))
}

// maxAllowance bounds the items of one Allowance in one entry.
const maxAllowance = 256

// Allowance collects slots for work that waits in the replicated state, until an entry takes them.
type Allowance struct {
	flow *Flow
	// grantedCount is not yet in an entry. activeCount also covers the entries that are not yet applied.
	grantedCount, activeCount int
}

// NewAllowance returns an Allowance without demand. It grants multiples of slotsPerItem, the least work that a grant causes.
func (s *Scheduler) NewAllowance(class Class, slotsPerItem int) *Allowance {
	a := &Allowance{}
	a.flow = s.NewFlow(class, func(limit int) int {
		a.grantedCount, a.activeCount = a.grantedCount+limit*slotsPerItem, a.activeCount+limit*slotsPerItem
		return limit
	})
	a.flow.isBackground, a.flow.slotsPerItem = true, slotsPerItem
	return a
}

// SetDemand tells whether the state has such work.
func (a *Allowance) SetDemand(hasWork bool) {
	if hasWork {
		a.flow.SetLength(a.flow.countItems(maxAllowance - a.grantedCount))
	} else {
		a.flow.SetLength(0)
		a.ReleaseSlots(a.TakeSlots())
	}
}

// GetGrantedCount returns the result of the next TakeSlots.
func (a *Allowance) GetGrantedCount() int { return a.grantedCount }

// TakeSlots returns the number of items for a proposed entry. They stay active until ReleaseSlots.
func (a *Allowance) TakeSlots() (count int) {
	count, a.grantedCount = a.grantedCount, 0
	return count
}

// ReleaseSlots takes a result of TakeSlots, once its entry is applied.
func (a *Allowance) ReleaseSlots(count int) { a.activeCount -= count }

// GetActiveCount returns the number of slots that are not yet released.
func (a *Allowance) GetActiveCount() int { return a.activeCount }
