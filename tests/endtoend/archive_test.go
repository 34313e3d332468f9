package endtoend

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/topology"
)

// idempotentBank is a payoutBank that answers a known key with its first reply.
type idempotentBank struct {
	payoutBank
	requestMutex sync.Mutex
}

func (b *idempotentBank) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	b.requestMutex.Lock()
	defer b.requestMutex.Unlock()
	payments, _ := b.listPayments()
	key := request.Header.Get(signing.IdempotencyKeyHeader)
	if index := slices.IndexFunc(payments, func(payment client.ProcessedRequest) bool { return payment.Key == key }); index >= 0 {
		_, _ = response.Write(payments[index].Reply)
		return
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	b.payoutBank.ServeHTTP(response, request)
}

// archiveDrill restores one cluster after another from one archive.
type archiveDrill struct {
	*harness
	config localcluster.Config
	bank   idempotentBank
	jobs   []string
	// stopTime is the source's stop in the next plan.
	stopTime time.Time
}

// waitForArchive lets a later plan take the present for the source's stop.
func (d *archiveDrill) waitForArchive() {
	d.Helper()
	d.stopTime = time.Now()
	d.requireNoError(d.client.WaitForArchive(d.ctx))
}

func (d *archiveDrill) getPlanPath() string { return filepath.Join(d.config.Directory, "plan.json") }

func (d *archiveDrill) planRestore(expectedText string, arguments ...string) {
	d.Helper()
	d.config.Directory = d.TempDir()
	requireCommand(d.T, true, expectedText, append([]string{
		"restore", "plan", d.config.Archive.URL, "--source-topology", d.cluster.GetTopologyPath(), "--output", d.config.Directory,
		"--source-stopped-at", d.stopTime.Format(time.RFC3339Nano),
	}, arguments...)...)
}

func (d *archiveDrill) restoreNode(expectsSuccess bool, expectedText string, group, slot int, dataDirectory string) {
	d.Helper()
	requireCommand(d.T, expectsSuccess, expectedText, "restore", "node", d.getPlanPath(), "--topology", filepath.Join(d.config.Directory, "topology.toml"),
		fmt.Sprint("--group=", group), fmt.Sprint("--slot=", slot), "--data-dir", dataDirectory)
}

// startRestoredCluster also repeats all writes.
func (d *archiveDrill) startRestoredCluster() {
	d.restoreAllNodes()
	d.harness, _ = startConfiguredCluster(d.T, d.config)
	for _, job := range d.jobs {
		d.submitJobs(job, "queue-"+job, job)
	}
}

func (d *archiveDrill) restoreAllNodes() {
	d.cluster.Stop()
	for _, id := range d.cluster.GetTopology().ListNodeIDs() {
		d.restoreNode(true, "Restored", id.Group, id.Slot, filepath.Join(d.config.Directory, fmt.Sprintf("node-%d-%d", id.Group, id.Slot), "data"))
	}
}

// destroyUnderLoad kills all nodes once the bank has made paymentCount payments.
func (d *archiveDrill) destroyUnderLoad(paymentCount int) {
	ctx, cancel := context.WithCancel(d.ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	load.Go(func() {
		for ctx.Err() == nil && len(d.jobs) < 10*paymentCount {
			job := fmt.Sprint("job-", len(d.jobs))
			d.jobs = append(d.jobs, job)
			// The writes are repeated after the restore, whatever their results.
			_, _ = d.client.Start(ctx, client.StartRequest{ID: job, Program: "pay", Input: "queue-" + job})
			_, _ = d.client.Send(ctx, client.Message{ID: job, Name: "jobs", Key: []string{"queue-" + job}, Payload: []string{job}})
		}
	})
	d.waitUntil("the bank has payments", func() bool { payments, _ := d.bank.listPayments(); return len(payments) >= paymentCount })
	d.stopTime = time.Now()
	for _, id := range d.cluster.GetTopology().ListNodeIDs() {
		d.requireNoError(d.cluster.Kill(id))
	}
}

func (d *archiveDrill) resumeAndCheck() {
	d.requireCommand(true, "", "restore", "resume")
	for _, job := range d.jobs {
		d.requireOutcome(job, "")
	}
	d.requireLedgerEqualsBank(&d.bank.payoutBank, d.jobs...)
}

func TestArchiveRestoresEachPaymentOnce(t *testing.T) {
	t.Parallel()
	d, archiveDirectory := &archiveDrill{}, t.TempDir()
	server := httptest.NewServer(&d.bank)
	t.Cleanup(server.Close)
	url := "file://" + archiveDirectory + "#witness=file://" + t.TempDir()
	d.config = localcluster.Config{
		GroupCount: 2, Binary: getNodeExecutable(), Directory: t.TempDir(), Archive: topology.Archive{URL: url},
		Endpoints: map[string]topology.Endpoint{
			"bank":  {URL: server.URL, Idempotent: true, Timeout: topology.Duration(time.Second)},
			"rates": {URL: server.URL + "/rates", ReadOnly: new(true)},
		},
	}
	executable := filepath.Join(t.TempDir(), "payouts")
	requireCommand(t, true, "", "build", "./testdata/payouts", "--output", executable)
	d.harness, _ = startConfiguredCluster(t, d.config)
	d.requireCommand(true, "", "deploy", executable)

	// A client sees an abort, and waits for the archive before it relies on it.
	d.startTransaction("cancelled", "pay", "cancelled")
	d.requireCommand(true, "", "tx", "cancel", "cancelled")
	d.requireOutcome("cancelled", "cancelled")
	d.waitForArchive()
	d.requireCommand(true, "The archive's cut is at", "cluster", "status", "--wait")
	d.planRestore("This rehearsal has the state of", "--rehearsal")
	requireCommand(t, false, "is a rehearsal", "restore", "seal", d.getPlanPath(), "--stop-source")
	d.restoreNode(true, "Restored", 0, 0, t.TempDir())

	d.destroyUnderLoad(30)
	requireCommand(t, false, "the archive shows that group 1", "node", "init", "--topology", d.cluster.GetTopologyPath(), "--group=1", "--slot=0", "--data-dir", t.TempDir())
	d.config.Archive.URL = "file://" + archiveDirectory
	d.planRestore("the given URL has another witness or none")
	d.config.Archive.URL = url
	timelineDirectory := filepath.Join(archiveDirectory, "cluster-"+d.cluster.GetTopology().ClusterID)
	hiddenDirectory := filepath.Join(archiveDirectory, "hidden")
	d.requireNoError(os.Rename(timelineDirectory, hiddenDirectory))
	requireCommand(t, false, "is missing", "restore", "plan", url, "--source-topology", d.cluster.GetTopologyPath(), "--output", t.TempDir(), "--source-stopped-at=now")
	d.requireNoError(os.Rename(hiddenDirectory, timelineDirectory))
	d.planRestore("The restore is exact")
	d.restoreNode(false, "is not sealed", 0, 0, t.TempDir())
	requireCommand(t, true, "The restore is exact", "restore", "seal", d.getPlanPath(), "--stop-source")
	d.startRestoredCluster()
	d.submitJobs("cancelled", "cancelled", "cancelled")
	d.resumeAndCheck()
	d.requireOutcome("cancelled", "cancelled")

	// A restore to an earlier time stops its running source, and gets the later payments from the archive.
	d.waitForArchive()
	d.restoreNode(false, "has already run", 0, 0, t.TempDir())
	cutTime := time.Now().UTC().Format(time.RFC3339Nano)
	for _, job := range []string{"first", "second"} {
		d.jobs = append(d.jobs, job)
		d.submitJobs(job, "queue-"+job, job)
		d.requireOutcome(job, "")
	}
	d.waitForArchive()
	d.planRestore("The restore is lossy", "--time", cutTime)
	requireCommand(t, false, "pass --stop-source", "restore", "seal", d.getPlanPath())
	requireCommand(t, true, "reprise restore orphans", "restore", "seal", d.getPlanPath(), "--stop-source")
	d.requireCommand(false, "a restore has sealed the archive", "cluster", "status")
	orphans, err := exec.Command(getNodeExecutable(), "restore", "orphans", d.getPlanPath(), "bank").Output()
	orphansPath := filepath.Join(t.TempDir(), "orphans.jsonl")
	d.requireNoError(errors.Join(err, os.WriteFile(orphansPath, orphans, 0o600)))
	d.startRestoredCluster()
	d.waitForHeldRequests(2)
	d.confirmAll()
	d.requireCommand(true, "booked 2 replies and sent 0", "restore", "release", "bank", "--processed", orphansPath)
	d.resumeAndCheck()
}

func TestClientsKeepTheirCredentialsAfterARestoreFromTheArchive(t *testing.T) {
	t.Parallel()
	d, archiveDirectory := &archiveDrill{}, t.TempDir()
	d.config = localcluster.Config{Binary: getNodeExecutable(), Directory: t.TempDir(), Secure: true, Archive: newWitnessedArchive(t, archiveDirectory)}
	d.harness, _ = startConfiguredCluster(t, d.config)
	sourceCredentials, tokens := d.cluster.GetCredentialsDirectory(), map[string]string{}
	for _, subject := range []string{"valid", "early", "late", "listed"} {
		tokens[subject], _ = d.createToken(subject, "--scope=read")
	}
	revokeSubject := func(expectsSuccess bool, expectedText, subject string) string {
		t.Helper()
		return requireCommand(t, expectsSuccess, expectedText, "token", "revoke", "--subject", subject, "--address", d.cluster.GetClientAddresses()[0],
			"--ca", filepath.Join(sourceCredentials, "ca.crt"), "--token-file", filepath.Join(sourceCredentials, "admin.token"))
	}
	d.waitForArchive()
	d.requireNoError(os.Rename(archiveDirectory, archiveDirectory+"-unreachable"))
	// The command begins at slot 0. If that does not lead, the client ends the attempt there, and so reports an unknown outcome.
	const cause = "the revocation is in effect, but the archive has not stored it"
	statusBefore, errBefore := d.cluster.GetNodeStatus(d.ctx, platform.NodeID{})
	output := revokeSubject(false, cause, "early")
	statusAfter, errAfter := d.cluster.GetNodeStatus(d.ctx, platform.NodeID{})
	hasLed := errBefore == nil && errAfter == nil && statusBefore.Serving && statusAfter.Serving && statusBefore.Term == statusAfter.Term
	isUnknown := strings.Contains(output, "outcome_unknown: "+routing.UnknownOutcomePrefix+cause)
	if !strings.Contains(output, "failed_precondition: "+cause) && (hasLed || !isUnknown) {
		t.Errorf("the output is %q and hasLed is %t, expected failed_precondition, or outcome_unknown if slot 0 has not led", output, hasLed)
	}
	d.requireNoError(os.Rename(archiveDirectory+"-unreachable", archiveDirectory))
	revokeSubject(true, "", "early")
	d.planRestore("The restore is exact", "--source-credentials", sourceCredentials)
	revokeSubject(true, "", "late")
	requireCommand(t, false, "has revoked a token since the plan", "restore", "seal", d.getPlanPath(), "--stop-source")
	// The file has a revocation that the archive lacks, and an older revision of an archived one.
	listPath, now := filepath.Join(t.TempDir(), "revocations.json"), time.Now()
	list, err := json.Marshal([]token.Revocation{
		{Kind: "subject", Name: "listed", Time: now, Generation: now.UnixMicro()}, {Kind: "subject", Name: "late", Time: time.UnixMicro(1)},
	})
	d.requireNoError(errors.Join(err, os.WriteFile(listPath, list, 0o600)))
	d.planRestore("The restore is exact", "--source-credentials", sourceCredentials, "--revocations", listPath)
	requireCommand(t, true, "The restore is exact", "restore", "seal", d.getPlanPath(), "--stop-source")
	d.startRestoredCluster()
	for subject, text := range tokens {
		connected, err := client.New(d.ctx, d.cluster.GetClientAddresses(), client.WithCAFile(filepath.Join(sourceCredentials, "ca.crt")), client.WithToken(text))
		if err == nil {
			connected.Close()
		}
		if subject == "valid" && err != nil || subject != "valid" && !strings.Contains(fmt.Sprint(err), "is revoked") {
			t.Errorf("the token of %s has the error %v", subject, err)
		}
	}
}
