package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

func TestOnlyFirstPublicationCountsAsAwaitedByOtherGroup(t *testing.T) {
	for home := range 2 {
		c := newPlacementCluster(t, 2)
		key := c.findKey("key", 1)
		address := keyspace.NewAddress(keyspace.Topic, "orders", key)
		requireResult := func(situation string, expected bool) {
			c.runUntilIdle()
			if actual := c.states[1].IsFirstPublicationForOtherGroup(address); actual != expected {
				t.Errorf("home %d, %s: the result is %t, expected %t", home, situation, actual, expected)
			}
		}
		requireResult("without a waiter", false)
		c.runBody(home, newReceiverBody(keyspace.Topic, key, time.Hour, "sender"))
		requireResult("with a waiter", home != 1)
		c.sendMessage(address, "other", 0)
		requireResult("after a publication that the filter rejects", false)
	}
}
