package relay

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// A backlog without progress causes pings on its route after pingRounds, and on other routes after searchRounds.
	pingRounds   = 2
	searchRounds = 3
	// searchWidth is the number of other routes that one round tries.
	searchWidth        = 8
	routeTimeoutRounds = 10
	maxLossCount       = 4
	// minProbationRounds is for how many consecutive rounds the direct link must answer after its first failure. The
	// number doubles with each further failure, up to maxProbationRounds.
	minProbationRounds = 3
	maxProbationRounds = 24
)

// routing selects the route to one peer.
type routing struct {
	route platform.Route
	// version is even if the node of the lower group has selected route, and odd otherwise.
	version uint64

	// alternative is another route whose latest echo has arrived in alternativeRound.
	alternative      platform.Route
	alternativeRound uint64
	// reportedCount is the peer's receiver.segmentCount in the echo of reportRound. It first arrived in constantSinceRound.
	reportedCount, reportRound, constantSinceRound uint64

	// changeCount counts the changes of route since the backlog last released repeatedCount segments, which include all
	// that the latest change has repeated. Each doubles the timeout, in case a link is too slow for one segment in it.
	changeCount   int
	repeatedCount uint64

	// The direct link has echoed directEchoCount consecutive rounds, up to directRound.
	directEchoCount, directRound, probationRounds uint64
}

func (r *routing) hasAlternative(round uint64) bool {
	return r.alternativeRound != 0 && round <= r.alternativeRound+searchRounds
}

func (l *Layer) sendPings(network platform.Network, p *peer) {
	r, stalledRounds := &p.routing, p.backlog.countStalledRounds(l.round)
	sendPing := func(route platform.Route) { l.sendPacket(network, p, route, &peerpb.Packet{PingRound: l.round}, nil) }
	if len(r.route) > 0 && l.round <= p.backlog.progressRound+backlogTimeoutRounds {
		sendPing(nil)
	}
	if stalledRounds >= pingRounds {
		sendPing(r.route)
	}
	switch {
	case stalledRounds < searchRounds:
	case !r.hasAlternative(l.round):
		candidates := platform.ListRelayedRoutes(l.self, p.id)
		for index := range searchWidth {
			sendPing(candidates[(int(stalledRounds-searchRounds)*searchWidth+index)%len(candidates)])
		}
	case len(r.alternative) > 0:
		sendPing(r.alternative)
	}
}

// receiveEcho requires that the acknowledgments of echo have been applied.
func (l *Layer) receiveEcho(network platform.Network, p *peer, echo *peerpb.Packet) {
	r, route, round := &p.routing, getReturnRoute(echo), echo.EchoedRound
	if round >= r.reportRound {
		if echo.ReceivedSegmentCount != r.reportedCount {
			p.backlog.progressRound = l.round
		}
		if r.constantSinceRound <= p.backlog.progressRound {
			r.constantSinceRound = l.round
		}
		r.reportedCount, r.reportRound = echo.ReceivedSegmentCount, round
	}
	if slices.Equal(route, r.route) {
		l.repeatLostSegments(network, p, round)
	} else if round == r.reportRound { // A route that has returned must first deliver its old packets.
		l.considerRoute(network, p, route, round)
	}
}

// considerRoute handles the echo of round on another route than the present one.
func (l *Layer) considerRoute(network platform.Network, p *peer, route platform.Route, round uint64) {
	r := &p.routing
	if !r.hasAlternative(l.round) || len(route) < len(r.alternative) || slices.Equal(route, r.alternative) {
		r.alternative, r.alternativeRound = route, l.round
	}
	if len(route) == 0 && round > r.directRound {
		if round != r.directRound+1 {
			r.directEchoCount = 0
		}
		r.directEchoCount, r.directRound = r.directEchoCount+1, round
	}
	if releasedCount, _ := p.backlog.countSegments(); releasedCount >= r.repeatedCount {
		r.changeCount = 0
	}
	// The ping has left that long after the first report had arrived, so the timeout has passed at the destination.
	hasFailed := p.backlog.byteCount > 0 && round > r.constantSinceRound+routeTimeoutRounds<<r.changeCount ||
		slices.ContainsFunc(p.backlog.lanes[:], func(lane outgoingLane) bool { return lane.lossCount >= maxLossCount })
	if hasFailed || len(route) == 0 && r.directEchoCount >= r.probationRounds {
		version := r.version + 1
		if (version%2 == 0) != (l.self.Group < p.id.Group) {
			version++
		}
		l.setRoute(network, p, route, version)
	}
}

func (l *Layer) setRoute(network platform.Network, p *peer, route platform.Route, version uint64) {
	r := &p.routing
	r.version = version
	if slices.Equal(route, r.route) {
		return
	}
	if len(route) == 0 {
		l.logger.Info("stopped using a relay", "peer", p.id)
	} else {
		l.logger.Warn("the route to a peer delivers nothing, using a relay", "peer", p.id, "relays", route)
	}
	if len(r.route) == 0 {
		r.probationRounds = min(max(2*r.probationRounds, minProbationRounds), maxProbationRounds)
	}
	_, r.repeatedCount = p.backlog.countSegments()
	r.route, r.alternativeRound, r.directEchoCount, r.changeCount = route, 0, 0, r.changeCount+1
	p.backlog.progressRound = l.round
	for index := range laneCount {
		p.backlog.lanes[index].headRound, p.backlog.lanes[index].lossCount = l.round, 0
		l.repeatLane(network, p, index)
	}
}
