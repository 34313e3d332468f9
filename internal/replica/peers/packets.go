package peers

import (
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

// maxFragmentBytes lets the destination see the progress of a large frame, because a relay forwards only whole packets.
const maxFragmentBytes = 16 << 10

func (d *Directory) sendFragments(relay, destination platform.NodeID, frame []byte) {
	for offset := 0; offset < len(frame); offset += maxFragmentBytes {
		end := min(offset+maxFragmentBytes, len(frame))
		packet := &peerpb.Packet{Fragment: frame[offset:end], FragmentOffset: uint64(offset)}
		if end == len(frame) {
			packet.FrameChecksum = new(xxh3.Hash(frame))
		}
		d.sendPacket(relay, destination, packet)
	}
}

// sendPacket sends packet from this node to destination. nextHop is destination or a relay.
func (d *Directory) sendPacket(nextHop, destination platform.NodeID, packet *peerpb.Packet) {
	packet.Source, packet.Destination = encodeNodeID(d.self), encodeNodeID(destination)
	d.sendDirectly(nextHop, &peerpb.Frame{Packet: packet})
}

// sendDirectly uses no relay, and adds neither the term nor the leader.
func (d *Directory) sendDirectly(to platform.NodeID, frame *peerpb.Frame) {
	frame.ShardMapDigest = &d.shardMapDigest
	d.stage.Send(to, platform.ChannelReplica, wire.Append(nil, frame))
}

func encodeNodeID(id platform.NodeID) uint32 { return uint32(id.Group*platform.GroupSize + id.Slot) }

func decodeNodeID(index uint32) platform.NodeID {
	return platform.NodeID{Group: int(index / platform.GroupSize), Slot: int(index % platform.GroupSize)}
}

type relayedRoute struct{ source, relay platform.NodeID }

// frameAssembler joins the fragments of relayed frames. A frame with a lost or reordered fragment is lost.
type frameAssembler struct {
	incompleteFrames map[relayedRoute][]byte
	// receivedBytes counts the bytes of each source's fragments.
	receivedBytes map[platform.NodeID]uint64
}

func newFrameAssembler() frameAssembler {
	return frameAssembler{map[relayedRoute][]byte{}, map[platform.NodeID]uint64{}}
}

// addFragment returns the frame that packet completes, or nil.
func (a *frameAssembler) addFragment(source, relay platform.NodeID, packet *peerpb.Packet) []byte {
	a.receivedBytes[source] += uint64(len(packet.Fragment))
	route := relayedRoute{source, relay}
	frame := a.incompleteFrames[route]
	if packet.FragmentOffset == 0 {
		frame = nil
	}
	if packet.FragmentOffset != uint64(len(frame)) || len(frame)+len(packet.Fragment) > platform.MaxMessageBytes {
		return nil
	}
	frame = append(frame, packet.Fragment...)
	if packet.FrameChecksum == nil {
		a.incompleteFrames[route] = frame
		return nil
	}
	delete(a.incompleteFrames, route)
	if xxh3.Hash(frame) != *packet.FrameChecksum { // The fragments belong to different frames.
		return nil
	}
	return frame
}
