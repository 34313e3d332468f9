package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const delayedWaitTTL = 10 * time.Second

// isReceivedByDelayedWait issues a wait in group 0 at issueDelay after a message, and delays it by transitDelay.
func isReceivedByDelayedWait(t *testing.T, kind keyspace.Kind, issueDelay, transitDelay time.Duration) bool {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.sendMessage(keyspace.NewAddress(kind, "orders", key), "sender", delayedWaitTTL.Microseconds())
	c.isCutOff[0] = true
	c.advanceTime(issueDelay)
	id := c.runBody(0, newReceiverBody(kind, key, time.Second, "sender"))
	c.advanceTime(transitDelay)
	c.states[1] = reloadState(t, c.states[1])
	c.endOutageAfter(0)
	c.advanceTime(2 * time.Second)
	isReceived := c.outcomes[id] == "committed"
	if !isReceived {
		c.requireOutcome(id, "timeout_at_0")
	}
	c.requireNoLeak()
	return isReceived
}

func TestDelayedWaitReceivesAMessageThatExpiredAfterItsIssue(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for issueDelay, expected := range map[time.Duration]bool{
			0: true, delayedWaitTTL - core.MaxClockDifference - time.Millisecond: true, delayedWaitTTL: false, 2 * delayedWaitTTL: false,
		} {
			if isReceived := isReceivedByDelayedWait(t, kind, issueDelay, channel.ExpiredMessageRetention); isReceived != expected {
				t.Errorf("kind %c, issue after %v: isReceived is %t, expected %t", kind, issueDelay, isReceived, expected)
			}
		}
	}
}

func TestExpiredMessageReachesOnlyItsRemainingConsumers(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", delayedWaitTTL.Microseconds())
	c.next[1].Messages[0].Consumers = 2
	holder := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Hour, "sender", "timeout"))
	c.isCutOff[0] = true
	first := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Second, "sender"))
	second := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Second, "timeout"))
	c.endOutageAfter(2 * delayedWaitTTL)
	c.advanceTime(time.Hour)
	for _, id := range []string{holder, first, second} {
		c.requireOutcome(id, "committed")
	}
	c.requireNoLeak()
}

func TestCopiesOfExpiredMessagesAreBounded(t *testing.T) {
	c := newPlacementCluster(t, 2)
	c.checksInvariants = false
	for index := range 300 {
		c.sendDocument(c.findKey(index, 1), strings.Repeat("x", documentBytes))
		c.next[1].Messages[index].Ttl = 1
	}
	c.advanceTime(time.Second)
	owner := c.states[1]
	if byteCount := owner.shared.Root.ExpiredMessageBytes; byteCount == 0 || byteCount > 8<<20 || owner.channel.GetMessageCount() != 0 {
		t.Errorf("the copies have %d bytes beside %d messages, expected up to 8 MiB and no message", byteCount, owner.channel.GetMessageCount())
	}
	c.requireNoLeak()
}

func TestKnownIssueDelayedWaitMissesAMessageOutsideTheMargins(t *testing.T) {
	var violations []error
	for issueDelay, transitDelay := range map[time.Duration]time.Duration{0: 2 * channel.ExpiredMessageRetention, delayedWaitTTL - time.Second: 2 * time.Second} {
		if !isReceivedByDelayedWait(t, keyspace.Channel, issueDelay, transitDelay) {
			violations = append(violations, fmt.Errorf("a wait that is issued after %v and delayed by %v times out", issueDelay, transitDelay))
		}
	}
	testkit.ExpectFailure(t, errors.Join(violations...))
}
