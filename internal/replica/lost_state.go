package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/peers"
)

// receiptProbeInterval is the time between the probes of a group that has not reported its receipts.
const receiptProbeInterval = time.Second

// lostStateDetector stops a group whose state is older than what another group has seen of it, as after
// `node init` on all its lost disks. Raft cannot notice that, because the replicas agree with each other.
//
// Every node that answers a probe reports how many of this group's chunks it has applied. A chunk is sent only
// once it is committed, so a leader that is current has at least that many. Two nodes must report the same higher
// count, because each may be damaged, and a report outlasts the damage. An acknowledgment suffices alone, since a peer
// of its sender has confirmed it.
//
// A leader sends a barrier to each group that it has never written to, so that every other
// group has such a count. A new group writes no entry before their leaders have reported zero; see shardMapGuard.
type lostStateDetector struct {
	environment
	machine    *stateMachine
	peers      *peers.Directory
	alarms     *alarmSet
	leadership *leadership

	// receivedCounts and hasReported are indexed by group.
	receivedCounts map[int]*[platform.GroupSize]uint64
	hasReported    map[int]bool
	nextProbeTime  time.Duration
	isConfirming   bool
}

func newLostStateDetector(
	env environment, machine *stateMachine, directory *peers.Directory, alarms *alarmSet,
	leadership *leadership,
) *lostStateDetector {
	return &lostStateDetector{
		environment: env, machine: machine, peers: directory, alarms: alarms, leadership: leadership,
		receivedCounts: map[int]*[platform.GroupSize]uint64{}, hasReported: map[int]bool{},
	}
}

// newProbeReply tells a node of group who leads this group, and what this group has received from it.
func (d *lostStateDetector) newProbeReply(group int, isStateTrusted bool) *peerpb.Frame {
	// The count of a leader is taken as current, so it must have applied the whole log.
	status := d.leadership.consensus.GetStatus()
	mayLag := status.Role == consensus.RoleLeader && !status.Serving
	if d.machine.state == nil || !isStateTrusted || mayLag {
		return &peerpb.Frame{}
	}
	return &peerpb.Frame{ReceivedSequence: new(d.machine.state.GetStream(group).LastReceived)}
}

// handleTick repeats a new leader's probes of the groups that it has never written to, until they have answered. It then
// sends them a first chunk.
func (d *lostStateDetector) handleTick() {
	if leader := d.leadership.leader; leader != nil {
		for _, group := range d.machine.state.GetShardMap().ListGroups() {
			if d.hasReported[group] && d.machine.state.GetStream(group).LastSent == 0 {
				leader.SendBarrier(group)
			}
		}
	}
	if now := d.loop.Now(); d.leadership.leader != nil && now >= d.nextProbeTime {
		d.nextProbeTime = now + receiptProbeInterval
		for _, group := range slices.Concat(d.machine.state.GetShardMap().ListGroups(), d.leadership.shardMap.listUnknownGroups()) {
			if !d.hasReported[group] && d.machine.state.GetStream(group).LastSent == 0 {
				d.peers.ProbeGroup(group)
			}
		}
	}
}

// leadsNewGroup reports whether this replica is about to write its group's first entry.
func (d *lostStateDetector) leadsNewGroup() bool {
	return d.machine.isNewGroup() && d.leadership.consensus.GetStatus().Serving
}

func (d *lostStateDetector) observeFrame(from platform.NodeID, frame *peerpb.Frame) {
	group := from.Group
	if group == d.self.Group || d.leadership.leader == nil && !d.leadsNewGroup() {
		return
	}
	if d.receivedCounts[group] == nil {
		d.receivedCounts[group] = new([platform.GroupSize]uint64)
	}
	if frame.ReceivedSequence != nil {
		d.receivedCounts[group][from.Slot] = *frame.ReceivedSequence
	}
	lastSent := d.machine.state.GetStream(group).LastSent
	if max(frame.GetReceivedSequence(), frame.AcknowledgedSequence) <= lastSent {
		d.hasReported[group] = d.hasReported[group] || frame.ReceivedSequence != nil
		return
	}
	d.hasReported[group] = false
	receivedCount := frame.AcknowledgedSequence
	for slot, count := range d.receivedCounts[group] {
		if slices.Contains(d.receivedCounts[group][:slot], count) {
			receivedCount = max(receivedCount, count)
		}
	}
	if receivedCount <= lastSent || d.isConfirming {
		return
	}
	// A leader that was deposed without knowing it gets such reports too.
	d.isConfirming = true
	d.leadership.consensus.ReadIndex(func(err error) {
		d.isConfirming = false
		if sentCount := d.machine.state.GetStream(group).LastSent; err == nil && sentCount < receivedCount {
			d.alarms.raiseAlarm(alarmLostState, permanentAlarmDuration, fmt.Sprintf(
				"group %d has lost committed state and does not serve: it has sent %d chunks to group %d, "+
					"which has received %d; restart its nodes with their original disks, "+
					"or restore the cluster from a backup",
				d.self.Group, sentCount, group, receivedCount))
			d.leadership.stopLeading()
		}
	})
}
