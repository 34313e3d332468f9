package endtoend

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// fixedReplies has the replies for some jobs of startRefundDrill. None is a plain JSON value in a list of processed requests.
var fixedReplies = map[string]struct {
	status int
	body   string
}{
	"text": {402, "insufficient funds"}, "indented": {402, "{\n \"error\": \"a<b\"\n}"}, "latin1": {402, "{\"name\":\"M\xfcller\"}"},
	"null": {402, "null"}, "page": {200, strings.Repeat("<p class=\"a\">x</p>\n", 3000)}, "duplicate": {200, `{"x":1,"x":2}`},
}

// startRefundDrill deploys testdata/refunds. One bank serves both of its endpoints, throttles the job "throttled", and fails for "failing".
func startRefundDrill(t *testing.T, declaration topology.Archive) *archiveDrill {
	d := &archiveDrill{}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || string(body) == formatPayout("throttled") {
			response.Header().Set("Retry-After", "60") // No attempt is then in flight at the timeout.
			response.WriteHeader(http.StatusTooManyRequests)
			return
		}
		if string(body) == formatPayout("failing") {
			response.WriteHeader(http.StatusInternalServerError)
			return
		}
		for job, reply := range fixedReplies {
			if string(body) == formatPayout(job) {
				response.WriteHeader(reply.status)
				_, _ = io.WriteString(response, reply.body)
				return
			}
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		d.bank.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	endpoint := topology.Endpoint{URL: server.URL, Idempotent: true}
	d.config = localcluster.Config{
		GroupCount: 1, Binary: getNodeExecutable(), Directory: t.TempDir(), Archive: declaration,
		Endpoints: map[string]topology.Endpoint{"bank": endpoint, "wire": endpoint},
	}
	executable := filepath.Join(t.TempDir(), "refunds")
	requireCommand(t, true, "", "build", "./testdata/refunds", "--output", executable)
	d.harness, _ = startConfiguredCluster(t, d.config)
	d.requireCommand(true, "", "deploy", executable)
	return d
}

func (d *archiveDrill) startSettlement(id string, deadline time.Duration) {
	d.Helper()
	_, err := d.client.Start(d.ctx, client.StartRequest{ID: id, Program: "settle", Input: id, Deadline: deadline})
	d.requireNoError(err)
}

func (d *archiveDrill) selectMethod(id, method string) {
	d.Helper()
	_, err := d.client.Send(d.ctx, client.Message{ID: method, Name: "methods", Key: []string{id}, Payload: method})
	d.requireNoError(err)
}

func (d *archiveDrill) requirePaidJobs(expected ...string) {
	d.Helper()
	payments, _ := d.bank.listPayments()
	if !slices.EqualFunc(payments, expected, func(payment client.ProcessedRequest, job string) bool {
		return string(payment.Body) == formatPayout(job)
	}) {
		d.Fatalf("the bank has the payments %+v, expected %q", payments, expected)
	}
}

func (d *archiveDrill) requireCredit(job string, expected int64) {
	d.Helper()
	snapshot, err := d.client.Read(d.ctx, client.ReadKey{Counter: "ledger", Key: job})
	d.requireNoError(err)
	if actual := snapshot.Values[0].Amount; actual != expected {
		d.Errorf("the ledger has %d for %s, expected %d", actual, job, expected)
	}
}

func TestReleaseSendsNothingWhileAnotherEndpointHasOrphans(t *testing.T) {
	t.Parallel()
	d, backupDirectory := startRefundDrill(t, topology.Archive{}), t.TempDir()
	d.startSettlement("refunded", 0)
	d.requireCommand(true, "Created backup", "backup", "create", backupDirectory)
	d.selectMethod("refunded", "bank")
	d.requireOutcome("refunded", "")

	d.restoreBackup(backupDirectory)
	d.selectMethod("refunded", "wire")
	d.startSettlement("new", 0)
	d.selectMethod("new", "wire")
	d.waitForHeldRequests(2)
	d.confirmAll("later")
	d.requireCommand(true, "wire stays held until the release of bank", "restore", "release", "wire", "--processed", os.DevNull)
	d.requireCommand(true, "wire, until the other endpoints are released", "restore", "status")
	processed, _ := d.bank.listPayments()
	d.requireCommand(false, "1 processed requests are orphans", "restore", "release", "bank", "--processed", writeJSONLines(d.harness, processed...))
	d.waitForHeldRequests(2)

	// A corrected list with an orphan withdraws the earlier release.
	d.requireCommand(false, "1 processed requests are orphans", "restore", "release", "wire", "--processed", writeJSONLines(d.harness, processed...))
	processed[0].Dismiss, processed[0].Transaction = true, "refunded"
	d.requireCommand(true, "bank stays held until the release of wire", "restore", "release", "bank", "--processed", writeJSONLines(d.harness, processed...))
	d.requireCommand(true, "sent 1 requests", "restore", "release", "wire", "--processed", os.DevNull)
	d.startSettlement("later", 0)
	d.requireOutcome("new", "")
	d.selectMethod("later", "bank")
	d.requireOutcome("later", "")
	d.waitForHeldRequests(1)
	d.requirePaidJobs("refunded", "new", "later")
}

func TestExactRestoreCommitsNothingThatTheSourceHasAborted(t *testing.T) {
	t.Parallel()
	d := startRefundDrill(t, startSlowArchive(t))
	ids := []string{"request", "ledger", "child", "staged", "mistake"}
	for _, id := range ids[1:] {
		d.startSettlement(id, 0)
	}
	d.waitForArchive()
	cutTime := time.Now().UTC().Format(time.RFC3339Nano)
	d.startSettlement("request", 0)
	d.selectMethod("staged", "stage")
	for _, id := range ids {
		d.requireCommand(true, "", "tx", "cancel", id)
		d.requireOutcome(id, "cancelled")
	}
	d.requireCredit("staged", 1)
	d.waitForArchive()
	d.planRestore("The restore is exact", "--time", cutTime)
	requireCommand(t, false, "--skip-aborts", "restore", "seal", d.getPlanPath(), "--stop-source", "--temp-dir", filepath.Join(t.TempDir(), "missing"))
	requireCommand(t, true, "has aborted 5 transactions", "restore", "seal", d.getPlanPath(), "--stop-source")

	// No client repeats a cancellation, and messages arrive that were too late in the source.
	d.startRestoredCluster()
	d.requireCommand(true, "", "restore", "resume")
	d.requireCommand(true, "", "restore", "confirm", "--undo-abort", "mistake")
	d.startSettlement("request", 0)
	d.selectMethod("staged", "stage")
	for index, method := range []string{"bank", "ledger", "child", "ledger", "wire"} {
		d.selectMethod(ids[index], method)
	}
	d.requireOutcome("mistake", "")
	d.waitForHeldRequests(1)
	d.waitForHeldTransactions(3)
	d.requireCommand(true, "an abort in the source cluster", "tx", "describe", "ledger")
	for job, expected := range map[string]int64{"request": 0, "ledger": 0, "child": 0, "staged": 1} {
		d.requireCredit(job, expected)
	}
	d.requirePaidJobs("mistake")

	d.requireCommand(true, "", "tx", "cancel", "staged")
	d.requireOutcome("staged", "cancelled")
	d.requireCommand(true, "", "tx", "terminate", "ledger")
	d.requireOutcome("ledger", "terminated")
	d.requireCommand(true, "", "restore", "confirm", "--undo-abort", "child")
	d.requireOutcome("child", "")
	d.requireCredit("child", 1)
}

func TestOrphansGiveTheReplyToTheRetryThatWasProcessed(t *testing.T) {
	t.Parallel()
	d := startRefundDrill(t, startSlowArchive(t))
	d.startSettlement("job", 0)
	d.waitForArchive()
	cutTime := time.Now().UTC().Format(time.RFC3339Nano)
	d.selectMethod("job", "retry")
	d.requireOutcome("job", "")
	d.requirePaidJobs("job")
	d.waitForArchive()
	d.planRestore("The restore is lossy", "--time", cutTime)
	requireCommand(t, true, "reprise restore orphans", "restore", "seal", d.getPlanPath(), "--stop-source")
	output, err := exec.Command(getNodeExecutable(), "restore", "orphans", d.getPlanPath(), "bank").Output()
	var orphan client.ProcessedRequest
	d.requireNoError(err)
	if json.Unmarshal(output, &orphan) != nil || string(orphan.Body) != formatPayout("job") || string(orphan.Reply) != "1" {
		t.Errorf("the orphans are %s, expected only the retry with its reply", output)
	}
}

func TestOrphansGiveEachProgramTheRecordedReply(t *testing.T) {
	t.Parallel()
	d := startRefundDrill(t, startSlowArchive(t))
	d.waitForArchive()
	cutTime := time.Now().UTC().Format(time.RFC3339Nano)
	startAll := func() {
		for job := range fixedReplies {
			d.startTransaction(job, "refusal", job)
		}
	}
	getResults := func() map[string]string {
		results := map[string]string{}
		for job := range fixedReplies {
			var body []byte
			d.requireNoError(d.requireOutcome(job, "").Result.Decode(&body))
			results[job] = string(body)
		}
		return results
	}
	startAll()
	expected := getResults()
	d.waitForArchive()
	d.planRestore("The restore is lossy", "--time", cutTime)
	listPath, failedListPath := filepath.Join(t.TempDir(), "bank.jsonl"), filepath.Join(t.TempDir(), "failed.jsonl")
	failedOutput, _ := exec.Command(getNodeExecutable(), "restore", "orphans", d.getPlanPath(), "bank").Output() // The plan is not sealed.
	d.requireNoError(os.WriteFile(failedListPath, failedOutput, 0o600))
	requireCommand(t, false, "not sealed", "restore", "orphans", d.getPlanPath(), "bank", "--output", listPath)
	if _, err := os.Stat(listPath); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the file of a failed command has the error %v, expected %v", err, os.ErrNotExist)
	}
	requireCommand(t, true, "reprise restore orphans", "restore", "seal", d.getPlanPath(), "--stop-source")
	requireCommand(t, true, "Found", "restore", "orphans", d.getPlanPath(), "bank", "--output", listPath)

	d.startRestoredCluster()
	startAll()
	d.waitForHeldRequests(len(fixedReplies))
	d.confirmAll()
	d.requireCommand(false, "line 1", "restore", "release", "bank", "--alone", "--processed", failedListPath)
	d.requireCommand(true, fmt.Sprint("booked ", len(fixedReplies), " replies"), "restore", "release", "bank", "--alone", "--processed", listPath)
	if actual := getResults(); !maps.Equal(actual, expected) || expected["text"] != fixedReplies["text"].body {
		t.Errorf("the programs have got %q, expected %q as in the source", actual, expected)
	}
}

// findIDInGroup returns a transaction ID whose home is group.
func (d *archiveDrill) findIDInGroup(prefix string, group int) string {
	d.Helper()
	shardMap, err := keyspace.DecodeShardMap(d.client.GetTopology().ShardMap)
	d.requireNoError(err)
	for index := 0; ; index++ {
		if id := fmt.Sprint(prefix, index); shardMap.GetHome(id) == group {
			return id
		}
	}
}

func TestRestoreKnowsTheAbortsOfAGroupThatWasAddedAfterTheCut(t *testing.T) {
	t.Parallel()
	d := startRefundDrill(t, startSlowArchive(t))
	d.waitForArchive()
	cutTime := time.Now().UTC().Format(time.RFC3339Nano)
	_, err := d.cluster.Resize(d.ctx, 2)
	d.requireNoError(err)
	d.connectClient(d.cluster.GetClientAddresses())
	id := d.findIDInGroup("staged", 1)
	d.startSettlement(id, 0)
	d.selectMethod(id, "stage")
	d.requireCommand(true, "", "tx", "cancel", id)
	d.requireOutcome(id, "cancelled")
	d.waitForArchive()
	d.planRestore("", "--time", cutTime)
	requireCommand(t, true, "has aborted 1 transactions", "restore", "seal", d.getPlanPath(), "--stop-source")

	d.cluster.Stop()
	for slot := range platform.GroupSize {
		d.restoreNode(true, "Restored", 0, slot, filepath.Join(d.config.Directory, fmt.Sprint("node-0-", slot), "data"))
	}
	d.harness, _ = startConfiguredCluster(t, d.config)
	d.confirmAll(id)
	d.startSettlement(id, 0)
	d.selectMethod(id, "stage")
	d.selectMethod(id, "ledger")
	d.waitForHeldTransactions(1)
	d.requireCredit(id, 1)
}

func TestRestoreKnowsTheAbortsOfAGroupThatWasAddedAndRemovedAfterTheCut(t *testing.T) {
	t.Parallel()
	d := startRefundDrill(t, startSlowArchive(t))
	d.waitForArchive()
	cutTime := time.Now().UTC().Format(time.RFC3339Nano)
	_, err := d.cluster.Resize(d.ctx, 2)
	d.requireNoError(err)
	d.connectClient(d.cluster.GetClientAddresses())
	id := d.findIDInGroup("original", 1)
	d.startSettlement(id, 0)
	d.requireCommand(true, "", "tx", "cancel", id)
	d.requireOutcome(id, "cancelled")
	d.requireCommand(true, "", "cluster", "resize", "--groups", "1")
	d.waitForArchive()
	d.planRestore("", "--time", cutTime)
	requireCommand(t, true, "has aborted 1 transactions", "restore", "seal", d.getPlanPath(), "--stop-source")
}

func TestRepeatedRestoreKnowsTheAbortsOfTheClusterInBetween(t *testing.T) {
	t.Parallel()
	d := startRefundDrill(t, startSlowArchive(t))
	d.startSettlement("original", 0)
	d.waitForArchive()
	firstTopologyPath := d.cluster.GetTopologyPath()
	d.planRestore("The restore is exact")
	requireCommand(t, true, "", "restore", "seal", d.getPlanPath(), "--stop-source")
	d.startRestoredCluster()
	d.waitForArchive()
	d.requireCommand(true, "", "tx", "cancel", "original")
	d.requireOutcome("original", "cancelled")
	d.requireNoError(d.client.WaitForArchive(d.ctx))

	d.planRestore("", "--source-topology", firstTopologyPath)
	requireCommand(t, true, "has aborted 1 transactions", "restore", "seal", d.getPlanPath(), "--stop-source")
	d.startRestoredCluster()
	d.selectMethod("original", "ledger")
	d.waitForHeldTransactions(1)
	d.requireCredit("original", 0)
}

func TestUndoneAbortKeepsTheHoldOfADismissedPayment(t *testing.T) {
	t.Parallel()
	d := startRefundDrill(t, startSlowArchive(t))
	d.startSettlement("mistake", 0)
	d.waitForArchive()
	cutTime := time.Now().UTC().Format(time.RFC3339Nano)
	d.selectMethod("mistake", "advance")
	d.waitUntil("the bank has paid", func() bool { payments, _ := d.bank.listPayments(); return len(payments) == 1 })
	d.requireCommand(true, "", "tx", "terminate", "mistake")
	d.requireOutcome("mistake", "terminated")
	d.waitForArchive()
	d.planRestore("The restore is lossy", "--time", cutTime)
	requireCommand(t, true, "has aborted 1 transactions", "restore", "seal", d.getPlanPath(), "--stop-source")
	d.startRestoredCluster()

	// Neither of two concurrent releases may leave the rest to the other.
	processed, _ := d.bank.listPayments()
	processed[0].Dismiss, processed[0].Transaction = true, "mistake"
	var releases errgroup.Group
	for endpoint, list := range map[string][]client.ProcessedRequest{"bank": processed, "wire": nil} {
		releases.Go(func() error {
			_, err := d.client.ReleaseEndpoint(d.ctx, endpoint, list)
			return err
		})
	}
	d.requireNoError(releases.Wait())
	statuses, err := d.client.GetRestoreStatus(d.ctx)
	d.requireNoError(err)
	if held := statuses[0].HeldEndpoints; len(held) > 0 {
		t.Fatalf("the endpoints %v are held after both releases, expected none", held)
	}
	d.requireCommand(true, "", "restore", "confirm", "--undo-abort", "mistake")
	d.selectMethod("mistake", "advance")
	d.waitForHeldRequests(1)
}
