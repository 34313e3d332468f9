package endtoend

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/platform"
)

// connectThroughTunnel returns a client of a proxy for one node. No address of its topology accepts connections.
func (h *harness) connectThroughTunnel() *client.Client {
	return h.connectThroughWrappedTunnel(func(proxy http.Handler) http.Handler { return proxy })
}

func (h *harness) connectThroughWrappedTunnel(wrapProxy func(http.Handler) http.Handler) *client.Client {
	target, err := url.Parse(h.cluster.GetBaseURL(platform.NodeID{Slot: 2}))
	h.requireNoError(err)
	topology, err := reprisev1connect.NewRepriseServiceClient(http.DefaultClient, target.String()).GetTopology(h.ctx, &reprisev1.GetTopologyRequest{})
	h.requireNoError(err)
	for _, group := range topology.Groups {
		for slot := range group.Addresses {
			group.Addresses[slot] = servertest.ReserveClosedAddress(h.T)
		}
	}
	const topologyPath = reprisev1connect.RepriseServiceGetTopologyProcedure
	mux := http.NewServeMux()
	mux.Handle("/", wrapProxy(httputil.NewSingleHostReverseProxy(target)))
	mux.Handle(topologyPath, connect.NewUnaryHandlerSimple(topologyPath,
		func(context.Context, *reprisev1.GetTopologyRequest) (*reprisev1.Topology, error) {
			return topology, nil
		}))
	tunnel := httptest.NewUnstartedServer(mux)
	tunnel.Config.Protocols = new(http.Protocols)
	tunnel.Config.Protocols.SetHTTP1(true)
	tunnel.Config.Protocols.SetUnencryptedHTTP2(true)
	tunnel.Start()
	h.Cleanup(tunnel.Close)
	tunnelClient, err := client.New(h.ctx, []string{tunnel.Listener.Addr().String()})
	h.requireNoError(err)
	h.Cleanup(func() { tunnelClient.Close() })
	return tunnelClient
}

func TestInspectionWorksThroughTunnelToOneNode(t *testing.T) {
	t.Parallel()
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 2})
	ids := []string{h.findName("open", 0), h.findName("open", 1)}
	for _, id := range ids {
		_, err := h.client.Start(h.ctx, client.StartRequest{ID: id, Program: "hold", Input: "x"})
		h.requireNoError(err)
	}
	tunnelClient := h.connectThroughTunnel()
	ctx, cancel := context.WithTimeout(h.ctx, time.Minute)
	defer cancel()
	for _, id := range ids {
		_, err := tunnelClient.DescribeTransaction(ctx, id)
		h.requireNoError(err)
	}
	if _, err := tunnelClient.DescribeTransaction(ctx, "absent"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("DescribeTransaction of an unknown ID returned %v, expected ErrNotFound", err)
	}
	page, err := tunnelClient.ListTransactions(ctx, &reprisev1.ListTransactionsRequest{})
	h.requireNoError(err)
	if len(page.Transactions) != len(ids) {
		t.Errorf("the page has %v, expected %q", page.Transactions, ids)
	}
	_, err = tunnelClient.ListReservations(ctx, &reprisev1.ListReservationsRequest{Counter: "accounts"})
	h.requireNoError(err)
}
