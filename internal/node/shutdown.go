package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/topology"
)

// With the server's own limit, these stay below the TimeoutStopSec of the systemd unit, unless an endpoint that is not
// idempotent has a longer timeout than the default.
const (
	// fetchDrainMargin is the time for a claim and its reply to enter the log.
	fetchDrainMargin  = 2 * time.Second
	writeDrainTimeout = time.Second
	// handoverTimeout bounds the wait for a successor.
	handoverTimeout      = time.Second
	shutdownPollInterval = time.Millisecond
)

// writeGate delays new writes during a handover, so that none is in the log's uncommitted tail when the term ends.
type writeGate struct {
	requestCount atomic.Int64
	// reopened is nil unless the gate has been closed.
	reopened atomic.Pointer[chan struct{}]
}

// beginWrite must be followed by endWrite. It blocks for at most writeDrainTimeout and handoverTimeout.
func (g *writeGate) beginWrite() {
	g.requestCount.Add(1)
	if reopened := g.reopened.Load(); reopened != nil {
		g.endWrite()
		<-*reopened
		g.requestCount.Add(1)
	}
}

func (g *writeGate) endWrite() { g.requestCount.Add(-1) }

// handOverLeadership finishes what a change of leader would leave with an unknown outcome, and then steps down.
func (n *node) handOverLeadership(ctx context.Context) {
	n.waitForReplica(ctx, "the replies of endpoints that are not idempotent", n.getFetchDrainTimeout(), (*replica.Replica).PrepareShutdown)
	reopened := make(chan struct{})
	defer close(reopened)
	n.writes.reopened.Store(&reopened)
	n.waitForReplica(ctx, "the writes in progress", writeDrainTimeout, func(*replica.Replica) bool { return n.writes.requestCount.Load() == 0 })
	hasSteppedDown := false
	n.waitForReplica(ctx, "another leader", handoverTimeout, func(r *replica.Replica) bool {
		if !hasSteppedDown {
			hasSteppedDown = true
			r.StepDown()
		}
		return r.GetReport().Consensus.Role != consensus.RoleLeader
	})
}

// getFetchDrainTimeout outlasts each request to an endpoint that is not idempotent.
func (n *node) getFetchDrainTimeout() time.Duration {
	timeout := topology.DefaultEndpointTimeout
	for _, endpoint := range n.configuration.Load().endpoints {
		if !endpoint.IsIdempotent() {
			timeout = max(timeout, time.Duration(endpoint.Timeout))
		}
	}
	return timeout + fetchDrainMargin
}

// waitForReplica calls isFinished on the loop until it returns true, the replica stops, or timeout has passed.
func (n *node) waitForReplica(
	ctx context.Context, subject string, timeout time.Duration, isFinished func(*replica.Replica) bool,
) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		hasFinished, err := queryReplica(ctx, n, isFinished)
		if !hasFinished && ctx.Err() != nil {
			n.config.Logger.Warn("stopping without waiting any longer", "for", subject, "timeout", timeout)
			return
		}
		if hasFinished || err != nil {
			return
		}
		time.Sleep(shutdownPollInterval)
	}
}
