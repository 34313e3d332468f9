package relay

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// MaxHeaderBytes covers the packet that Layer.Send appends to a frame.
	MaxHeaderBytes = 80
	// packetField is the number of peerpb.Frame.Packet.
	packetField = 53
)

// sendPacket completes packet with the addresses and the acknowledgments, and sends it behind content, which is empty
// or an encoded frame.
func (l *Layer) sendPacket(network platform.Network, p *peer, route platform.Route, packet *peerpb.Packet, content []byte) {
	packet.Source, packet.Destination, packet.Session = encodeNodeID(l.self), encodeNodeID(p.id), l.session
	packet.AcknowledgedSession, packet.AcknowledgedSequences = p.receiver.session, p.receiver.lastSequences[:]
	for _, relay := range route {
		packet.Relays = append(packet.Relays, encodeNodeID(relay))
	}
	if slices.Equal(route, p.routing.route) {
		packet.RouteVersion, p.receiver.unacknowledgedBytes = p.routing.version, 0
	}
	network.Send(getHop(packet, 0), getChannel(int(packet.Lane)), wire.AppendField(content, packetField, packet))
}

// getHop returns the relay with the given index, or the destination behind the last relay.
func getHop(packet *peerpb.Packet, index int) platform.NodeID {
	if index < len(packet.Relays) {
		return decodeNodeID(packet.Relays[index])
	}
	return decodeNodeID(packet.Destination)
}

func getReturnRoute(packet *peerpb.Packet) (route platform.Route) {
	for _, relay := range slices.Backward(packet.Relays) {
		route = append(route, decodeNodeID(relay))
	}
	return route
}

func encodeNodeID(id platform.NodeID) uint32 { return uint32(id.Group*platform.GroupSize + id.Slot) }

func decodeNodeID(index uint32) platform.NodeID {
	return platform.NodeID{Group: int(index / platform.GroupSize), Slot: int(index % platform.GroupSize)}
}
