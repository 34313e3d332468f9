package replica

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A backup has the dump of a snapshot, but not its step histories.
func (g *lossyGroup) restoreReplayedState() { g.restoreState(g.requireReplay()) }

// restoreState continues with the restore of a backup of machine.
func (g *lossyGroup) restoreState(machine stateMachine) {
	directory := g.writeSnapshot(machine.state, machine.data)
	testkit.RequireNoError(g, g.config.FileSystem.RemoveAll(filepath.Join(directory, stepHistoriesFileName)))
	loaded, err := LoadCheckpoint(g.config, directory)
	testkit.RequireNoError(g, err)
	testkit.RequireNoError(g, errors.Join(loaded.MarkRestored("backup"), loaded.Close()))
	g.state, g.version = g.loadReplica(directory).state, formatversion.Version4
}

func TestRestoreOfVersion3SkipsRepeatedMessages(t *testing.T) {
	c := newClusterAfterReads(t, 6, 200, largeValueBytes)
	sender, receiver := c.groups[0], c.groups[1]
	sender.lockEntry(c.findKey(keyspace.Map, "remote-", 1))
	c.drainStreams()
	lastSent := receiver.state.GetStream(0).LastSent
	sender.restoreReplayedState()
	c.drainStreams()
	if receiver.state.GetStream(0).LastSent > lastSent {
		t.Error("the receiver has granted the request again")
	}
	if sender.state.MayRepeatMessages(1) {
		t.Error("MayRepeatMessages is true after the acknowledgment of the restored outbox")
	}
}

// startReservation requests an amount of 1 from the counter of group 1, for a transaction of group 0.
func (c *lossyCluster) startReservation() (number uint64) {
	return c.groups[0].startTransaction(&programpb.Operation{
		Kind: programpb.OperationKind_OPERATION_KIND_RESERVE, Address: c.getCounterAddress(1), Amount: 1,
	})
}

// compareCounterAfterUpgrade deposits 1 in group 1, and returns an error if the upgrade of group 0 changes that counter.
func (c *lossyCluster) compareCounterAfterUpgrade(version uint32) error {
	sender, receiver := c.groups[0], c.groups[1]
	c.startDeposit(1, 1)
	expected := bytes.Clone(receiver.data.Get(c.getCounterAddress(1)))
	sender.state, sender.version = sender.requireReplay().state, version
	sender.applyEntry(&enginepb.Entry{})
	c.drainStreams()
	if actual := receiver.data.Get(c.getCounterAddress(1)); !bytes.Equal(actual, expected) {
		return fmt.Errorf("the encoded counter and its reserved amount are %x, expected %x", actual, expected)
	}
	return nil
}

func TestUpgradeDoesNotRepeatRefusedReservation(t *testing.T) {
	for _, version := range []uint32{formatversion.MinActive, formatversion.Version4} {
		c := newClusterAfterReads(t, 6, 200, largeValueBytes)
		c.startReservation()
		c.drainStreams()
		testkit.RequireNoError(t, c.compareCounterAfterUpgrade(version))
	}
}

// The second reservation has not been sent. An executable without the SDK can give it the ID of the refused one.
func TestUpgradeSendsPendingReservationAfterRefusedOne(t *testing.T) {
	for operationID := range uint32(2) {
		c := newClusterAfterReads(t, 6, 200, largeValueBytes)
		sender, number := c.groups[0], c.startReservation()
		c.drainStreams()
		transaction := sender.state.FindTransaction(number)
		sender.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
			Transaction: number, RecordHash: transaction.HashRecord(transaction.Record),
			Progress: wire.Encode(&programpb.Step{Operations: []*programpb.Operation{{
				Id: operationID, Kind: programpb.OperationKind_OPERATION_KIND_RESERVE, Address: c.getCounterAddress(1), Amount: 1,
			}}}),
		}}})
		c.requireUpgrade()
		transaction = sender.state.FindTransaction(number)
		if len(transaction.Pending) > 0 || !transaction.IsRunnable() {
			t.Errorf("the reservation with operationID=%d has no answer", operationID)
		}
	}
}

// The refusal is still in the outbox of the receiver, so the sender repeats the request.
func TestKnownIssueUpgradeGrantsReservationWithRefusalInFlight(t *testing.T) {
	c := newClusterAfterReads(t, 6, 200, largeValueBytes)
	c.startReservation()
	c.deliverFrame(0, 1, 1)
	testkit.ExpectFailure(t, c.compareCounterAfterUpgrade(formatversion.MinActive))
}
