package compatibility

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/audit"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	manifestVersion = 1
	// fixtureAge is how long after its creation a fixture is opened, on the clocks of the replicas.
	fixtureAge = 30 * 24 * time.Hour
)

// The entries of a fixture's archive.
const (
	manifestName    = "fixture.json"
	clusterName     = "cluster"
	backupName      = "backup"
	auditName       = "audit.json"
	launcherName    = "launcher"
	credentialsName = "credentials"
	transcriptsName = "transcripts"
)

// manifest is a stored format: add fields, but change none.
type manifest struct {
	Version      int       `json:"version"`
	CreationTime time.Time `json:"creation_time"`
	ClusterID    string    `json:"cluster_id"`
	// AuditHash is the hash of the transaction in the audit file.
	AuditHash     string `json:"audit_hash"`
	ClusterChecks []step `json:"cluster_checks"`
	BackupChecks  []step `json:"backup_checks"`
	// WorkerProtocol is the version of the deployed worker. The fixtures of version 1 omit it.
	WorkerProtocol uint32 `json:"worker_protocol"`
	// FormatVersion is that of the release. The fixtures of versions 2 and 3 omit it.
	FormatVersion uint32 `json:"format_version"`
}

func (m *manifest) getFormatVersion() uint32 {
	switch {
	case m.FormatVersion != 0:
		return m.FormatVersion
	case m.WorkerProtocol == 2:
		return 3
	default:
		return 2
	}
}

func getFixturePath(name string) string { return filepath.Join("testdata", "fixtures", name+".zip") }

// extractFixture returns a new directory with the content of an archive.
func extractFixture(t *testing.T, path string) (directory string, stored manifest) {
	archive, err := zip.OpenReader(path)
	testkit.RequireNoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	testkit.RequireNoError(t, os.CopyFS(directory, archive))
	content, err := os.ReadFile(filepath.Join(directory, manifestName))
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, json.Unmarshal(content, &stored, json.RejectUnknownMembers(true)))
	if stored.Version != manifestVersion {
		t.Fatalf("the manifest has version %d, expected %d", stored.Version, manifestVersion)
	}
	return directory, stored
}

func TestFixturesOfEveryRelease(t *testing.T) {
	paths, err := filepath.Glob(getFixturePath("*"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found the fixtures %q with error %v, expected at least one", paths, err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".zip"), func(t *testing.T) { verifyFixture(t, path) })
	}
}

func verifyFixture(t *testing.T, path string) {
	directory, stored := extractFixture(t, path)
	if version := stored.getFormatVersion(); version != formatversion.Latest && earlierReleases[version] == "" {
		t.Skipf("format version %d needs the build tag release", version)
	}
	w := newWorkspace(t, directory, stored.getFormatVersion())
	t.Run("audit_file", func(t *testing.T) { verifyAuditFile(w.bindTest(t), &stored) }) // It changes the environment.
	t.Parallel()
	w.buildReprise(time.Until(stored.CreationTime.Add(fixtureAge)))
	t.Run("data_directories", func(t *testing.T) { verifyDataDirectories(w.bindTest(t), &stored) })
	t.Run("backup", func(t *testing.T) { verifyBackup(w.bindTest(t), &stored) })
	t.Run("credentials", func(t *testing.T) { verifyCredentials(w.bindTest(t), &stored) })
	t.Run("worker_transcripts", func(t *testing.T) { verifyTranscripts(w.bindTest(t), stored.getFormatVersion()) })
}

// verifyDataDirectories starts the nodes without their markers, as after a power cut, so no boot ID is involved.
func verifyDataDirectories(w *workspace, stored *manifest) {
	cluster := w.startCluster(clusterName, priceAtOpening, 0)
	cluster.raiseToPreviousFormat(w.formatVersion)
	cluster.upgradeAndRunChecks(stored.ClusterChecks)
	cluster.verifyClock(stored.CreationTime.Add(fixtureAge))
	cluster.verifyRevocations()
	cluster.verifyNodesKeptTheirData()
}

// upgradeAndRunChecks upgrades as early as it can. The transactions of an unsupported SDK first need the migration among checks,
// because some are held. The finished ones are then checked a second time.
func (c *runningCluster) upgradeAndRunChecks(checks []step) {
	if c.formatVersion < firstSupportedSDK {
		c.requireRefusalOfEarlierSDK()
		index := slices.IndexFunc(checks, func(check step) bool { return check.Migrate != nil })
		c.requireNoError(buildPresent(c.ctx, c.getPath(presentWorkerName), workerPackage, "-trimpath"))
		checks[index].Migrate.Launcher = strings.ReplaceAll(checks[index].Migrate.Launcher, workerName, presentWorkerName)
		c.runSteps(checks[:index+1])
		finished := slices.DeleteFunc(slices.Clone(checks[:index]), func(check step) bool {
			return check.Transaction == nil || check.Transaction.Status == client.StatusOpen
		})
		checks = append(finished, checks[index+1:]...)
	}
	c.upgradeFormat()
	c.runSteps(checks)
}

// verifyClock proves that the fixture's deadlines are measured by the shifted date, whatever today's is.
func (c *runningCluster) verifyClock(expected time.Time) {
	c.runSteps([]step{newStart("clock", "get-time", input{})})
	finished, err := c.client.Wait(c.ctx, "clock")
	c.requireNoError(err)
	seconds, err := strconv.ParseInt(finished.Result.String(), 10, 64)
	c.requireNoError(err)
	if actual := time.Unix(seconds, 0); actual.Sub(expected).Abs() > time.Hour {
		c.Errorf("the log time is %v, expected about %v", actual, expected)
	}
}

func (c *runningCluster) verifyRevocations() {
	entries, err := c.client.ListRegistryEntries(c.ctx, token.RevocationPrefix)
	c.requireNoError(err)
	findEntry := func(name string) *reprisev1.RegistryEntry {
		if index := slices.IndexFunc(entries, func(entry *reprisev1.RegistryEntry) bool { return entry.Name == name }); index >= 0 {
			return entries[index]
		}
		return nil
	}
	for subject, isRevoked := range map[string]bool{validSubject: false, subjectRevokedByID: true, subjectRevokedByName: true} {
		claims, err := token.Decode(readToken(c.workspace, subject))
		c.requireNoError(err)
		if err := claims.CheckRevocation(findEntry); (err != nil) != isRevoked {
			c.Errorf("the revocation of %q is %v, expected revoked = %v", subject, err, isRevoked)
		}
	}
}

var damagePattern = regexp.MustCompile(`level=(WARN|ERROR).*(corrupt|damaged|diverged|dissent|history store failed)`)

// verifyNodesKeptTheirData excludes that a node has failed to read its files, and has been rebuilt from the others.
// It reads the logs, because a rebuilt node deletes the data that it has quarantined.
func (c *runningCluster) verifyNodesKeptTheirData() {
	c.pollUntilNoError(c.checkHealth)
	for _, id := range c.nodes.GetTopology().ListNodeIDs() {
		log, err := os.ReadFile(c.nodes.GetPaths(id).LogFile)
		c.requireNoError(err)
		if damagePattern.Match(log) {
			c.Errorf("node %v has logged damage:\n%s", id, log)
		}
	}
}

// checkHealth fails if a replica is down, lags, lacks history, has an alarm or has another state hash.
func (c *runningCluster) checkHealth() error {
	status, err := c.client.GetClusterStatus(c.ctx)
	if err == nil && status.Health != reprisev1.Health_HEALTH_HEALTHY {
		return fmt.Errorf("the cluster is not healthy: %v", status.Groups)
	}
	return err
}

func verifyBackup(w *workspace, stored *manifest) {
	const restoredName = "restored"
	w.runOnStoredData(w.formatVersion, "backup", "verify", backupName)
	w.runOnStoredData(w.formatVersion, "restore", "dev", backupName, "--data-dir", restoredName)
	cluster := w.startCluster(restoredName, priceAtOpening, 365*24*time.Hour) // That exceeds the backup's age.
	if w.formatVersion >= formatversion.Previous {                            // The bridge's restore has no confirmations.
		cluster.confirmAll()
	}
	w.runReprise("restore", "resume", cluster.getAddressFlag())
	cluster.upgradeAndRunChecks(stored.BackupChecks)
	cluster.verifyNodesKeptTheirData()
}

// verifyAuditFile calls what `reprise verify` calls, because that command accepts no script as the executable.
func verifyAuditFile(w *workspace, stored *manifest) {
	w.Setenv("TMPDIR", w.directory) // The copy of the launcher must find the worker.
	file, err := audit.ReadFile(bytes.NewReader(w.readFile(auditName)))
	w.requireNoError(err)
	verifier, err := signing.NewVerifier([]string{getEndpointPublicKey()})
	w.requireNoError(err)
	checks, err := audit.VerifyWithExecutable(w.ctx, file, w.readFile(launcherName), audit.Trust{
		Hash: stored.AuditHash, Verifiers: map[string]*signing.Verifier{"prices": verifier},
	})
	if w.formatVersion < firstSupportedSDK { // TestBridgePassesItsOwnTests verifies this file.
		if text := fmt.Sprint(checks, err); !strings.Contains(text, buildinfo.Bridge6.Name+" verify") {
			w.Errorf("the result is %s, expected a refusal that names the bridge", text)
		}
		return
	}
	w.requireNoError(err)
	for _, name := range []string{"executable", "hash", "summary", "outcome", "replay", "signature"} {
		if index := slices.IndexFunc(checks, func(check audit.Check) bool { return check.Name == name }); index < 0 || checks[index].Failed {
			w.Errorf("the checks are %v, expected that %q passes", checks, name)
		}
	}
}
