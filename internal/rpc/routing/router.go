// Package routing sends requests to the leaders of groups. The Go client and forwarding nodes share it.
//
// A call is a sequence of attempts, each on one node. A failed attempt moves the group's presumed leader
// to the hinted slot or to the next one. A slow attempt is not given up merely for being slow: a watchdog
// probes its node, and cancels the attempt if the node is silent or has been replaced.
//
// A leader answers with a redirect if a shard is moving or has moved. The router then fetches that leader's shard map
// if it is newer, and repeats the request at the shard's present group.
package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// Config configures a Router.
type Config struct {
	// Topology must have at least one group, and each group at least one address.
	Topology  *reprisev1.Topology
	Transport *rpc.Transport
	// Local, if not nil, is called directly in place of the node LocalID. Single writes for other nodes are then
	// merged into batches.
	Local   Node
	LocalID platform.NodeID
	// IsClient is set if nobody passes each new shard map to MergeTopology.
	IsClient bool
	// ConfirmShardMap, if not nil, brings the shard map of a node's router up to date, and reports whether it could.
	ConfirmShardMap func(context.Context) bool
	// LocalOnly limits each call to one attempt on Local. Other groups fail with NOT_LEADER.
	LocalOnly bool
	// RetryTimeout, if positive, is the time after a call's first failure at which it stops retrying, and
	// makes OVERLOADED final. Otherwise a call retries until its context ends.
	RetryTimeout time.Duration
	// AwaitUpgrade, if not nil, precedes each retry, and blocks while an upgrade pauses the cluster. It returns true if the
	// call, which has first failed at firstFailureTime, continues beyond RetryTimeout.
	AwaitUpgrade func(ctx context.Context, firstFailureTime time.Time) bool
}

// Router is safe for concurrent use. It has goroutines only during calls and shortly afterwards.
// Requests must have passed validation. Unless a method says otherwise, its errors are *reprisev1.Error,
// or the context's error if the context ended before any attempt failed.
type Router struct {
	config Config
	// table is replaced under tableMutex, which also guards gatewayAddress.
	table          atomic.Pointer[routingTable]
	tableMutex     sync.Mutex
	gatewayAddress string
	failures       chan struct{}
}

// New returns a Router. It opens no connection.
func New(config Config) *Router {
	router := &Router{config: config, failures: make(chan struct{}, 1)}
	router.table.Store(&routingTable{
		topology: &reprisev1.Topology{ClusterId: config.Topology.ClusterId},
		shardMap: keyspace.NewInitialShardMap(rpc.GetInitialGroupCount(config.Topology)),
	})
	router.MergeTopology(config.Topology)
	return router
}

// group caches which node of a group leads it. The cache affects only latency.
type group struct {
	index     int
	watchdogs []*watchdog // By slot.
	// gateway, unless nil, replaces watchdogs. See SetGateway.
	gateway atomic.Pointer[watchdog]
	// refreshMutex serializes followRedirect.
	refreshMutex sync.Mutex
	outage       outage

	mutex      sync.Mutex
	leaderSlot int
	// rotationSlot advances independently of hints, so that a cycle of stale hints cannot hide a node.
	rotationSlot int
}

func (g *group) getLeaderSlot() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.leaderSlot
}

func (g *group) setLeaderSlot(slot int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leaderSlot = slot
}

// recordFailure moves on from failedSlot, unless a concurrent attempt has already done so.
func (g *group) recordFailure(failedSlot int, err *reprisev1.Error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.leaderSlot != failedSlot {
		return
	}
	if hint := err.LeaderSlot; hint != nil && int(*hint) != failedSlot && *hint < uint32(len(g.watchdogs)) {
		g.leaderSlot = int(*hint)
		return
	}
	g.rotationSlot = (g.rotationSlot + 1) % len(g.watchdogs)
	if g.rotationSlot == failedSlot {
		g.rotationSlot = (g.rotationSlot + 1) % len(g.watchdogs)
	}
	g.leaderSlot = g.rotationSlot
}

// CallAllGroups runs invoke concurrently for each group of shardMap that is not removed, and returns the errors by group.
func CallAllGroups(shardMap *keyspace.ShardMap, invoke func(group int) error) []error {
	failures := make([]error, shardMap.GetGroupCount())
	var calls sync.WaitGroup
	for _, group := range shardMap.ListGroups() {
		calls.Go(func() { failures[group] = invoke(group) })
	}
	calls.Wait()
	return failures
}
