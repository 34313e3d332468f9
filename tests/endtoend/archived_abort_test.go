package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestRestoreUndoesNoReportedAbort(t *testing.T) {
	t.Parallel()
	archiveDirectory, mountPoint := t.TempDir(), filepath.Join(t.TempDir(), "archive")
	mountDirectory(t, mountPoint, archiveDirectory)
	d := startPayoutDrill(t, 1, newWitnessedArchive(t, mountPoint))
	const id = "original"
	d.startTransaction(id, "pay", id)
	d.waitForArchive()
	_, err := d.client.Cancel(d.ctx, id)
	d.requireNoError(err)
	d.requireNoError(os.Remove(mountPoint))
	d.cluster.Stop()
	mountDirectory(t, mountPoint, archiveDirectory)
	d.planRestore("The restore is exact")
	requireCommand(t, true, "The restore is exact", "restore", "seal", d.getPlanPath(), "--stop-source")
	d.restoreAllNodes()

	// The restored cluster begins no log in an empty mount point.
	mountDirectory(t, mountPoint, t.TempDir())
	d.harness, _ = startConfiguredCluster(t, d.config)
	d.waitForLostLog(0)
	mountDirectory(t, mountPoint, archiveDirectory)
	d.waitForArchive() // Until the next upload, a wait for an abort of the cut fails.
	d.submitJobs(id, id, "replaced")
	d.resumeAndCheck()
	d.requireOutcome(id, "cancelled")
}

func TestRevocationFailsUntilAnUnreachableArchiveIsAbandoned(t *testing.T) {
	t.Parallel()
	d, archiveDirectory := &archiveDrill{}, t.TempDir()
	d.harness, _ = startConfiguredCluster(t, localcluster.Config{
		Binary: getNodeExecutable(), Directory: t.TempDir(), Secure: true, Archive: topology.Archive{URL: "file://" + archiveDirectory},
	})
	revokeSubject := func(expectsSuccess bool, expectedText string) {
		t.Helper()
		credentials := d.cluster.GetCredentialsDirectory()
		requireCommand(t, expectsSuccess, expectedText, "token", "revoke", "--subject=carrier", "--address", d.cluster.GetClientAddresses()[0],
			"--ca", filepath.Join(credentials, "ca.crt"), "--token-file", filepath.Join(credentials, "admin.token"))
	}
	d.waitForArchive()
	d.requireNoError(os.Rename(archiveDirectory, archiveDirectory+"-unreachable"))
	d.saveFile(func(changed *topology.Topology) { changed.Archive = topology.Archive{} })
	d.restartNodes(func() {})
	d.requireNoError(d.cluster.WaitUntilReady(d.ctx))
	revokeSubject(false, "the archive has not stored it")
	d.requireNoError(os.Rename(archiveDirectory+"-unreachable", archiveDirectory))
	d.waitUntil("the group has abandoned the archive", func() bool {
		return strings.Contains(fmt.Sprint(d.client.WaitForArchive(d.ctx)), "has no archive")
	})
	revokeSubject(true, "")
}

func TestUnmountedArchiveIsNotTakenForAbandoned(t *testing.T) {
	t.Parallel()
	archiveDirectory, emptyDirectory, mountPoint := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "archive")
	mountDirectory(t, mountPoint, archiveDirectory)
	d := startPayoutDrill(t, 1, topology.Archive{URL: "file://" + mountPoint})
	d.payJob("first")
	mountDirectory(t, mountPoint, emptyDirectory)
	d.submitJob("second")
	d.waitForLostLog(1)
	d.saveFile(func(changed *topology.Topology) { changed.Archive = topology.Archive{} })
	for _, id := range d.cluster.GetTopology().ListNodeIDs() {
		d.requireNoError(d.cluster.Reload(id))
	}
	hasMark := func(directory string) bool {
		marks, _ := filepath.Glob(filepath.Join(directory, "*", "receipts", "group-0", "abandoned"))
		return len(marks) > 0
	}
	d.waitUntil("the leader has marked the wrong directory", func() bool { return hasMark(emptyDirectory) })
	d.waitForLostLog(1)
	mountDirectory(t, mountPoint, archiveDirectory)
	d.requireOutcome("second", "")
	if !hasMark(archiveDirectory) {
		t.Error("the group pays without its archive, which is not marked as abandoned")
	}
}

// With one group, an abort ends in the entry that knows it to be archived.
func TestFollowUpEndsOnlyAfterTheArchiveHasTheAbort(t *testing.T) {
	t.Parallel()
	d := startPayoutDrill(t, 1, startSlowArchive(t))
	d.requireCommand(true, "", "deploy", buildTestProgram(t, "stages", "").path)
	d.waitForArchive() // The upload of the executables can outlast a cancellation's timeout.
	for number := range 5 {
		id := fmt.Sprint("occupant-", number)
		d.startTransaction(id, "occupy", []string{id})
		_, err := d.client.Cancel(d.ctx, id)
		d.requireNoError(err)
		parent := d.requireOutcome(id, "cancelled")
		if followUp := d.requireOutcome(parent.FollowUpID, ""); followUp.EndTimeMicros < parent.EndTimeMicros {
			t.Errorf("the follow-up has ended at %v, and the abort of its parent only at %v", followUp.EndTimeMicros, parent.EndTimeMicros)
		}
	}
}
