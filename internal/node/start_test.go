package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func reserveAddresses(t *testing.T) topology.Node {
	ports := new(loopback.Reservations)
	t.Cleanup(ports.Release)
	peer, peerErr := ports.Reserve(0)
	client, clientErr := ports.Reserve(0)
	testkit.RequireNoError(t, errors.Join(peerErr, clientErr))
	return topology.Node{Peer: peer, Client: client}
}

func newTestConfig(t *testing.T, clusterID string) Config {
	cluster := &topology.Topology{ClusterID: clusterID, Groups: make([]topology.Group, 1)}
	for range platform.GroupSize {
		cluster.Groups[0].Nodes = append(cluster.Groups[0].Nodes, reserveAddresses(t))
	}
	return Config{Topology: cluster, DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
}

// registerAddresses stores addresses in the node's copy of the registry.
func registerAddresses(t *testing.T, config Config, addresses topology.Node) {
	marker, err := locateMarker(config)
	testkit.RequireNoError(t, err)
	store, err := openRegistryStore(config, marker)
	testkit.RequireNoError(t, err)
	entry := registry.NewAddressEntry(config.Self, addresses)
	entry.Revision = 1
	testkit.RequireNoError(t, errors.Join(store.Merge([]*reprisev1.RegistryEntry{entry}), store.MarkIntact()))
}

// runUntilListening returns the error of a node that ends before it listens on address.
func runUntilListening(t *testing.T, config Config, address string) error {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- runAtSelectedAddresses(ctx, config, heapRange{}) }()
	testkit.WaitUntil(t, "the node listens or has ended", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil || len(result) > 0
	})
	cancel()
	return testkit.Receive(t, result)
}

func TestNodeWritesNothingToTheDirectoryOfAnotherCluster(t *testing.T) {
	owner, intruder := newTestConfig(t, "production"), newTestConfig(t, "staging")
	testkit.RequireNoError(t, Initialize(owner))
	registerAddresses(t, intruder, intruder.Topology.GetNode(intruder.Self))
	intruder.DataDirectory = owner.DataDirectory
	if err := runAtSelectedAddresses(t.Context(), intruder, heapRange{}); !errors.Is(err, platform.ErrUnsupportedFormat) {
		t.Fatalf("the error is %v, expected a refusal of the directory", err)
	}
	for _, name := range []string{registry.FileName, generationFileName} {
		if _, err := os.Stat(filepath.Join(owner.DataDirectory, name)); err == nil {
			t.Errorf("the refused node has written the file %s", name)
		}
	}
}

func TestReplacedNodeStartsAfterASecondMove(t *testing.T) {
	config, previous := newTestConfig(t, "test"), reserveAddresses(t)
	registerAddresses(t, config, previous)
	nodes := config.Topology.Groups[0].Nodes
	next := nodes[0]
	nodes[0] = previous
	testkit.RequireNoError(t, runUntilListening(t, config, previous.Client))
	nodes[0] = next
	// The next machine cannot listen on the previous address.
	listener, err := net.Listen("tcp", previous.Peer)
	testkit.RequireNoError(t, err)
	defer listener.Close()
	testkit.RequireNoError(t, runUntilListening(t, config, config.Topology.GetNode(config.Self).Client))
}

func TestRestoredClusterInitializesOnlyAnAddedGroup(t *testing.T) {
	config := newTestConfig(t, "cluster.restored-plan")
	if err := Initialize(config); !strings.Contains(fmt.Sprint(err), "is that of a restored cluster") {
		t.Errorf("an initial group has the error %v, expected a refusal", err)
	}
	added := newTestConfig(t, "other").Topology.Groups[0]
	added.IsAdded = true
	config.Topology.Groups, config.Self.Group = append(config.Topology.Groups, added), 1
	testkit.RequireNoError(t, Initialize(config))
}
