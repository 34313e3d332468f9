// Package clients installs the built Python and TypeScript packages outside the checkout, and runs their tests and
// benchmarks against one cluster of two groups with TLS and tokens.
package clients

import (
	"bytes"
	"context"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/testing/nginxtest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// A language has shell scripts that run in its own empty directory.
type language struct{ name, installScript, testScript, benchmarkCommand, failedGroupCommand string }

var languages = []language{
	{
		name: "python",
		installScript: `"$PYTHON" -m pip install --no-index --no-deps --target . "$BUILD"/*.whl
			cp "$CHECKOUT"/clients/python/{benchmark.py,tests/*.py} .`,
		testScript: `"$PYTHON" test_client.py
			sed -n '/^import asyncio/,/^asyncio.run/p' "$CHECKOUT/docs/clients.md" | "$PYTHON" - | grep 'committed.*120000'`,
		benchmarkCommand:   `"$PYTHON" benchmark.py`,
		failedGroupCommand: `"$PYTHON" failed_group.py`,
	},
	{
		name: "typescript",
		installScript: `echo '{"type":"module"}' >package.json
			cp "$CHECKOUT"/{.npmrc,bin/clients/test/*.js} .
			npm install --prefer-offline "$BUILD"/*.tgz`,
		testScript:         "node client.test.js",
		benchmarkCommand:   "node benchmark.js",
		failedGroupCommand: "node failed_group.js",
	},
}

func runScript(ctx context.Context, t *testing.T, directory, script string, environment ...string) {
	t.Helper()
	command := exec.CommandContext(ctx, "bash", "-euc", script)
	command.Dir, command.Env, command.WaitDelay = directory, append(os.Environ(), environment...), time.Second
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	output, err := command.CombinedOutput()
	t.Logf("%s\n%s", script, output)
	testkit.RequireNoError(t, err)
}

type cluster struct {
	nodes  *localcluster.Cluster
	client *client.Client
	token  string
	// environment has the variables that do not depend on the proxy.
	environment []string
}

func startCluster(ctx context.Context, t *testing.T, buildDirectory, servicesURL string) *cluster {
	nodes, err := localcluster.Start(ctx, localcluster.Config{
		Binary: filepath.Join(buildDirectory, "reprise"), Directory: t.TempDir(), GroupCount: len(languages), Secure: true,
		Endpoints: map[string]topology.Endpoint{
			"fuel-price": {URL: servicesURL + "/quote", ReadOnly: new(true)},
			"bank":       {URL: servicesURL + "/payments", ReadOnly: new(false), Timeout: topology.Duration(5 * time.Minute)},
		},
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() {
		for _, exit := range nodes.GetUnexpectedExits() {
			t.Error(exit)
		}
		nodes.Stop()
	})
	c := &cluster{nodes: nodes}
	c.token, err = nodes.GetCredentials().LoadToken()
	testkit.RequireNoError(t, err)
	c.client, err = client.New(ctx, nodes.GetClientAddresses(), client.WithCAFile(nodes.GetCredentials().CAFile), client.WithToken(c.token))
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = c.client.Close() })
	executable, err := os.ReadFile(filepath.Join(buildDirectory, "program"))
	testkit.RequireNoError(t, err)
	_, err = c.client.Deploy(ctx, executable)
	testkit.RequireNoError(t, err)
	return c
}

// createEnvironment returns the variables of a client that uses p, and trusts both p and the nodes.
func (c *cluster) createEnvironment(t *testing.T, p *proxy) []string {
	certificates, err := os.ReadFile(c.nodes.GetCredentials().CAFile)
	testkit.RequireNoError(t, err)
	certificates = append(certificates, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: p.Certificate().Raw})...)
	caPath := filepath.Join(t.TempDir(), "ca.pem")
	testkit.RequireNoError(t, os.WriteFile(caPath, certificates, 0o600))
	return append([]string{"REPRISE_URL=" + p.URL, "REPRISE_CA=" + caPath, "REPRISE_TOKEN=" + c.token}, c.environment...)
}

// testFailover runs the benchmark, which requires one commit per contract in the stream, and exact balances. Halfway,
// the leader of group is killed, and the client loses its streams and the responses in flight.
func (c *cluster) testFailover(ctx context.Context, t *testing.T, l language, directory string, group int) {
	const contractCount, concurrency, payout = 600, 100, 120_000
	var fullBatchCount atomic.Int64
	var isKilled atomic.Bool
	p := startProxy(t, c.nodes, func(body []byte) bool {
		if bytes.Count(body, []byte(`"settle"`)) == concurrency {
			fullBatchCount.Add(1)
		}
		if !bytes.Contains(body, fmt.Appendf(nil, "contract-%d", contractCount/2)) || isKilled.Swap(true) {
			return false
		}
		leader, err := c.nodes.FindLeader(ctx, group)
		if err == nil {
			err = c.nodes.Kill(leader)
		}
		if err != nil {
			t.Error(err)
		}
		return true
	})
	script := fmt.Sprintf("%s --contracts %d --concurrency %d --prefix %s", l.benchmarkCommand, contractCount, concurrency, l.name)
	runScript(ctx, t, directory, script, c.createEnvironment(t, p)...)
	if !isKilled.Load() || fullBatchCount.Load() == 0 {
		t.Errorf("isKilled = %t, and %d batches have %d starts; expected a kill and such a batch", isKilled.Load(), fullBatchCount.Load(), concurrency)
	}
	snapshot, err := c.client.Read(ctx, client.ReadKey{Counter: "accounts", Key: l.name + "-carrier"})
	testkit.RequireNoError(t, err)
	if balance := snapshot.Values[0].Amount; balance != contractCount*payout {
		t.Errorf("the carrier's balance is %d, expected %d", balance, contractCount*payout)
	}
}

// stopLastGroup commits transactions in both groups, and kills group 1. It returns the variables of failedGroupCommand.
func (c *cluster) stopLastGroup(ctx context.Context, t *testing.T) []string {
	var idsByGroup [2][]string
	for index := range 100 {
		id := fmt.Sprint("finished-", index)
		_, err := c.client.Start(ctx, client.StartRequest{ID: id, Program: "describe"})
		testkit.RequireNoError(t, err)
		outcome, err := c.client.Wait(ctx, id)
		testkit.RequireNoError(t, err)
		idsByGroup[outcome.Group] = append(idsByGroup[outcome.Group], id)
	}
	leader, err := c.nodes.FindLeader(ctx, 1)
	testkit.RequireNoError(t, err)
	for _, id := range append(c.nodes.GetRunningFollowers(leader), leader) {
		testkit.RequireNoError(t, c.nodes.Kill(id))
	}
	leader, err = c.nodes.FindLeader(ctx, 0)
	testkit.RequireNoError(t, err)
	return append([]string{
		"REPRISE_URL=" + c.nodes.GetBaseURL(leader), "REPRISE_CA=" + c.nodes.GetCredentials().CAFile, "REPRISE_TOKEN=" + c.token,
		"HEALTHY_GROUP_IDS=" + strings.Join(idsByGroup[0], " "), "FAILED_GROUP_IDS=" + strings.Join(idsByGroup[1], " "),
	}, c.environment...)
}

func TestInstalledPackages(t *testing.T) {
	checkoutDirectory, err := filepath.Abs("../..")
	testkit.RequireNoError(t, err)
	// The cache of test results depends only on the files that this process has accessed.
	testkit.RequireNoError(t, filepath.Walk("../../clients", func(_ string, _ os.FileInfo, err error) error { return err }))
	buildDirectory := t.TempDir()
	paths := []string{"CHECKOUT=" + checkoutDirectory, "BUILD=" + buildDirectory, "PYTHON=" + checkoutDirectory + "/bin/python/bin/python"}
	runScript(t.Context(), t, checkoutDirectory, `make clients PACKAGE_DIRECTORY="$BUILD" &
		CGO_ENABLED=0 go build -trimpath -o "$BUILD" ./cmd/reprise ./tests/clients/testdata/program
		wait $!`, paths...)

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	servicesURL := startServices(t)
	c := startCluster(ctx, t, buildDirectory, servicesURL)
	ports := &loopback.Reservations{}
	defer ports.Release()
	unusedAddress, err := ports.Reserve(0)
	testkit.RequireNoError(t, err)

	// Each phase ends in both languages before the next begins, so that no leader dies during the tests of the API.
	directories := []string{t.TempDir(), t.TempDir()}
	runPhase := func(name string, runLanguage func(t *testing.T, l language, index int)) {
		t.Run(name, func(t *testing.T) {
			for index, l := range languages {
				t.Run(l.name, func(t *testing.T) {
					t.Parallel()
					runLanguage(t, l, index)
				})
			}
		})
	}
	for index, l := range languages {
		runScript(ctx, t, directories[index], l.installScript, paths...)
	}
	c.environment = append(paths, "BANK_URL="+servicesURL, "NODE_URL=https://"+c.nodes.GetClientAddresses()[0], "UNUSED_URL=https://"+unusedAddress)
	runPhase("API", func(t *testing.T, l language, index int) {
		runScript(ctx, t, directories[index], l.testScript, c.createEnvironment(t, startProxy(t, c.nodes, nil))...)
	})
	runPhase("Nginx", func(t *testing.T, l language, index int) {
		nginx := nginxtest.StartProxy(t, c.nodes.GetClientAddresses(), true)
		environment := append([]string{"REPRISE_URL=" + nginx.URL, "REPRISE_CA=" + nginx.CAFile, "REPRISE_TOKEN=" + c.token}, c.environment...)
		runScript(ctx, t, directories[index], l.benchmarkCommand+" --contracts 1000 --concurrency 1000 --prefix nginx-"+l.name, environment...)
	})
	runPhase("Failover", func(t *testing.T, l language, index int) { c.testFailover(ctx, t, l, directories[index], index) })
	environment := c.stopLastGroup(ctx, t)
	runPhase("FailedGroup", func(t *testing.T, l language, index int) {
		runScript(ctx, t, directories[index], l.failedGroupCommand, environment...)
	})
}
