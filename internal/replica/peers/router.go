package peers

import (
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// The durations count rounds, which are calls of Router.HandleTick.
const (
	// routeTimeoutRounds is how long a route must deliver no byte, while a relay answers, before it is replaced.
	routeTimeoutRounds = 10
	// leaderTimeoutRounds is how long a presumed leader must answer on no route before its whole group is tested.
	leaderTimeoutRounds = 10
	// testTimeoutRounds is how long a routeTest lasts without a request or an echo.
	testTimeoutRounds = 25
)

// RouterConfig holds the dependencies of a Router.
type RouterConfig struct {
	// GetReceivedBytes counts the bytes that have arrived directly from a node on the channels that are not bulk,
	// including those of an incomplete message.
	GetReceivedBytes func(from platform.NodeID) uint64
	// GetDisconnectCount counts the ended connections with a node for those channels. Any stage may call it.
	GetDisconnectCount func(peer platform.NodeID) uint64
	Logger             *slog.Logger
}

// Router selects the route to each node of another group: the direct link, or one relay in either of the two groups.
// Each direction has its own route.
//
// A change of route loses or reorders frames, and their repetition adds load. A late echo is therefore no reason for a
// change, because a ping waits behind the frames of a busy route. Instead each echo states how many bytes have arrived
// at the destination, and a route is replaced only if that count stays constant while a relay answers.
//
// The methods run on the state stage, except for getRelay.
type Router struct {
	RouterConfig
	directory *Directory
	// relays is indexed by the group and the slot of the destination. Nil means the direct link.
	relays    [][platform.GroupSize]atomic.Pointer[platform.NodeID]
	tests     []*routeTest
	round     uint64
	assembler frameAssembler
}

// routeTest pings destination in each round, until the direct link answers.
type routeTest struct {
	destination platform.NodeID
	lastRound   uint64
	// requestsTest is peerpb.Packet.RequestsTest for the next round. A test that the destination has requested does
	// not set it, or two nodes could restart each other's tests without end.
	requestsTest bool
	// answeredRound and answeredRoundOfAnyRoute are the latest rounds whose ping was echoed on the present route and
	// on any route. They start at the round before the first ping.
	answeredRound, answeredRoundOfAnyRoute uint64
	// delivered is the destination's count for the present route, and the round in which it first reported that count.
	delivered *byteSample
	// received is this node's count for the direct link at the latest echo.
	received byteSample
}

type byteSample struct{ byteCount, round uint64 }

// StartRouter must precede Clone and the first frame. The Router runs on the stage of d.
func (d *Directory) StartRouter(config RouterConfig) *Router {
	d.router = &Router{
		RouterConfig: config, directory: d, assembler: newFrameAssembler(),
		relays: make([][platform.GroupSize]atomic.Pointer[platform.NodeID], len(d.groups)),
	}
	return d.router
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

// startTest extends the test of destination if there is one.
func (r *Router) startTest(destination platform.NodeID) *routeTest {
	test := r.findTest(destination)
	if test == nil {
		test = &routeTest{destination: destination, answeredRound: r.round, answeredRoundOfAnyRoute: r.round}
		r.tests = append(r.tests, test)
	}
	test.lastRound = r.round + testTimeoutRounds
	return test
}

// testRoutesToLeader includes all nodes of the group if leader has platform.NoSlot, answers on no route or itself knows
// no leader, because a probe may need a relay to reach a node that knows the present leader.
func (r *Router) testRoutesToLeader(leader platform.NodeID) {
	if leader.Slot != platform.NoSlot {
		test := r.startTest(leader)
		test.requestsTest = true
		isDeposed := r.directory.groups[leader.Group].knowsNoLeader[leader.Slot]
		if !isDeposed && r.round <= max(test.answeredRoundOfAnyRoute, test.received.round)+leaderTimeoutRounds {
			return
		}
	}
	for slot := range platform.GroupSize {
		r.startTest(platform.NodeID{Group: leader.Group, Slot: slot}).requestsTest = true
	}
}

func (r *Router) endTest(test *routeTest) {
	if r.relays[test.destination.Group][test.destination.Slot].Swap(nil) != nil {
		r.Logger.Info("stopped using a relay", "peer", test.destination)
	}
	r.tests = slices.DeleteFunc(r.tests, func(other *routeTest) bool { return other == test })
}

// HandleTick sends the pings of one round.
func (r *Router) HandleTick() {
	r.round++
	for _, test := range slices.Clone(r.tests) {
		// A destination that has returned to an earlier release ignores all packets, but answers a direct probe.
		to := test.destination
		mayIgnorePackets := r.getRelay(to) != nil && r.round > test.received.round+testTimeoutRounds
		if r.round > test.lastRound || mayIgnorePackets && r.GetReceivedBytes(to) != test.received.byteCount {
			r.endTest(test)
			continue
		}
		if mayIgnorePackets {
			r.directory.sendDirectly(to, &peerpb.Frame{Probe: true})
		}
		r.sendPings(test)
	}
}

// sendPings tries all relays if the present route has not answered the previous round.
func (r *Router) sendPings(test *routeTest) {
	d, to := r.directory, test.destination
	ping := &peerpb.Packet{PingRound: r.round, RequestsTest: test.requestsTest}
	test.requestsTest = false
	d.sendPacket(to, to, ping)
	if test.answeredRound+1 < r.round {
		for slot := range platform.GroupSize {
			for _, relay := range []platform.NodeID{{Group: d.self.Group, Slot: slot}, {Group: to.Group, Slot: slot}} {
				if relay != d.self && relay != to {
					d.sendPacket(relay, to, ping)
				}
			}
		}
	} else if relay := r.getRelay(to); relay != nil {
		d.sendPacket(*relay, to, ping)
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
			d.sendDirectly(destination, &peerpb.Frame{Packet: packet})
		}
	case packet.PingRound != 0:
		if packet.RequestsTest && from != source {
			r.startTest(source)
		}
		d.sendPacket(from, source, &peerpb.Packet{
			EchoedRound: packet.PingRound, DirectBytes: r.GetReceivedBytes(source),
			RelayedBytes: r.assembler.receivedBytes[source],
		})
	case packet.EchoedRound != 0:
		if test := r.findTest(source); test != nil && packet.EchoedRound <= r.round {
			r.receiveEcho(test, from, packet)
		}
	default:
		if frame := r.assembler.addFragment(source, from, packet); frame != nil {
			d.receive(source, platform.ChannelReplica, frame)
		}
	}
}

func (r *Router) receiveEcho(test *routeTest, from platform.NodeID, echo *peerpb.Packet) {
	to := test.destination
	test.lastRound, test.received = r.round+testTimeoutRounds, byteSample{r.GetReceivedBytes(to), r.round}
	test.answeredRoundOfAnyRoute = max(test.answeredRoundOfAnyRoute, echo.EchoedRound)
	relay, deliveredBytes := r.getRelay(to), echo.DirectBytes
	if relay != nil {
		deliveredBytes = echo.RelayedBytes
	}
	switch {
	case echo.EchoedRound < test.answeredRound: // A direct link that has returned must first deliver its backlog.
	case from == to:
		r.endTest(test)
	case relay != nil && *relay == from:
		test.answeredRound, test.delivered = echo.EchoedRound, nil
	case echo.EchoedRound < test.answeredRoundOfAnyRoute:
	case test.delivered == nil || test.delivered.byteCount != deliveredBytes:
		test.delivered = &byteSample{deliveredBytes, r.round}
	case echo.EchoedRound > test.delivered.round+routeTimeoutRounds:
		// The ping has left that long after the first report had arrived, so the timeout has passed at the destination.
		r.Logger.Warn("the route to a peer delivers nothing, using a relay", "peer", to, "relay", from)
		r.relays[to.Group][to.Slot].Store(&from)
		test.answeredRound, test.delivered = echo.EchoedRound, nil
	}
}
