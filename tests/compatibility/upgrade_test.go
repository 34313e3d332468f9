//go:build release

package compatibility

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The builds of testdata/upgraded, each a worker and a client.
const (
	oldBuild, oldRenamedBuild = "old", "old-renamed"
	newBuild, newRenamedBuild = "new", "new-renamed"
	newSwappedBuild           = "new-swapped"
)

// The client's order, by the rules of worker protocol 1 and by those of encoding/json.
const (
	oldOrder = "7 [1 2] 2027-01-08T00:00:00Z 2 int64(3)"
	newOrder = "7 [1 2] 2027-01-08T09:00:00+09:00 2 float64(3)"
	// mixedOrder has passed through both, in either order.
	mixedOrder = "7 [1 2] 2027-01-08T00:00:00Z 2 float64(3)"
)

const unchangedTypesFlag = "--unchanged-types"

func TestValuesOfTheFirstSDKSurviveItsMigrationAndTheUpgrade(t *testing.T) {
	t.Parallel()
	c := startPreviousRelease(t)
	c.deployBuild(oldBuild)
	c.runClient(oldBuild, "store", "old-store")
	for _, id := range []string{"pinned", "migrated", "old-start"} {
		c.runClient(oldBuild, "settle", id)
	}

	// The nodes of the previous release give every client the rules of protocol 1.
	c.requireReceipt(newBuild, "old-start", oldOrder, oldOrder, oldOrder, oldOrder)
	c.runClient(newBuild, "settle", "new-start")
	c.requireReceipt(oldBuild, "new-start", oldOrder, oldOrder, oldOrder, oldOrder)

	nodeIDs := c.nodes.GetTopology().ListNodeIDs()
	c.replaceExecutable("reprise", nodeIDs, len(nodeIDs))
	c.raiseToPreviousFormat(2)
	c.requireMigration(oldRenamedBuild, 0, 2, unchangedTypesFlag)

	// The log now has the exact values, and the old worker still gets its own encoding.
	c.runClient(oldBuild, "settle", "pinned")
	c.runClient(newBuild, "settle", "exact-input")
	input := json.RawMessage(`{"rate":19.90,"extra":2.0}`)
	_, err := c.client.Start(c.ctx, client.StartRequest{ID: "json-input", Program: "settle", Input: input})
	c.requireNoError(err)
	c.deployBuild(newBuild)
	c.runClient(newBuild, "settle", "old-map-value")
	c.requireReceipt(newBuild, "old-map-value", newOrder, newOrder, oldOrder, newOrder)
	c.runClient(newBuild, "store", "new-store")
	c.requireReceipt(newBuild, "pinned", oldOrder, oldOrder, mixedOrder, oldOrder)
	const jsonOrder = "0 [0 0] 0001-01-01T00:00:00Z 19.9 float64(2)"
	c.requireReceipt(oldBuild, "json-input", jsonOrder, oldOrder, mixedOrder, jsonOrder)
	c.runClient(newBuild, "settle", "old-client")
	c.requireReceipt(oldBuild, "old-client", newOrder, oldOrder, newOrder, mixedOrder)

	c.requireMigration(newBuild, 0, 2, unchangedTypesFlag)
	// The new SDK would read another offset and another type of number from this input.
	c.requireDryRun(newBuild, true, 1, 1, "Due")
	c.requireReceipt(newBuild, "exact-input", oldOrder, oldOrder, mixedOrder, oldOrder)
	c.requireMigration(newRenamedBuild, 0, 1, unchangedTypesFlag)
	c.requireMigration(newSwappedBuild, 0, 1, unchangedTypesFlag)
	// Protocol 1 reports no types, so nothing can refute a false declaration.
	c.requireDryRun(newRenamedBuild, true, 1, 0, "")
	c.requireDryRun(newSwappedBuild, true, 1, 0, "")
	address := c.getAddressFlag()
	c.requireRefusal(`has 1 open transactions, such as ["migrated"]`, append(slices.Clone(upgradeArguments), address)...)
	c.runReprise("deploy", newBuild, "--migrate", unchangedTypesFlag, address)
	c.requireMigration(oldRenamedBuild, 0, 1, unchangedTypesFlag)
	c.requireDryRun(oldBuild, true, 1, 0, "")
	c.upgradeFormat()
	c.requireRefusal("one of the first three SDKs", "deploy", oldBuild, address)
	c.requireRefusal("kept only for audits", "deployment", "rollback", fmt.Sprintf("%x", sha256.Sum256(c.readFile(oldBuild))), address)
	c.requireMigration(newRenamedBuild, 0, 1, `"Surcharge"`)
	c.requireMigration(newSwappedBuild, 0, 1, `"Base"`)
	c.requireReceipt(newBuild, "migrated", oldOrder, newOrder, newOrder, mixedOrder)

	for id, build := range map[string]string{"pinned": oldBuild, "json-input": oldBuild, "migrated": newBuild} {
		c.runReprise("export", id, "--output", id+".json", address)
		map[string]func(...string){oldBuild: c.runBridge, newBuild: c.runReprise}[build]("verify", id+".json", "--executable", build, "--unsigned", "quotes")
	}
	c.verifyNodesKeptTheirData()
}

func startPreviousRelease(t *testing.T) *runningCluster {
	w := (&workspace{directory: t.TempDir()}).bindTest(t)
	const packagePath, renamed = "tests/compatibility/testdata/upgraded", "-ldflags=-s -X main.variant=renamed"
	w.buildReprise(0)
	var builds errgroup.Group
	builds.Go(func() error { return previousrelease.Version2.Build(t.Context(), w.getPath("previous"), "cmd/reprise") })
	builds.Go(func() error {
		return previousrelease.Version2.Build(t.Context(), w.getPath(oldBuild), packagePath, "-ldflags=-s")
	})
	builds.Go(func() error {
		return previousrelease.Version2.Build(t.Context(), w.getPath(oldRenamedBuild), packagePath, renamed)
	})
	builds.Go(func() error { return buildPresent(t.Context(), w.getPath(newBuild), packagePath, "-ldflags=-s") })
	builds.Go(func() error { return buildPresent(t.Context(), w.getPath(newRenamedBuild), packagePath, renamed) })
	builds.Go(func() error {
		return buildPresent(t.Context(), w.getPath(newSwappedBuild), packagePath, "-ldflags=-s", "-tags=swapped")
	})
	w.requireNoError(errors.Join(builds.Wait(), os.Symlink("previous", w.getPath(nodeLinkName))))

	endpoint := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		// No program reads the currency, which must not prevent a migration.
		_, _ = io.WriteString(writer, `{"base":98000,"surcharge":14700,"currency":"EUR"}`)
	}))
	t.Cleanup(endpoint.Close)
	return w.bindTest(t).startNodes(localcluster.Config{
		Binary: w.getPath(nodeLinkName), Directory: w.getPath(clusterName), GroupCount: groupCount,
		Endpoints: map[string]topology.Endpoint{"quotes": {URL: endpoint.URL, Idempotent: true}},
	})
}

// runClient returns the client's output. After the action "settle", it waits until the reply is recorded.
func (c *runningCluster) runClient(build, action, id string) string {
	c.Helper()
	addresses := strings.Join(c.nodes.GetClientAddresses(), ",")
	output, err := exec.CommandContext(c.ctx, c.getPath(build), "client", addresses, action, id).CombinedOutput()
	if err != nil {
		c.Fatalf("the %s client's action %s on %q: %v\n%s", build, action, id, err, output)
	}
	if action == "settle" {
		c.pollUntilNoError(func() error {
			description, err := c.client.DescribeTransaction(c.ctx, id)
			if err == nil && !strings.Contains(description.String(), "deliveries") {
				return fmt.Errorf("%q does not wait for its delivery: %v", id, description)
			}
			return err
		})
	}
	return string(output)
}

// requireReceipt ends a transaction with the client of build. The first three orders are what the program has read,
// and result is what the client has read.
func (c *runningCluster) requireReceipt(build, id, input, message, mapValue, result string) {
	c.Helper()
	actual := c.runClient(build, "deliver", id)
	if expected := strings.Join([]string{"112700", input, message, mapValue, result}, "; "); actual != expected {
		c.Fatalf("the %s client has read the receipt of %q as\n%s, expected\n%s", build, id, actual, expected)
	}
}

func (c *runningCluster) requireMigration(build string, migratedCount, failedCount uint64, expectedReason string) {
	c.Helper()
	c.requireDryRun(build, false, migratedCount, failedCount, expectedReason)
}

// requireDryRun checks the dry run of a migration to build.
func (c *runningCluster) requireDryRun(build string, hasUnchangedTypes bool, migratedCount, failedCount uint64, expectedReason string) {
	c.Helper()
	target, err := c.client.Stage(c.ctx, c.readFile(build))
	c.requireNoError(err)
	report, err := c.client.Migrate(c.ctx, target.ID, client.MigrateOptions{DryRun: true, UnchangedTypes: hasUnchangedTypes})
	c.requireNoError(err)
	if report.MigratedCount != migratedCount || report.FailedCount != failedCount {
		c.Fatalf("the migration to %s reports %+v, expected %d migrated and %d failed",
			build, report, migratedCount, failedCount)
	}
	for _, failure := range report.Failures {
		if !strings.Contains(failure.Reason, expectedReason) {
			c.Fatalf("the migration to %s reports %v, expected the reason %q", build, failure, expectedReason)
		}
	}
}
