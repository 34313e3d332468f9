package groupclock

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

var startTime = time.Unix(1_800_000_000, 0)

// manualLoop has a monotonic clock that the test advances, and a wall clock that is wrong by offset.
type manualLoop struct {
	platform.Loop
	now, offset time.Duration
}

func (l *manualLoop) Now() time.Duration  { return l.now }
func (l *manualLoop) WallTime() time.Time { return startTime.Add(l.now + l.offset) }
func (l *manualLoop) getTrueTime() int64  { return startTime.Add(l.now).UnixMicro() }

// receiveSamples gives clock one sample per offset, from peers whose confirmed time is confirmedTime.
func (l *manualLoop) receiveSamples(clock *Clock, confirmedTime int64, offsets ...time.Duration) {
	for slot, offset := range offsets {
		clock.ReceiveStatus(slot, &peerpb.Status{
			WallTime: l.getTrueTime() + offset.Microseconds(), EchoedMonotonicTime: int64(clock.origin + l.now), ConfirmedTime: confirmedTime,
		})
	}
}

// getTimerLead returns how far the time from which new timers count is ahead of the true time.
func (l *manualLoop) getTimerLead(clock *Clock) time.Duration {
	entryTime := clock.GetTime()
	return time.Duration(max(entryTime, clock.GetLatestTime(entryTime))-l.getTrueTime()) * time.Microsecond
}

// TestLatestTimeAfterOutage tries every combination of three to five running nodes with up to two wrong clocks.
func TestLatestTimeAfterOutage(t *testing.T) {
	const downtime = 4 * time.Hour
	var tryOffsets func(offsets []time.Duration, wrongCount int)
	tryOffsets = func(offsets []time.Duration, wrongCount int) {
		for _, hasSurvivor := range []bool{false, true} {
			if len(offsets) < platform.Majority {
				break
			}
			loop := &manualLoop{now: time.Second, offset: offsets[0]}
			clock, confirmedTime, maxLead := New(loop), int64(0), slices.Max(offsets)
			if hasSurvivor {
				confirmedTime = loop.getTrueTime()
			}
			if hasSurvivor || len(offsets)-wrongCount >= platform.Majority {
				maxLead = 0
			}
			clock.ObserveEntry(loop.getTrueTime() - downtime.Microseconds())
			loop.receiveSamples(clock, confirmedTime, offsets[1:]...)
			if lead := loop.getTimerLead(clock); lead < 0 || lead > maxLead {
				t.Errorf("with offsets %v and hasSurvivor %t the timers' lead is %v, expected 0 to %v", offsets, hasSurvivor, lead, maxLead)
			}
		}
		if len(offsets) < platform.GroupSize {
			tryOffsets(append(offsets, 0), wrongCount)
		}
		if len(offsets) < platform.GroupSize && wrongCount < 2 {
			for _, offset := range []time.Duration{-2 * downtime, -downtime / 2, -time.Second, time.Second, downtime} {
				tryOffsets(append(offsets, offset), wrongCount+1)
			}
		}
	}
	tryOffsets(nil, 0)
}

func TestConfirmedTimeSurvivesOutage(t *testing.T) {
	const downtime = 10 * time.Minute
	// The floor loses 6 s during downtime, so it does not expose the slow clock.
	for _, offsets := range [][]time.Duration{{-5 * time.Second, 0}, {time.Hour, time.Hour}} {
		loop := &manualLoop{now: time.Second}
		clock := New(loop)
		loop.receiveSamples(clock, 0, 0, 0)
		clock.ObserveEntry(loop.getTrueTime())
		loop.now += downtime
		loop.receiveSamples(clock, 0, offsets...)
		if lead := loop.getTimerLead(clock); lead != 0 {
			t.Errorf("with offsets %v the timers' lead is %v, expected 0", offsets, lead)
		}
	}
}

func TestConfirmedTimeBehindLogIsIgnored(t *testing.T) {
	loop := &manualLoop{now: time.Second}
	clock := New(loop)
	loop.receiveSamples(clock, loop.getTrueTime()-time.Hour.Microseconds(), -time.Minute, 0)
	if lead := loop.getTimerLead(clock); lead != 0 {
		t.Errorf("the timers' lead is %v, expected 0", lead)
	}
}

// Each leader stays at most maxOffset behind its own clock, whatever its predecessors have inherited, and advances the
// log's lead only as far as that limit requires.
func TestOffsetsOfSuccessiveTermsDoNotAccumulate(t *testing.T) {
	for _, offsets := range [][]time.Duration{
		{0, 80 * time.Millisecond, 40 * time.Millisecond, 90 * time.Millisecond, 20 * time.Millisecond},
		{0, 80 * time.Millisecond, 160 * time.Millisecond, 240 * time.Millisecond, 320 * time.Millisecond},
	} {
		var loops []*manualLoop
		var clocks []*Clock
		for _, offset := range offsets {
			loop := &manualLoop{now: time.Second, offset: offset}
			loops, clocks = append(loops, loop), append(clocks, New(loop))
		}
		var highestLead time.Duration
		for term := range 10 * platform.GroupSize {
			slot := term % platform.GroupSize
			loop, clock := loops[slot], clocks[slot]
			loop.receiveSamples(clock, 0, slices.Delete(slices.Clone(offsets), slot, slot+1)...)
			clock.BeginTerm()
			entryTime := clock.GetTime()
			lead := time.Duration(entryTime-loop.getTrueTime()) * time.Microsecond
			if lead < loop.offset-maxOffset || lead > max(highestLead, loop.offset-maxOffset) {
				t.Fatalf("offsets %v, term %d: the log's lead was at most %v and is %v on a clock with the offset %v", offsets, term, highestLead, lead, loop.offset)
			}
			highestLead = max(highestLead, lead)
			for i := range clocks {
				clocks[i].ObserveEntry(entryTime)
				loops[i].now += time.Second
			}
		}
	}
}

func TestOffsetEndsWithItsTermAndDecays(t *testing.T) {
	const offset = 80 * time.Millisecond
	loop := &manualLoop{now: time.Second, offset: offset}
	clock := New(loop)
	requireLead := func(elapsed, expected time.Duration) {
		t.Helper()
		loop.now += elapsed
		loop.receiveSamples(clock, 0, 0, 0)
		if lead := loop.getTimerLead(clock); lead != expected {
			t.Fatalf("at %v the log's lead is %v, expected %v", loop.now, lead, expected)
		}
	}
	clock.ObserveEntry(loop.getTrueTime())
	clock.BeginTerm()
	requireLead(0, 0)
	requireLead(offset/4*driftDivisor, offset/4)
	clock.ObserveEntry(loop.WallTime().UnixMicro())
	clock.BeginTerm()
	requireLead(time.Second, offset)
}

func TestEchoForEarlierProcessIsNoSample(t *testing.T) {
	const uptime = time.Second
	loop := &manualLoop{}
	earlier, sent := New(loop), &peerpb.Status{}
	loop.now = uptime
	earlier.FillStatus(0, sent)
	// The next process gets the answers at the same uptime.
	loop.now, loop.offset = 0, 2*uptime
	clock := New(loop)
	loop.now = uptime
	for slot := range platform.Majority {
		answer := &peerpb.Status{WallTime: sent.WallTime, EchoedMonotonicTime: sent.MonotonicTime}
		clock.ReceiveStatus(slot, answer)
		if answer.EchoedMonotonicTime != 0 {
			t.Errorf("EchoedMonotonicTime is converted to %d, expected 0", answer.EchoedMonotonicTime)
		}
	}
	if isSampled, _ := clock.GetQuality(); isSampled {
		t.Error("a majority of the clocks counts as sampled")
	}
	clock.FillStatus(0, sent)
	answer := &peerpb.Status{WallTime: sent.WallTime, EchoedMonotonicTime: sent.MonotonicTime}
	clock.ReceiveStatus(0, answer)
	if answer.EchoedMonotonicTime != int64(uptime) {
		t.Errorf("EchoedMonotonicTime is converted to %d, expected %d", answer.EchoedMonotonicTime, uptime)
	}
}

// The delayed sample of a correct clock looks like that of a slow one, and agrees with one.
func TestDelayedSampleConfirmsNoSlowClock(t *testing.T) {
	const slow, delay = -1200 * time.Millisecond, 800 * time.Millisecond
	loop := &manualLoop{now: time.Minute}
	clock := New(loop)
	clock.ObserveEntry(loop.getTrueTime() + (2 * slow).Microseconds())
	loop.receiveSamples(clock, 0, slow, slow)
	clock.ReceiveStatus(2, &peerpb.Status{WallTime: loop.getTrueTime() - delay.Microseconds(), EchoedMonotonicTime: int64(clock.origin + loop.now - delay)})
	if lead := loop.getTimerLead(clock); lead < -tolerance {
		t.Errorf("with the delayed sample the timers' lead is %v, expected at least %v", lead, -tolerance)
	}
	loop.receiveSamples(clock, 0, slow, slow, 0)
	if lead := loop.getTimerLead(clock); lead != 0 {
		t.Errorf("with a recent sample the timers' lead is %v, expected 0", lead)
	}
}
