package endtoend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// takeEqualJob starts a worker whose payment has the same body as all others.
func (d *archiveDrill) takeEqualJob(worker string) {
	d.Helper()
	d.startTransaction(worker, "pay", worker)
	_, err := d.client.Send(d.ctx, client.Message{ID: "job", Name: "jobs", Key: []string{worker}, Payload: []string{"fee"}})
	d.requireNoError(err)
}

func (d *archiveDrill) restoreBackup(directory string) {
	d.cluster.Stop()
	d.harness, _ = startRestoredCluster(d.T, directory, d.config)
}

func TestReplacementKeysAreNewAfterEachRestore(t *testing.T) {
	t.Parallel()
	d, emptyBackup, finalBackup := startPayoutDrill(t, 1, topology.Archive{}), t.TempDir(), t.TempDir()
	d.requireCommand(true, "Created backup", "backup", "create", emptyBackup)
	// In each cluster, other workers take the jobs that are paid already, and the first worker takes a new one.
	for paidCount := range 3 {
		if paidCount > 0 {
			d.restoreBackup(emptyBackup)
			processed, _ := d.bank.listPayments()
			for index := range processed {
				d.takeEqualJob(fmt.Sprint("other-", index))
			}
			for index, held := range d.waitForHeldRequests(paidCount) {
				processed[index].AssignTo = held.Key
			}
			d.confirmAll("worker")
			d.requireCommand(true, "Released", "restore", "release", "bank", "--processed", writeJSONLines(d.harness, processed...))
		}
		d.takeEqualJob("worker")
		d.requireOutcome("worker", "")
		if payments, _ := d.bank.listPayments(); len(payments) != paidCount+1 {
			t.Fatalf("the bank has %d payments, expected %d", len(payments), paidCount+1)
		}
	}
	d.requireCommand(true, "Created backup", "backup", "create", finalBackup)
	d.restoreBackup(finalBackup)
	processed, _ := d.bank.listPayments()
	d.requireCommand(true, "booked 0 replies and sent 0", "restore", "release", "bank", "--processed", writeJSONLines(d.harness, processed...))
}

func TestRestoredTimersStandAtTheirOwnGroupsCut(t *testing.T) {
	t.Parallel()
	d := startPayoutDrill(t, 2, startSlowArchive(t))
	d.waitForArchive()
	// The leader survives, so it archives every entry on which group 0 can depend.
	leader, err := d.cluster.FindLeader(d.ctx, 1)
	d.requireNoError(err)
	for _, follower := range d.cluster.GetRunningFollowers(leader)[:platform.Majority] {
		d.requireNoError(d.cluster.Kill(follower))
	}
	lossTime := time.Now()
	d.waitUntil("the cut of group 0 is later than the loss of group 1", func() bool {
		status, err := d.client.GetClusterStatus(d.ctx)
		return err == nil && slices.ContainsFunc(status.Groups[0].Replicas, func(replica *reprisev1.ReplicaReport) bool {
			return replica.State.GetArchive().GetCutTimeMicros() > lossTime.UnixMicro()
		})
	})
	d.planRestore("")
	requireCommand(t, true, "", "restore", "seal", d.getPlanPath(), "--stop-source")
	d.startRestoredCluster()
	statuses, err := d.client.GetRestoreStatus(d.ctx)
	d.requireNoError(err)
	times := []int64{statuses[1].BackupTimeMicros, lossTime.UnixMicro(), statuses[0].BackupTimeMicros}
	if !slices.IsSorted(times) {
		t.Errorf("the timer clock of group 1, its loss and the timer clock of group 0 have the times %v, expected ascending ones", times)
	}
}
