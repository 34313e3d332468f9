package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// startTunnel returns the address of a proxy for one node. No address of its topology accepts connections.
func startTunnel(t *testing.T, cluster *servertest.Cluster) string {
	return startTunnelServer(t, cluster, false).Listener.Addr().String()
}

// startTunnelServer starts the proxy of startTunnel. If isInTopology, the topology has its address for that node.
func startTunnelServer(t *testing.T, cluster *servertest.Cluster, isInTopology bool) *httptest.Server {
	topology := &reprisev1.Topology{ClusterId: cluster.Topology.ClusterID}
	for _, group := range cluster.Groups {
		members := &reprisev1.GroupAddresses{}
		for range group.Nodes {
			members.Addresses = append(members.Addresses, servertest.ReserveClosedAddress(t))
		}
		topology.Groups = append(topology.Groups, members)
	}
	const topologyPath = reprisev1connect.RepriseServiceGetTopologyProcedure
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.Groups[0].Nodes[2].Address}))
	mux.Handle(topologyPath, connect.NewUnaryHandlerSimple(topologyPath,
		func(context.Context, *reprisev1.GetTopologyRequest) (*reprisev1.Topology, error) {
			return topology, nil
		}))
	tunnel := httptest.NewUnstartedServer(mux)
	tunnel.Config.Protocols = new(http.Protocols)
	tunnel.Config.Protocols.SetHTTP1(true)
	tunnel.Config.Protocols.SetUnencryptedHTTP2(true)
	if isInTopology {
		topology.Groups[0].Addresses[2] = tunnel.Listener.Addr().String()
	}
	tunnel.Start()
	t.Cleanup(tunnel.Close)
	return tunnel
}

func TestClientWorksThroughTunnelToOneNode(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 2})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	c, err := client.New(ctx, []string{startTunnel(t, cluster)})
	testkit.RequireNoError(t, err)
	defer c.Close()
	for index, group := range cluster.Groups {
		id := cluster.NewID("c", index)
		_, err := c.Start(ctx, client.StartRequest{ID: id, Program: servertest.Program})
		testkit.RequireNoError(t, err)
		group.Commit(id)
		transaction, err := c.Wait(ctx, id)
		testkit.RequireNoError(t, err)
		if transaction.Status != client.StatusCommitted {
			t.Errorf("transaction %q has the status %v", id, transaction.Status)
		}
	}
}

func TestCallsToParticularNodesPassTheTunnel(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 2})
	c, err := client.New(t.Context(), []string{startTunnel(t, cluster)})
	testkit.RequireNoError(t, err)
	defer c.Close()
	for _, id := range cluster.Topology.ListNodeIDs() {
		status, err := c.GetNodeStatus(t.Context(), c.GetTopology().Groups[id.Group].Addresses[id.Slot])
		testkit.RequireNoError(t, err)
		if int(status.Group) != id.Group || int(status.Slot) != id.Slot {
			t.Errorf("node %d/%d has answered the call to node %v", status.Group, status.Slot, id)
		}
	}
}

func TestClientAdaptsToTheBodyLimitOfAProxy(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 1})
	tunnel := startTunnelServer(t, cluster, false)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength > 8<<10 {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		tunnel.Config.Handler.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	c, err := client.New(ctx, []string{proxy.URL})
	testkit.RequireNoError(t, err)
	defer c.Close()
	_, err = c.Start(ctx, client.StartRequest{ID: "c", Program: servertest.Program, Input: strings.Repeat("x", 60_000)})
	testkit.RequireNoError(t, err)
	if byteCount := cluster.Groups[0].GetStart("c").SizeVT(); byteCount < 60_000 {
		t.Errorf("the stored start has %d bytes, expected at least 60,000", byteCount)
	}
}

func TestClientFailsOverToSecondTunnel(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 1})
	primary := startTunnelServer(t, cluster, false)
	var isSecondaryEnabled atomic.Bool
	secondary := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isSecondaryEnabled.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		primary.Config.Handler.ServeHTTP(writer, request)
	}))
	secondary.Config.Protocols = primary.Config.Protocols
	secondary.Start()
	defer secondary.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	c, err := client.New(ctx, []string{primary.Listener.Addr().String(), secondary.Listener.Addr().String()})
	testkit.RequireNoError(t, err)
	defer c.Close()
	isSecondaryEnabled.Store(true)
	primary.CloseClientConnections()
	primary.Close()
	_, err = c.Start(ctx, client.StartRequest{ID: cluster.NewID("c", 0), Program: servertest.Program})
	testkit.RequireNoError(t, err)
}

func TestClientDetectsTunnelWithAddressOfFollower(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 1})
	c, err := client.New(t.Context(), []string{startTunnelServer(t, cluster, true).Listener.Addr().String()})
	testkit.RequireNoError(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = c.Start(ctx, client.StartRequest{ID: cluster.NewID("c", 0), Program: servertest.Program})
	testkit.RequireNoError(t, err)
}

func TestClientLeavesATunnelThatOnlyReturnsTheTopology(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 1})
	proxy := startTunnelServer(t, cluster, false)
	var addresses []string
	var isolatedIndex atomic.Int64
	for index := range int64(2) {
		tunnel := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if isolatedIndex.Load() == index && request.URL.Path == reprisev1connect.RepriseServiceSubmitProcedure {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			proxy.Config.Handler.ServeHTTP(writer, request)
		}))
		defer tunnel.Close()
		addresses = append(addresses, tunnel.Listener.Addr().String())
	}
	// A client that changes its tunnel only at the periodic refresh needs at least 35 s.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	c, err := client.New(ctx, addresses)
	testkit.RequireNoError(t, err)
	defer c.Close()
	for round := range int64(8) {
		isolatedIndex.Store(round % 2)
		_, err = c.Start(ctx, client.StartRequest{ID: fmt.Sprint("c", round), Program: servertest.Program})
		testkit.RequireNoError(t, err)
	}
}
