// Package servertest runs real API servers on loopback over in-memory backends, for the tests of the
// server and the client.
package servertest

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// Config configures a Cluster.
type Config struct {
	GroupCount int
	// DownSlots refuse connections in every group.
	DownSlots      []int
	ForwardTimeout time.Duration
}

// Cluster is a set of groups whose leader is initially slot 0.
type Cluster struct {
	Topology *topology.Topology
	Groups   []*Group
}

// NewCluster starts a cluster that stops when the test ends.
func NewCluster(t testing.TB, config Config) *Cluster {
	cluster := &Cluster{Topology: &topology.Topology{ClusterID: "test cluster"}}
	listeners := map[platform.NodeID]net.Listener{}
	for index := range config.GroupCount {
		group := newGroup(cluster, index)
		var members topology.Group
		for slot, node := range group.Nodes {
			if slices.Contains(config.DownSlots, slot) {
				node.Address = ReserveClosedAddress(t)
			} else {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				testkit.RequireNoError(t, err)
				listeners[node.id], node.Address = listener, listener.Addr().String()
			}
			members.Nodes = append(members.Nodes, topology.Node{Client: node.Address})
		}
		cluster.Groups, cluster.Topology.Groups = append(cluster.Groups, group), append(cluster.Topology.Groups, members)
	}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	logger := NewFailingLogger(t)
	for id, listener := range listeners {
		node := cluster.Groups[id.Group].Nodes[id.Slot]
		node.server = server.New(server.Config{
			Self: id, Topology: cluster.Topology, Backend: node, Logger: logger, ForwardTimeout: config.ForwardTimeout,
		})
		node.handler = node.server.Handler()
		servers.Go(func() {
			if err := server.ServeHandler(t.Context(), listener, node, logger); err != nil {
				t.Error(err)
			}
		})
	}
	return cluster
}

// SetShardMap changes what the servers report. The groups keep their data.
func (c *Cluster) SetShardMap(shardMap *keyspace.ShardMap) {
	for _, group := range c.Groups {
		for _, node := range group.Nodes {
			node.server.SetShardMap(shardMap)
		}
	}
}

// NewFailingLogger returns a logger that fails t on any message.
func NewFailingLogger(t testing.TB) *slog.Logger {
	return slog.New(slog.NewTextHandler(failingWriter{t}, nil))
}

// failingWriter fails the test on any log message, such as that of a handler's panic.
type failingWriter struct{ t testing.TB }

func (w failingWriter) Write(message []byte) (int, error) {
	w.t.Errorf("server log: %s", message)
	return len(message), nil
}

// ReserveClosedAddress returns a loopback address that refuses connections. The test holds its port, so
// that no other process can listen on it.
func ReserveClosedAddress(t testing.TB) string {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { syscall.Close(socket) })
	testkit.RequireNoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := syscall.Getsockname(socket)
	testkit.RequireNoError(t, err)
	return fmt.Sprintf("127.0.0.1:%d", address.(*syscall.SockaddrInet4).Port)
}

// NewID returns an ID that starts with prefix and whose home is group.
func (c *Cluster) NewID(prefix string, group int) string {
	for suffix := 0; ; suffix++ {
		if id := fmt.Sprintf("%s-%d", prefix, suffix); keyspace.GetHome(id, len(c.Groups)) == group {
			return id
		}
	}
}

// Node is one server and its routing.Node.
type Node struct {
	Address string
	// IsPaused makes the node accept connections and send nothing, like a stopped process.
	IsPaused atomic.Bool
	// DropsResponses makes the node perform unary calls and then reset the connection.
	DropsResponses atomic.Bool
	// ActiveCallCount is the number of requests in progress.
	ActiveCallCount atomic.Int64

	id      platform.NodeID
	group   *Group
	server  *server.Server
	handler http.Handler
}

// ServeHTTP applies the node's faults around its server.
func (n *Node) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	n.ActiveCallCount.Add(1)
	defer n.ActiveCallCount.Add(-1)
	if n.IsPaused.Load() {
		_, _ = io.Copy(io.Discard, request.Body) // net/http notices a closed connection only after the body.
		<-request.Context().Done()
		panic(http.ErrAbortHandler)
	}
	if n.DropsResponses.Load() {
		n.handler.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	}
	n.handler.ServeHTTP(response, request)
}

// blockIfPaused keeps a call in progress from answering.
func (n *Node) blockIfPaused(ctx context.Context) error {
	if n.IsPaused.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}
