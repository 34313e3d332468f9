// Package endtoend tests the commands and the API against clusters of real node processes.
package endtoend

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/admin/clientflags"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testbuild"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// binaryDirectory holds reprise, freight and the test program.
var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	binaryDirectory, err = os.MkdirTemp("", "reprise-binaries-")
	if err != nil {
		panic(err)
	}
	status := 1
	if err := testbuild.BuildAll(context.Background(), binaryDirectory, "../../cmd/reprise", "../../cmd/freight", "./testdata/program"); err != nil {
		fmt.Println(err)
	} else {
		status = m.Run()
	}
	_ = os.RemoveAll(binaryDirectory)
	os.Exit(status)
}

type harness struct {
	*testing.T
	ctx     context.Context
	cluster *localcluster.Cluster
	client  *client.Client
}

// payment mirrors the input of the test program.
type payment struct {
	From, To          string
	Amount            int64
	FaultyNode, Fault string
}

func newHarness(t *testing.T) *harness {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return &harness{T: t, ctx: ctx}
}

func (h *harness) connectClient(addresses []string, options ...client.Option) {
	h.Helper()
	connected, err := client.New(h.ctx, addresses, options...)
	h.requireNoError(err)
	h.client = connected
	h.Cleanup(func() { _ = connected.Close() })
}

// startNodes starts a cluster that stops with the test. A failed test shows the nodes' warnings and changes of leader.
func startNodes(ctx context.Context, t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	nodes, err := localcluster.Start(ctx, config)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() {
		for _, exit := range nodes.GetUnexpectedExits() {
			t.Error(exit)
		}
		if t.Failed() {
			logNotableEvents(t, nodes)
		}
		nodes.Stop()
	})
	return nodes
}

var notableEventPattern = regexp.MustCompile(`(?m)^.*(level=WARN|level=ERROR|leadership|serving as leader).*$`)

func logNotableEvents(t testing.TB, nodes *localcluster.Cluster) {
	const maxEventsPerNode = 10
	for _, id := range nodes.GetTopology().ListNodeIDs() {
		content, _ := os.ReadFile(nodes.GetPaths(id).LogFile) // A node that never started has no log.
		events := notableEventPattern.FindAll(content, -1)
		for _, event := range events[max(0, len(events)-maxEventsPerNode):] {
			t.Logf("%s", event)
		}
	}
}

func startCluster(t *testing.T, config localcluster.Config) *harness {
	t.Helper()
	h := newHarness(t)
	config.Binary, config.Directory = filepath.Join(binaryDirectory, "reprise"), t.TempDir()
	h.cluster = startNodes(h.ctx, t, config)
	h.connectClient(h.cluster.GetClientAddresses(), clientflags.GetOptions(h.cluster.GetCredentials())...)
	executable, err := os.ReadFile(filepath.Join(binaryDirectory, "program"))
	h.requireNoError(err)
	_, err = h.client.Deploy(h.ctx, executable)
	h.requireNoError(err)
	return h
}

func (h *harness) requireNoError(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *harness) startTransaction(id, program string, input any) {
	h.Helper()
	_, err := h.client.Start(h.ctx, client.StartRequest{ID: id, Program: program, Input: input})
	h.requireNoError(err)
}

// requireOutcome waits for a transaction. An empty expectedCode stands for a commit.
func (h *harness) requireOutcome(id, expectedCode string) client.Transaction {
	h.Helper()
	transaction, err := h.client.Wait(h.ctx, id)
	h.requireNoError(err)
	if transaction.ErrorCode != expectedCode {
		h.Fatalf("%s: %s with code %q (%s), expected code %q", id, transaction.Status, transaction.ErrorCode, transaction.ErrorMessage, expectedCode)
	}
	return transaction
}

func (h *harness) depositFunds(account string, amount int64) {
	h.Helper()
	h.startTransaction("deposit-"+account, settlement.DepositProgram, settlement.Deposit{Account: account, Amount: amount})
	h.requireOutcome("deposit-"+account, "")
}

func (h *harness) requireBalances(accounts []string, expected ...int64) {
	h.Helper()
	var keys []client.ReadKey
	for _, account := range accounts {
		keys = append(keys, client.ReadKey{Counter: settlement.AccountsCounter, Key: account})
	}
	snapshot, err := h.client.Read(h.ctx, keys...)
	h.requireNoError(err)
	var balances []int64
	for _, value := range snapshot.Values {
		balances = append(balances, value.Amount)
	}
	if !slices.Equal(balances, expected) {
		h.Fatalf("balances of %q are %v, expected %v", accounts, balances, expected)
	}
}

func (h *harness) waitUntil(description string, condition func() bool) {
	h.Helper()
	for !condition() {
		if h.ctx.Err() != nil {
			h.Fatalf("timeout while waiting until %s", description)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (h *harness) startTransactionWithDeadline(id, program string, input any) {
	h.Helper()
	_, err := h.client.Start(h.ctx, client.StartRequest{ID: id, Program: program, Input: input, Deadline: 7 * 24 * time.Hour})
	h.requireNoError(err)
}
