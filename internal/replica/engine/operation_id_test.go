package engine

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// Holds, timers and answers are found by the ID of their operation.
func TestStepWithAUsedOperationIDEndsItsTransaction(t *testing.T) {
	for owner := range 2 {
		for _, ids := range [][]uint32{{0}, {1, 1}, {2}, {progress.AttemptStride}} {
			t.Run(fmt.Sprint("owner ", owner, ", IDs ", ids), func(t *testing.T) {
				c := newOrderingCluster(t, 2)
				id, key := c.findKey("id", 0), c.findKey("key", owner)
				step := &programpb.Step{}
				for _, operationID := range ids {
					step.Operations = append(step.Operations, &programpb.Operation{
						Id: operationID, Kind: progress.OperationSelect, Timeout: second,
						Cases: []*programpb.SelectCase{{Address: keyspace.NewAddress(keyspace.Channel, "name", key)}},
					})
				}
				c.executeStep = func(*home.Transaction) []byte {
					defer step.Reset()
					return wire.Encode(step)
				}
				c.startWithOperations(id, repeatOperation(1, progress.OperationLock, keyspace.NewAddress(keyspace.Map, "name", key))...)
				c.runUntilIdle()
				c.time += 2 * second
				c.runUntilIdle()
				c.requireOutcome(id, abortcode.WorkerCrash)
				c.requireNoLeak()
			})
		}
	}
}
