// Package relay carries all frames between the nodes of different groups, directly or through up to two relays.
//
// A frame travels in numbered segments, which the sender retains until they are acknowledged. These rules apply:
//
//  1. A segment is repeated only if its connection has ended, if a later ping on its route has found it missing, or if
//     the route has changed. A delay causes no duplicate, so repetitions cannot congest a slow link.
//  2. A route is replaced only if another one answers, and either no segment has arrived for routeTimeoutRounds or one
//     was lost maxLossCount times. A ping waits behind the segments of a busy route, so a late echo is no reason for a
//     change. The direct link is used again once it has echoed the pings of several consecutive rounds.
//  3. Two nodes share one route. Either can replace it, and the higher version wins.
//  4. A backlog that makes no progress for backlogTimeoutRounds is dropped.
//
// So the frames from one stage on one channel arrive once and in order, as long as both nodes run and some route works.
// Otherwise they may be lost or duplicated, as on any platform.Network.
package relay

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Layer is shared by the stages of a replica. Each method sends through the network of the stage that calls it.
type Layer struct {
	self platform.NodeID
	// session distinguishes this Layer from earlier ones of the node.
	session uint64
	logger  *slog.Logger

	mutex sync.Mutex
	// round counts the calls of HandleTick.
	round uint64
	// peers has the values of peersByID in a deterministic order.
	peers     []*peer
	peersByID map[platform.NodeID]*peer
}

// laneCount is the number of independent sequences to one peer: one for each sending stage and each of the two receiving
// stages. A stage releases its output at the end of a batch, so a shared sequence would make one wait for another.
const laneCount = 4

func getLane(sender platform.StageID, channel platform.Channel) (lane int) {
	if sender == platform.StageScheduling {
		lane++
	}
	if channel == platform.ChannelScheduling {
		lane += 2
	}
	return lane
}

func getChannel(lane int) platform.Channel {
	if lane >= 2 {
		return platform.ChannelScheduling
	}
	return platform.ChannelReplica
}

// peer is the state for one node of another group.
type peer struct {
	id       platform.NodeID
	backlog  backlog
	receiver receiver
	routing  routing
	// otherReceiver belongs to the session before that of the latest packet. Around a restart, two sessions can alternate.
	otherReceiver receiver
}

// New returns a Layer. session must be random.
func New(self platform.NodeID, session uint64, logger *slog.Logger) *Layer {
	return &Layer{self: self, session: session, logger: logger, peersByID: map[platform.NodeID]*peer{}}
}

func (l *Layer) getPeer(id platform.NodeID) *peer {
	p := l.peersByID[id]
	if p == nil {
		p = &peer{id: id}
		l.peers, l.peersByID[id] = append(l.peers, p), p
	}
	return p
}

// Send takes ownership of an encoded peerpb.Frame. channel is ChannelReplica or ChannelScheduling. A frame that fits
// one segment, and has MaxHeaderBytes of spare capacity, is not copied.
func (l *Layer) Send(network platform.Network, sender platform.StageID, to platform.NodeID, channel platform.Channel, frame []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sendFrame(network, l.getPeer(to), getLane(sender, channel), frame)
}

// Receive handles a frame with a packet, which was decoded from payload. It calls deliver for each frame of the
// packet's source that is now complete and in order.
func (l *Layer) Receive(
	network platform.Network, channel platform.Channel, frame *peerpb.Frame, payload []byte,
	deliver func(source platform.NodeID, frame *peerpb.Frame),
) {
	packet := frame.Packet
	source := decodeNodeID(packet.Source)
	if decodeNodeID(packet.Destination) == l.self {
		var buffer [1]*peerpb.Frame
		for _, complete := range l.receivePacket(network, source, frame, len(payload), buffer[:0]) {
			deliver(source, complete)
		}
	} else if index := slices.Index(packet.Relays, encodeNodeID(l.self)); index >= 0 {
		network.Send(getHop(packet, index+1), channel, payload)
	}
}

// receivePacket appends the frames to deliver to complete.
func (l *Layer) receivePacket(
	network platform.Network, source platform.NodeID, frame *peerpb.Frame, byteCount int, complete []*peerpb.Frame,
) []*peerpb.Frame {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	p, packet := l.getPeer(source), frame.Packet
	if packet.Session != p.receiver.session {
		p.receiver, p.otherReceiver = p.otherReceiver, p.receiver
	}
	if packet.Session != p.receiver.session {
		p.receiver = receiver{session: packet.Session}
	}
	if packet.AcknowledgedSession == l.session {
		p.backlog.acknowledgeSegments(packet.AcknowledgedSequences, l.round)
	}
	if packet.Sequence != 0 && packet.Lane < laneCount {
		p.receiver.unacknowledgedBytes += byteCount
		complete = p.receiver.addSegment(frame, l.round, complete)
	}
	if packet.RouteVersion > p.routing.version {
		l.setRoute(network, p, getReturnRoute(packet), packet.RouteVersion)
	}
	switch {
	case packet.PingRound != 0:
		echo := &peerpb.Packet{EchoedRound: packet.PingRound, ReceivedSegmentCount: p.receiver.segmentCount}
		l.sendPacket(network, p, getReturnRoute(packet), echo, nil)
	case packet.EchoedRound != 0 && packet.AcknowledgedSession == l.session:
		l.receiveEcho(network, p, packet)
	case p.receiver.needsAcknowledgment(l.round):
		l.sendPacket(network, p, p.routing.route, &peerpb.Packet{}, nil)
	}
	return complete
}

// HandleDisconnect repeats what the ended connection with neighbor may have lost. It does so at once, because the next
// connection may not outlast a ping and a repetition.
func (l *Layer) HandleDisconnect(network platform.Network, neighbor platform.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, p := range l.peers {
		if route := p.routing.route; len(route) == 0 && p.id == neighbor || len(route) > 0 && route[0] == neighbor {
			p.receiver.recordLoss(l.round)
			l.sendPacket(network, p, route, &peerpb.Packet{}, nil)
			for lane := range laneCount {
				l.repeatLane(network, p, lane)
			}
		}
	}
}

// HandleTick begins a round. It must be called about five times per second.
func (l *Layer) HandleTick(network platform.Network) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.round++
	for _, p := range l.peers {
		if l.round > p.backlog.progressRound+backlogTimeoutRounds {
			p.backlog.dropSegments()
		}
		l.sendPings(network, p)
	}
}
