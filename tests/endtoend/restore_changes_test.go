package endtoend

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestRestoreWithAnAddedWitnessHoldsWhatTheSourceHasAborted(t *testing.T) {
	t.Parallel()
	d, witnessDirectory := startPayoutDrill(t, 1, topology.Archive{URL: "file://" + t.TempDir()}), t.TempDir()
	d.payJob("first")
	d.config.Archive.URL += "#witness=file://" + witnessDirectory
	d.saveFile(func(changed *topology.Topology) { changed.Archive = d.config.Archive })
	for _, id := range d.cluster.GetTopology().ListNodeIDs() {
		d.requireNoError(d.cluster.Reload(id))
	}
	d.waitUntil("the witness has a receipt", func() bool {
		receipts, _ := filepath.Glob(filepath.Join(witnessDirectory, "*", "receipts", "group-0", "log", "*", "*"))
		return len(receipts) > 0
	})

	d.startTransaction("original", "pay", "original")
	d.waitForArchive()
	cutTime := time.Now().UTC().Format(time.RFC3339Nano)
	d.requireCommand(true, "", "tx", "cancel", "original")
	d.payJob("replacement")
	d.waitForArchive()
	d.planRestore("The restore is lossy", "--time", cutTime)
	requireCommand(t, true, "reprise restore orphans", "restore", "seal", d.getPlanPath(), "--stop-source")
	orphans, err := exec.Command(getNodeExecutable(), "restore", "orphans", d.getPlanPath(), "bank").Output()
	orphansPath := filepath.Join(t.TempDir(), "orphans.jsonl")
	d.requireNoError(errors.Join(err, os.WriteFile(orphansPath, orphans, 0o600)))

	// No client repeats the cancellation.
	d.startRestoredCluster()
	d.submitJobs("original", "original", "original")
	d.waitForHeldRequests(2)
	d.confirmAll()
	d.requireCommand(true, "booked 1 replies and sent 0", "restore", "release", "bank", "--processed", orphansPath)
	d.resumeAndCheck()
}

// beginGrowth pauses a resize once the shard map has groupCount groups. The last of them then usually has no shard.
func (d *archiveDrill) beginGrowth(groupCount int) {
	d.Helper()
	d.requireNoError(d.cluster.StartGroups(d.ctx, groupCount))
	runResize := func(arguments ...string) string {
		return requireCommand(d.T, true, "", append([]string{"cluster", "resize", "--address", d.cluster.GetClientAddresses()[0]}, arguments...)...)
	}
	runResize("--no-wait", fmt.Sprint("--groups=", groupCount), "--topology", d.cluster.GetTopologyPath())
	d.waitUntil("the last group is added", func() bool { return strings.Contains(runResize(), fmt.Sprintf("Group %d has", groupCount-1)) })
	runResize("--pause")
}

func TestAddedGroupWithoutTheArchiveMakesARestoreLossy(t *testing.T) {
	t.Parallel()
	d := startPayoutDrill(t, 1, startSlowArchive(t))
	d.waitForArchive()
	d.saveFile(func(changed *topology.Topology) { changed.Archive = topology.Archive{} })
	d.beginGrowth(2)
	d.waitUntil("the archive shows the addition of group 1", func() bool {
		output, _ := exec.Command(getNodeExecutable(), "restore", "plan", d.config.Archive.URL, "--source-topology", d.cluster.GetTopologyPath(),
			"--output", t.TempDir(), "--source-stopped-at=now").CombinedOutput()
		return strings.Contains(string(output), "The restore is lossy: the archive's directory cluster-"+d.cluster.GetTopology().ClusterID+"/group-1/log is empty")
	})
}

func TestBackupsAreRestoredDuringAGrowthAndAfterAShrink(t *testing.T) {
	t.Parallel()
	d := startPayoutDrill(t, 1, topology.Archive{})
	restoreCluster := func() {
		directory := t.TempDir()
		d.requireCommand(true, "Created backup", "backup", "create", directory)
		d.config.GroupCount = 0
		d.restoreBackup(directory)
		processed, _ := d.bank.listPayments()
		d.requireCommand(true, "Released", "restore", "release", "bank", "--processed", writeJSONLines(d.harness, processed...))
		d.requireCommand(true, "", "restore", "resume")
	}
	restoreCluster()
	// A group learns of the first restore only with its first shard.
	d.beginGrowth(3)
	restoreCluster()
	d.requireCommand(true, "", "cluster", "move", fmt.Sprint(keyspace.GetTransactionShard("job")), "2")
	d.payJob("job")
	_, err := d.cluster.Resize(d.ctx, 1)
	d.requireNoError(err)
	restoreCluster()
}
