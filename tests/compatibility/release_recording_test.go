package compatibility

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The files of a recording, beside clusterName, backupName and auditName.
const (
	recordingName    = "recording.json"
	scriptName       = "script"
	pausedScriptName = "paused-script"
	// rebuildSuffix follows the names of the scripts that have the present SDK instead of an unsupported one.
	rebuildSuffix = "-rebuilt"
)

const scriptPackage = "tests/compatibility/testdata/script"

// outcomeTimeout exceeds the longest delay between the attempts of a request.
const outcomeTimeout = time.Minute

// recording describes the files that the executables of an earlier release have written.
type recording struct {
	directory        string
	FormatVersion    uint32 `json:"format_version"`
	PausedDeployment string `json:"paused_deployment"`
	LoadCount        int64  `json:"load_count"`
	// BackupTimestamps and ClusterTimestamps have the commits that were reported before the backup and before the crash.
	BackupTimestamps  map[string]int64 `json:"backup_timestamps"`
	ClusterTimestamps map[string]int64 `json:"cluster_timestamps"`
	// Requests has the bank's state at the crash, and the keys with which the earlier release sends the remaining requests.
	Requests map[string]bankRequest `json:"requests"`
}

// scriptCluster is a cluster that runs testdata/script.
type scriptCluster struct {
	*runningCluster
	recording  *recording
	bank       *mockBank
	commits    *commitLog
	isRestored bool
	// isReference is set while the earlier release finishes its own transactions.
	isReference bool
	// rebuiltPausedDeployment is set once the transactions have migrated to rebuilds.
	rebuiltPausedDeployment string
	// upgradeEndTime is when the cluster has reached the previous format version. It is zero for a restored cluster.
	upgradeEndTime time.Time
}

// commitLog holds the timestamp of each reported commit.
type commitLog struct {
	mutex      sync.Mutex
	timestamps map[string]int64
}

func (l *commitLog) addCommit(id string, timestamp int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if earlier, isKnown := l.timestamps[id]; isKnown && earlier != timestamp {
		return fmt.Errorf("%q has the commit timestamp %d, expected the reported %d", id, timestamp, earlier)
	}
	l.timestamps[id] = timestamp
	return nil
}

func (l *commitLog) copyTimestamps() map[string]int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.timestamps)
}

// startScriptCluster starts the cluster in the workspace through a symbolic link to executable. Its nodes have no PATH.
func (w *workspace) startScriptCluster(executable string, recorded *recording, bank *mockBank, timestamps map[string]int64) *scriptCluster {
	w.Helper()
	w.linkNodeExecutable(executable)
	commits := &commitLog{timestamps: map[string]int64{}}
	maps.Copy(commits.timestamps, timestamps)
	readOnly := new(false)
	if executable == recorded.getPath("reprise") {
		readOnly = nil
	}
	settings := topology.Settings{SnapshotLogBytes: 1 << 20}
	if recorded.FormatVersion >= 5 {
		settings.StateCacheBytes = 1 // Suspended transactions and buffered messages move to the disk.
	}
	return &scriptCluster{recording: recorded, bank: bank, commits: commits, runningCluster: w.startNodes(localcluster.Config{
		Binary: w.getPath(nodeLinkName), Directory: w.getPath(clusterName), GroupCount: groupCount, Endpoints: bank.getEndpoints(readOnly),
		Settings: settings, Environment: []string{"PATH=", "GOMAXPROCS=4"},
	})}
}

func (w *workspace) linkNodeExecutable(executable string) {
	w.requireNoError(errors.Join(os.RemoveAll(w.getPath(nodeLinkName)), os.Symlink(executable, w.getPath(nodeLinkName))))
}

// bindCluster returns the same cluster for a subtest.
func (c *scriptCluster) bindCluster(t *testing.T) *scriptCluster {
	bound := *c
	bound.runningCluster = &runningCluster{c.bindTest(t), c.nodes, c.client}
	return &bound
}

// waitForOutcome also waits for the start, because the first release starts a child after its parent's commit.
func (c *scriptCluster) waitForOutcome(id string, expectedOutcomes ...string) (outcome string, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, outcomeTimeout)
	defer cancel()
	finished, err := c.client.Wait(ctx, id)
	for errors.Is(err, client.ErrNotFound) && c.recording.FormatVersion == 2 {
		time.Sleep(pollInterval)
		finished, err = c.client.Wait(ctx, id)
	}
	if err != nil {
		description, _ := c.client.DescribeTransaction(c.ctx, id) // It only adds to the error.
		return "", fmt.Errorf("wait for %q: %w; its description is %v", id, err, description)
	}
	outcome = "aborted:" + finished.ErrorCode
	if finished.Status == client.StatusCommitted {
		err = errors.Join(finished.Result.Decode(&outcome), c.commits.addCommit(id, finished.Timestamp))
	}
	if err == nil && !slices.Contains(expectedOutcomes, outcome) {
		err = fmt.Errorf("%q has the outcome %q (%s), expected one of %q", id, outcome, finished.ErrorMessage, expectedOutcomes)
	}
	return outcome, err
}

// recordRelease builds the executables of release in the workspace. Under load they write a backup, an audit file, from
// format version 5 on an archive, and data directories that end with a crash of one group after the other.
func (w *workspace) recordRelease(release previousrelease.Release, formatVersion uint32) {
	var builds errgroup.Group
	builds.Go(func() error { return release.Build(w.Context(), w.getPath("reprise"), "cmd/reprise", "-ldflags=-s") })
	for _, name := range []string{scriptName, pausedScriptName} {
		builds.Go(func() error {
			return release.Build(w.Context(), w.getPath(name), scriptPackage, "-ldflags=-s -X main.programName="+name)
		})
		if formatVersion < firstSupportedSDK {
			builds.Go(func() error {
				return buildPresent(w.Context(), w.getPath(name+rebuildSuffix), scriptPackage, "-ldflags=-s -X main.isFixed=true -X main.programName="+name)
			})
		}
	}
	if formatVersion >= 5 {
		builds.Go(func() error {
			return release.Build(w.Context(), w.getPath(stagesName), "tests/compatibility/testdata/stages", "-ldflags=-s")
		})
	}
	w.requireNoError(builds.Wait())
	w = w.bindTest(w.T)

	recorded := &recording{directory: w.directory, FormatVersion: formatVersion}
	c := w.startScriptCluster(w.getPath("reprise"), recorded, w.startBank(bankRecording, nil), nil)
	paused, err := c.client.Deploy(c.ctx, c.readFile(pausedScriptName))
	c.requireNoError(err)
	recorded.PausedDeployment = paused.ID
	if formatVersion >= 5 {
		c.deployBuild(stagesName)
		c.beginArchive()
	}
	c.deployBuild(scriptName)
	background := c.newLoad(recordedLoadName, "idempotent")
	background.startClients()
	c.runPhase(phaseSetup)
	c.waitForSnapshots()
	c.newPausedRun().pauseDeployment()
	c.runReprise("export", c.newCaseRun(0, 1).expandNames(releaseCases[0].auditedID), "--output", auditName, c.getAddressFlag())

	c.newCancellationRun(backupName).beginCancellation()
	recorded.BackupTimestamps = c.commits.copyTimestamps()
	c.createBackupWithChunksInFlight()
	if formatVersion >= 5 {
		c.endArchive()
		if !strings.Contains(string(c.readFile(backupName, "manifest.json")), ".rows") {
			c.Fatal("the backup has no rows on disk")
		}
	}

	c.newCancellationRun(clusterName).beginCancellation()
	for slot := range platform.GroupSize {
		c.requireNoError(c.nodes.Pause(platform.NodeID{Group: 1, Slot: slot}))
	}
	(&caseRun{scriptCluster: c, prefix: "last"}).finishScript("@local", "sleep 20ms", "")
	c.nodes.Stop()
	c.requireNoError(c.client.Close())
	if err := background.stopClients(); err != nil && !errors.Is(err, client.ErrClosed) {
		c.Fatal(err)
	}
	recorded.LoadCount, recorded.ClusterTimestamps = background.startedCount.Load(), c.commits.copyTimestamps()
	c.bank.setMode(bankReplaced)
	recorded.Requests = c.bank.copyRequests()

	if !w.Run("reference", recorded.addReferenceKeys) {
		w.FailNow()
	}
	encoded, err := json.MarshalIndent(recorded, "", " ")
	w.requireNoError(errors.Join(err, os.WriteFile(w.getPath(recordingName), encoded, 0o600)))
}

func (c *runningCluster) getAddressFlag() string {
	return "--address=" + strings.Join(c.nodes.GetClientAddresses(), ",")
}

// createBackupWithChunksInFlight repeats the backup until its cut has a chunk that is sent and not received.
func (c *scriptCluster) createBackupWithChunksInFlight() {
	c.pollUntilNoError(func() error {
		c.requireNoError(os.RemoveAll(c.getPath(backupName)))
		c.runReprise("backup", "create", backupName, c.getAddressFlag())
		var cut struct {
			Groups [groupCount]struct {
				Sent     [groupCount]uint64 `json:"sent_chunks"`
				Received [groupCount]uint64 `json:"received_chunks"`
			}
		}
		c.requireNoError(json.Unmarshal(c.readFile(backupName, "manifest.json"), &cut))
		if cut.Groups[0].Sent[1] == cut.Groups[1].Received[0] && cut.Groups[1].Sent[0] == cut.Groups[0].Received[1] {
			return fmt.Errorf("the cut %+v has no chunk in flight", cut)
		}
		return nil
	})
}

// waitForSnapshots waits until every node has a snapshot of the present state or a later one.
func (c *scriptCluster) waitForSnapshots() {
	for group := range groupCount {
		appliedIndex := c.listReplicaStates(group)[0].AppliedIndex
		c.pollUntilNoError(func() error { return c.checkSnapshots(group, appliedIndex) })
	}
}

// addReferenceKeys finishes the transactions on the release that started them, to learn their idempotency keys.
func (r *recording) addReferenceKeys(t *testing.T) {
	w := (&workspace{directory: t.TempDir()}).bindTest(t)
	w.requireNoError(os.Symlink(r.getPath("reprise"), w.getPath("reprise")))
	c := w.startRecordedCluster(r.getPath("reprise"), r)
	c.isReference = true
	c.finishTransactions()
	for body, request := range c.bank.copyRequests() {
		r.Requests[body] = bankRequest{request.Key, r.Requests[body].IsProcessed}
	}
}

func (r *recording) getPath(name string) string { return filepath.Join(r.directory, name) }

// startRecordedCluster runs executable on a copy of the recorded data directories.
func (w *workspace) startRecordedCluster(executable string, recorded *recording) *scriptCluster {
	w.Helper()
	w.requireNoError(os.CopyFS(w.getPath(clusterName), os.DirFS(recorded.getPath(clusterName))))
	return w.startScriptCluster(executable, recorded, w.startBank(bankRefusing, recorded.Requests), recorded.ClusterTimestamps)
}

// finishTransactions checks the recorded state, and ends each open transaction that waits for no timer.
func (c *scriptCluster) finishTransactions() {
	c.runPhase(phaseStored)
	c.bank.setMode(bankServing)
	if c.isRestored {
		c.resumeRestore()
	}
	if c.isRestored && c.recording.FormatVersion < firstSupportedSDK {
		c.migrateToRebuilds()
		c.upgradeFormat()
	}
	c.newPausedRun().resumeDeployment()
	c.runPhase(phaseResumption)
	c.newCancellationRun(backupName).finishCancellation()
	c.newCancellationRun(clusterName).finishCancellation()
	c.newLoad(recordedLoadName, "idempotent").verifyTransactions(c.recording.LoadCount)
}
