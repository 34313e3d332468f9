package endtoend

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

// newLargePayment returns an input that takes 3 s on a throttled link. The heartbeats wait behind it.
func newLargePayment() payment {
	var padding strings.Builder
	for padding.Len() < 3*throttledBytesPerSecond {
		padding.WriteString(rand.Text())
	}
	return payment{From: "alice", To: "bob", Amount: 100, FaultyNode: padding.String()}
}

// The leader's links would need ten minutes for these entries, and its offer of leadership would follow them.
func TestLeaderWithSlowLinksIsReplaced(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{})
	layout := h.routeThroughProxies()
	h.depositFunds("alice", 1_000_000)
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	layout.isThrottled[leader.Slot].Store(true)
	ctx, cancel := context.WithTimeout(h.ctx, time.Minute)
	defer cancel()
	h.ctx = ctx
	var starts []client.StartRequest
	for index := range 200 {
		starts = append(starts, client.StartRequest{ID: fmt.Sprint("large-", index), Program: "pay", Input: newLargePayment()})
	}
	h.getProgramCluster().startAll(starts...)
}

func TestEntryCommitsOnLinksThatAreSlowerThanTheElectionTimeout(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{})
	layout := h.routeThroughProxies()
	for slot := range layout.isThrottled {
		layout.isThrottled[slot].Store(true)
	}
	h.depositFunds("alice", 100)
	ctx, cancel := context.WithTimeout(h.ctx, time.Minute)
	defer cancel()
	h.ctx = ctx
	h.startTransaction("large", "pay", newLargePayment())
	h.requireOutcome("large", "")
}
