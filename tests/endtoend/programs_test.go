package endtoend

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/clientflags"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// programCluster is a cluster with the programs of one source directory or executable. It also serves benchmarks.
type programCluster struct {
	testing.TB
	ctx    context.Context
	nodes  *localcluster.Cluster
	client *client.Client
}

func startProgramCluster(t testing.TB, programPath string, config localcluster.Config) *programCluster {
	t.Helper()
	executable := loadProgram(t, programPath)
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	t.Cleanup(cancel)
	config.Binary, config.Directory = filepath.Join(binaryDirectory, "reprise"), t.TempDir()
	c := &programCluster{TB: t, ctx: ctx, nodes: startNodes(ctx, t, config)}
	var err error
	c.client, err = client.New(ctx, c.nodes.GetClientAddresses(), clientflags.GetOptions(c.nodes.GetCredentials())...)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = c.client.Close() })
	_, err = c.client.Deploy(ctx, executable)
	testkit.RequireNoError(t, err)
	return c
}

// writeAll submits requests through an asynchronous method of the client, and waits until all are durable.
func writeAll[Request any](c *programCluster, write func(context.Context, Request, client.Callback) error, requests ...Request) {
	c.Helper()
	var unfinished sync.WaitGroup
	errs := make([]error, len(requests))
	for index, request := range requests {
		unfinished.Add(1)
		testkit.RequireNoError(c, write(c.ctx, request, func(_ client.WriteResult, err error) {
			errs[index] = err
			unfinished.Done()
		}))
	}
	unfinished.Wait()
	testkit.RequireNoError(c, cmp.Or(errs...))
}

func (c *programCluster) startAll(requests ...client.StartRequest) {
	c.Helper()
	writeAll(c, c.client.StartAsync, requests...)
}

func (c *programCluster) sendAll(messages ...client.Message) {
	c.Helper()
	writeAll(c, c.client.SendAsync, messages...)
}

// waitForAll returns the outcomes of requests, in their order.
func (c *programCluster) waitForAll(requests ...client.StartRequest) []client.Transaction {
	c.Helper()
	ids := make([]string, len(requests))
	for index, request := range requests {
		ids[index] = request.ID
	}
	var outcomes []client.Transaction
	for len(outcomes) < len(ids) {
		// Waiting for the last of a batch first saves most look-ups of open transactions.
		batch := ids[len(outcomes):min(len(ids), len(outcomes)+1000)]
		_, err := c.client.Wait(c.ctx, batch[len(batch)-1])
		testkit.RequireNoError(c, err)
		transactions, err := c.client.Lookup(c.ctx, batch...)
		testkit.RequireNoError(c, err)
		for _, transaction := range transactions {
			if transaction.Status == client.StatusOpen {
				transaction, err = c.client.Wait(c.ctx, transaction.ID)
				testkit.RequireNoError(c, err)
			}
			outcomes = append(outcomes, transaction)
		}
	}
	return outcomes
}

// runTransaction starts a transaction and waits for it. An empty expectedCode stands for a commit.
func (c *programCluster) runTransaction(id, program string, input any, expectedCode string) client.Transaction {
	c.Helper()
	request := client.StartRequest{ID: id, Program: program, Input: input}
	c.startAll(request)
	transaction, err := c.client.Wait(c.ctx, id)
	testkit.RequireNoError(c, err)
	c.requireCode(transaction, expectedCode)
	return transaction
}

func (c *programCluster) requireCode(transaction client.Transaction, expectedCode string) {
	if transaction.ErrorCode != expectedCode {
		c.Helper()
		c.Fatalf("%s: %s with code %q (%s), expected code %q", transaction.ID, transaction.Status, transaction.ErrorCode, transaction.ErrorMessage, expectedCode)
	}
}

// readAccounts returns the balances of accounts as one snapshot.
func (c *programCluster) readAccounts(accounts ...string) ([]int64, error) {
	var keys []client.ReadKey
	for _, account := range accounts {
		keys = append(keys, client.ReadKey{Counter: "accounts", Key: account})
	}
	snapshot, err := c.client.Read(c.ctx, keys...)
	var balances []int64
	for _, value := range snapshot.Values {
		balances = append(balances, value.Amount)
	}
	return balances, err
}

func (c *programCluster) requireAccounts(accounts []string, expected ...int64) {
	c.Helper()
	if balances, err := c.readAccounts(accounts...); err != nil || !slices.Equal(balances, expected) {
		c.Fatalf("balances of %q are %v with error %v, expected %v", accounts, balances, err, expected)
	}
}

func (c *programCluster) killLeader(group int) {
	c.Helper()
	leader, err := c.nodes.FindLeader(c.ctx, group)
	testkit.RequireNoError(c, err)
	testkit.RequireNoError(c, c.nodes.Kill(leader))
}

// runSizes benchmarks run on one cluster at each size. run gets a unique prefix for its IDs, and returns the
// time of its measured part.
func (c *programCluster) runSizes(b *testing.B, unit string, sizes []int, run func(c *programCluster, prefix string, size int) time.Duration) {
	runCount := 0
	for _, size := range sizes {
		b.Run(fmt.Sprint(unit, "s=", size), func(b *testing.B) {
			view := *c
			view.TB = b
			var total time.Duration
			for b.Loop() {
				runCount++
				total += run(&view, fmt.Sprint(b.Name(), "/", runCount, "/"), size)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(total.Seconds()*1e3/float64(b.N), "ms")
			b.ReportMetric(total.Seconds()*1e6/float64(b.N*size), "µs/"+unit)
		})
	}
}
