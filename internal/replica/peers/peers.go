// Package peers coalesces the frames that a replica sends, and tracks the leaders of all groups.
package peers

import (
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/relay"
)

const (
	// flushBytes is the size at which a frame leaves before the end of the loop's batch.
	flushBytes = 1 << 20
	// maxHeaderBytes covers the fields that Flush adds.
	maxHeaderBytes = 40 + relay.MaxHeaderBytes
)

// Directory sends at most one frame per node, stage and loop batch. Concatenated encodings of a protobuf
// message decode as their merge, so each part is encoded at once and may then be modified.
type Directory struct {
	self    platform.NodeID
	stage   platform.Stage
	stageID platform.StageID
	// receive gets the frames that the node sends to itself, on the stage of their channel.
	receive func(from platform.NodeID, channel platform.Channel, payload []byte)
	// groups grows when a group is first named.
	groups []*group
	// pending lists the frames that the next Flush sends.
	pending        []*pendingFrame
	shardMapDigest uint64
	archiveEpoch   uint64
	// relays carries the frames for other groups. It is shared with the clones.
	relays *relay.Layer
}

type group struct {
	term                          uint64
	leaderSlot                    int
	stateFrames, schedulingFrames [platform.GroupSize]pendingFrame
}

type pendingFrame struct {
	isPending bool
	to        platform.NodeID
	channel   platform.Channel
	encoded   []byte
}

// New returns a directory for the state stage that knows no leader.
func New(
	self platform.NodeID, groupCount int, stage platform.Stage, relays *relay.Layer,
	receive func(platform.NodeID, platform.Channel, []byte),
) *Directory {
	d := &Directory{self: self, stage: stage, relays: relays, receive: receive}
	d.getGroup(groupCount - 1)
	return d
}

func (d *Directory) getGroup(number int) *group {
	for len(d.groups) <= number {
		d.groups = append(d.groups, &group{leaderSlot: platform.NoSlot})
	}
	return d.groups[number]
}

// Clone returns a directory for the scheduling stage, which knows the same leaders and has no pending frame.
func (d *Directory) Clone(stage platform.Stage) *Directory {
	clone := New(d.self, len(d.groups), stage, d.relays, d.receive)
	clone.shardMapDigest, clone.stageID = d.shardMapDigest, platform.StageScheduling
	for i := range d.groups {
		clone.groups[i].term, clone.groups[i].leaderSlot = d.groups[i].term, d.groups[i].leaderSlot
	}
	return clone
}

// Send adds part to the next frame for the state stage of a node. An empty part tells it who leads this group.
func (d *Directory) Send(to platform.NodeID, part *peerpb.Frame) {
	d.addPart(&d.getGroup(to.Group).stateFrames[to.Slot], to, platform.ChannelReplica, part)
}

func (d *Directory) addPart(frame *pendingFrame, to platform.NodeID, channel platform.Channel, part *peerpb.Frame) {
	if !frame.isPending {
		*frame = pendingFrame{true, to, channel, make([]byte, 0, part.SizeVT()+maxHeaderBytes)}
		d.pending = append(d.pending, frame)
	}
	frame.encoded = wire.Append(frame.encoded, part)
	if len(frame.encoded) >= flushBytes {
		d.Flush()
	}
}

// SendToScheduler is SendToLeader for the leader's scheduling stage.
func (d *Directory) SendToScheduler(group int, part *peerpb.Frame) bool {
	g := d.getGroup(group)
	if g.leaderSlot != platform.NoSlot {
		to := platform.NodeID{Group: group, Slot: g.leaderSlot}
		d.addPart(&g.schedulingFrames[to.Slot], to, platform.ChannelScheduling, part)
	}
	return g.leaderSlot != platform.NoSlot
}

// SendToLeader sends part to the presumed leader of a group, and reports whether there is one.
func (d *Directory) SendToLeader(group int, part *peerpb.Frame) bool {
	slot := d.getGroup(group).leaderSlot
	if slot != platform.NoSlot {
		d.Send(platform.NodeID{Group: group, Slot: slot}, part)
	}
	return slot != platform.NoSlot
}

// GetLeaderSlot returns the slot of the presumed leader of group, or platform.NoSlot.
func (d *Directory) GetLeaderSlot(group int) int { return d.getGroup(group).leaderSlot }

// RepeatsLostFrames reports whether the frames for group travel through the relay layer.
func (d *Directory) RepeatsLostFrames(group int) bool { return group != d.self.Group }

// ProbeGroup asks every node of another group for its leader, and tells it the leader of this group.
func (d *Directory) ProbeGroup(group int) {
	if group == d.self.Group {
		return
	}
	// Any answer is accepted, because a term may have been learned from a node that later lost it.
	d.getGroup(group).term = 0
	for slot := range platform.GroupSize {
		d.Send(platform.NodeID{Group: group, Slot: slot}, &peerpb.Frame{Probe: true})
	}
}

// SetShardMapDigest sets the digest that every further frame carries.
func (d *Directory) SetShardMapDigest(digest uint64) { d.shardMapDigest = digest }

// SetArchiveEpoch sets the epoch that every further frame carries.
func (d *Directory) SetArchiveEpoch(epoch uint64) { d.archiveEpoch = epoch }

// GetShardMapDigest returns the argument of SetShardMapDigest, or zero.
func (d *Directory) GetShardMapDigest() uint64 { return d.shardMapDigest }

// SetOwnLeader records the term and the leader of this node's group.
func (d *Directory) SetOwnLeader(term uint64, leaderSlot int) {
	g := d.getGroup(d.self.Group)
	g.term, g.leaderSlot = term, leaderSlot
}

// LearnLeader records what a frame says about another group's leader, and reports whether it changed.
func (d *Directory) LearnLeader(from platform.NodeID, frame *peerpb.Frame) bool {
	g := d.getGroup(from.Group)
	namesLeader := frame.LeaderSlot != nil && *frame.LeaderSlot < platform.GroupSize
	if from.Group == d.self.Group || !namesLeader || frame.Term < g.term {
		return false
	}
	changed := g.leaderSlot != int(*frame.LeaderSlot)
	g.term, g.leaderSlot = frame.Term, int(*frame.LeaderSlot)
	return changed
}

// Flush sends the pending frames.
func (d *Directory) Flush() {
	if len(d.pending) == 0 {
		return
	}
	own := d.getGroup(d.self.Group)
	header := &peerpb.Frame{Term: own.term, ShardMapDigest: &d.shardMapDigest, ArchiveEpoch: d.archiveEpoch}
	if own.leaderSlot != platform.NoSlot {
		header.LeaderSlot = new(uint32(own.leaderSlot))
	}
	for _, frame := range d.pending {
		channel, payload := frame.channel, wire.Append(frame.encoded, header)
		if frame.to == d.self {
			d.stage.PostTo(channel.GetStage(), func() { d.receive(d.self, channel, payload) })
		} else if d.RepeatsLostFrames(frame.to.Group) {
			d.relays.Send(d.stage, d.stageID, frame.to, channel, payload)
		} else {
			d.stage.Send(frame.to, channel, payload)
		}
		*frame = pendingFrame{}
	}
	d.pending = d.pending[:0]
}
