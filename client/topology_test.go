package client

import (
	"context"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// newGatewayClient returns a client whose topology has one node, and the number of calls that this has answered.
func newGatewayClient(lifetime context.Context, t *testing.T, getGatewayAddress func(nodeAddress string) string) (*Client, *atomic.Int32) {
	topology, callCount := &reprisev1.Topology{ClusterId: "test"}, new(atomic.Int32)
	node := httptest.NewUnstartedServer(connect.NewUnaryHandlerSimple(reprisev1connect.RepriseServiceGetTopologyProcedure,
		func(context.Context, *reprisev1.GetTopologyRequest) (*reprisev1.Topology, error) {
			callCount.Add(1)
			return topology, nil
		}))
	address := node.Listener.Addr().String()
	topology.Groups = []*reprisev1.GroupAddresses{{Addresses: []string{address}}}
	node.Start()
	t.Cleanup(node.Close)
	c := &Client{transport: rpc.NewTransport(rpc.Credentials{}), topology: topology, lifetime: lifetime}
	t.Cleanup(c.transport.CloseIdleConnections)
	c.router = routing.New(routing.Config{Topology: topology, Transport: c.transport})
	c.router.SetGateway(getGatewayAddress(address))
	return c, callCount
}

func TestClientKeepsGatewayWhoseAliasAnswers(t *testing.T) {
	t.Parallel()
	lifetime, cancel := context.WithTimeout(t.Context(), directProbeInterval+500*time.Millisecond)
	defer cancel()
	c, _ := newGatewayClient(lifetime, t, func(address string) string { return strings.Replace(address, "127.0.0.1", "localhost", 1) })
	expected := c.router.GetGateway()
	c.refreshTopology([]string{expected}, false, false)
	c.leaveGateway()
	if actual := c.router.GetGateway(); actual != expected {
		t.Errorf("the gateway is %q, expected %q", actual, expected)
	}
}

func TestClientLeavesGatewayAtTheFirstAnswerOfANode(t *testing.T) {
	t.Parallel()
	lifetime, cancel := context.WithTimeout(t.Context(), testkit.Timeout)
	defer cancel()
	const gatewayAddress = "gateway.invalid:1" // It gets no call.
	c, callCount := newGatewayClient(lifetime, t, func(string) string { return gatewayAddress })
	c.leaveGateway()
	c.router.ReplaceGateway(gatewayAddress) // A concurrent refresh must not undo that.
	if c.router.HasGateway() || callCount.Load() == 0 {
		t.Errorf("the gateway is %q after %d calls, expected none after a call", c.router.GetGateway(), callCount.Load())
	}
}
