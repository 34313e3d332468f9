package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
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
func TestKnownIssueUnreachableHomeOfASenderDelaysMatchingReceivers(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		c := newPlacementCluster(t, 3)
		key := c.findKey("key", 1)
		c.commitUnnoticed(newSenderBody(kind, key, "program"))
		c.sendOrder(kind, key, "program")
		receiver := c.runBody(1, newReceiverBody(kind, key, time.Second, "program"))
		c.advanceTime(10 * time.Second)
		testkit.ExpectFailure(t, c.checkCommit(receiver))
	}
}

func TestSubscriberOfVersion3ReceivesAPublicationBehindAFence(t *testing.T) {
	for _, test := range []struct{ subscribesFirst, isRaised bool }{{false, false}, {true, false}, {true, true}} {
		c := newPlacementCluster(t, 3)
		c.formatVersions[0] = formatversion.Version4 - 1
		key := c.findKey("key", 1)
		if test.subscribesFirst {
			c.runBody(0, newFilteredReceiverBody(keyspace.Topic, key, "absent", 1))
		}
		c.commitUnnoticed(newSenderBody(keyspace.Topic, key, "program"))
		c.sendOrder(keyspace.Topic, key, "client")
		receiver := c.runBody(0, newFilteredReceiverBody(keyspace.Topic, key, "client", 0))
		c.advanceTime(2 * time.Second)
		c.requireOutcome(receiver, "committed")

		// All groups must still see one order.
		receiveBoth := func(tx *reprise.Tx) error {
			return errors.Join(newReceiverBody(keyspace.Topic, key, time.Hour, "client")(tx),
				newReceiverBody(keyspace.Topic, key, time.Hour, "program")(tx))
		}
		remote, local := c.runBody(0, receiveBoth), c.runBody(1, receiveBoth)
		if test.isRaised {
			c.formatVersions[0] = formatversion.Version4
			c.runBody(0, newFilteredReceiverBody(keyspace.Topic, key, "absent", 1))
			c.advanceTime(2 * time.Second)
		}
		c.isCutOff[2] = false
		c.advanceTime(time.Second)
		c.requireOutcome(remote, "committed")
		c.requireOutcome(local, "committed")
	}
}
