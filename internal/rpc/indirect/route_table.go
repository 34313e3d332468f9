package indirect

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	// routeProbeTimeout is how long a search waits for one set of routes before it tries the next.
	routeProbeTimeout = time.Second
	// routeSearchWidth is the number of relayed routes in one set.
	routeSearchWidth = 8
	// The least time between two searches for one node depends on whether the first has found a route.
	routeSearchInterval       = 500 * time.Millisecond
	failedRouteSearchInterval = 5 * time.Second
)

// RouteTable selects the routes of a node's calls to other nodes.
//
// A request is sent once, on the present route. If it gets no response, or that route has relays, a search runs in the
// background, and the first route that answers it carries the later requests. Retries therefore remain the caller's
// alone, and a dead node, which looks like a dead link, delays none of them.
type RouteTable struct {
	self        platform.NodeID
	transport   *rpc.Transport
	getTopology func() *reprisev1.Topology
	// entries maps a platform.NodeID to its *routeEntry. It lacks the nodes that have always answered.
	entries sync.Map
}

type routeEntry struct {
	route atomic.Pointer[platform.Route]
	// searchMutex is held during a search, and guards nextSearchTime.
	searchMutex    sync.Mutex
	nextSearchTime time.Time
}

// NewRouteTable returns an rpc.Sender for the node self, whose searches use transport.
func NewRouteTable(self platform.NodeID, transport *rpc.Transport, getTopology func() *reprisev1.Topology) *RouteTable {
	return &RouteTable{self: self, transport: transport, getTopology: getTopology}
}

// GetTopology returns the present addresses of the nodes.
func (r *RouteTable) GetTopology() *reprisev1.Topology { return r.getTopology() }

func (r *RouteTable) getRoute(destination platform.NodeID) platform.Route {
	if entry, exists := r.entries.Load(destination); exists {
		if route := entry.(*routeEntry).route.Load(); route != nil {
			return *route
		}
	}
	return nil
}

// SendRequest implements rpc.Sender. It requires a destination.
func (r *RouteTable) SendRequest(transport *rpc.Transport, destination *platform.NodeID, request *http.Request) (*http.Response, error) {
	route := r.getRoute(*destination)
	if len(route) > 0 {
		address, pathPrefix := getFirstHop(r.GetTopology(), route, *destination)
		redirectRequest(request, address, pathPrefix)
	}
	response, err := transport.RoundTrip(request)
	if err != nil || len(route) > 0 {
		r.startSearch(*destination)
	}
	return response, err
}

func redirectRequest(request *http.Request, address, pathPrefix string) {
	target := *request.URL
	target.Host, target.Path = address, pathPrefix+target.Path
	request.URL, request.Host = &target, ""
}

func getFirstHop(topology *reprisev1.Topology, route platform.Route, destination platform.NodeID) (address, pathPrefix string) {
	hops := append(slices.Clone(route), destination)
	for _, hop := range hops[1:] {
		pathPrefix += rpc.HopPathPrefix + hop.String()
	}
	return topology.Groups[hops[0].Group].Addresses[hops[0].Slot], pathPrefix
}

func (r *RouteTable) startSearch(destination platform.NodeID) {
	value, _ := r.entries.LoadOrStore(destination, &routeEntry{})
	entry := value.(*routeEntry)
	if destination == r.self || !entry.searchMutex.TryLock() {
		return
	}
	if time.Now().Before(entry.nextSearchTime) {
		entry.searchMutex.Unlock()
		return
	}
	go func() {
		defer entry.searchMutex.Unlock()
		route, isFound := r.findRoute(destination)
		entry.route.Store(&route)
		entry.nextSearchTime = time.Now().Add(routeSearchInterval)
		if !isFound {
			entry.nextSearchTime = time.Now().Add(failedRouteSearchInterval)
		}
	}()
}

// findRoute prefers the direct link, then the present route, and then fewer relays.
func (r *RouteTable) findRoute(destination platform.NodeID) (_ platform.Route, isFound bool) {
	sets := [][]platform.Route{{nil}}
	if present := r.getRoute(destination); len(present) > 0 {
		sets = append(sets, []platform.Route{present})
	}
	sets = slices.AppendSeq(sets, slices.Chunk(platform.ListRelayedRoutes(r.self, destination), routeSearchWidth))
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	answers := make(chan platform.Route, 1)
	for _, set := range sets {
		select {
		case route := <-answers: // A slow route of an earlier set can still win.
			return route, true
		case <-r.probeRoutes(ctx, destination, set, answers):
		case <-time.After(routeProbeTimeout):
		}
		if len(answers) > 0 {
			return <-answers, true
		}
	}
	return nil, false
}

// probeRoutes offers each route on which destination answers to answers. It closes the result once all probes have ended.
func (r *RouteTable) probeRoutes(ctx context.Context, destination platform.NodeID, routes []platform.Route, answers chan<- platform.Route) <-chan struct{} {
	var probes sync.WaitGroup
	topology, ended := r.GetTopology(), make(chan struct{})
	for _, route := range routes {
		probes.Go(func() {
			address, pathPrefix := getFirstHop(topology, route, destination)
			node := r.transport.NewNode(address+pathPrefix, topology.ClusterId, 0)
			if _, err := node.GetTopology(ctx, &reprisev1.GetTopologyRequest{}); err == nil {
				select {
				case answers <- route:
				default:
				}
			}
		})
	}
	go func() {
		probes.Wait()
		close(ended)
	}()
	return ended
}
