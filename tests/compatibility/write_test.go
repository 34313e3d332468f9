package compatibility

import (
	"archive/zip"
	"bytes"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	// snapshotLogBytes exceeds the log of a scenario, so only forceSnapshots causes a snapshot.
	// A scenario has about 250 entries, each of which can take 4 KiB, and an idle group adds one per second.
	snapshotLogBytes = 3 << 20
	maxArchiveBytes  = 4 << 20
)

var (
	newFixtureName     = flag.String("write-fixture", "", "add the fixture of this source tree under the `NAME` of its release")
	fixtureNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

// TestWriteFixture writes a fixture and opens it. It adds the file to the source tree only with -write-fixture.
func TestWriteFixture(t *testing.T) {
	path := getFixturePath(*newFixtureName)
	if *newFixtureName != "" {
		if !fixtureNamePattern.MatchString(*newFixtureName) {
			t.Fatalf("-write-fixture is %q, expected a name that matches %v", *newFixtureName, fixtureNamePattern)
		}
		if _, err := os.Stat(path); err == nil {
			t.Fatalf("%s exists, and a fixture is never overwritten", path)
		}
	}
	w := newWorkspace(t, t.TempDir(), formatversion.Latest)
	w.buildReprise(0)
	w = w.bindTest(t)
	w.requireNoError(os.Rename(w.getPath(workerName), w.getPath(workerName+".recorded")))
	w.requireNoError(os.WriteFile(w.getPath(workerName), []byte(recorderScript), 0o700))
	archive := archiveFixture(w, populateCluster(w))
	candidatePath := filepath.Join(t.TempDir(), "candidate.zip")
	w.requireNoError(os.WriteFile(candidatePath, archive, 0o600))
	verifyFixture(t, candidatePath)
	if t.Failed() || *newFixtureName == "" {
		return
	}
	testkit.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o777))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	testkit.RequireNoError(t, err)
	_, err = file.Write(archive)
	testkit.RequireNoError(t, errors.Join(err, file.Close()))
	t.Logf("wrote %s with %d bytes", path, len(archive))
}

// populateCluster leaves a stopped cluster and the other files of a fixture in the workspace.
//
// Group 1 has one scenario in its snapshot and one in its log. Group 0 has both in its snapshot, and one
// unacknowledged message to group 1 in each.
func populateCluster(w *workspace) *manifest {
	c := w.startCluster(clusterName, priceAtWriting, 0)
	stored := &manifest{
		Version: manifestVersion, WorkerProtocol: protocol.Version, FormatVersion: formatversion.Latest,
		CreationTime: time.Now().UTC(), ClusterID: c.nodes.GetTopology().ClusterID,
	}
	launcher := newLauncher("")
	w.requireNoError(os.WriteFile(w.getPath(launcherName), launcher, 0o700))
	_, err := c.client.Deploy(w.ctx, launcher)
	w.requireNoError(err)

	early, late := newScenarioForAllGroups("early"), newScenarioForAllGroups("late")
	c.runSteps(early.setup)
	c.forceSnapshots(1)
	snapshotIndexes := c.listSnapshotIndexes(1)
	c.runSteps(late.setup)
	// A dry run adds a staged deployment to the state, and replay tasks to the transcripts.
	w.requireNoError(c.migrateTransactions(newLauncher("# staged"), c.client.Stage, client.MigrateOptions{DryRun: true}))
	c.writeCredentials()
	stored.AuditHash = c.writeAuditFile(findID("early-0-committed", 0))
	w.runReprise("backup", "create", backupName, "--address", c.nodes.GetClientAddresses()[0])
	c.waitUntilCaughtUp(c.nodes.GetTopology().ListNodeIDs())
	if actual := c.listSnapshotIndexes(1); actual != snapshotIndexes {
		w.Fatalf("group 1 has snapshots at %v, expected still %v; raise snapshotLogBytes", actual, snapshotIndexes)
	}

	for slot := range platform.GroupSize {
		w.requireNoError(c.nodes.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	earlyOutbox, lateOutbox := newOutboxScenario("early-outbox"), newOutboxScenario("late-outbox")
	c.growOutbox(earlyOutbox.setup)
	c.forceSnapshots(0)
	c.growOutbox(lateOutbox.setup)
	c.nodes.Stop()
	stored.BackupChecks = concatenateScenarios(early, late).listChecks()
	stored.ClusterChecks = concatenateScenarios(early, late, earlyOutbox, lateOutbox).listChecks()
	return stored
}

func (c *runningCluster) writeAuditFile(id string) (hash string) {
	c.runReprise("export", id, "--output", auditName, "--address", c.nodes.GetClientAddresses()[0])
	transactions, err := c.client.LookupWithAudit(c.ctx, id)
	c.requireNoError(err)
	return transactions[0].Audit.Hash
}

// listReplicaStates waits until all nodes of a group answer, and have applied what was committed at the call.
func (c *runningCluster) listReplicaStates(group int) (states [platform.GroupSize]*reprisev1.ReplicaState) {
	for slot := range states {
		id := platform.NodeID{Group: group, Slot: slot}
		c.requireNoError(c.nodes.WaitUntilCaughtUp(c.ctx, id, true))
		service := reprisev1connect.NewMonitoringServiceClient(c.nodes.GetHTTPClient(), c.nodes.GetBaseURL(id))
		report, err := service.GetNodeReport(c.ctx, &reprisev1.GetNodeReportRequest{})
		c.requireNoError(err)
		states[slot] = report.State
	}
	return states
}

func (c *runningCluster) listSnapshotIndexes(group int) (indexes [platform.GroupSize]uint64) {
	for slot, state := range c.listReplicaStates(group) {
		indexes[slot] = state.SnapshotIndex
	}
	return indexes
}

// forceSnapshots fills a group's log with messages that expire at once, until every node has a new snapshot.
func (c *runningCluster) forceSnapshots(group int) {
	appliedIndex, messageCount := c.listReplicaStates(group)[0].AppliedIndex, 0
	key, payload := findKey("filler", group, keyspace.Channel, "proofs"), ""
	// The log compresses each entry by itself and cannot shorten the payload. The archive stores it only once.
	for len(payload) < 4<<10 {
		payload += rand.Text()
	}
	c.pollUntilNoError(func() error {
		snapshotErr := c.checkSnapshots(group, appliedIndex)
		if snapshotErr == nil {
			return nil
		}
		for range 16 {
			messageCount++
			_, err := c.client.Send(c.ctx, client.Message{
				ID: strconv.Itoa(messageCount), Name: "proofs", Key: []string{key}, Sender: "filler",
				Payload: payload, TTL: time.Millisecond,
			})
			c.requireNoError(err)
		}
		return snapshotErr
	})
}

// checkSnapshots fails unless every node of group has a snapshot above appliedIndex.
func (c *runningCluster) checkSnapshots(group int, appliedIndex uint64) error {
	if indexes := c.listSnapshotIndexes(group); slices.Min(indexes[:]) <= appliedIndex {
		return fmt.Errorf("group %d has snapshots at %v, expected all above %d", group, indexes, appliedIndex)
	}
	return nil
}

// growOutbox runs steps, and waits until they have added to the outbox of group 0.
func (c *runningCluster) growOutbox(steps []step) {
	previousBytes := c.listReplicaStates(0)[0].OutboxBytes
	c.runSteps(steps)
	c.pollUntilNoError(func() error {
		if actualBytes := c.listReplicaStates(0)[0].OutboxBytes; actualBytes <= previousBytes {
			return fmt.Errorf("the outbox has %d bytes, expected more than %d", actualBytes, previousBytes)
		}
		return nil
	})
}

// archiveFixture first deletes the executables, the nodes' logs, and their markers, which hold the boot ID.
func archiveFixture(w *workspace, stored *manifest) []byte {
	encoded, err := json.Marshal(stored, jsontext.WithIndent(" "))
	w.requireNoError(err)
	w.requireNoError(os.WriteFile(w.getPath(manifestName), encoded, 0o600))
	for _, pattern := range []string{"reprise", workerName + "*", clusterName + "/*/runtime", clusterName + "/*/node.log"} {
		paths, err := filepath.Glob(w.getPath(pattern))
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		w.requireNoError(err)
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	w.requireNoError(errors.Join(writer.AddFS(os.DirFS(w.directory)), writer.Close()))
	if archive.Len() > maxArchiveBytes {
		w.Fatalf("the archive has %d bytes, the limit is %d", archive.Len(), maxArchiveBytes)
	}
	return archive.Bytes()
}
