package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

var (
	restoredEntries = reprise.NewMap[string, int]("restored-entries")
	restoredChannel = reprise.NewChannel[struct{}]("restored-messages")
	restoredTopic   = reprise.NewTopic[struct{}]("restored-messages")
)

// restoreAndHoldTimers restores every group an hour after the present time.
func (c *cluster) restoreAndHoldTimers() {
	c.runUntilIdle()
	for _, state := range c.states {
		state.MarkRestored("backup")
	}
	c.time += time.Hour.Microseconds()
	c.resumeAllGroups(true)
}

func (c *cluster) resumeAllGroups(holdsTimers bool) {
	for _, entry := range c.next {
		entry.Resumption = &enginepb.Resumption{HoldsTimers: holdsTimers}
	}
	c.runUntilIdle()
}

func TestDeadlockIsDetectedWhileTheTimersAreHeld(t *testing.T) {
	for _, phase := range []string{"before the backup", "held", "at the resumption"} {
		c := newCluster(t, 2)
		c.checksInvariants = true
		c.runtime = execution.NewRuntime(reprise.NewProgram("lock", func(tx *reprise.Tx, keys [2]string) (int, error) {
			_ = restoredEntries.Set(tx, keys[0], 1)
			restoredChannel.Key(tx.ID()).Receive(tx)
			return 0, restoredEntries.Set(tx, keys[1], 1)
		}))
		if phase != "before the backup" {
			c.restoreAndHoldTimers()
		}
		c.startTransaction("a", "lock", [2]string{"x", "y"}, 0)
		c.startTransaction("b", "lock", [2]string{"y", "x"}, 0)
		c.runUntilIdle()
		for _, id := range []string{"a", "b"} {
			c.sendMessage(keyspace.NewAddress(keyspace.Channel, restoredChannel.GetName(), id), "", 0)
			c.runUntilIdle()
			if id == "a" {
				c.time += firstProbeInterval.Microseconds() // The first probe finds no cycle.
				c.runUntilIdle()
			}
		}
		if phase == "before the backup" {
			c.restoreAndHoldTimers()
		}
		c.time += firstProbeInterval.Microseconds()
		c.resumeAllGroups(phase != "at the resumption")
		c.requireOutcome("a", "lock_timeout")
		c.requireOutcome("b", "committed")
		c.resumeAllGroups(false)
		c.requireNoLeak()
	}
}

func TestTransactionThatSleepsAtTheBackupGetsItsOverdueMessage(t *testing.T) {
	const groupCount, keyCount, ttl = 2, 8, 20 * time.Second
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		c := newCluster(t, groupCount)
		c.checksInvariants = true
		c.runtime = execution.NewRuntime(reprise.NewProgram("receive", func(tx *reprise.Tx, key string) (int, error) {
			tx.Sleep(8 * time.Second)
			tx.Sleep(time.Second)
			if kind == keyspace.Topic {
				restoredTopic.Key(key).Receive(tx)
			} else {
				restoredChannel.Key(key).Receive(tx)
			}
			return 0, nil
		}))
		for index := range keyCount {
			c.startTransaction(fmt.Sprint("restored-", index), "receive", fmt.Sprint("awaited-", index), 0)
			for _, prefix := range []string{"awaited-", "unused-"} {
				address := keyspace.NewAddress(kind, restoredTopic.GetName(), fmt.Sprint(prefix, index))
				c.sendMessage(address, "", ttl.Microseconds())
			}
		}
		c.restoreAndHoldTimers()
		c.resumeAllGroups(false)
		for index := range keyCount {
			c.startTransaction(fmt.Sprint("new-", index), "receive", fmt.Sprint("unused-", index), 0)
		}
		for range 12 {
			c.runUntilIdle()
			c.time += time.Second.Microseconds()
		}
		for index := range keyCount {
			c.requireOutcome(fmt.Sprint("restored-", index), "committed")
			c.requireOutcome(fmt.Sprint("new-", index), "")
		}
		c.requireNoLeak()
	}
}
