package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
)

func TestOnlyDefaultDeadlineFollowsLongerWait(t *testing.T) {
	const day = 24 * time.Hour
	for deadline, expected := range map[time.Duration]string{0: "timeout", limits.DefaultDeadline: abortcode.Deadline} {
		for _, input := range []waitInput{{Sleep: 21 * day, Timeout: day}, {Sleep: 5 * day, Timeout: 3 * day}} {
			c := newOrderingCluster(t, 2)
			input.Keys = []string{"key"}
			c.startTransaction("contract", "receive", input, deadline.Microseconds())
			for range 30 {
				c.advanceTime(day)
			}
			c.requireOutcome("contract", expected)
			c.requireNoLeak()
		}
	}
}

func TestExtendedTTLExtendsDeduplication(t *testing.T) {
	c := newOrderingCluster(t, 1)
	c.startTransaction("contract", "receive", waitInput{Sleep: 2 * limits.DefaultMessageTTL}, limits.MaxDuration.Microseconds())
	c.runUntilIdle()
	content := &enginepb.MessageContent{Address: keyspace.NewAddress(keyspace.Channel, "orders", "contract"), Id: "proof"}
	message := &enginepb.Message{Content: content, Consumers: 2}
	c.states[0].Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: c.time, Messages: []*enginepb.Message{message}})

	expiryTime := c.time + limits.DefaultMessageTTL.Microseconds()
	receipts := c.states[0].Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: expiryTime, TimerBudget: 1}).Block.Messages
	if len(receipts) != 1 || receipts[0].ExpiryTime != expiryTime+recipientQueryInterval.Microseconds() ||
		receipts[0].ContentDigest != deduplication.HashMessage(message) {
		t.Errorf("the extension has the receipts %v, expected one with the message's content and new expiry time", receipts)
	}
}

func TestDefaultTTLOutlastsATransactionThatWaitsOnAnyKey(t *testing.T) {
	const day = 24 * time.Hour
	runForEachKey(t, func(c *cluster, id string, input waitInput) {
		input.Sleep, input.Timeout = 20*day, 0
		c.sendOrder(input.Kind, input.Keys[0], "sender")
		c.advanceTime(6 * day)
		c.startTransaction(id, "receive", input, (30 * day).Microseconds())
		c.advanceTime(29 * day)
		c.requireOutcome(id, "sender")
		c.requireNoLeak()
	})
}

func TestLaterTransactionDoesNotExtendTheDefaultTTL(t *testing.T) {
	const day = 24 * time.Hour
	runForEachKey(t, func(c *cluster, id string, input waitInput) {
		c.startTransaction("earlier", "receive", waitInput{Sleep: 20 * day}, (10 * day).Microseconds())
		c.sendOrder(input.Kind, input.Keys[0], "sender")
		c.advanceTime(9 * day)
		input.Sleep, input.Timeout = 5*day, time.Second
		c.startTransaction(id, "receive", input, 0)
		c.advanceTime(6 * day)
		c.requireOutcome(id, "timeout")
	})
}
