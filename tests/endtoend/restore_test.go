package endtoend

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

// payoutBank is the endpoint of testdata/payouts. It is not idempotent, and replies with the number of the payment.
type payoutBank struct {
	mutex    sync.Mutex
	payments []client.ProcessedRequest
	// The first request for a job with "unanswered" in its name is paid, and one with "lost" is not. Neither gets a reply.
	stalledBodies []string
}

func (b *payoutBank) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil || request.URL.Path == "/rates" {
		fmt.Fprint(response, 1)
		return
	}
	// A client of another test may still call the port, which one of its nodes has had.
	if request.Header.Get(signing.IdempotencyKeyHeader) == "" {
		http.NotFound(response, request)
		return
	}
	b.mutex.Lock()
	isLost, reply := strings.Contains(string(body), "lost"), fmt.Append(nil, len(b.payments)+1)
	stalls := (isLost || strings.Contains(string(body), "unanswered")) && !slices.Contains(b.stalledBodies, string(body))
	if stalls {
		b.stalledBodies = append(b.stalledBodies, string(body))
	}
	if !stalls || !isLost {
		b.payments = append(b.payments, client.ProcessedRequest{
			Key: request.Header.Get(signing.IdempotencyKeyHeader), Method: request.Method, Path: strings.TrimSuffix(request.RequestURI, "/"),
			Body: body, Reply: reply,
		})
	}
	b.mutex.Unlock()
	if stalls {
		<-request.Context().Done()
	}
	_, _ = response.Write(reply)
}

func (b *payoutBank) listPayments() (payments []client.ProcessedRequest, stalledCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.payments), len(b.stalledBodies)
}

func formatPayout(job string) string { return fmt.Sprintf(`{"job":%q}`, job) }

// writeJSONLines writes a file as an editor on Windows does.
func writeJSONLines[Line any](h *harness, lines ...Line) string {
	content, path := "\ufeff", filepath.Join(h.TempDir(), "lines.jsonl")
	for _, line := range lines {
		encoded, err := json.Marshal(line)
		h.requireNoError(err)
		content += strings.ReplaceAll(string(encoded), `":`, `": `) + "\r\n\r\n"
	}
	h.requireNoError(os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (h *harness) waitForHeldRequests(expectedCount int) (held []client.UnresolvedRequest) {
	h.Helper()
	h.waitUntil(fmt.Sprint(expectedCount, " requests are held"), func() bool {
		var err error
		held, err = h.client.ListHeldRequests(h.ctx)
		return err == nil && len(held) == expectedCount
	})
	return held
}

// releaseEndpoint states that the service has processed nothing since the backup.
func (h *harness) releaseEndpoint(name string) {
	h.Helper()
	h.requireCommand(true, "Released", "restore", "release", name, "--processed", os.DevNull)
}

func (h *harness) submitJobs(id, queue string, jobs ...string) {
	h.Helper()
	h.startTransaction(id, "pay", queue)
	_, err := h.client.Send(h.ctx, client.Message{ID: jobs[0], Name: "jobs", Key: []string{queue}, Payload: jobs})
	h.requireNoError(err)
}

func TestRestoreBooksEachPaymentOnce(t *testing.T) {
	t.Parallel()
	bank := &payoutBank{}
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	config := localcluster.Config{
		GroupCount: 2, Binary: getNodeExecutable(), Directory: t.TempDir(), Secure: true,
		Endpoints: map[string]topology.Endpoint{
			"bank": {URL: server.URL, Timeout: topology.Duration(5 * time.Minute)}, "rates": {URL: server.URL + "/rates", ReadOnly: new(true)},
		},
	}
	executable, backupDirectory := filepath.Join(t.TempDir(), "payouts"), t.TempDir()
	requireCommand(t, true, "", "build", "./testdata/payouts", "--output", executable)
	h, _ := startConfiguredCluster(t, config)
	sourceCredentials := h.cluster.GetCredentialsDirectory()
	// Every command uses the source's ca.crt and token.
	runCommand := func(expectsSuccess bool, expectedText string, arguments ...string) string {
		t.Helper()
		return requireCommand(t, expectsSuccess, expectedText, append(arguments, "--address="+strings.Join(h.cluster.GetClientAddresses(), ","),
			"--ca", filepath.Join(sourceCredentials, "ca.crt"), "--token-file", filepath.Join(sourceCredentials, "admin.token"))...)
	}
	runCommand(true, "", "deploy", executable)
	runCommand(false, "was not restored", "restore", "status")

	h.submitJobs("finished", "finished", "finished")
	h.requireOutcome("finished", "")
	h.submitJobs("in-flight", "in-flight", "answered", "unanswered")
	h.submitJobs("lost", "lost", "lost")
	h.waitUntil("two requests are in flight", func() bool { _, stalledCount := bank.listPayments(); return stalledCount == 2 })
	runCommand(true, "Created backup", "backup", "create", backupDirectory)
	for _, write := range [][]string{{"series", "series", "first", "second"}, {"worker-1", "shared", "shared"}, {"late", "late", "late"}} {
		h.submitJobs(write[0], write[1], write[2:]...)
		h.requireOutcome(write[0], "")
	}
	revokedToken, _ := h.createToken("revoked", "--scope=read")
	runCommand(true, "", "token", "revoke", "--subject=revoked")
	revocationsPath := writeJSONLines(h, json.RawMessage(runCommand(true, "", "token", "revocations", "--json")))
	sourceTopologyPath := h.cluster.GetTopologyPath()
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		h.requireNoError(h.cluster.Kill(id))
	}

	config.Directory = t.TempDir()
	plan := []string{"restore", "plan", backupDirectory, "--source-topology", sourceTopologyPath, "--output", config.Directory, "--source-credentials", sourceCredentials}
	requireCommand(t, false, "needs --revocations", append(plan, "--source-stopped-at=now")...)
	plan = append(plan, "--revocations", revocationsPath)
	requireCommand(t, false, "precedes the backup", append(plan, "--source-stopped-at=2020-01-01T00:00:00Z")...)
	requireCommand(t, true, "restore release 'bank'", append(plan, "--source-stopped-at=now")...)
	topologyPath := filepath.Join(config.Directory, "topology.toml")
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		requireCommand(t, true, "Restored", "restore", "node", backupDirectory, "--topology", topologyPath, fmt.Sprint("--group=", id.Group),
			fmt.Sprint("--slot=", id.Slot), "--data-dir", filepath.Join(config.Directory, fmt.Sprintf("node-%d-%d", id.Group, id.Slot), "data"))
	}
	h.cluster.Stop()
	h, _ = startConfiguredCluster(t, config)
	_, err := client.New(h.ctx, h.cluster.GetClientAddresses(), client.WithCAFile(h.cluster.GetCredentials().CAFile), client.WithToken(revokedToken))
	if !errors.Is(err, client.ErrUnauthenticated) || !strings.Contains(err.Error(), "is revoked") {
		t.Fatalf("a token that the source has revoked has the error %v", err)
	}

	// Another worker takes the shared job. The first one takes a new job, with the key under which it paid in the source.
	h.submitJobs("series", "series", "first", "second")
	h.submitJobs("worker-2", "shared", "shared")
	h.waitForHeldRequests(4)
	h.submitJobs("worker-1", "shared", "new")
	keys := map[string]string{}
	for _, request := range h.waitForHeldRequests(5) {
		keys[request.TransactionID] = request.Key
	}
	runCommand(true, `"in_doubt":true`, "restore", "requests")
	runCommand(true, "reprise restore release", "tx", "describe", "series")
	runCommand(true, "behind after a restore", "tx", "describe", "series")
	runCommand(true, "5, of which 2 are in doubt", "restore", "status")
	runCommand(true, "", "restore", "confirm", "in-flight", "lost", "series", "worker-1", "worker-2")

	processed, _ := bank.listPayments()
	runCommand(false, "neither held nor", "restore", "release", "bnak", "--processed", os.DevNull)
	runCommand(false, "2 processed requests are orphans", "restore", "release", "bank", "--processed", writeJSONLines(h, processed...))
	if payments, _ := bank.listPayments(); len(payments) != len(processed) {
		t.Fatalf("the bank has %d payments before the release, expected %d", len(payments), len(processed))
	}
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(errors.Join(err, h.cluster.Kill(leader)))
	shared, late := &processed[len(processed)-2], &processed[len(processed)-1]
	shared.AssignTo, late.Dismiss, late.Transaction = keys["worker-2"], true, "late"
	listPath := writeJSONLines(h, processed...)
	runCommand(true, "booked 1 replies and sent 1 requests", "restore", "release", "bank", "--processed", listPath)
	runCommand(true, "of which 1 are in doubt", "restore", "resume")
	runCommand(true, "", "restore", "resolve", writeJSONLines(h, map[string]any{"transaction": "lost", "key": keys["lost"], "in_doubt": true, "action": "Send"}))
	runCommand(true, "running", "restore", "resume")

	h.submitJobs("late", "late", "late")
	h.submitJobs("fresh", "fresh", "fresh")
	h.waitForHeldRequests(1)
	runCommand(true, "booked 1 replies and sent 0 requests", "restore", "release", "bank", "--processed", listPath)
	for _, id := range []string{"in-flight", "lost", "series", "worker-1", "worker-2", "late", "fresh"} {
		h.requireOutcome(id, "")
	}
	h.requireLedgerEqualsBank(bank, "finished", "answered", "unanswered", "lost", "first", "second", "shared", "late", "new", "fresh")
}

func (h *harness) requireLedgerEqualsBank(bank *payoutBank, jobs ...string) {
	payments, _ := bank.listPayments()
	isUsed := map[string]bool{}
	for _, payment := range payments {
		isUsed[payment.Key] = true
	}
	if len(payments) != len(jobs) || len(isUsed) != len(jobs) {
		h.Errorf("the bank has %d payments with %d keys, expected %d", len(payments), len(isUsed), len(jobs))
	}
	for _, job := range jobs {
		index := slices.IndexFunc(payments, func(payment client.ProcessedRequest) bool { return string(payment.Body) == formatPayout(job) })
		if index < 0 {
			h.Fatalf("the bank has not paid %s", job)
		}
		snapshot, err := h.client.Read(h.ctx, client.ReadKey{Counter: "ledger", Key: job})
		h.requireNoError(err)
		if receipt := snapshot.Values[0].Amount; receipt != int64(index+1) {
			h.Errorf("the ledger has the receipt %d for %s, expected %d", receipt, job, index+1)
		}
	}
}
