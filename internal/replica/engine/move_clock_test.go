package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A move keeps the due times, and the target's clock is ahead.
func TestKnownIssueMovedTimeoutFiresEarly(t *testing.T) {
	const timeout, clockLead = time.Minute, 100 * time.Millisecond
	c := newPlacementCluster(t, 2)
	c.applyEntry = func(s *State, encoded []byte) *Result {
		var entry enginepb.Entry
		tables.DecodeMessage(encoded, &entry)
		entry.Time += int64(s.shared.Group) * clockLead.Microseconds()
		return applyEncoded(s, wire.Encode(&entry))
	}
	dueTime := c.time + timeout.Microseconds()
	id := c.runBody(0, newReceiverBody(keyspace.Channel, c.findKey("id0", 0), timeout, "timeout"))
	c.requestMoves(map[int]int{keyspace.GetTransactionShard(id): 1})
	c.finishMoves()
	c.time = dueTime - clockLead.Microseconds() - 1
	c.runUntilIdle()
	c.requireOutcome(id, "")
	c.time++
	c.runUntilIdle()
	var violation error
	if c.outcomes[id] == "committed" {
		violation = fmt.Errorf("the timeout has fired %v early", clockLead)
	}
	testkit.ExpectFailure(t, violation)
}
