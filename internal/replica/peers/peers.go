// Package peers coalesces the frames that a replica sends, and tracks the leaders of all groups.
package peers

import (
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

// flushBytes is the size at which a frame leaves before the end of the loop's batch.
const flushBytes = 1 << 20

// Directory sends at most one frame per node and loop batch. Concatenated encodings of a protobuf
// message decode as their merge, so each part is encoded at once and may then be modified.
type Directory struct {
	self    platform.NodeID
	network platform.Network
	// deliverLocally receives the frames that the node sends to itself.
	deliverLocally func(payload []byte)
	groups         []group
	// destinations lists the nodes with a pending frame.
	destinations   []platform.NodeID
	shardMapDigest uint64
}

type group struct {
	term       uint64
	leaderSlot int
	frames     [platform.GroupSize][]byte
	isPending  [platform.GroupSize]bool
}

// New returns a directory that knows no leader.
func New(self platform.NodeID, groupCount int, network platform.Network, deliverLocally func(payload []byte)) *Directory {
	d := &Directory{self: self, network: network, deliverLocally: deliverLocally, groups: make([]group, groupCount)}
	for i := range d.groups {
		d.groups[i].leaderSlot = platform.NoSlot
	}
	return d
}

// Send adds part to the next frame for a node. An empty part tells the node who leads this group.
func (d *Directory) Send(to platform.NodeID, part *peerpb.Frame) {
	g := &d.groups[to.Group]
	if !g.isPending[to.Slot] {
		g.isPending[to.Slot] = true
		d.destinations = append(d.destinations, to)
	}
	g.frames[to.Slot] = wire.Append(g.frames[to.Slot], part)
	if len(g.frames[to.Slot]) >= flushBytes {
		d.Flush()
	}
}

// SendToLeader sends part to the presumed leader of a group, and reports whether there is one.
func (d *Directory) SendToLeader(group int, part *peerpb.Frame) bool {
	slot := d.groups[group].leaderSlot
	if slot != platform.NoSlot {
		d.Send(platform.NodeID{Group: group, Slot: slot}, part)
	}
	return slot != platform.NoSlot
}

// ProbeGroup asks every node of another group for its leader, and tells it the leader of this group.
func (d *Directory) ProbeGroup(group int) {
	if group == d.self.Group {
		return
	}
	// Any answer is accepted, because a term may have been learned from a node that later lost it.
	d.groups[group].term = 0
	for slot := range platform.GroupSize {
		d.Send(platform.NodeID{Group: group, Slot: slot}, &peerpb.Frame{Probe: true})
	}
}

// SetShardMapDigest sets the digest that every further frame carries.
func (d *Directory) SetShardMapDigest(digest uint64) { d.shardMapDigest = digest }

// SetOwnLeader records the term and the leader of this node's group.
func (d *Directory) SetOwnLeader(term uint64, leaderSlot int) {
	g := &d.groups[d.self.Group]
	g.term, g.leaderSlot = term, leaderSlot
}

// LearnLeader records what a frame says about another group's leader, and reports whether it changed.
func (d *Directory) LearnLeader(from platform.NodeID, frame *peerpb.Frame) bool {
	g := &d.groups[from.Group]
	if from.Group == d.self.Group || frame.LeaderSlot == nil || *frame.LeaderSlot >= platform.GroupSize || frame.Term < g.term {
		return false
	}
	changed := g.leaderSlot != int(*frame.LeaderSlot)
	g.term, g.leaderSlot = frame.Term, int(*frame.LeaderSlot)
	return changed
}

// Flush sends the pending frames.
func (d *Directory) Flush() {
	if len(d.destinations) == 0 {
		return
	}
	own := &d.groups[d.self.Group]
	header := &peerpb.Frame{Term: own.term, ShardMapDigest: &d.shardMapDigest}
	if own.leaderSlot != platform.NoSlot {
		header.LeaderSlot = new(uint32(own.leaderSlot))
	}
	for _, to := range d.destinations {
		g := &d.groups[to.Group]
		payload := wire.Append(g.frames[to.Slot], header)
		g.frames[to.Slot], g.isPending[to.Slot] = nil, false
		if to == d.self {
			d.deliverLocally(payload)
		} else {
			d.network.Send(to, platform.ChannelReplica, payload)
		}
	}
	d.destinations = d.destinations[:0]
}
