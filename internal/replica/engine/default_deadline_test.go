package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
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

func TestKnownIssueDefaultTTLIgnoresOtherKeys(t *testing.T) {
	const day = 24 * time.Hour
	c := newOrderingCluster(t, 1)
	input := waitInput{Keys: []string{"bill-of-lading"}, Sleep: 20 * day}
	c.startTransaction("contract", "receive", input, (30 * day).Microseconds())
	c.sendOrder(keyspace.Channel, "bill-of-lading", "sender")
	c.advanceTime(29 * day)
	var violation error
	if code := c.outcomes["contract"]; code != "sender" {
		violation = fmt.Errorf("the wait ends with %q, expected the message", code)
	}
	testkit.ExpectFailure(t, violation)
}
