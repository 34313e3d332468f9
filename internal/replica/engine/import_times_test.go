package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// isConvertedMessageReceived converts a message with ttl like one of format version 2 without a receipt, and waits for it after 8 days.
// The receiver starts before the message if precedesMessage is set.
func isConvertedMessageReceived(t *testing.T, ttl time.Duration, precedesMessage, isHeld bool) bool {
	c := newPlacementCluster(t, 1)
	var id string
	startReceiver := func() {
		id = c.runBody(0, func(tx *reprise.Tx) error {
			tx.Sleep(limits.DefaultMessageTTL + dayDuration)
			return newReceiverBody(keyspace.Channel, tx.ID(), time.Second, "sender")(tx)
		})
	}
	key := c.findKey("id0", 0)
	if precedesMessage {
		startReceiver()
	}
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", ttl.Microseconds())
	c.runUntilIdle()
	if !precedesMessage {
		startReceiver()
	}
	if isHeld {
		c.runBody(0, func(tx *reprise.Tx) error {
			orderChannel.Key(key).Receive(tx)
			tx.Sleep(limits.DefaultMessageTTL + time.Hour)
			return errBranchFailed
		})
	}
	c.convertStates(func(rows *exportpb.Batch) {
		rows.Header.FormatVersion, rows.Header.LastVersion2HistorySequence = 4, 1
		rows.Messages[0].AcceptTime, rows.Messages[0].HasDefaultTtl = 0, true
	})
	c.advanceTime(10 * dayDuration)
	c.requireNoLeak()
	return c.outcomes[id] == "committed"
}

func TestEarlierTransactionProvesTheExplicitTTLOfAConvertedMessage(t *testing.T) {
	for ttl, expected := range map[time.Duration]bool{0: true, time.Hour: false, limits.DefaultMessageTTL - time.Second: false} {
		for _, isHeld := range []bool{false, true} {
			if isReceived := isConvertedMessageReceived(t, ttl, true, isHeld); isReceived != expected {
				t.Errorf("ttl %v, isHeld %t: isReceived is %t, expected %t", ttl, isHeld, isReceived, expected)
			}
		}
	}
}

func TestKnownIssueConvertedMessageOutlastsItsTTL(t *testing.T) {
	var violation error
	if isConvertedMessageReceived(t, time.Hour, false, false) {
		violation = errors.New("a message with a TTL of 1 h is received after 8 days")
	}
	testkit.ExpectFailure(t, violation)
}
