package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// importMessagesAsVersion2 is importAsVersion2 without the fields of a stored message that version 2 lacks.
func (c *cluster) importMessagesAsVersion2(group int) {
	state := c.states[group]
	state.flushRecords()
	var numbers []uint64
	state.messages.scanRecords(func(m *storedMessage) { numbers = append(numbers, m.Number) })
	for _, number := range numbers {
		m := state.messages.modifyRecord(number)
		m.AcceptTime, m.HasDefaultTtl = 0, false
	}
	state.releaseRecords()
	state.endEntry()
	c.importAsVersion2(group)
}

func TestKnownIssueConvertedMessageWinsAgainstAnEarlierTimeout(t *testing.T) {
	checkOrder := func(isConverted bool) error {
		c := newOrderingCluster(t, 2)
		id, key := c.findKey("id", 0), c.findKey("key", 1)
		c.isCutOff[1] = true
		c.startTransaction(id, "receive", waitInput{Keys: []string{key}, Timeout: time.Minute}, 0)
		c.advanceTime(2 * time.Minute)
		c.sendOrder(keyspace.Channel, key, "late")
		c.runUntilIdle()
		if isConverted {
			c.importMessagesAsVersion2(1)
		}
		c.isCutOff[1] = false
		c.advanceTime(time.Minute)
		if code := c.outcomes[id]; code != "timeout" {
			return fmt.Errorf("the wait ends with %q, expected the timeout", code)
		}
		return nil
	}
	testkit.RequireNoError(t, checkOrder(false))
	testkit.ExpectFailure(t, checkOrder(true))
}

func TestKnownIssueConvertedMessageExpiresDespiteItsOpenRecipient(t *testing.T) {
	checkDelivery := func(isConverted bool) error {
		c := newOrderingCluster(t, 1)
		input := waitInput{Keys: []string{"contract"}, Sleep: 2 * limits.DefaultMessageTTL}
		c.startTransaction("contract", "receive", input, (4 * limits.DefaultMessageTTL).Microseconds())
		c.sendOrder(keyspace.Channel, "contract", "sender")
		c.runUntilIdle()
		if isConverted {
			c.importMessagesAsVersion2(0)
		}
		c.advanceTime(3 * limits.DefaultMessageTTL)
		if code := c.outcomes["contract"]; code != "sender" {
			return fmt.Errorf("the wait ends with %q, expected the message", code)
		}
		return nil
	}
	testkit.RequireNoError(t, checkDelivery(false))
	testkit.ExpectFailure(t, checkDelivery(true))
}
