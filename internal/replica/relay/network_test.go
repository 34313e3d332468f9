package relay

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	nodeCount     = 2 * platform.GroupSize
	stepDuration  = 10 * time.Millisecond
	roundDuration = 200 * time.Millisecond
)

// testNetwork connects the layers of two groups in virtual time. Nodes are numbered as by encodeNodeID. It fails the
// test if a frame arrives changed, twice or out of order.
type testNetwork struct {
	t      *testing.T
	now    time.Duration
	layers [nodeCount]*Layer
	links  [nodeCount][nodeCount]testLink
	flows  map[flowKey]*flow
	// sentBytes counts what the links between the groups have accepted, and packetCount the packets on all links.
	sentBytes, packetCount int
}

type testLink struct {
	isBlocked bool
	// maxPacketBytes and bytesPerStep are unlimited if zero.
	maxPacketBytes, bytesPerStep int
	delay                        time.Duration
	queue                        []testPacket
	transmittedBytes             int
}

type testPacket struct {
	sendTime time.Duration
	channel  platform.Channel
	payload  []byte
}

type flowKey struct {
	from, to int
	stage    platform.StageID
}

type flow struct{ sentCount, receivedCount, lastReceived uint64 }

type testPort struct {
	network *testNetwork
	node    int
}

func (p testPort) Send(to platform.NodeID, channel platform.Channel, payload []byte) {
	n := p.network
	n.packetCount++
	if link := &n.links[p.node][encodeNodeID(to)]; !link.isBlocked && (link.maxPacketBytes == 0 || len(payload) <= link.maxPacketBytes) {
		link.queue = append(link.queue, testPacket{n.now, channel, payload})
		if p.node/platform.GroupSize != to.Group {
			n.sentBytes += len(payload)
		}
	}
}

func newTestNetwork(t *testing.T) *testNetwork {
	n := &testNetwork{t: t, flows: map[flowKey]*flow{}}
	for node := range nodeCount {
		n.restartNode(node)
	}
	return n
}

func (n *testNetwork) restartNode(node int) {
	n.layers[node] = New(decodeNodeID(uint32(node)), uint64(n.now)+uint64(node)+1, slog.New(slog.DiscardHandler))
	for key, f := range n.flows {
		if key.to == node { // The new layer gets the frames that its predecessor has not acknowledged.
			f.lastReceived = 0
		}
	}
}

func newContent(number uint64, byteCount int) []byte {
	return bytes.Repeat([]byte{byte(number), byte(number >> 8), 7}, byteCount/3)
}

func (n *testNetwork) sendFrame(key flowKey, byteCount int) *flow {
	if n.flows[key] == nil {
		n.flows[key] = &flow{}
	}
	f := n.flows[key]
	f.sentCount++
	chunk := &enginepb.Chunk{Group: uint32(key.stage), Sequence: f.sentCount, Content: newContent(f.sentCount, byteCount)}
	n.layers[key.from].Send(testPort{n, key.from}, key.stage, decodeNodeID(uint32(key.to)), platform.ChannelReplica,
		wire.Encode(&peerpb.Frame{Chunks: []*enginepb.Chunk{chunk}}))
	return f
}

func (n *testNetwork) deliverPacket(to int, packet testPacket) {
	frame := &peerpb.Frame{}
	if err := frame.UnmarshalVTUnsafe(packet.payload); err != nil || len(packet.payload) > 64<<10 {
		n.t.Fatalf("a packet has %d bytes and the decoding error %v", len(packet.payload), err)
	}
	n.layers[to].Receive(testPort{n, to}, packet.channel, frame, packet.payload, func(source platform.NodeID, frame *peerpb.Frame) {
		chunk := frame.Chunks[0]
		f := n.flows[flowKey{int(encodeNodeID(source)), to, platform.StageID(chunk.Group)}]
		if chunk.Sequence <= f.lastReceived || !bytes.Equal(chunk.Content, newContent(chunk.Sequence, len(chunk.Content))) {
			n.t.Fatalf("frame %d from %v is changed, or follows frame %d", chunk.Sequence, source, f.lastReceived)
		}
		f.receivedCount, f.lastReceived = f.receivedCount+1, chunk.Sequence
	})
}

func (n *testNetwork) forEachLink(visit func(from, to int, link *testLink)) {
	for index := range nodeCount * nodeCount {
		visit(index/nodeCount, index%nodeCount, &n.links[index/nodeCount][index%nodeCount])
	}
}

func (n *testNetwork) runFor(duration time.Duration) {
	for endTime := n.now + duration; n.now < endTime; {
		n.now += stepDuration
		n.forEachLink(func(_, to int, link *testLink) {
			link.transmittedBytes += link.bytesPerStep
			for len(link.queue) > 0 && link.queue[0].sendTime+link.delay <= n.now {
				packet := link.queue[0]
				if link.bytesPerStep > 0 && link.transmittedBytes < len(packet.payload) {
					return
				}
				link.queue, link.transmittedBytes = link.queue[1:], link.transmittedBytes-len(packet.payload)
				n.deliverPacket(to, packet)
			}
			link.transmittedBytes = 0
		})
		for node, layer := range n.layers {
			if n.now%roundDuration == time.Duration(node)*stepDuration {
				layer.HandleTick(testPort{n, node})
			}
		}
	}
}

func (n *testNetwork) resetConnection(first, second int) {
	n.links[first][second].queue, n.links[second][first].queue = nil, nil
	n.links[first][second].transmittedBytes, n.links[second][first].transmittedBytes = 0, 0
	n.layers[first].HandleDisconnect(testPort{n, first}, decodeNodeID(uint32(second)))
	n.layers[second].HandleDisconnect(testPort{n, second}, decodeNodeID(uint32(first)))
}

// countHops is the model of routing: the length of the shortest path of links that work in both directions.
func (n *testNetwork) countHops(from, to int) (hopCount int) {
	var isReached [nodeCount]bool
	for isReached[from] = true; !isReached[to] && hopCount < nodeCount; hopCount++ {
		wasReached := isReached
		n.forEachLink(func(first, second int, link *testLink) {
			isReached[second] = isReached[second] || wasReached[first] && !link.isBlocked && !n.links[second][first].isBlocked
		})
	}
	return hopCount
}

func (n *testNetwork) getRoute(key flowKey) platform.Route {
	return n.layers[key.from].getPeer(decodeNodeID(uint32(key.to))).routing.route
}
