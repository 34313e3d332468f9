package client_test

import (
	"context"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestClientDetectsTunnelThatIsAddressedAsLocalhost(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 1})
	address := strings.Replace(startTunnelServer(t, cluster, true).Listener.Addr().String(), "127.0.0.1", "localhost", 1)
	c, err := client.New(t.Context(), []string{address})
	testkit.RequireNoError(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testkit.Timeout)
	defer cancel()
	_, err = c.Start(ctx, client.StartRequest{ID: cluster.NewID("c", 0), Program: servertest.Program})
	testkit.RequireNoError(t, err)
}
