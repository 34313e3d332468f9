package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

func TestRestoredGroupHoldsItsTimersUntilTheLastResumption(t *testing.T) {
	const ttl, stillOpen = 1_000_000, ""
	c := newCluster(t, 1)
	c.depositFunds("shipper", 1000)
	c.startContract("overdue", "shipper", "", ttl)
	for _, id := range []string{"during-hold", "after-hold"} {
		c.sendMessage(keyspace.NewAddress(keyspace.Channel, settlement.ProofsChannel, id), "carrier", ttl)
	}
	c.runUntilIdle()
	c.states[0].MarkRestored("backup")
	c.time += 100 * ttl
	resume := func(holdsTimers bool) {
		c.next[0].Resumption = &enginepb.Resumption{HoldsTimers: holdsTimers}
		c.runUntilIdle()
	}
	requireOutcome := func(id, expected string) {
		t.Helper()
		if c.outcomes[id] != expected {
			t.Fatalf("%s has the outcome %q, expected %q", id, c.outcomes[id], expected)
		}
	}

	// The buffered proof is past its TTL, but still available. A new deadline counts from the present.
	resume(true)
	c.startContract("during-hold", "shipper", "", 0)
	c.startContract("new-deadline", "shipper", "", 50*ttl)
	c.runUntilIdle()
	requireOutcome("during-hold", "committed")
	requireOutcome("overdue", stillOpen)

	resume(false)
	c.time += ttl / catchUpRate
	c.startContract("after-hold", "shipper", "", 0)
	c.runUntilIdle()
	requireOutcome("overdue", abortcode.Deadline)
	requireOutcome("new-deadline", stillOpen)
	requireOutcome("after-hold", stillOpen)

	// A delayed request cannot hold the timers again.
	resume(true)
	if c.states[0].GetRestoration().HoldsTimers {
		t.Fatal("a running group holds its timers again")
	}
}
