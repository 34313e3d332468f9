package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

func TestBranchOfAnUnreachableGroupDelaysNoOtherReceiver(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(0, func(tx *reprise.Tx) error {
		tx.Go(func() error { tx.Sleep(time.Millisecond); return nil })
		return newReceiverBody(keyspace.Channel, key, time.Hour, "first")(tx)
	})
	c.advanceTime(time.Second)
	c.isCutOff[0] = true
	c.sendOrder(keyspace.Channel, key, "first")
	c.sendOrder(keyspace.Channel, key, "second")
	receiver := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Second, "second"))
	c.requireOutcome(receiver, "committed")
}

// A pause of its deployment can delay the step indefinitely.
func TestDelayedStepOfABranchDelaysNoOtherReceiver(t *testing.T) {
	c := newPlacementCluster(t, 1)
	c.runBody(0, func(tx *reprise.Tx) error {
		tx.Go(func() error { return newReceiverBody(keyspace.Channel, "key", time.Hour, "first")(tx) })
		orderChannel.Key("end").Receive(tx)
		return nil
	})
	c.sendOrder(keyspace.Channel, "end", "sender")
	c.sendOrder(keyspace.Channel, "key", "first")
	c.sendOrder(keyspace.Channel, "key", "second")
	c.applyNext(0)
	c.next[0].Steps = nil
	receiver := c.runBody(0, newReceiverBody(keyspace.Channel, "key", time.Second, "second"))
	c.requireOutcome(receiver, "committed")
}

// Only the sender's home group knows whether the commit has been reported.
func TestUnreachableHomeOfASenderDelaysMatchingReceivers(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		c := newPlacementCluster(t, 3)
		key := c.findKey("key", 1)
		c.commitUnnoticed(newSenderBody(kind, key, "program"))
		c.sendOrder(kind, key, "program")
		receiver := c.runBody(1, newReceiverBody(kind, key, time.Second, "program"))
		c.advanceTime(10 * time.Second)
		c.requireOutcome(receiver, "")
		c.endOutageAfter(0)
		c.requireOutcome(receiver, "committed")
	}
}
