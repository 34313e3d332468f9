package engine

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// newSuspendingStart starts a transaction that cannot be cancelled, and that waits for a message on address.
func newSuspendingStart(id string, address, input []byte) *enginepb.Start {
	operation := &programpb.Operation{Kind: progress.OperationSelect, Cases: []*programpb.SelectCase{{Address: address}}}
	step := &programpb.Step{Operations: []*programpb.Operation{operation}, CancellationDisabled: true}
	return &enginepb.Start{Id: id, Deployment: 1, Input: input, Step: &enginepb.Step{Progress: wire.Encode(step)}}
}

func TestResultHasTransactionThatResumesInTheEntryOfItsEviction(t *testing.T) {
	c, address := newCluster(t, 1), keyspace.NewAddress(keyspace.Channel, "name", "key")
	c.checksInvariants = true
	c.completeWith()
	c.next[0].Starts = []*enginepb.Start{newSuspendingStart("id", address, nil)}
	c.sendMessage(address, "", 0)
	c.runUntilIdle()
	c.requireCommitCount(1)
	c.requireNoLeak()
}

func TestLargeRecordIsDecodedOncePerEntry(t *testing.T) {
	c, address := newCluster(t, 1), keyspace.NewAddress(keyspace.Channel, "name", "key")
	c.next[0].Starts = []*enginepb.Start{newSuspendingStart("id", address, make([]byte, tables.MaxColdCellBytes))}
	c.runUntilIdle()
	state := c.states[0]
	state.beginEntry()
	state.home.ApplyTerminations(slices.Repeat([]string{"id"}, 100), nil)
	if decodedCount := getTransactions(state).CreatedCount; decodedCount != 1 {
		t.Errorf("100 cancellations have decoded the record %d times, expected once", decodedCount)
	}
}
