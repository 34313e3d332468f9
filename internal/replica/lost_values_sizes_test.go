package replica

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The sender's log equals that of intact data, and the receiver sees no gap in the numbers.
func TestKnownIssueUnacknowledgedAnswersWithLongerOlderValueLoseChunk(t *testing.T) {
	c := newClusterWithLongerMisreads(t)
	c.startDeposit(0, 1)
	c.deliverFrame(0, 1, 2)
	var violation error
	if c.upgradeGroups(formatversion.Version4) == nil {
		violation = c.compareBalances()
	}
	testkit.ExpectFailure(t, violation)
}

// The sender's log equals that of intact data, and the receiver's snapshot has only the number of its last chunk.
func TestKnownIssueReceiverAcceptsRepeatedChunkAfterSnapshot(t *testing.T) {
	c := newClusterAfterReads(t, 6, 200, largeValueBytes)
	sender, receiver := c.groups[0], c.groups[1]
	sender.lockEntry(c.findKey(keyspace.Map, "remote-", 1))
	c.drainStreams()
	machine, lastSent := sender.loadReplica(""), receiver.state.GetStream(0).LastSent
	var violation error
	if sender.replayEntries(machine, 0, len(sender.log)) == nil && machine.state.CheckOutbox() == nil {
		sender.state, receiver.state = machine.state, receiver.loadReplica(receiver.writeDamagedSnapshot()).state
		c.drainStreams()
		if receiver.state.GetStream(0).LastSent > lastSent {
			violation = errors.New("the receiver has granted the request again")
		}
	}
	testkit.ExpectFailure(t, violation)
}

// No command follows such an abort. Only a node whose history has stored its block stops.
func TestKnownIssueAbortForRecordWithLongerOlderValueIsUndone(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("lost", largeValueBytes, 10, 200)
	g.data.visible[string(getOrderAddress("lost"))] = newValue(largeValueBytes)
	g.startOversizedReader()
	testkit.ExpectFailure(t, g.compareOutcomes(g.loadReplica("").state, 0))
}
