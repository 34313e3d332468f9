package transport

import (
	"crypto/tls"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

var (
	firstID  = platform.NodeID{Group: 0, Slot: 0}
	secondID = platform.NodeID{Group: 0, Slot: 1}
	remoteID = platform.NodeID{Group: 1, Slot: 1}
)

// newTopology reserves every peer address, so that a node that is not started refuses connections.
func newTopology(t testing.TB, groupCount int) *topology.Topology {
	var ports loopback.Reservations
	t.Cleanup(ports.Release)
	cluster := &topology.Topology{ClusterID: "test", Groups: make([]topology.Group, groupCount)}
	for group := range cluster.Groups {
		for range platform.GroupSize {
			address, err := ports.Reserve(0)
			testkit.RequireNoError(t, err)
			cluster.Groups[group].Nodes = append(cluster.Groups[group].Nodes, topology.Node{Peer: address})
		}
	}
	return cluster
}

func listenAsNode(t testing.TB, cluster *topology.Topology, id platform.NodeID) net.Listener {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Multipath sockets, the default for listeners, have no packet filter.
	listener, err := config.Listen(t.Context(), "tcp", cluster.GetNode(id).Peer)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

type delivery struct {
	from platform.NodeID
	message
	release func()
}

type testNode struct {
	*Transport
	*Sender
	deliveries       chan delivery
	unreachablePeers chan platform.NodeID
	disconnects      chan platform.NodeID

	logMutex sync.Mutex
	log      strings.Builder
}

func startNode(t testing.TB, cluster *topology.Topology, id platform.NodeID, tlsConfig *tls.Config) *testNode {
	return startNodeOnListener(t, cluster, id, tlsConfig, listenAsNode(t, cluster, id))
}

func startNodeOnListener(t testing.TB, cluster *topology.Topology, id platform.NodeID, tlsConfig *tls.Config, listener net.Listener) *testNode {
	node := &testNode{deliveries: make(chan delivery, 20_000), unreachablePeers: make(chan platform.NodeID, 20_000)}
	node.disconnects = make(chan platform.NodeID, 20_000)
	node.Transport = New(Config{
		Self: id, Topology: cluster, Listener: listener, TLS: tlsConfig, Logger: slog.New(slog.NewTextHandler(node, nil)),
		Deliver: func(from platform.NodeID, channel platform.Channel, payload []byte, release func()) {
			if channel == platform.ChannelDisconnect {
				node.disconnects <- from
			} else {
				node.deliveries <- delivery{from, message{channel, payload}, release}
			}
		},
		ReportUnreachable: func(peer platform.NodeID, _ bool) { node.unreachablePeers <- peer },
	})
	node.Sender = node.NewSender()
	t.Cleanup(func() { testkit.RequireNoError(t, node.Close()) })
	return node
}

// Write receives the node's log.
func (n *testNode) Write(line []byte) (int, error) {
	n.logMutex.Lock()
	defer n.logMutex.Unlock()
	return n.log.Write(line)
}

func (n *testNode) waitForLog(t testing.TB, expected string) {
	t.Helper()
	testkit.WaitUntil(t, "the log contains "+expected, func() bool {
		n.logMutex.Lock()
		defer n.logMutex.Unlock()
		return strings.Contains(n.log.String(), expected)
	})
}

func (n *testNode) sendText(to platform.NodeID, text string) {
	n.Send(to, platform.ChannelReplica, []byte(text))
	n.Flush()
}

func (n *testNode) expectText(t testing.TB, from platform.NodeID, expected string) {
	t.Helper()
	received := testkit.Receive(t, n.deliveries)
	received.release()
	if received.from != from || string(received.payload) != expected {
		t.Fatalf("received %.40q from %v, expected %q from %v", received.payload, received.from, expected, from)
	}
}

// inspectLink calls inspect with the non-bulk link to peer locked.
func inspectLink[Result any](node *testNode, peer platform.NodeID, inspect func(*link) Result) Result {
	link := node.getLink(peer, false)
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return inspect(link)
}
