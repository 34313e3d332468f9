package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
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

// repairConvertedMessages raises an imported group to version 4, and logs what its leader finds in the history. An
// acceptTime of zero stands for messages without a receipt.
func (c *cluster) repairConvertedMessages(group int, acceptTime int64) {
	state := c.states[group]
	state.root.FormatVersion, state.root.LastVersion2Sequence = formatversion.MinActive, state.root.Sequence
	repair := &enginepb.MessageRepair{IsComplete: true}
	if acceptTime != 0 {
		repair.Sequences = state.ListConvertedMessages(memory.Item{}, 100).Sequences
		repair.AcceptTimes = slices.Repeat([]int64{acceptTime}, len(repair.Sequences))
	}
	state.Apply(&enginepb.Entry{FormatVersion: formatversion.Version4, Time: c.time, MessageRepair: repair})
}

// convertMessage converts the group, which has one message.
func (c *cluster) convertMessage(group int, hasReceipt bool) {
	var acceptTime int64
	if hasReceipt {
		c.states[group].flushRecords()
		c.states[group].messages.scanRecords(func(m *storedMessage) { acceptTime = m.AcceptTime })
	}
	c.importMessagesAsVersion2(group)
	c.repairConvertedMessages(group, acceptTime)
}

func checkConvertedOrder(t *testing.T, hasReceipt bool) error {
	c := newOrderingCluster(t, 2)
	id, key := c.findKey("id", 0), c.findKey("key", 1)
	c.isCutOff[1] = true
	c.startTransaction(id, "receive", waitInput{Keys: []string{key}, Timeout: time.Minute}, 0)
	c.advanceTime(2 * time.Minute)
	c.sendOrder(keyspace.Channel, key, "late")
	c.runUntilIdle()
	c.convertMessage(1, hasReceipt)
	c.isCutOff[1] = false
	c.advanceTime(time.Minute)
	if code := c.outcomes[id]; code != "timeout" {
		return fmt.Errorf("the wait ends with %q, expected the timeout", code)
	}
	return nil
}

func checkConvertedDelivery(t *testing.T, hasReceipt bool) error {
	c := newOrderingCluster(t, 1)
	input := waitInput{Keys: []string{"contract"}, Sleep: 2 * limits.DefaultMessageTTL}
	c.startTransaction("contract", "receive", input, (4 * limits.DefaultMessageTTL).Microseconds())
	c.sendOrder(keyspace.Channel, "contract", "sender")
	c.runUntilIdle()
	c.convertMessage(0, hasReceipt)
	c.advanceTime(3 * limits.DefaultMessageTTL)
	if code := c.outcomes["contract"]; code != "sender" {
		return fmt.Errorf("the wait ends with %q, expected the message", code)
	}
	return nil
}

func TestRepairedMessageLosesAgainstAnEarlierTimeout(t *testing.T) {
	testkit.RequireNoError(t, checkConvertedOrder(t, true))
}

func TestRepairedMessageWaitsForItsOpenRecipient(t *testing.T) {
	testkit.RequireNoError(t, checkConvertedDelivery(t, true))
}

func TestKnownIssueUnrepairedMessageWinsAgainstAnEarlierTimeout(t *testing.T) {
	testkit.ExpectFailure(t, checkConvertedOrder(t, false))
}

func TestKnownIssueUnrepairedMessageExpiresDespiteItsOpenRecipient(t *testing.T) {
	testkit.ExpectFailure(t, checkConvertedDelivery(t, false))
}
