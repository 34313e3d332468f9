package replica

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/pb/peerpb"
)

// receiptProbeInterval is the time between the probes of a group that has not reported its receipts.
const receiptProbeInterval = time.Second

// lostStateDetector stops a group whose state is older than what another group has seen of it, as after
// `node init` on all its lost disks. Raft cannot notice that, because the replicas agree with each other.
//
// Every node that answers a probe reports how many of this group's chunks it has applied. A chunk is sent only
// once it is committed, so a leader that is current has at least that many.
type lostStateDetector struct {
	*Replica
	// hasReported is indexed by group.
	hasReported   []bool
	nextProbeTime time.Duration
	isConfirming  bool
}

func (d *lostStateDetector) attachReplica(r *Replica) {
	d.Replica, d.hasReported = r, make([]bool, r.config.GroupCount)
}

// newProbeReply tells a node of group who leads this group, and what this group has received from it.
func (d *lostStateDetector) newProbeReply(group int) *peerpb.Frame {
	if d.state == nil || d.stopped || d.monitor.isDiverged {
		return &peerpb.Frame{}
	}
	return &peerpb.Frame{ReceivedSequence: new(d.state.GetStream(group).LastReceived)}
}

// handleTick repeats a new leader's probes of the groups that it has never written to, until they have answered.
func (d *lostStateDetector) handleTick() {
	if now := d.config.Loop.Now(); d.leader != nil && now >= d.nextProbeTime {
		d.nextProbeTime = now + receiptProbeInterval
		for group, hasReported := range d.hasReported {
			if !hasReported && d.state.GetStream(group).LastSent == 0 {
				d.peers.Probe(group)
			}
		}
	}
}

func (d *lostStateDetector) observeFrame(group int, frame *peerpb.Frame) {
	if d.leader == nil || group == d.config.Self.Group {
		return
	}
	receivedCount := max(frame.GetReceivedSequence(), frame.AcknowledgedSequence)
	if receivedCount <= d.state.GetStream(group).LastSent {
		d.hasReported[group] = d.hasReported[group] || frame.ReceivedSequence != nil
		return
	}
	if d.hasReported[group] = false; d.isConfirming {
		return
	}
	// A leader that was deposed without knowing it gets such reports too.
	d.isConfirming = true
	d.consensus.ReadIndex(func(err error) {
		d.isConfirming = false
		if sentCount := d.state.GetStream(group).LastSent; err == nil && sentCount < receivedCount {
			d.raiseAlarm(alarmLostState, permanent, fmt.Sprintf(
				"group %d has lost committed state and does not serve: it has sent %d chunks to group %d, which has received %d; "+
					"restart its nodes with their original disks, or restore the cluster from a backup",
				d.config.Self.Group, sentCount, group, receivedCount))
			d.stopLeading()
		}
	})
}
