package client

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

func TestRefreshKeepsGatewayWhoseAliasAnswers(t *testing.T) {
	topology := &reprisev1.Topology{ClusterId: "test"}
	tunnel := httptest.NewUnstartedServer(connect.NewUnaryHandlerSimple(reprisev1connect.RepriseServiceGetTopologyProcedure,
		func(context.Context, *reprisev1.GetTopologyRequest) (*reprisev1.Topology, error) {
			return topology, nil
		}))
	address := tunnel.Listener.Addr().String()
	topology.Groups = []*reprisev1.GroupAddresses{{Addresses: []string{address}}}
	tunnel.Start()
	defer tunnel.Close()
	seedAddress := strings.Replace(address, "127.0.0.1", "localhost", 1)
	c := &Client{transport: rpc.NewTransport(rpc.Credentials{}), topology: topology, lifetime: t.Context(), gatewayAddress: seedAddress}
	defer c.transport.CloseIdleConnections()
	c.router = routing.New(routing.Config{Topology: topology, Transport: c.transport})
	for range 100 { // One refresh in eight selects the topology's address.
		c.refreshTopology([]string{seedAddress}, false, false)
	}
	if c.gatewayAddress != seedAddress {
		t.Errorf("gatewayAddress is %q, expected %q", c.gatewayAddress, seedAddress)
	}
}
