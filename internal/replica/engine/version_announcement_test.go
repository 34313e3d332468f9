package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestSubscriptionOfVersion3KeepsTheOrderOfCommitsAfterTheRaise(t *testing.T) {
	for _, raiseOrder := range [][]int{{0, 1, 2}, {1, 0, 2}} {
		c := newPlacementCluster(t, 3)
		for group := range 3 {
			c.formatVersions[group] = formatversion.Version4 - 1
		}
		key := c.findKey("key", 1)
		receiver := c.runBody(0, newReceiverBody(keyspace.Topic, key, time.Hour, "program", "client"))
		c.advanceTime(time.Second)
		for _, group := range raiseOrder {
			c.formatVersions[group] = formatversion.Version4
			c.advanceTime(time.Second)
		}
		c.commitUnnoticed(newSenderBody(keyspace.Topic, key, "program"))
		c.sendOrder(keyspace.Topic, key, "client")
		c.isCutOff[2] = false
		c.advanceTime(time.Second)
		c.requireOutcome(receiver, "committed")
	}
}

func TestRestoredSubscriptionKeepsTheOrderOfCommits(t *testing.T) {
	receiveAfterRestore := func(backupVersion uint32) error {
		c := newPlacementCluster(t, 3)
		for group := range 3 {
			c.formatVersions[group] = backupVersion
		}
		key := c.findKey("key", 1)
		receiver := c.runBody(0, newReceiverBody(keyspace.Topic, key, time.Hour, "program", "client"))
		c.advanceTime(time.Second)
		c.restoreAndResume()
		c.advanceTime(time.Second)
		c.commitUnnoticed(newSenderBody(keyspace.Topic, key, "program"))
		c.sendOrder(keyspace.Topic, key, "client")
		c.endOutageAfter(0)
		return c.checkCommit(receiver)
	}
	testkit.RequireNoError(t, receiveAfterRestore(formatversion.Version4))
	testkit.RequireNoError(t, receiveAfterRestore(formatversion.Version4-1))
}
