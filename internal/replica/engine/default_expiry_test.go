package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func checkConvertedDeliveryWithMargin(t *testing.T, margin time.Duration) error {
	c := newOrderingCluster(t, 1)
	input := waitInput{Keys: []string{"contract"}, Sleep: 2 * limits.DefaultMessageTTL}
	c.startTransaction("contract", "receive", input, (4 * limits.DefaultMessageTTL).Microseconds())
	c.sendOrder(keyspace.Channel, "contract", "sender")
	c.advanceHours(0, margin)
	c.convertMessage(0, true)
	c.advanceTime(3 * limits.DefaultMessageTTL)
	if code := c.outcomes["contract"]; code != "sender" {
		return fmt.Errorf("the wait ends with %q, expected the message", code)
	}
	return nil
}

func TestConvertedMessageWithMarginWaitsForItsRecipient(t *testing.T) {
	for _, margin := range []time.Duration{0, 3 * time.Second, time.Hour} {
		testkit.RequireNoError(t, checkConvertedDeliveryWithMargin(t, margin))
	}
}

func TestKnownIssueConvertedMessageWithLargeMarginExpires(t *testing.T) {
	testkit.ExpectFailure(t, checkConvertedDeliveryWithMargin(t, 2*time.Hour))
}

// checkRestartedLockWait delays a lock request by 4 h. Its restarted timeout ends 2 h after the default deadline.
func checkRestartedLockWait(t *testing.T, holdTime time.Duration) error {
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

func TestRestartedLockWaitExtendsTheDefaultDeadline(t *testing.T) {
	testkit.RequireNoError(t, checkRestartedLockWait(t, 163*time.Hour))
	testkit.RequireNoError(t, checkRestartedLockWait(t, 165*time.Hour))
}
