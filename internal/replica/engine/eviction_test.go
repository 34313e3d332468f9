package engine

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// evictAbove applies the entry of a leader whose threshold for messages is maxBytes.
func (c *cluster) evictAbove(group, maxBytes int) {
	c.runUntilIdle()
	c.next[group].EvictionBytes = uint64(max(0, c.states[group].GetUsage().MessageBytes-maxBytes))
	c.applyNext(group)
}

func TestExpiredMessagesLevelOffDuringAnOutage(t *testing.T) {
	const maxBytes = 2000
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		c := newPlacementCluster(t, 2)
		key, otherKey := c.findKey("key", 1), c.findKey("other", 1)
		c.isCutOff[0] = true
		receiver := c.runBody(0, newReceiverBody(kind, key, time.Hour, "sender"))
		for index := range 200 {
			c.sendMessage(keyspace.NewAddress(kind, "orders", otherKey), "other", second)
			if index == 192 {
				c.sendMessage(keyspace.NewAddress(kind, "orders", key), "sender", second)
			}
			c.advanceTime(time.Second)
			c.evictAbove(1, maxBytes)
		}
		if byteCount := c.states[1].GetUsage().MessageBytes; byteCount > 2*maxBytes {
			t.Fatalf("the messages have %d bytes, expected about %d", byteCount, maxBytes)
		}
		c.isCutOff[0] = false
		c.advanceTime(time.Second)
		c.requireOutcome(receiver, "committed")
		c.requireNoLeak()
	}
}

func TestSurplusMessagesLevelOffDuringALongTransaction(t *testing.T) {
	const day, maxBytes = 24 * time.Hour, 1500
	c := newOrderingCluster(t, 1)
	c.startTransaction("contract", "receive", waitInput{Keys: []string{"contract"}, Sleep: 99 * day}, (120 * day).Microseconds())
	c.sendOrder(keyspace.Channel, "contract", "sender")
	for index := range 90 {
		c.sendOrder(keyspace.Channel, fmt.Sprint("surplus-", index), "sender")
		c.advanceTime(day)
		c.evictAbove(0, maxBytes)
	}
	if byteCount := c.states[0].GetUsage().MessageBytes; byteCount > 2*maxBytes {
		t.Fatalf("the messages have %d bytes, expected about %d", byteCount, maxBytes)
	}
	c.advanceTime(10 * day)
	c.requireOutcome("contract", "sender")
}

func TestRecipientQueriesLevelOffDuringAnOutage(t *testing.T) {
	const day = 24 * time.Hour
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		c := newOrderingCluster(t, 2)
		id, key := c.findKey("recipient", 0), c.findKey("key", 1)
		c.startTransaction(id, "receive", waitInput{Keys: []string{key}, Kind: kind, Sleep: 20 * day}, (30 * day).Microseconds())
		for index := range 500 {
			c.sendOrder(kind, c.findKey(fmt.Sprint("surplus", index), 1), "sender")
			c.runUntilIdle()
			c.time += second / 10
		}
		c.isCutOff[0] = true
		owner := c.states[1]
		c.setWorkBudget(1)
		// The queries of one entry can exceed the limit, so only a few messages expire in each.
		c.advanceTime(7*day - time.Minute)
		for range 4 {
			c.advanceTime(20 * time.Second)
		}
		if byteCount := owner.root.Streams[0].UnacknowledgedBytes; byteCount > queryOutboxBytesPerWork+1000 {
			t.Fatalf("the outbox has %d bytes, expected about %d", byteCount, queryOutboxBytesPerWork)
		}
		c.setWorkBudget(defaultWorkBudget)
		for range 2 { // The first eviction ends the TTL.
			c.next[1].EvictionBytes = math.MaxInt32
			c.applyNext(1)
			c.advanceTime(time.Minute)
		}
		if count := owner.indexes.messages.originals.GetCount(); count != 0 {
			t.Fatalf("%d messages remain after the eviction, expected none", count)
		}
		c.setWorkBudget(1)
		c.sendOrder(kind, key, "sender")
		c.advanceTime(8 * day)
		c.setWorkBudget(defaultWorkBudget)
		c.states[1] = reloadState(t, owner)
		c.isCutOff[0] = false
		c.advanceTime(10 * day)
		c.requireOutcome(id, "sender")
		c.requireNoLeak()
	}
}

func TestEvictionSparesUnexpiredAndRecentlyExpiredMessages(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.isCutOff[0] = true
	c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Hour, "expired"))
	c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Hour, "unexpired"))
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "expired", second)
	c.sendOrder(keyspace.Channel, key, "unexpired")
	c.advanceTime(2 * time.Second)
	c.next[1].EvictionBytes = math.MaxInt32
	c.applyNext(1)
	c.isCutOff[0] = false
	c.advanceTime(time.Second)
	c.requireCommitCount(2)
}

// A request that reaches the owner after its timeout may get a free lock, but a wait must not miss its message.
func TestLockIntervalsAreEvictedBeforeMessages(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key, freedKey, heldKey := c.findKey("key", 1), c.findKey("freed", 1), c.findKey("held", 1)
	c.runBody(1, newLockerBody(time.Minute, 5*time.Second, freedKey))
	c.runBody(1, newLockerBody(time.Minute, time.Hour, heldKey))
	c.isCutOff[0] = true
	receiver := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Minute, "sender"))
	freedWaiter := c.runBody(0, newLockerBody(2*time.Second, 0, freedKey))
	heldWaiter := c.runBody(0, newLockerBody(2*time.Second, 0, heldKey))
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", second)
	for range 10 {
		c.advanceTime(time.Second)
	}
	c.next[1].EvictionBytes = uint64(c.states[1].retainedLocks.GetCount() * retainedOverheadBytes)
	c.applyNext(1)
	if count := c.states[1].retainedLocks.GetCount(); count != 0 {
		t.Fatalf("%d lock intervals remain, expected none", count)
	}
	c.isCutOff[0] = false
	c.advanceTime(time.Second)
	c.requireOutcome(receiver, "committed")
	c.requireOutcome(freedWaiter, "committed")
	c.requireOutcome(heldWaiter, "lock_timeout")
	c.requireNoLeak()
}

func TestKnownIssueDelayedWaitMissesAnEvictedMessage(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.isCutOff[0] = true
	receiver := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Minute, "sender"))
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", second)
	c.advanceTime(2 * time.Second)
	c.advanceTime(minEvictionAge)
	c.evictAbove(1, 0)
	c.isCutOff[0] = false
	c.advanceTime(time.Minute)
	testkit.ExpectFailure(t, c.checkCommit(receiver))
}

func TestKnownIssueEvictionEndsTheDefaultTTLOfOtherKeys(t *testing.T) {
	const day = 24 * time.Hour
	c := newOrderingCluster(t, 1)
	c.startTransaction("contract", "receive", waitInput{Keys: []string{"bill-of-lading"}, Sleep: 20 * day}, (30 * day).Microseconds())
	c.sendOrder(keyspace.Channel, "bill-of-lading", "sender")
	c.advanceTime(9 * day)
	c.evictAbove(0, 0)
	c.advanceTime(20 * day)
	var violation error
	if code := c.outcomes["contract"]; code != "sender" {
		violation = fmt.Errorf("the wait ends with %q, expected the message", code)
	}
	testkit.ExpectFailure(t, violation)
}

// Only the unreachable group knows whether the key is the ID of one of its open transactions.
func TestKnownIssueDefaultTTLWaitsForAnUnreachableGroup(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	for index := 0; c.states[1].getHome(key) != 0 && index < 100; index++ {
		key = fmt.Sprint("part-", index)
	}
	address := keyspace.NewAddress(keyspace.Channel, "orders", key)
	for index := 0; c.states[1].getOwner(address) != 1; index++ {
		address = keyspace.NewAddress(keyspace.Channel, "orders", fmt.Sprint(index), key)
	}
	c.isCutOff[0] = true
	c.sendMessage(address, "sender", 0)
	c.advanceTime(8 * 24 * time.Hour)
	c.advanceTime(minEvictionAge)
	c.evictAbove(1, 0)
	var violation error
	if byteCount := c.states[1].GetBufferedBytes("sender"); byteCount > 0 {
		violation = fmt.Errorf("%d bytes are buffered after the default TTL, expected none", byteCount)
	}
	testkit.ExpectFailure(t, violation)
}
