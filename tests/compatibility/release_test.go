package compatibility

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/topology"
)

var (
	recordingsDirectory = flag.String("recordings", "", "keep the recordings of earlier releases in the absolute `DIRECTORY`, and reuse those that it has")
	installedExecutable = flag.String("installed", "", "open the recordings with the reprise executable at the absolute `PATH`, such as that of a release archive")
)

var upgradeArguments = []string{"cluster", "upgrade", "--to", fmt.Sprint(formatversion.Latest)}

// installation has the paths of the present reprise executable. The clocks of later are advanced by clockAdvance.
type installation struct{ present, later string }

func TestDataOfEarlierReleasesOpensWhole(t *testing.T) {
	t.Parallel()
	installed := installPresentRelease(t)
	for formatVersion, release := range earlierReleases {
		t.Run(fmt.Sprint("format", formatVersion), func(t *testing.T) {
			t.Parallel()
			recorded := loadRecording(t, release, formatVersion)
			runCheck := func(name string, check func(*workspace, *recording, installation)) {
				t.Run(name, func(t *testing.T) {
					w := (&workspace{directory: t.ArtifactDir()}).bindTest(t)
					w.requireNoError(os.Symlink(installed.present, w.getPath("reprise")))
					check(w, recorded, installed)
				})
			}
			runCheck("data_directories", verifyUpgrade)
			runCheck("interrupted_upgrade", verifyInterruptedUpgrade)
			runCheck("backup", verifyRestore)
			if formatVersion >= 5 {
				runCheck("archive", verifyArchiveRestore)
			}
		})
	}
}

func installPresentRelease(t *testing.T) installation {
	w := (&workspace{directory: t.TempDir()}).bindTest(t)
	installed := installation{*installedExecutable, w.getPath("later")}
	w.requireNoError(buildPresent(t.Context(), installed.later, "cmd/reprise", fmt.Sprintf("-ldflags=-s -X %s=%v", wallClockOffset, clockAdvance)))
	if installed.present == "" {
		installed.present = w.getPath("reprise")
		w.buildReprise(0)
	}
	return installed
}

func loadRecording(t *testing.T, release previousrelease.Release, formatVersion uint32) *recording {
	recorded := &recording{directory: t.ArtifactDir()}
	if *recordingsDirectory != "" {
		recorded.directory = filepath.Join(*recordingsDirectory, fmt.Sprint("format", formatVersion))
	}
	w := (&workspace{directory: recorded.directory}).bindTest(t)
	if _, err := os.Stat(w.getPath(recordingName)); err != nil {
		w.requireNoError(os.MkdirAll(w.directory, 0o700))
		w.recordRelease(release, formatVersion)
	}
	w.requireNoError(json.Unmarshal(w.readFile(recordingName), recorded))
	return recorded
}

// verifyUpgrade starts the present release on the crashed data directories. Its load loses no reply of the non-idempotent endpoint.
func verifyUpgrade(w *workspace, recorded *recording, installed installation) {
	c := w.startRecordedCluster(installed.present, recorded)
	c.pollUntilNoError(func() error { // The command knows the version only if a node answers within a second.
		output, err := c.newCommand("cluster", "resize", "--timeout=10s", c.getAddressFlag()).CombinedOutput()
		if err == nil || !bytes.Contains(output, []byte("run 'reprise cluster upgrade")) {
			return fmt.Errorf("a resize on the bridge has the error %v and the output %q, expected a refusal that names the upgrade", err, output)
		}
		return nil
	})
	background := c.newLoad("upgrade", "non-idempotent")
	background.startClients()
	c.raiseToPreviousFormat(recorded.FormatVersion)
	c.upgradeEndTime = time.Now()
	c.migrateToRebuilds()
	c.upgradeFormat()
	background.finishLoad()
	c.finishTransactions()
	c.finishTimers(installed)
	c.verifyNodesKeptTheirData()
}

// verifyInterruptedUpgrade replaces the running earlier release under load. One node of each group is down throughout.
func verifyInterruptedUpgrade(w *workspace, recorded *recording, installed installation) {
	c := w.startRecordedCluster(recorded.getPath("reprise"), recorded)
	background := c.newLoad("upgrade", "idempotent")
	background.startClients()
	absentNodes, activeNodes := listNodes(0), listNodes(1, 2, 3, 4)
	c.applyToNodes(c.nodes.Kill, absentNodes)
	batchSize := len(activeNodes)
	if recorded.FormatVersion >= 4 {
		batchSize = groupCount // The restart is rolling.
	}
	c.replaceExecutable(installed.present, activeNodes, batchSize)
	if recorded.FormatVersion >= stagesCase.minFormatVersion { // The bridge has loaded their rows from the disk.
		index := slices.IndexFunc(releaseCases, func(testCase releaseCase) bool { return testCase.name == stagesCase.name })
		for distance := range groupCount {
			stagesCase.setup(c.newCaseRun(index, distance))
		}
	}
	c.raiseToPreviousFormat(recorded.FormatVersion)
	c.upgradeEndTime = time.Now()
	c.migrateToRebuilds()
	for lineCount := 1; c.interruptUpgrade(lineCount, activeNodes) && c.abortUpgrade(); lineCount++ {
		background.waitForProgress()
	}
	for lineCount := 1; c.interruptUpgrade(lineCount, activeNodes); { // The steps after the commit remain.
		lineCount++
	}
	background.finishLoad()
	c.applyToNodes(c.nodes.Restart, absentNodes)
	c.waitUntilCaughtUp(c.nodes.GetTopology().ListNodeIDs())
	c.applyToNodes(c.nodes.Kill, listNodes(1, 2)) // Each majority now includes the node that was down.
	c.finishTransactions()
	c.finishTimers(installed)
}

// listNodes returns the nodes with slots in every group, ordered by slot.
func listNodes(slots ...int) (ids []platform.NodeID) {
	for _, slot := range slots {
		for group := range groupCount {
			ids = append(ids, platform.NodeID{Group: group, Slot: slot})
		}
	}
	return ids
}

func (c *runningCluster) applyToNodes(action func(platform.NodeID) error, ids []platform.NodeID) {
	c.Helper()
	var actions errgroup.Group
	for _, id := range ids {
		actions.Go(func() error { return action(id) })
	}
	c.requireNoError(actions.Wait())
}

func (c *runningCluster) waitUntilCaughtUp(ids []platform.NodeID) {
	c.Helper()
	c.applyToNodes(func(id platform.NodeID) error { return c.nodes.WaitUntilCaughtUp(c.ctx, id, true) }, ids)
}

func (c *runningCluster) upgradeFormat() {
	c.Helper()
	c.runReprise(slices.Concat(upgradeArguments, []string{c.getAddressFlag()})...)
}

// abortUpgrade returns false if the upgrade is already committed.
func (c *runningCluster) abortUpgrade() bool {
	output, err := c.newCommand("cluster", "upgrade", "--abort", c.getAddressFlag()).CombinedOutput()
	if err != nil && !bytes.Contains(output, []byte("the upgrade is committed")) {
		c.Fatalf("--abort: %v\n%s", err, output)
	}
	return err == nil
}

// replaceExecutable declares that every endpoint has effects, and restarts ids in batches.
func (c *runningCluster) replaceExecutable(executable string, ids []platform.NodeID, batchSize int) {
	changed, err := topology.Load(c.nodes.GetTopologyPath())
	c.requireNoError(err)
	for name, endpoint := range changed.Endpoints {
		endpoint.ReadOnly = new(false)
		changed.Endpoints[name] = endpoint
	}
	c.requireNoError(changed.Save(c.nodes.GetTopologyPath()))
	c.linkNodeExecutable(executable)
	for batch := range slices.Chunk(ids, batchSize) {
		c.applyToNodes(c.nodes.Terminate, batch)
		c.applyToNodes(c.nodes.Restart, batch)
		c.waitUntilCaughtUp(batch)
	}
}

// interruptUpgrade kills the command and a random set of the nodes ids once the command has printed lineCount lines, and
// restarts those nodes. It returns false if the command has succeeded before.
func (c *scriptCluster) interruptUpgrade(lineCount int, ids []platform.NodeID) bool {
	command := c.newCommand(slices.Concat(upgradeArguments, []string{c.getAddressFlag()})...)
	output, err := command.StdoutPipe()
	c.requireNoError(err)
	command.Stderr = command.Stdout
	c.requireNoError(command.Start())
	var lines []string
	for scanner := bufio.NewScanner(output); len(lines) < lineCount && scanner.Scan(); {
		lines = append(lines, scanner.Text())
	}
	if len(lines) < lineCount {
		if err := command.Wait(); err != nil {
			c.Fatalf("the upgrade failed with %v and the output %q", err, lines)
		}
		return false
	}
	time.Sleep(rand.N(20 * time.Millisecond))
	var killedNodes []platform.NodeID
	for _, index := range rand.Perm(len(ids))[rand.N(len(ids)):] {
		killedNodes = append(killedNodes, ids[index])
	}
	c.Logf("SIGKILL of the command and the nodes %v after %q", killedNodes, lines[lineCount-1])
	c.requireNoError(command.Process.Kill())
	c.applyToNodes(c.nodes.Restart, killedNodes)
	_ = command.Wait() // It reports the signal.
	return true
}

func verifyRestore(w *workspace, recorded *recording, installed installation) {
	w.runOnStoredData(recorded.FormatVersion, "backup", "verify", recorded.getPath(backupName))
	w.finishRestore(recorded.getPath(backupName), recorded, installed)
}

// finishRestore books the requests that the source has sent with their real replies.
func (w *workspace) finishRestore(source string, recorded *recording, installed installation) {
	w.runOnStoredData(recorded.FormatVersion, "restore", "dev", source, "--data-dir", clusterName)
	c := w.startScriptCluster(installed.present, recorded, w.startBank(bankRefusing, recorded.Requests), recorded.BackupTimestamps)
	c.isRestored = true
	if recorded.FormatVersion >= firstSupportedSDK && recorded.FormatVersion < formatversion.Previous {
		c.upgradeFormat() // An unfinished restore converts too.
	}
	c.finishTransactions()
	c.finishTimers(installed)
	c.verifyNodesKeptTheirData()
}

// resumeRestore repeats the writes that followed the backup, releases both endpoints and starts the timers.
func (c *scriptCluster) resumeRestore() {
	run, repeated := c.runReprise, c.newCancellationRun(clusterName)
	c.newLoad(recordedLoadName, "idempotent").repeatStarts(c.recording.LoadCount)
	if c.recording.FormatVersion < firstSupportedSDK {
		run = c.runBridge
	} else {
		c.confirmAll(repeated.expandNames("@deposit"), repeated.expandNames("@payment"))
	}
	repeated.startPayment()
	// The request of a transaction that was cancelled before the cut is an orphan.
	cancelled, err := c.client.Lookup(c.ctx, c.newCancellationRun(backupName).expandNames("@payment"))
	c.requireNoError(err)
	for _, endpoint := range []string{"idempotent", "non-idempotent"} {
		var lines bytes.Buffer
		for body, request := range c.recording.Requests {
			if words := strings.Fields(body); request.IsProcessed && words[1] == endpoint {
				c.requireNoError(json.NewEncoder(&lines).Encode(client.ProcessedRequest{
					Transaction: words[0], Key: request.Key, Body: strconv.AppendQuote(nil, body), Reply: []byte(bankReply),
					Dismiss: words[0] == cancelled[0].ID && cancelled[0].Status == client.StatusAborted,
				}))
			}
		}
		c.requireNoError(os.WriteFile(c.getPath(endpoint+".jsonl"), lines.Bytes(), 0o600))
		run("restore", "release", endpoint, "--processed", endpoint+".jsonl", c.getAddressFlag())
	}
	held, err := c.client.ListHeldRequests(c.ctx)
	c.requireNoError(err)
	for _, request := range held { // The bank's lists are complete, so it has processed none of these.
		if !request.IsInDoubt {
			c.Errorf("%+v is still held, and not in doubt", request)
		}
		run("tx", "resolve", request.TransactionID, "--key", request.Key, "--attempt", request.Attempt, "--send", c.getAddressFlag())
	}
	run("restore", "resume", c.getAddressFlag())
}

// confirmAll confirms the open transactions and ids. The stored data has no abort that a client has replaced.
func (c *runningCluster) confirmAll(ids ...string) {
	for id, err := range c.client.ListUnconfirmedTransactions(c.ctx) {
		c.requireNoError(err)
		ids = append(ids, id)
	}
	_, err := c.client.ConfirmTransactions(c.ctx, ids...)
	c.requireNoError(err)
}

// finishTimers restarts all nodes with advanced clocks, ends the remaining transactions, and checks the audits.
func (c *scriptCluster) finishTimers(installed installation) {
	c.applyToNodes(c.nodes.Kill, c.nodes.GetTopology().ListNodeIDs())
	c.linkNodeExecutable(installed.later)
	c.requireNoError(errors.Join(c.nodes.Recover(), c.nodes.WaitUntilReady(c.ctx)))
	c.runPhase(phaseExpiry)
	filter := &reprisev1.TransactionFilter{Statuses: []reprisev1.TransactionState{reprisev1.TransactionState_TRANSACTION_STATE_OPEN}}
	open, err := c.client.ListTransactions(c.ctx, &reprisev1.ListTransactionsRequest{Filter: filter})
	if err != nil || len(open.Transactions) > 0 {
		c.Errorf("the open transactions are %v with error %v, expected none", open, err)
	}
	c.verifyAudits()
	c.pollUntilNoError(c.checkHealth)
}

// verifyAudits checks the recorded audit file, and new ones of transactions that ended before and after the upgrade.
func (c *scriptCluster) verifyAudits() {
	verifyAudit := func(isFromRebuild bool, arguments ...string) {
		run, executable := c.runReprise, c.recording.getPath(scriptName)
		arguments = append([]string{"verify", "--public-key", "idempotent=" + getEndpointPublicKey(), "--public-key", "non-idempotent=" + getEndpointPublicKey()}, arguments...)
		if isFromRebuild {
			executable += rebuildSuffix
		} else if c.recording.FormatVersion < firstSupportedSDK {
			c.requireRefusal(buildinfo.Bridge6.Name+" verify", append(arguments, "--executable", executable)...)
			run = c.runBridge
		}
		run(append(arguments, "--executable", executable)...)
	}
	verifyAudit(false, c.recording.getPath(auditName))
	script, err := os.ReadFile(c.recording.getPath(scriptName))
	c.requireNoError(err)
	for index, testCase := range releaseCases {
		if testCase.auditedID == "" {
			continue
		}
		id := c.newCaseRun(index, 1).expandNames(testCase.auditedID)
		c.runReprise("export", id, "--output", id, c.getAddressFlag())
		fileArguments := []string{id}
		audited, err := c.client.LookupWithAudit(c.ctx, id)
		c.requireNoError(err)
		if c.isRestored { // An operator's reply has no signature.
			outcome := strings.TrimSuffix(fmt.Sprint(audited[0].Status, ":", audited[0].ErrorCode), ":")
			fileArguments = append(fileArguments, "--hash", audited[0].Audit.Hash, "--outcome", outcome)
		}
		verifyAudit(audited[0].Audit.Deployment != fmt.Sprintf("%x", sha256.Sum256(script)), fileArguments...)
	}
}
