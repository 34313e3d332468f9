package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

func TestFastClockOfAnOwnerShortensNoDeadline(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.states[1].root.Time = c.time + 30*second
	id := c.runBodyWithDeadline(0, 20*time.Second, func(tx *reprise.Tx) error {
		tx.Select(orderChannel.Key(key))
		return nil
	})
	c.advanceTime(time.Second)
	c.sendOrder(keyspace.Channel, key, "client")
	c.advanceTime(20 * time.Second)
	c.requireOutcome(id, "committed")
}
