package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// Like a node, the tunnel returns an error after it has waited groupTimeout for the home group.
func TestInspectionThroughTunnelDoesNotRetryAfterGroupTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const tunnelAddress = "localhost:1"
		const groupTimeout = 10 * time.Second
		const describePath = reprisev1connect.InspectionServiceDescribeTransactionProcedure
		cluster, handlersByAddress := newInMemoryCluster(t, 2)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var attemptCount atomic.Int64
		mux := http.NewServeMux()
		mux.Handle("/", handlersByAddress[cluster.Groups[0].Nodes[2].Address])
		mux.Handle(describePath, connect.NewUnaryHandlerSimple(describePath,
			func(context.Context, *reprisev1.DescribeTransactionRequest) (*reprisev1.TransactionDescription, error) {
				if attemptCount.Add(1) > 1 {
					cancel()
				} else {
					time.Sleep(groupTimeout)
				}
				return nil, server.EncodeError(reprisev1.NewError(rpc.Unavailable, "group 1 has not answered within 10s"))
			}))
		c := connectInMemory(t, map[string]http.Handler{tunnelAddress: mux}, tunnelAddress)
		_, err := c.DescribeTransaction(ctx, cluster.NewID("c", 1))
		if attemptCount.Load() != 1 || !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "group 1 has not answered") {
			t.Errorf("DescribeTransaction returned %v after %d attempts, expected the node's error after 1", err, attemptCount.Load())
		}
	})
}
