package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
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
