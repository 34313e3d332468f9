package engine

import (
	"bytes"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// reloadState replaces the state of group by one from its snapshot.
func (c *cluster) reloadState(group int) {
	var dump bytes.Buffer
	frozen, loaded := c.states[group].Freeze(), New(group, len(c.states))
	testkit.RequireNoError(c, frozen.Dump(&dump))
	frozen.Release()
	loaded.AttachData(maps.Clone(c.states[group].shared.Data.(mapData)))
	testkit.RequireNoError(c, loaded.Load(&dump))
	c.states[group] = loaded
}

// The grants of a message to all waiters of a moving key travel in one message that exceeds an entry.
func TestGrantsLargerThanAnEntryTravelInFragments(t *testing.T) {
	const waiterCount = 400
	c := newPlacementCluster(t, 2)
	c.checksInvariants = false
	key, document := c.findKey("key", 0), strings.Repeat("x", 60_000)
	documents := reprise.NewChannel[string]("documents")
	var ids []string
	for range waiterCount {
		ids = append(ids, c.queueBody(0, func(tx *reprise.Tx) error {
			if documents.Key(key).Receive(tx).Value != document {
				return reprise.Errorf("altered", "the payload differs from the one that was sent")
			}
			return nil
		}))
	}
	c.runUntilIdle()
	for c.requestMoves(map[int]int{keyspace.GetTransactionShard(key): 1}); c.states[0].shared.GetMovePhase() < core.MoveDraining; {
		c.runRound()
	}
	// The wake-up continues once the waiters are listed, so their grants are diverted.
	c.drawAllowances = func() (control, backlog uint32) {
		control, backlog = getDefaultAllowances()
		if c.states[0].shared.GetMovePhase() == core.MoveDraining {
			backlog = 0
		}
		return control, backlog
	}
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, "documents", key), "sender", 0)
	c.setConsumers(waiterCount)
	encoded, err := payload.Marshal(document)
	testkit.RequireNoError(t, err)
	c.next[0].Messages[0].Content.Payload = encoded

	fragmentCount := 0
	for ; c.hasUnfinishedMove(); c.runRound() {
		c.time += time.Millisecond.Microseconds()
		for index, chunk := range c.next[1].Chunks {
			if len(chunk.Content) > exchange.MaxChunkBytes {
				t.Fatalf("a chunk has %d bytes, expected at most %d", len(chunk.Content), exchange.MaxChunkBytes)
			}
			var content enginepb.ChunkContent
			testkit.RequireNoError(t, content.UnmarshalVT(chunk.Content))
			if len(content.Fragment) == 0 {
				continue
			}
			fragmentCount++
			if fragmentCount == 2 {
				c.states[1].Apply(&enginepb.Entry{Time: c.time, Chunks: c.next[1].Chunks[:index]})
				c.reloadState(1)
			}
		}
	}
	c.runUntilIdle()
	if abortedCount := c.states[0].GetPlacement().AbortedMoveCount; fragmentCount < 2 || abortedCount > 0 {
		t.Errorf("there are %d fragments and %d aborted moves, expected at least 2 and 0", fragmentCount, abortedCount)
	}
	for _, id := range ids {
		c.requireOutcome(id, "committed")
	}
	c.requireNoLeak()
}
