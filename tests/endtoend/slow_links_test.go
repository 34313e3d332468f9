package endtoend

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
)

// The entry takes 3 s to reach a follower, and the heartbeats wait behind it.
func TestEntryCommitsOnLinksThatAreSlowerThanTheElectionTimeout(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{})
	layout := h.routeThroughProxies()
	layout.isThrottled.Store(true)
	h.depositFunds("alice", 100)
	input := payment{From: "alice", To: "bob", Amount: 100}
	for len(input.FaultyNode) < 3*throttledBytesPerSecond {
		input.FaultyNode += rand.Text()
	}
	ctx, cancel := context.WithTimeout(h.ctx, time.Minute)
	defer cancel()
	h.ctx = ctx
	h.startTransaction("large", "pay", input)
	h.requireOutcome("large", "")
}
