package peers

import (
	"slices"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

// maxIdleRounds is the number of rounds without a request or an echo after which a routeTest ends.
const maxIdleRounds = 25

// Router selects the route to each node of another group: the direct link, or one relay in either of the two groups.
// A route is selected only by a round trip on it, so a link that fails in one direction is avoided in both. The methods
// run on the state stage, except for getRelay.
type Router struct {
	directory *Directory
	// relays is indexed by the group and the slot of the destination. Nil means the direct link.
	relays [][platform.GroupSize]atomic.Pointer[platform.NodeID]
	tests  []*routeTest
	// round counts the calls of HandleTick.
	round uint64
}

// routeTest pings destination in each round, until the direct link answers.
type routeTest struct {
	destination platform.NodeID
	// answeredRound is the latest round that the present route has answered, or the one before the first ping.
	answeredRound, lastRound uint64
}

func (r *Router) getRelay(to platform.NodeID) *platform.NodeID {
	return r.relays[to.Group][to.Slot].Load()
}

func (r *Router) findTest(destination platform.NodeID) *routeTest {
	for _, test := range r.tests {
		if test.destination == destination {
			return test
		}
	}
	return nil
}

func (r *Router) requestTest(destination platform.NodeID) {
	test := r.findTest(destination)
	if test == nil {
		test = &routeTest{destination: destination, answeredRound: r.round}
		r.tests = append(r.tests, test)
	}
	test.lastRound = r.round + maxIdleRounds
}

func (r *Router) endTest(test *routeTest) {
	r.relays[test.destination.Group][test.destination.Slot].Store(nil)
	r.tests = slices.DeleteFunc(r.tests, func(other *routeTest) bool { return other == test })
}

// HandleTick sends the pings of one round. All relays are tried if the present route has not answered the last round.
func (r *Router) HandleTick() {
	r.round++
	self := r.directory.self
	for _, test := range slices.Clone(r.tests) {
		if r.round > test.lastRound {
			r.endTest(test)
			continue
		}
		to, ping := test.destination, &peerpb.Packet{PingRound: r.round}
		r.directory.sendPacket(to, to, ping)
		if test.answeredRound+1 < r.round {
			for slot := range platform.GroupSize {
				for _, relay := range []platform.NodeID{{Group: self.Group, Slot: slot}, {Group: to.Group, Slot: slot}} {
					if relay != self && relay != to {
						r.directory.sendPacket(relay, to, ping)
					}
				}
			}
		} else if relay := r.getRelay(to); relay != nil {
			r.directory.sendPacket(*relay, to, ping)
		}
	}
}

// ReceivePacket relays packet, or handles it if this node is its destination.
func (r *Router) ReceivePacket(from platform.NodeID, packet *peerpb.Packet) {
	d := r.directory
	source, destination := decodeNodeID(packet.Source), decodeNodeID(packet.Destination)
	switch {
	case max(source.Group, destination.Group) >= len(r.relays) || source.Group == destination.Group:
	case destination != d.self:
		if from == source { // A packet is relayed at most once.
			d.forwardPacket(destination, packet)
		}
	case packet.PingRound != 0:
		d.sendPacket(from, source, &peerpb.Packet{EchoedRound: packet.PingRound})
	case packet.EchoedRound != 0:
		r.receiveEcho(from, source, packet.EchoedRound)
	default:
		r.requestTest(source) // The answer probably needs a relay too.
		d.receive(source, platform.ChannelReplica, packet.Frame)
	}
}

// receiveEcho prefers the direct link, and then the present route, because a change of route can reorder frames.
func (r *Router) receiveEcho(from, source platform.NodeID, round uint64) {
	test, relay := r.findTest(source), r.getRelay(source)
	switch {
	case test == nil || round > r.round || round < test.answeredRound:
	case from == source:
		r.endTest(test)
	case relay != nil && *relay == from || round > test.answeredRound+1:
		r.relays[source.Group][source.Slot].Store(&from)
		test.answeredRound, test.lastRound = round, r.round+maxIdleRounds
	}
}

// sendPacket sends packet from this node to destination. nextHop is destination or a relay.
func (d *Directory) sendPacket(nextHop, destination platform.NodeID, packet *peerpb.Packet) {
	packet.Source, packet.Destination = encodeNodeID(d.self), encodeNodeID(destination)
	d.forwardPacket(nextHop, packet)
}

func (d *Directory) forwardPacket(nextHop platform.NodeID, packet *peerpb.Packet) {
	frame := &peerpb.Frame{Packet: packet, ShardMapDigest: &d.shardMapDigest}
	d.stage.Send(nextHop, platform.ChannelReplica, wire.Append(nil, frame))
}

func encodeNodeID(id platform.NodeID) uint32 { return uint32(id.Group*platform.GroupSize + id.Slot) }

func decodeNodeID(index uint32) platform.NodeID {
	return platform.NodeID{Group: int(index / platform.GroupSize), Slot: int(index % platform.GroupSize)}
}
