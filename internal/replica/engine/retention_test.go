package engine

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const dayDuration = 24 * time.Hour

// requireRetentions expects one description per buffered message of group.
func (c *cluster) requireRetentions(group int, expected ...string) {
	c.Helper()
	var actual []string
	for _, message := range c.states[group].channel.ScanMessages(0, math.MaxInt, math.MaxInt).Messages {
		actual = append(actual, channel.DescribeRetention(message.Retention))
	}
	if !slices.Equal(actual, expected) {
		c.Fatalf("the messages of group %d are retained by %q, expected %q", group, actual, expected)
	}
}

func (c *cluster) deleteFirstMessage(group int) {
	c.next[group].MessageDeletions = []uint64{c.states[group].channel.ScanMessages(0, 1, 1).Messages[0].Sequence}
	c.runUntilIdle()
}

func TestExpiredMessagesAreFreedDuringAnOutage(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		c := newPlacementCluster(t, 2)
		c.isCutOff[0] = true
		for index := range 200 {
			c.sendMessage(keyspace.NewAddress(kind, "orders", c.findKey(index, 1)), "sender", second)
		}
		c.advanceTime(time.Second)
		if byteCount := c.states[1].GetUsage().MessageBytes; byteCount != 0 {
			t.Fatalf("the messages have %d bytes, expected 0", byteCount)
		}
	}
}

func TestDefaultTTLLastsWhileARecipientIsOpen(t *testing.T) {
	c := newOrderingCluster(t, 1)
	input := waitInput{Keys: []string{"contract", "bill-of-lading"}, Sleep: 20 * dayDuration}
	c.startTransaction("contract", "receive", input, (30 * dayDuration).Microseconds())
	for _, key := range []string{"contract", "bill-of-lading", "surplus"} {
		c.sendOrder(keyspace.Channel, key, "sender")
	}
	c.advanceTime(dayDuration)
	c.requireRetentions(0, "the TTL", "the TTL", "the TTL")
	c.advanceTime(9 * dayDuration)
	c.states[0] = reloadState(t, c.states[0])
	deployment := fmt.Sprintf("open transactions of deployment %x in group 0", "digest")
	c.requireRetentions(0, `the open transaction "contract"`, deployment, deployment)
	if share := c.states[0].channel.GetLargestBufferShare(); share.Source != `channel "orders"` || share.Retention != deployment {
		t.Fatalf("the largest share is %+v, expected that of %s", share, deployment)
	}
	c.advanceTime(20 * dayDuration)
	c.requireOutcome("contract", "sender,sender")
	c.requireRetentions(0)
}

// Only the unreachable group knows whether one of its open transactions needs the message.
func TestDefaultTTLWaitsForAnUnreachableGroup(t *testing.T) {
	c := newPlacementCluster(t, 2)
	c.isCutOff[0] = true
	c.sendOrder(keyspace.Channel, c.findKey("key", 1), "sender")
	c.advanceTime(30 * dayDuration)
	c.requireRetentions(1, "an unanswered query to group 0")
	if stream := c.states[1].exchange.GetStream(0); stream.LastSent != 1 {
		t.Fatalf("the outbox has %d chunks, expected one query", stream.LastSent)
	}
	c.isCutOff[0] = false
	c.runUntilIdle()
	c.requireRetentions(1)
	c.requireNoLeak()
}

func TestDeletedMessageReachesNoReceiver(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		runForEachGroup(t, func(c placementCluster, home int) {
			key := c.findKey("key", 1)
			c.runBody(home, newReceiverBody(kind, key, 0, "timeout")) // It leaves a subscription.
			c.advanceTime(time.Second)
			c.sendOrder(kind, key, "deleted")
			c.sendOrder(kind, key, "kept")
			c.runUntilIdle()
			c.deleteFirstMessage(1)
			c.runBody(home, newReceiverBody(kind, key, 0, "kept", "timeout"))
			c.advanceTime(time.Second)
			c.requireCommitCount(2)
		})
	}
}

func TestDeletionKeepsGrantsAndPreparedMessages(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key, preparedKey := c.findKey("key", 1), c.findKey("prepared", 1)
	c.sendOrder(keyspace.Channel, key, "sender")
	c.setConsumers(2)
	holder := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Minute, "sender", "timeout"))
	c.commitUnnoticed(newSenderBody(keyspace.Channel, preparedKey, "program"))
	for sequence := range c.states[1].shared.Root.Sequence + 2 {
		c.next[1].MessageDeletions = append(c.next[1].MessageDeletions, sequence, sequence)
	}
	c.runUntilIdle()
	c.isCutOff[2] = false
	next := c.runBody(1, newReceiverBody(keyspace.Channel, key, 0, "timeout"))
	prepared := c.runBody(1, newReceiverBody(keyspace.Channel, preparedKey, 0, "program"))
	c.advanceTime(2 * time.Minute)
	for _, id := range []string{holder, next, prepared} {
		c.requireOutcome(id, "committed")
	}
	c.requireNoLeak()
}

func TestExpiredMessageIsFreedWhileItsReceiversWaitForTheNextOne(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		runForEachGroup(t, func(c placementCluster, home int) {
			key := c.findKey("key", 1)
			for range 2 * tasks.Quantum {
				c.queueBody(home, newReceiverBody(kind, key, time.Hour, "sender", "timeout"))
			}
			c.runUntilIdle()
			c.sendMessage(keyspace.NewAddress(kind, "orders", key), "sender", second)
			c.setConsumers(3 * tasks.Quantum)
			c.advanceTime(2 * time.Second)
			if byteCount := c.states[0].channel.GetBufferedBytes("sender") + c.states[1].channel.GetBufferedBytes("sender"); byteCount != 0 {
				c.Fatalf("%d bytes are buffered after the TTL, expected 0", byteCount)
			}
		})
	}
}

// checkDelayedLockWait delays a lock request by 4 h. Its timeout ends 2 h after the default deadline.
func checkDelayedLockWait(t *testing.T, holdTime time.Duration) error {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.isCutOff[0] = true
	waiter := c.runBody(0, newLockerBody(166*time.Hour, 0, key))
	c.advanceTime(4 * time.Hour)
	c.runBody(1, newLockerBody(time.Minute, holdTime, key))
	c.isCutOff[0] = false
	c.runUntilIdle()
	c.advanceTime(160 * time.Hour)
	c.advanceTime(7 * time.Hour)
	return c.checkCommit(waiter)
}

func TestDelayedLockWaitExtendsTheDefaultDeadline(t *testing.T) {
	testkit.RequireNoError(t, checkDelayedLockWait(t, 163*time.Hour))
	testkit.RequireNoError(t, checkDelayedLockWait(t, 165*time.Hour))
}

func TestHeldMessageKeepsItsDeduplication(t *testing.T) {
	const day = 24 * time.Hour
	for _, consumerCount := range []uint32{0, 2} {
		runForEachGroup(t, func(c placementCluster, home int) {
			c.checksInvariants = false
			key := c.findKey("key", 1)
			c.sendOrder(keyspace.Channel, key, "sender")
			message := c.next[1].Messages[0]
			message.Consumers = consumerCount
			message.ContentDigest = deduplication.HashMessage(message)
			var expiryTime int64
			c.applyEntry = func(state *State, encoded []byte) *Result {
				result := applyEncoded(state, encoded)
				var block historypb.Block
				tables.DecodeMessage(result.EncodedBlock, &block)
				for _, receipt := range block.Messages {
					expiryTime = receipt.ExpiryTime
					if receipt.ContentDigest != message.ContentDigest {
						c.Fatalf("a receipt has the content digest %x, expected %x", receipt.ContentDigest, message.ContentDigest)
					}
				}
				return result
			}
			if consumerCount > 1 {
				c.runBody(home, newReceiverBody(keyspace.Channel, key, time.Second, "sender"))
			}
			c.runBody(home, func(tx *reprise.Tx) error {
				orderChannel.Key(key).Receive(tx)
				tx.Sleep(9 * day)
				return errBranchFailed
			})
			receiver := c.runBody(home, newReceiverBody(keyspace.Channel, key, 20*day, "sender"))
			for dayIndex := range 9 {
				c.advanceTime(day)
				if expiryTime < c.time {
					c.Fatalf("the receipt has expired after %d days, expected it to last while the message is held", dayIndex+1)
				}
			}
			c.requireOutcome(receiver, "committed")
		})
	}
}
