package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/testing/nginxtest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The starts exceed the body limit of nginx, and the waits its connections.
func TestThousandsOfStartsAndWaitsPassNginxWithoutTLS(t *testing.T) {
	t.Parallel()
	const transactionCount = 3000
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 2})
	proxy := nginxtest.StartProxy(t, []string{cluster.Groups[0].Nodes[1].Address, cluster.Groups[1].Nodes[2].Address}, false)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c, err := client.New(ctx, []string{proxy.URL}, client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != proxy.Address {
			return nil, &net.OpError{Op: "dial", Err: errors.New("only the proxy is reachable")}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	testkit.RequireNoError(t, err)
	defer c.Close()

	var starts, waits errgroup.Group
	ids, committedIDs := make([]string, transactionCount), make(chan string, transactionCount)
	for index := range ids {
		ids[index] = fmt.Sprint("c-", index)
		starts.Go(func() error {
			_, err := c.Start(ctx, client.StartRequest{ID: ids[index], Program: servertest.Program, Input: strings.Repeat("x", 4000)})
			return err
		})
	}
	testkit.RequireNoError(t, starts.Wait())
	for _, id := range ids {
		waits.Go(func() error {
			transaction, err := c.Wait(ctx, id)
			if err == nil && transaction.Status == client.StatusCommitted {
				committedIDs <- id
			}
			return err
		})
	}
	for index, id := range ids {
		cluster.Groups[c.GetHomeGroup(id)].Commit(id)
		if index < 5 && testkit.Receive(t, committedIDs) != id { // The open waits must not delay this one.
			t.Fatalf("another wait than that for %s has returned", id)
		}
	}
	testkit.RequireNoError(t, waits.Wait())
	if len(committedIDs) != transactionCount-5 {
		t.Errorf("%d further waits have returned a commit, expected %d", len(committedIDs), transactionCount-5)
	}
}
