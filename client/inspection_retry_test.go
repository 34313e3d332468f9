package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The tunnel returns at once the error that a node returns after it has waited 10 s for the home group.
func TestKnownIssueInspectionThroughTunnelRetriesWithoutLimit(t *testing.T) {
	const maxAttemptCount = 4
	const describePath = reprisev1connect.InspectionServiceDescribeTransactionProcedure
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 2})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var attemptCount atomic.Int64
	mux := http.NewServeMux()
	mux.Handle("/", startTunnelServer(t, cluster, false).Config.Handler)
	mux.Handle(describePath, connect.NewUnaryHandlerSimple(describePath,
		func(context.Context, *reprisev1.DescribeTransactionRequest) (*reprisev1.TransactionDescription, error) {
			if attemptCount.Add(1) == maxAttemptCount {
				cancel()
			}
			return nil, server.EncodeError(reprisev1.NewError(rpc.Unavailable, "group 1 has not answered within 10s"))
		}))
	tunnel := httptest.NewServer(mux)
	defer tunnel.Close()
	c, err := client.New(t.Context(), []string{tunnel.Listener.Addr().String()})
	testkit.RequireNoError(t, err)
	defer c.Close()
	_, err = c.DescribeTransaction(ctx, cluster.NewID("c", 1))
	var violation error
	if ctx.Err() != nil {
		violation = fmt.Errorf("DescribeTransaction ended only with its context, after %d attempts: %w", attemptCount.Load(), err)
	}
	testkit.ExpectFailure(t, violation)
}
