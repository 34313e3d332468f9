package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// modifyEntries calls modify for each entry before it is applied.
func (c *cluster) modifyEntries(modify func(s *State, entry *enginepb.Entry)) {
	c.applyEntry = func(s *State, encoded []byte) *Result {
		var entry enginepb.Entry
		tables.DecodeMessage(encoded, &entry)
		modify(s, &entry)
		return applyEncoded(s, wire.Encode(&entry))
	}
}

// addTimerMargin gives group a fast clock that it cannot refute, and lets the monotonic time of all groups follow the log time.
func (c *cluster) addTimerMargin(group int, margin time.Duration) {
	c.runUntilIdle()
	c.modifyEntries(func(s *State, entry *enginepb.Entry) {
		entry.ElapsedTime = max(0, entry.Time-s.GetTime())
		if s.shared.Group == group {
			entry.LatestTime = entry.Time + margin.Microseconds()
		}
	})
}

func TestEarlierOfAfterAndUntilWinsWithinTheMargin(t *testing.T) {
	const after = 10 * time.Second
	for name, getCases := range map[string]func(c placementCluster) []reprise.Case{
		"sleep":          func(placementCluster) []reprise.Case { return nil },
		"local channel":  func(c placementCluster) []reprise.Case { return []reprise.Case{orderChannel.Key(c.findKey("key", 0))} },
		"remote channel": func(c placementCluster) []reprise.Case { return []reprise.Case{orderChannel.Key(c.findKey("key", 1))} },
		"remote topic":   func(c placementCluster) []reprise.Case { return []reprise.Case{orderTopic.Key(c.findKey("key", 1))} },
	} {
		for until, expected := range map[time.Duration]string{after / 2: "case_1", time.Minute: "case_0"} {
			t.Run(fmt.Sprint(name, " until ", until), func(t *testing.T) {
				c := newPlacementCluster(t, 2)
				c.addTimerMargin(0, time.Hour)
				cases := append([]reprise.Case{reprise.After(after), reprise.Until(time.UnixMicro(c.time).Add(until))}, getCases(c)...)
				id := c.runBody(0, func(tx *reprise.Tx) error {
					return reprise.Errorf(fmt.Sprint("case_", tx.Select(cases...)), "the wait has ended")
				})
				c.advanceTime(min(after, until) - time.Second)
				c.requireOutcome(id, "")
				c.advanceTime(2 * time.Second)
				c.requireOutcome(id, expected)
				c.requireNoLeak()
			})
		}
	}
}

// The timer clock lags after a restore, so it has not reached the log time of the cutoff when that ends the wait.
func TestUntilPrecedesALaterAfterWhileTimersLag(t *testing.T) {
	for owner := range 2 {
		c := newPlacementCluster(t, 2)
		c.runUntilIdle()
		for _, state := range c.states {
			state.MarkRestored(RestoreOptions{BackupID: "backup", BackupTime: c.time})
		}
		c.advanceTime(24 * time.Hour)
		c.next[0].RestoreUpdates = []*enginepb.RestoreUpdate{{ResumesTimers: true}}
		c.advanceTime(time.Minute)
		c.addTimerMargin(0, time.Hour)
		until := reprise.Until(time.UnixMicro(c.time).Add(5 * time.Second))
		id := c.runBody(0, func(tx *reprise.Tx) error {
			return reprise.Errorf(fmt.Sprint("case_", tx.Select(reprise.After(time.Hour), until, orderChannel.Key(c.findKey("key", owner)))), "the wait has ended")
		})
		c.advanceTime(6 * time.Second)
		c.requireOutcome(id, "case_1")
	}
}

// The owner's timers are late, so the wait is issued between the end of the TTL and the firing of its monotonic timer.
func TestLateMonotonicTimerRevivesNoMessage(t *testing.T) {
	const ttl = 10 * time.Second
	for issueDelay, expectedSender := range map[time.Duration]string{ttl / 2: "sender", 2 * ttl: "timeout"} {
		c := newPlacementCluster(t, 2)
		c.addTimerMargin(1, time.Hour)
		key := c.findKey("key", 1)
		c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", ttl.Microseconds())
		c.runUntilIdle()
		c.isCutOff[1] = true
		c.time += issueDelay.Microseconds()
		id := c.queueBody(0, newReceiverBody(keyspace.Channel, key, 0, expectedSender))
		c.applyNext(0)
		c.time += 2 * ttl.Microseconds()
		c.endOutageAfter(0)
		c.advanceTime(time.Second)
		c.requireOutcome(id, "committed")
	}
}
