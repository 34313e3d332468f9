package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func newLock(kind script.Kind, key string, timeout time.Duration) script.Instruction {
	return script.Instruction{Kind: kind, Key: key, Duration: timeout}
}

func (s *scenario) requireLockCount(id string, expected int) {
	lockCount := len(s.requireReport(id).LockedReads)
	s.require(lockCount == expected, "%s has got %d locks, expected %d", id, lockCount, expected)
}

// startDeadlock starts two transactions that lock two keys in opposite orders, after delay.
func (s *scenario) startDeadlock(victimHome, survivorHome, firstOwner, secondOwner int, delay time.Duration) (victim, survivor string) {
	first, second := s.newName("entry", firstOwner), s.newName("entry", secondOwner)
	return s.startScript(victimHome, newLock(script.KindUpdate, first, time.Hour), newSelect(delay), newLock(script.KindUpdate, second, time.Hour)),
		s.startScript(survivorHome, newLock(script.KindUpdate, second, time.Hour), newSelect(delay), newLock(script.KindUpdate, first, 2*time.Hour))
}

// The writer has the earliest timeout, but holds no lock.
func TestQueuedWriterIsNoDeadlockVictim(t *testing.T) {
	for name, isWriterFirst := range map[string]bool{"writer first": true, "reader first": false} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			holderKind, writerDelay := script.KindUpdate, 3*time.Second
			if isWriterFirst {
				holderKind, writerDelay = script.KindReadLocked, time.Second
			}
			survivor := s.startScript(0, newLock(holderKind, "x", time.Hour), newSelect(4*time.Second), newLock(script.KindUpdate, "y", time.Hour))
			victim := s.startScript(0, newLock(script.KindUpdate, "y", time.Hour), newSelect(2*time.Second), newLock(script.KindReadLocked, "x", time.Hour))
			s.requireLockCount(s.startScript(0, newSelect(writerDelay), newLock(script.KindUpdate, "x", 30*time.Minute)), 1)
			s.requireLockCount(victim, 1)
			s.requireLockCount(survivor, 2)
		})
	}
}

func TestDeadlockEndsWithin100Milliseconds(t *testing.T) {
	for _, groupCount := range []int{1, 4} {
		runSchedule(t, fmt.Sprint(groupCount, " groups"), simulator.Options{GroupCount: groupCount}, func(s *scenario) {
			victim, survivor := s.startDeadlock(0, 1%groupCount, 2%groupCount, 3%groupCount, time.Second)
			var lastStepTime, delay time.Duration
			s.Hooks.OnCommit = func(_ *simulator.Node, entry *enginepb.Entry) {
				if len(entry.DeadlockVictims) > 0 && delay == 0 {
					delay = s.World.Now() - lastStepTime
				} else if len(entry.Steps) > 0 {
					lastStepTime = s.World.Now()
				}
			}
			s.requireLockCount(victim, 1)
			s.requireLockCount(survivor, 2)
			s.require(delay <= 100*time.Millisecond, "the victim is logged %v after the last request", delay)
		})
	}
}

func TestUnreachableGroupHidesNoUnrelatedDeadlock(t *testing.T) {
	for name, isDropped := range map[string]func(from, to int) bool{
		"isolated":          func(from, to int) bool { return from == 0 || to == 0 },
		"gets no reply":     func(_, to int) bool { return to == 0 },
		"reaches the owner": func(from, to int) bool { return min(from, to) == 0 && max(from, to) == 2 },
	} {
		runSchedule(t, name, simulator.Options{GroupCount: 3}, func(s *scenario) {
			// The lock queues of group 0 keep changing, so its leader keeps running rounds.
			key := s.newName("entry", 0)
			s.startSuspended(0, newLock(script.KindUpdate, key, time.Hour), newSelect(6*time.Second))
			s.startScript(0, slices.Repeat([]script.Instruction{newLock(script.KindUpdate, key, 25*time.Millisecond)}, 200)...)
			victim, survivor := s.startDeadlock(2, 2, 1, 1, time.Second)
			s.World.RunFor(settleTime)
			s.World.SetMessageFilter(func(message simulation.Message) bool {
				return message.From.Group == message.To.Group || !isDropped(message.From.Group, message.To.Group)
			})
			s.World.RunFor(3 * time.Second)
			s.require(s.findOpen(2, victim) == nil, "%s is open 2 s after its deadlock", victim)
			s.World.SetMessageFilter(nil)
			s.requireLockCount(victim, 1)
			s.requireLockCount(survivor, 2)
		})
	}
}

func TestDeadlockEndsAfterALeaderCrashesInAnyPhase(t *testing.T) {
	for phase := range peerpb.DeadlockPhase(len(peerpb.DeadlockPhase_name)) {
		for crashedGroup := range 2 {
			runSchedule(t, fmt.Sprint(phase, " group ", crashedGroup), simulator.Options{GroupCount: 2}, func(s *scenario) {
				hasCrashed := false
				s.World.SetMessageFilter(func(message simulation.Message) bool {
					if queries := decodeFrame(message).DeadlockQueries; !hasCrashed && len(queries) > 0 && queries[0].Phase == phase {
						hasCrashed = true
						s.World.After(0, s.FindLeader(crashedGroup).Machine.Crash)
					}
					return true
				})
				// The filter sees no query of a leader to itself.
				secondOwner := 0
				if phase == peerpb.DeadlockPhase_DEADLOCK_PHASE_CONFIRM_AT_OWNERS {
					secondOwner = 1
				}
				victim, survivor := s.startDeadlock(1, 0, 0, secondOwner, time.Second)
				s.requireLockCount(victim, 1)
				s.requireLockCount(survivor, 2)
				s.require(hasCrashed, "no query of %v was sent", phase)
			})
		}
	}
}

// In each case, group 1 reports a request of the first transaction that has ended before the second one closes the cycle.
// The second has the earliest timeout, and shares no group with that request.
func TestEndedRequestClosesNoCycle(t *testing.T) {
	newCancelledLock := func(key string, delay time.Duration) script.Instruction {
		return script.Instruction{Kind: script.KindRace, Branches: [][]script.Instruction{{newLock(script.KindUpdate, key, time.Hour)}, {newSelect(delay)}}}
	}
	runCase := func(name string, secondDelay time.Duration, newRequest func(key string) script.Instruction, injectFault func(*scenario)) {
		runSchedule(t, name, simulator.Options{GroupCount: 3}, func(s *scenario) {
			s.forbidVictims()
			requested, held := s.newName("entry", 1), s.newName("entry", 2)
			second := s.startScript(2, newLock(script.KindUpdate, requested, time.Hour), newSelect(secondDelay), newLock(script.KindUpdate, held, time.Minute))
			s.startScript(0, newLock(script.KindUpdate, held, time.Hour), newSelect(time.Second), newRequest(requested), newSelect(10*time.Second))
			s.World.RunFor(time.Second + settleTime)
			injectFault(s)
			s.World.RunFor(8 * time.Second)
			s.World.SetMessageFilter(nil)
			s.requireLockCount(second, 2)
		})
	}
	cancelWait := func(key string) script.Instruction { return newCancelledLock(key, time.Second) }
	runCase("cancelled wait", 3*time.Second, cancelWait, func(s *scenario) { s.dropChunks(0, 1) })
	runCase("deposed leader", 6*time.Second, cancelWait, func(s *scenario) {
		deposed := s.FindLeader(0)
		deposed.Machine.StallStage(platform.StageLog, 8*time.Second)
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			// The other groups hear no other node of group 0, not through a relay either.
			packet := decodeFrame(message).Packet
			return packet == nil || packet.Source >= platform.GroupSize || int(packet.Source) == deposed.ID.Slot
		})
	})

	runSchedule(t, "cancelled grant", simulator.Options{GroupCount: 3}, func(s *scenario) {
		s.forbidVictims()
		cancelled, requested := s.newName("entry", 1), s.newName("entry", 2)
		second := s.startScript(2, newLock(script.KindUpdate, requested, time.Hour), newSelect(3*time.Second), newLock(script.KindUpdate, cancelled, time.Minute))
		s.startSuspended(0, newSelect(time.Second), cancelWait(cancelled), newLock(script.KindUpdate, requested, time.Hour))
		s.dropChunks(1, 0)
		s.World.RunFor(time.Second)
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			return message.From.Group+message.To.Group != 1 || len(decodeFrame(message).Chunks) == 0
		})
		s.World.RunFor(5 * time.Second)
		s.World.SetMessageFilter(nil)
		s.requireLockCount(second, 2)
	})
}

// Group 1 is scanned before its wait times out, and group 2 after its wait has begun. The home learns of the timeout later.
func TestStaleScanClosesNoCycle(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		s.forbidVictims()
		requested, held := s.newName("entry", 1), s.newName("entry", 2)
		second := s.startScript(2, newLock(script.KindUpdate, requested, time.Hour), newSelect(1200*time.Millisecond), newLock(script.KindUpdate, held, time.Minute))
		s.startSuspended(0, newLock(script.KindUpdate, held, time.Hour), newSelect(time.Second), newLock(script.KindUpdate, requested, 100*time.Millisecond))
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			if message.From.Group == 1 && message.To.Group == 2 {
				s.World.After(400*time.Millisecond, func() { s.World.Deliver(message) })
				return false
			}
			return message.From.Group != 1 || len(decodeFrame(message).Chunks) == 0
		})
		s.World.RunFor(4 * time.Second)
		s.World.SetMessageFilter(nil)
		s.requireLockCount(second, 2)
	})
}

func (s *scenario) forbidVictims() {
	s.Hooks.OnCommit = func(node *simulator.Node, entry *enginepb.Entry) {
		s.require(len(entry.DeadlockVictims) == 0, "%v logs the victims %v", node.ID, entry.DeadlockVictims)
	}
}

func TestDetectorsQueryOnlyDuringLockWaits(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		queryCount := 0
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			queryCount += len(decodeFrame(message).DeadlockQueries)
			return true
		})
		requireQueryCount := func(duration time.Duration, maxCount int) {
			queryCount = 0
			s.World.RunFor(duration)
			s.require(queryCount <= maxCount, "the groups have sent %d queries in %v, expected at most %d", queryCount, duration, maxCount)
		}
		var keys [3]string
		for group := range keys {
			keys[group] = s.newName("entry", group)
			s.startScript(group, newLock(script.KindUpdate, keys[group], time.Hour), newSelect(10*time.Second))
		}
		requireQueryCount(time.Second, 0)
		// One detector sends up to 100 queries per second, and the others defer to it.
		for group, key := range keys {
			for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 15 * time.Millisecond {
				s.Schedule(delay, func() { s.startScript(group, newLock(script.KindReadLocked, key, time.Hour)) })
			}
		}
		s.World.RunFor(settleTime)
		requireQueryCount(time.Second, 120)
		s.World.RunFor(3 * time.Second)
		requireQueryCount(4*time.Second, 24)
		s.World.RunFor(2 * time.Second)
		requireQueryCount(3*time.Second, 0)
	})
}
