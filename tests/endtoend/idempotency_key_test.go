//go:build release

package endtoend

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// bankService is the signed and idempotent endpoint of testdata/payments. Its reply is the payee.
type bankService struct {
	privateKey ed25519.PrivateKey

	mutex sync.Mutex
	// firstBodies holds the first request of each idempotency key.
	firstBodies map[string]string
	// requestCounts is indexed by payee. The requests for failingPayee are processed, but get the status 503.
	requestCounts map[string]int
	failingPayee  string
}

func (s *bankService) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := request.Header.Get(signing.IdempotencyKeyHeader)
	if s.firstBodies[key] == "" {
		s.firstBodies[key] = string(body)
	}
	var first struct{ Payee string }
	_ = json.Unmarshal([]byte(s.firstBodies[key]), &first) // The test compares the bodies.
	s.requestCounts[first.Payee]++
	if first.Payee == s.failingPayee {
		response.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	reply := fmt.Appendf(nil, "%q", first.Payee)
	signature := ed25519.Sign(s.privateKey, signing.AppendSignedMessage(nil, key, body, reply))
	response.Header().Set(signing.SignatureHeader, base64.StdEncoding.EncodeToString(signature))
	_, _ = response.Write(reply)
}

func (s *bankService) getRequestCount(payee string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.requestCounts[payee]
}

func TestRequestsKeepTheirKeysAndBodiesAcrossARebuildAndARestore(t *testing.T) {
	t.Parallel()
	bank := &bankService{
		privateKey:  ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		firstBodies: map[string]string{}, requestCounts: map[string]int{}, failingPayee: "pending",
	}
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	publicKey := base64.StdEncoding.EncodeToString(bank.privateKey.Public().(ed25519.PublicKey))
	config := localcluster.Config{
		GroupCount: 1, Binary: getNodeExecutable(),
		Endpoints: map[string]topology.Endpoint{"bank": {URL: server.URL, PublicKeys: []string{publicKey}, Idempotent: true}},
	}
	previous, rebuilt, backupDirectory := filepath.Join(t.TempDir(), "previous"), filepath.Join(t.TempDir(), "rebuilt"), t.TempDir()
	testkit.RequireNoError(t, previousrelease.Version3.Build(t.Context(), previous, "tests/endtoend/testdata/payments"))
	requireCommand(t, true, "", "build", "./testdata/payments", "--output", rebuilt)
	h := startPreviousCluster(t, config, "orders")
	h.restartAllNodes()
	payees := map[string][]string{"old": {"recorded", "pending", "later"}, "new": {"a", "b"}}
	sendProof := func(key string) {
		_, err := h.client.Send(h.ctx, client.Message{ID: "proof", Name: "proofs", Key: []string{key}})
		h.requireNoError(err)
	}
	triggerPayments := func(payees ...string) {
		for _, payee := range payees {
			previousCount := bank.getRequestCount(payee)
			sendProof(payee)
			h.waitUntil("the bank has a request for "+payee, func() bool { return bank.getRequestCount(payee) > previousCount })
		}
	}
	finishTransactions := func() {
		for id, expected := range payees {
			sendProof(id)
			var replies []string
			h.requireNoError(h.requireOutcome(id, "").Result.Decode(&replies))
			if !slices.Equal(replies, expected) {
				t.Errorf("%s has the replies %q, expected %q", id, replies, expected)
			}
			exportPath := filepath.Join(t.TempDir(), "export")
			h.requireCommand(true, "", "export", id, "--output", exportPath)
			requireCommand(t, true, "is verified", "verify", exportPath, "--executable", rebuilt, "--public-key=bank="+publicKey)
		}
	}

	h.requireCommand(true, "", "deploy", previous)
	h.startTransaction("old", "pay", payees["old"])
	triggerPayments("recorded", "pending")
	refusal := `has 1 open transactions, such as ["old"]`
	h.requireCommand(false, refusal, "cluster", "upgrade", "--to=7")

	// A backup with that transaction restores only on the bridge.
	earlierBackup, restoredDirectory := upgradeHarness{harness: h.harness}.createBackupWith(h.previousPath), t.TempDir()
	h.cluster.Stop()
	requireCommand(t, false, "Restore it with 'reprise-format6 restore'", "restore", "dev", earlierBackup, "--data-dir", t.TempDir())
	h.requireNoError(exec.CommandContext(h.ctx, filepath.Join(binaryDirectory, buildinfo.Bridge6.Name), "restore", "dev", earlierBackup, "--data-dir", restoredDirectory).Run())
	restoredConfig := config
	restoredConfig.Directory = restoredDirectory
	h.harness, _ = startConfiguredCluster(t, restoredConfig)
	h.runBridge("restore", "release", "bank", "--processed", os.DevNull)
	h.runBridge("restore", "resume")
	h.requireCommand(false, refusal, "cluster", "upgrade", "--to=7")
	h.requireCommand(false, "does not report the types", "deploy", rebuilt, "--migrate")
	h.requireCommand(true, "", "deploy", rebuilt, "--migrate", "--unchanged-types")
	h.requireCommand(true, "Format version 7 is active", "cluster", "upgrade", "--to=7")
	// The next leader sends the pending request only if replays of the rebuilt program attest its body.
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	h.requireNoError(h.cluster.Kill(leader))
	bank.mutex.Lock()
	bank.failingPayee = ""
	bank.mutex.Unlock()
	// The keys of "old" count the operations of all its branches, so they are certain only if one branch remains.
	h.waitUntil("the pending request has its reply", func() bool {
		description, err := h.client.DescribeTransaction(h.ctx, "old")
		return err == nil && len(description.Waits) == 1
	})
	h.startTransaction("new", "pay", payees["new"])
	h.requireCommand(true, "Created backup", "backup", "create", backupDirectory)
	triggerPayments("later", "a", "b")
	finishTransactions()
	h.cluster.Stop()

	h.harness, _ = startRestoredCluster(t, backupDirectory, config)
	h.requireCommand(true, "for which 2 transactions were waiting", "restore", "confirm", "old", "new")
	h.releaseEndpoint("bank")
	triggerPayments("later", "b", "a")
	finishTransactions()
	expected := []string{
		`{"payee":"a","units":5000}`, `{"payee":"b","units":5000}`, `{"payee":"later","units":5000}`,
		`{"payee":"pending","units":{}}`, `{"payee":"recorded","units":{}}`,
	}
	bank.mutex.Lock()
	defer bank.mutex.Unlock()
	if actual := slices.Sorted(maps.Values(bank.firstBodies)); !slices.Equal(actual, expected) {
		t.Errorf("the bank has processed %q, expected %q", actual, expected)
	}
}
