package node

import (
	"context"
	"sync/atomic"
	"time"
)

// maxElectionWait outlasts a handover, and the election that follows the end of a leader's process.
const maxElectionWait = 150 * time.Millisecond

// electionGate delays the calls for the leader while the group changes it. They are then served, or refused with the new
// leader's slot. A refusal without a slot would send the caller from node to node, with growing pauses.
type electionGate struct {
	// election is nil while the replica serves or knows another leader.
	election atomic.Pointer[election]
}

type election struct {
	ended   chan struct{}
	endTime time.Time
}

// setElecting is called only on the state stage.
func (g *electionGate) setElecting(isElecting bool) {
	switch current := g.election.Load(); {
	case isElecting && current == nil:
		g.election.Store(&election{make(chan struct{}), time.Now().Add(maxElectionWait)})
	case !isElecting && current != nil:
		g.election.Store(nil)
		close(current.ended)
	}
}

// waitForLeader returns at once if the election has lasted for maxElectionWait.
func (g *electionGate) waitForLeader(ctx context.Context) {
	if current := g.election.Load(); current != nil {
		select {
		case <-current.ended:
		case <-time.After(time.Until(current.endTime)):
		case <-ctx.Done():
		}
	}
}
