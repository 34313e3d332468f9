package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestExportExtendsUnclearTTLOfVersion2(t *testing.T) {
	for hasReceipt, margin := range map[bool]time.Duration{false: 0, true: 2 * time.Hour} {
		c := newOrderingCluster(t, 1)
		c.sendOrder(keyspace.Channel, "contract", "sender")
		c.advanceHours(0, margin)
		c.convertMessage(0, hasReceipt)
		testkit.RequireNoError(t, SealCut(c.states, func(int, func([]byte) error) error { return nil }, func(int, *Result) error { return nil }))
		var messages []*exportpb.Message
		testkit.RequireNoError(t, c.states[0].Export(func(func(address, stored []byte)) error { return nil }, func(batch *exportpb.Batch) error {
			messages = append(messages, batch.Messages...)
			return nil
		}))
		if len(messages) != 1 || !messages[0].HasDefaultTtl {
			t.Errorf("with hasReceipt=%t the messages are %v, expected one with the default TTL", hasReceipt, messages)
		}
	}
}
