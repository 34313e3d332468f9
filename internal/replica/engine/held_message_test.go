package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
)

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
				decodeMessage(result.EncodedBlock, &block)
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
