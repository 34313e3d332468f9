package endtoend

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const sealedText = "a restore has sealed the archive"

// startPayoutDrill starts a cluster with testdata/payouts.
func startPayoutDrill(t *testing.T, groupCount int, declaration topology.Archive) *archiveDrill {
	executable := filepath.Join(t.TempDir(), "payouts")
	requireCommand(t, true, "", "build", "./testdata/payouts", "--output", executable)
	return startPayoutDrillWith(t, getNodeExecutable(), executable, groupCount, declaration)
}

func startPayoutDrillWith(t *testing.T, nodeExecutable, executable string, groupCount int, declaration topology.Archive) *archiveDrill {
	d := &archiveDrill{}
	server := httptest.NewServer(&d.bank)
	t.Cleanup(server.Close)
	d.config = localcluster.Config{
		GroupCount: groupCount, Binary: nodeExecutable, Directory: t.TempDir(), Archive: declaration,
		Endpoints: map[string]topology.Endpoint{
			"bank":  {URL: server.URL, Idempotent: true, Timeout: topology.Duration(time.Second)},
			"rates": {URL: server.URL + "/rates", ReadOnly: new(true)},
		},
	}
	d.harness, _ = startConfiguredCluster(t, d.config)
	d.requireCommand(true, "", "deploy", executable)
	return d
}

func (d *archiveDrill) submitJob(job string) {
	d.Helper()
	d.jobs = append(d.jobs, job)
	d.submitJobs(job, "queue-"+job, job)
}

func (d *archiveDrill) payJob(job string) {
	d.Helper()
	d.submitJob(job)
	d.requireOutcome(job, "")
}

func (d *archiveDrill) hasStatusText(text string) bool {
	command := exec.CommandContext(d.ctx, getNodeExecutable(), "cluster", "status", "--address="+strings.Join(d.cluster.GetClientAddresses(), ","))
	output, _ := command.CombinedOutput() // An alarm makes it fail.
	return strings.Contains(string(output), text)
}

// waitForLostLog requires that the bank gets no further payment until a leader has raised the alarm.
func (d *archiveDrill) waitForLostLog(expectedPaymentCount int) {
	d.Helper()
	d.waitUntil("the archive's alarm is raised", func() bool {
		hasAlarm := d.hasStatusText("the store lacks a part of this group's log")
		if payments, _ := d.bank.listPayments(); len(payments) != expectedPaymentCount {
			d.Fatalf("the bank has %d payments, expected %d", len(payments), expectedPaymentCount)
		}
		return hasAlarm
	})
}

// restartNodes runs action while all nodes are down.
func (d *archiveDrill) restartNodes(action func()) {
	ids := d.cluster.GetTopology().ListNodeIDs()
	for _, id := range ids {
		d.requireNoError(d.cluster.Kill(id))
	}
	action()
	for _, id := range ids {
		d.requireNoError(d.cluster.Restart(id))
	}
}

// canRehearse reports whether the archive has all objects for a node.
func (d *archiveDrill) canRehearse() bool {
	directory := d.TempDir()
	defer os.RemoveAll(directory)
	plan := exec.CommandContext(d.ctx, getNodeExecutable(), "restore", "plan", d.config.Archive.URL, "--rehearsal",
		"--source-topology", d.cluster.GetTopologyPath(), "--output", directory)
	return plan.Run() == nil && exec.CommandContext(d.ctx, getNodeExecutable(), "restore", "node", filepath.Join(directory, "plan.json"),
		"--topology", filepath.Join(directory, "topology.toml"), "--group=0", "--slot=0", "--data-dir", filepath.Join(directory, "data")).Run() == nil
}

// mountDirectory makes path name target. No call of the store sees a state in between.
func mountDirectory(t *testing.T, path, target string) {
	testkit.RequireNoError(t, errors.Join(os.Symlink(target, path+".new"), os.Rename(path+".new", path)))
}

func TestSourceStopsForAnotherStoreAndForASeal(t *testing.T) {
	t.Parallel()
	archiveDirectory, mountPoint := t.TempDir(), filepath.Join(t.TempDir(), "archive")
	mountDirectory(t, mountPoint, archiveDirectory)
	d := startPayoutDrill(t, 1, newWitnessedArchive(t, mountPoint))
	d.payJob("first")
	d.restartNodes(func() { mountDirectory(t, mountPoint, t.TempDir()) })
	d.submitJob("after-restart")
	d.waitForLostLog(1)
	mountDirectory(t, mountPoint, archiveDirectory)
	d.requireOutcome("after-restart", "")

	mountDirectory(t, mountPoint, t.TempDir())
	d.submitJob("without-restart")
	d.waitForLostLog(2)
	mountDirectory(t, mountPoint, archiveDirectory)
	d.requireOutcome("without-restart", "")
	d.requireLedgerEqualsBank(&d.bank.payoutBank, d.jobs...)

	d.waitForArchive()
	d.planRestore("The restore is exact")
	requireCommand(t, true, "The restore is exact", "restore", "seal", d.getPlanPath(), "--stop-source")
	sealTime := time.Now()
	d.waitUntil("every node has stored the seal", func() bool {
		for _, id := range d.cluster.GetTopology().ListNodeIDs() {
			if record, _ := os.ReadFile(filepath.Join(d.cluster.GetPaths(id).DataDirectory, "consensus", "archive")); !strings.Contains(string(record), ".restored-") {
				return false
			}
		}
		return true
	})
	d.restartNodes(func() { d.requireNoError(os.Remove(mountPoint)) })
	d.waitUntil("the restarted source reports the seal", func() bool { return d.hasStatusText(sealedText) })
	ctx, cancel := context.WithDeadline(d.ctx, sealTime.Add(archive.MaxLag+time.Second))
	defer cancel()
	if _, err := d.client.Start(ctx, client.StartRequest{ID: "late", Program: "pay", Input: "late"}); err == nil {
		t.Error("the sealed source has accepted a start, expected an error")
	}

	// The store could have returned to this state after later payments.
	<-ctx.Done()
	mountDirectory(t, mountPoint, archiveDirectory)
	d.stopTime = time.Now()
	d.planRestore("more than 10s before the source stopped")
}

func TestSourceContinuesNoSegmentsThatHaveReachedAnotherStore(t *testing.T) {
	t.Parallel()
	archiveDirectory, otherDirectory, mountPoint := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "archive")
	mountDirectory(t, mountPoint, archiveDirectory)
	d := startPayoutDrill(t, 1, topology.Archive{URL: "file://" + mountPoint})
	d.payJob("first")
	d.payJob("second")
	d.waitForArchive()
	// This is the result of uploads of two replicas, which had read their tails before the mount changed.
	d.restartNodes(func() {
		paths, _ := fs.Glob(os.DirFS(archiveDirectory), "*/group-0/log/*/*")
		for _, path := range paths[len(paths)-2:] {
			copyPath := filepath.Join(otherDirectory, path)
			d.requireNoError(errors.Join(os.MkdirAll(filepath.Dir(copyPath), 0o700), os.Link(filepath.Join(archiveDirectory, path), copyPath)))
		}
		mountDirectory(t, mountPoint, otherDirectory)
	})
	d.submitJob("third")
	d.waitForLostLog(2)

	// A complete store continues without its receipts.
	receiptDirectories, _ := filepath.Glob(filepath.Join(archiveDirectory, "*", "receipts"))
	d.requireNoError(os.RemoveAll(receiptDirectories[0]))
	mountDirectory(t, mountPoint, archiveDirectory)
	d.requireOutcome("third", "")
}

func TestSourceReplacesExpiredObjects(t *testing.T) { checkSourceReplacesObjects(t, os.RemoveAll) }

func TestSourceReplacesDamagedObjects(t *testing.T) {
	checkSourceReplacesObjects(t, func(path string) error {
		content, err := os.ReadFile(path)
		if len(content) == 0 || err != nil {
			return nil // The upload of a temporary file has ended.
		}
		content[len(content)/2] ^= 1
		return os.WriteFile(path, content, 0o600)
	})
}

func checkSourceReplacesObjects(t *testing.T, destroyObject func(path string) error) {
	t.Parallel()
	archiveDirectory := t.TempDir()
	// The retention deletes nothing during the test, but makes the verifications frequent.
	d := startPayoutDrill(t, 1, topology.Archive{URL: "file://" + archiveDirectory, Retention: topology.Duration(30 * time.Second)})
	d.payJob("first")
	timelineDirectory := filepath.Join(archiveDirectory, "cluster-"+d.cluster.GetTopology().ClusterID)
	d.waitUntil("a snapshot with history is archived", func() bool {
		parts, _ := os.ReadDir(filepath.Join(timelineDirectory, "group-0", "history"))
		return len(parts) > 0 && d.canRehearse()
	})
	for _, pattern := range []string{"executables/*", "group-0/history/*", "group-0/files/*"} {
		paths, _ := filepath.Glob(filepath.Join(timelineDirectory, pattern))
		if len(paths) == 0 {
			t.Fatalf("the archive has no object %s, expected some", pattern)
		}
		for _, path := range paths {
			d.requireNoError(destroyObject(path))
		}
	}
	d.waitUntil("the archive can be restored again", d.canRehearse)
	d.waitUntil("the alarm has ended", func() bool { return d.hasStatusText("healthy") })
}

// limitedBucket is an S3 service that answers every third creation with a conflict, and can be full.
type limitedBucket struct {
	http.Handler
	creationCount, deletionCount atomic.Int64
	// The deletion of a segment clears isFull.
	isFull, refusesDeletions atomic.Bool
}

func (b *limitedBucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	isSegmentDeletion := request.Method == http.MethodDelete && strings.Contains(request.URL.Path, "/log/")
	switch isCreation := request.Method == http.MethodPut; {
	case isCreation && b.isFull.Load():
		http.Error(response, "the bucket is full", http.StatusForbidden)
	case isCreation && b.creationCount.Add(1)%3 == 0:
		http.Error(response, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
	case isSegmentDeletion && b.refusesDeletions.Load():
		b.deletionCount.Add(1)
		http.Error(response, "the test delays the retention", http.StatusForbidden)
	default:
		if isSegmentDeletion {
			b.isFull.Store(false)
		}
		b.Handler.ServeHTTP(response, request)
	}
}

func TestNewLeaderFreesAFullBucketAndLosesToADistantSeal(t *testing.T) {
	t.Parallel()
	backend := s3mem.New()
	testkit.RequireNoError(t, backend.CreateBucket("bucket"))
	bucket := &limitedBucket{Handler: gofakes3.New(backend).Server()}
	bucket.refusesDeletions.Store(true)
	formatURL := func(handler http.Handler) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return "s3://bucket?region=local&endpoint=" + server.URL
	}
	d := startPayoutDrill(t, 1, topology.Archive{URL: formatURL(bucket), Retention: topology.Duration(time.Second)})
	d.payJob("first")
	d.waitUntil("a segment is obsolete", func() bool { return bucket.deletionCount.Load() > 0 })
	bucket.isFull.Store(true)
	// No process that has uploaded a segment survives.
	d.restartNodes(func() { bucket.refusesDeletions.Store(false) })
	d.payJob("second")

	// The operator's seal arrives only once the source has taken its sequence, or has stopped.
	bucket.refusesDeletions.Store(true)
	d.config.Archive.URL = formatURL(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		name := strings.TrimPrefix(request.URL.Path, "/bucket/")
		for request.Method == http.MethodPut && strings.Contains(name, "/log/") && request.Context().Err() == nil {
			if _, err := backend.HeadObject("bucket", name); err == nil || d.hasStatusText(sealedText) {
				break
			}
		}
		bucket.ServeHTTP(response, request)
	}))
	d.waitForArchive()
	d.planRestore("The restore is lossy")
	output, err := exec.CommandContext(d.ctx, getNodeExecutable(), "restore", "seal", d.getPlanPath(), "--stop-source").CombinedOutput()
	if err != nil {
		t.Fatalf("the seal has failed with %v: %s", err, output)
	}
}
