package scheduler

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// modelFlow is a Flow together with its share in the fluid model.
type modelFlow struct {
	*Flow
	// demand is the number of items that the flow accepts. It declines the others.
	demand, begunCount int
	share              float64
}

func addFlow(s *Scheduler, class Class, length, demand int) *modelFlow {
	f := &modelFlow{demand: demand}
	f.Flow = s.NewFlow(class, func(limit int) int {
		count := min(limit, f.demand-f.begunCount)
		f.begunCount += count
		return count
	})
	f.SetLength(length)
	return f
}

// divideFairly is the model: weighted max-min fairness among the classes, and equal shares within each.
func divideFairly(flows []*modelFlow, slotCount float64) {
	const epsilon = 1e-9
	for slotCount > epsilon {
		var waiting []*modelFlow
		var flowCounts [ClassCount]float64
		for _, f := range flows {
			if f.share < float64(f.demand)-epsilon {
				waiting = append(waiting, f)
				flowCounts[f.class]++
			}
		}
		if len(waiting) == 0 {
			return
		}
		getRate := func(f *modelFlow) float64 { return float64(classes[f.class].weight) / flowCounts[f.class] }
		flowCounts[ClassChunk] = 1
		totalRate, duration := 0.0, math.Inf(1)
		for _, f := range waiting {
			totalRate, duration = totalRate+getRate(f), min(duration, (float64(f.demand)-f.share)/getRate(f))
		}
		duration = min(duration, slotCount/totalRate)
		for _, f := range waiting {
			f.share += duration * getRate(f)
		}
		slotCount -= duration * totalRate
	}
}

func TestSharesFollowTheModel(t *testing.T) {
	for seed := range uint64(500) {
		random, s := rand.New(rand.NewPCG(seed, 0)), New(0, minWindow)
		var flows []*modelFlow
		for range 1 + random.IntN(12) {
			length := random.IntN(1 << random.IntN(16))
			flows = append(flows, addFlow(s, Class(random.IntN(int(ClassCount))), length, min(length, random.IntN(2*length+1))))
		}
		for _, f := range flows {
			f.isBackground = false
			if f.class == ClassChunk { // Such flows decline only all together.
				f.SetLength(f.demand)
			}
		}
		for range 200 {
			freeCount := random.IntN(1 << random.IntN(11))
			s.Dispatch(0, s.GetWindow()-freeCount)
			divideFairly(flows, float64(freeCount))
			var surplus float64
			for _, f := range flows {
				difference := float64(f.begunCount) - f.share
				surplus += difference
				if turn := (classes[f.class].weight + 1) * quantum; math.Abs(difference) > float64(turn) {
					t.Fatalf("seed %d: a flow of class %v has begun %d items, expected %.0f within %d", seed, f.class, f.begunCount, f.share, turn)
				}
			}
			if math.Abs(surplus) > 0.01 {
				t.Fatalf("seed %d: %.0f more items have begun than in the model, expected 0", seed, surplus)
			}
		}
	}
}

func TestWindowFullOfStuckItemsStillGrants(t *testing.T) {
	s := New(0, minWindow)
	f := addFlow(s, ClassControl, 1, 1)
	for expected, now := range []time.Duration{stallTimeout - 1, stallTimeout} {
		s.Dispatch(now, 10*minWindow)
		if f.begunCount != expected {
			t.Errorf("%d items have begun after %v, expected %d", f.begunCount, now, expected)
		}
	}
}

func TestExpectedWaitFollowsTheRate(t *testing.T) {
	s := New(0, minWindow)
	f := addFlow(s, ClassStart, 1000, math.MaxInt)
	if wait := f.GetExpectedWait(); wait != 0 {
		t.Errorf("a new burst has the wait %v, expected 0", wait)
	}
	var now time.Duration
	for _, itemsPerMillisecond := range []int{10, 50, 2} {
		for range 5000 {
			now += time.Millisecond
			s.Dispatch(now, minWindow-itemsPerMillisecond)
			f.SetLength(1000)
		}
		if wait, expected := f.GetExpectedWait(), time.Second/time.Duration(itemsPerMillisecond); (wait - expected).Abs() > expected/20 {
			t.Errorf("the wait is %v, expected %v", wait, expected)
		}
	}
}

func TestWindowSustainsTheRateOfADistantGroup(t *testing.T) {
	const roundTrip, maxWindow, neededCount = 100 * time.Millisecond, 65536, 12000
	s := New(0, maxWindow)
	var now time.Duration
	// Each item is active for two rounds.
	for ; now < 10*time.Second; now += 3 * roundTrip {
		s.RecordEntry(now, min(s.GetWindow(), neededCount)*3/2, time.Millisecond, roundTrip)
	}
	if size := s.GetWindow(); size < neededCount || size > 2*neededCount {
		t.Errorf("the window is %d, expected %d to twice that", size, neededCount)
	}
	for ; now < 20*time.Second; now += roundTrip {
		s.RecordEntry(now, 0, time.Millisecond, roundTrip)
	}
	if size := s.GetWindow(); size != minWindow {
		t.Errorf("the window of an idle group is %d, expected %d", size, minWindow)
	}
}

func TestAllowanceOccupiesSlotsUntilItsEntryIsApplied(t *testing.T) {
	s := New(0, minWindow)
	a := s.NewAllowance(ClassBacklog, 1)
	a.SetDemand(true)
	s.Dispatch(0, 0)
	taken := a.TakeSlots()
	a.SetDemand(true)
	s.Dispatch(0, minWindow/backgroundDivisor-5)
	if taken != maxAllowance || a.GetActiveCount() != maxAllowance+5 {
		t.Fatalf("%d slots are taken and %d active, expected %d and 5 more", taken, a.GetActiveCount(), maxAllowance)
	}
	a.ReleaseSlots(taken)
	a.SetDemand(false)
	s.Dispatch(0, 0)
	if a.GetActiveCount() != 0 {
		t.Errorf("%d slots are active without demand, expected 0", a.GetActiveCount())
	}
}

func TestBacklogLeavesMostOfTheWindowButDoesNotStarve(t *testing.T) {
	s := New(0, minWindow)
	f := addFlow(s, ClassBacklog, math.MaxInt, math.MaxInt)
	s.Dispatch(0, 0)
	if f.begunCount != minWindow/backgroundDivisor {
		t.Errorf("%d items have begun in an idle group, expected %d", f.begunCount, minWindow/backgroundDivisor)
	}
	f.begunCount = 0
	for now := time.Millisecond; now <= backgroundPeriod; now += time.Millisecond {
		s.Dispatch(now, minWindow/2)
	}
	if f.begunCount < minWindow-1 || f.begunCount > minWindow {
		t.Errorf("%d items have begun in a busy group, expected %d", f.begunCount, minWindow)
	}
}

func TestSustainedTimersKeepUpOnBusyGroup(t *testing.T) {
	const entryInterval, timersPerEntry = 6 * time.Millisecond, 120
	s, dueCount, maxDueCount := New(0, minWindow), 0, 0
	timers := s.NewAllowance(ClassControl, 1)
	now := entryInterval
	for ; now < 10*time.Minute; now += entryInterval {
		timers.SetDemand(dueCount > 0)
		s.Dispatch(now, minWindow*3/4)
		firedCount := timers.TakeSlots()
		timers.ReleaseSlots(firedCount)
		dueCount = max(0, dueCount+timersPerEntry-firedCount)
		maxDueCount = max(maxDueCount, dueCount)
	}
	if lateness := time.Duration(maxDueCount/timersPerEntry) * entryInterval; lateness > 4*time.Second {
		t.Errorf("timers were up to %v late, expected at most 4s", lateness)
	}
	timers.SetDemand(false)
	for endTime := now + 20*time.Second; now < endTime; now += entryInterval {
		s.Dispatch(now, minWindow*3/4)
	}
	if age := s.classes[ClassControl].credit.age; age != 0 {
		t.Errorf("the age is %v after 20s without background work, expected 0", age)
	}
}

func TestAllowanceGrantsWholeTurnsAtTheRateOfItsCredit(t *testing.T) {
	const turnSize = 33
	s, totalCount := New(0, minWindow), 0
	a := s.NewAllowance(ClassBacklog, turnSize)
	for now := time.Millisecond; now <= backgroundPeriod; now += time.Millisecond {
		a.SetDemand(true)
		s.Dispatch(now, minWindow/2)
		count := a.TakeSlots()
		a.ReleaseSlots(count)
		totalCount += count
		if count%turnSize != 0 {
			t.Fatalf("an entry has %d slots, expected a multiple of %d", count, turnSize)
		}
	}
	if totalCount < minWindow-1 || totalCount > minWindow+turnSize {
		t.Errorf("%d slots are granted in a busy group, expected %d", totalCount, minWindow)
	}
}

func TestBacklogYieldsOnlyToClientsThatHardlyWait(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		s := New(0, minWindow)
		backlog, starts := addFlow(s, ClassBacklog, math.MaxInt, math.MaxInt), addFlow(s, ClassStart, 0, math.MaxInt)
		startCount, expectedRate := 1, minWindow/backgroundDivisor
		if isOverloaded {
			startCount, expectedRate = 10*minWindow, 2*minWindow
		}
		for now := time.Millisecond; now <= 4*time.Second; now += time.Millisecond {
			if now == 3*time.Second {
				backlog.begunCount = 0
			}
			starts.SetLength(startCount)
			s.Dispatch(now, minWindow-100)
		}
		if rate := backlog.begunCount; rate < expectedRate*19/20 || rate > expectedRate*3/2 {
			t.Errorf("the backlog gets %d slots per second with isOverloaded %t, expected %d", rate, isOverloaded, expectedRate)
		}
	}
}

func TestLoadLimitFollowsTheBaseline(t *testing.T) {
	// The latency of an item is 20 ms.
	const itemsPerMillisecond, ordinaryLoad, expectedSpareCount = 50, 1000, 500
	s, now := New(0, minWindow), time.Duration(0)
	starts := addFlow(s, ClassStart, 0, math.MaxInt)
	runFor := func(duration time.Duration, activeCount int) {
		for endTime := now + duration; now < endTime; {
			now += time.Millisecond
			starts.SetLength(1)
			s.Dispatch(now, activeCount-1)
			s.RecordEntry(now, itemsPerMillisecond, time.Millisecond, 0)
		}
	}
	requireSpareCount := func(situation string, expected int) {
		t.Helper()
		if count := s.GetSpareCount(); count < expected*19/20 || count > expected*21/20 {
			t.Errorf("%d slots are spare %s, expected %d", count, situation, expected)
		}
	}
	runFor(5*time.Second, minWindow)
	runFor(3*time.Second, ordinaryLoad)
	requireSpareCount("after an overload", expectedSpareCount)
	s.SetDownstreamCounts(100, 200)
	runFor(time.Millisecond, ordinaryLoad)
	requireSpareCount("behind queues outside the window", expectedSpareCount-300)
	s.SetDownstreamCounts(0, 0)
	// Neither a full window nor the limit itself may raise the baseline while a backlog waits.
	backlog := addFlow(s, ClassBacklog, math.MaxInt, math.MaxInt)
	runFor(time.Second, minWindow+1)
	runFor(time.Second, 2*ordinaryLoad)
	backlog.SetLength(0)
	runFor(time.Millisecond, ordinaryLoad)
	requireSpareCount("after a backlog", expectedSpareCount)
}

func TestMinimumDelayIgnoresAShortOverload(t *testing.T) {
	var delay MinimumDelay
	delay.AddSample(0, time.Millisecond)
	for now := time.Second; now <= 2*delayPeriod; now += time.Second {
		if estimate := delay.AddSample(now, time.Second); (estimate == time.Second) != (now == 2*delayPeriod) {
			t.Errorf("the estimate is %v after %v, expected it to rise after %v", estimate, now, 2*delayPeriod)
		}
	}
}
