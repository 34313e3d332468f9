package countercheck

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/tests/countercheck/schema"
)

// restoredCluster is started after the source has stopped. It has each outcome that was reported before startTime.
type restoredCluster struct {
	name, directory string
	startTime       time.Time
}

func (c *check) restoreBackup() {
	startTime, directory := time.Now(), filepath.Join(c.TempDir(), "backup")
	_, err := c.clients[0].CreateBackup(c.ctx, directory, client.BackupOptions{})
	testkit.RequireNoError(c, err)
	c.restoreCluster("backup", directory, startTime)
}

func (c *check) restoreArchive() {
	startTime := time.Now()
	testkit.RequireNoError(c, c.clients[0].WaitForArchive(c.ctx))
	c.restoreCluster("archive", c.archiveURL, startTime)
}

func (c *check) restoreCluster(name, source string, startTime time.Time) {
	restored := restoredCluster{name: name, directory: filepath.Join(c.TempDir(), "restored"), startTime: startTime}
	testkit.RequireNoError(c, c.runCommand("restore", "dev", source, "--data-dir", restored.directory))
	c.updateRecord(func() { c.restores = append(c.restores, restored) })
}

// verifyRestore lets the open transactions of the cut end, and runs the workload on the same keys.
func (c *check) verifyRestore(restored restoredCluster) {
	c.Run(restored.name, func(t *testing.T) {
		r := newCheck(t, c.executable)
		r.lastID.Store(c.lastID.Load())
		r.startCluster(localcluster.Config{Directory: restored.directory})
		r.readKeys(getHotKey(0), getHotKey(1), getHotKey(2), getHotKey(3), fullKey, schema.VersionKey)
		ids := slices.Collect(maps.Keys(c.operations))
		_, err := r.clients[0].ConfirmTransactions(r.ctx, ids...)
		testkit.RequireNoError(t, errors.Join(err, r.clients[0].ResumeRestore(r.ctx)))
		outcomes, err := r.clients[0].Lookup(r.ctx, ids...)
		testkit.RequireNoError(t, err)
		for _, outcome := range outcomes {
			id, operation := outcome.ID, c.operations[outcome.ID]
			r.operations[id] = operation
			if reportTime := c.reportTimes[id]; reportTime.Before(restored.startTime) {
				r.checkRule("a restore has each reported outcome", outcome.Status != client.StatusNotFound && outcome.Status != client.StatusOpen, outcome)
				r.reportTimes[id] = reportTime
			}
			if outcome.Status == client.StatusOpen {
				outcome = r.awaitOutcome(id)
			}
			if outcome.Status == client.StatusCommitted && operation.Child != nil {
				r.awaitOutcome(schema.GetChildID(id))
			}
		}
		r.runTransaction(newWithdrawal(fullKey, largeAmount)) // The cut may lie within fillHotKey.
		stopWorkload := r.startWorkload()
		time.Sleep(time.Second)
		stopWorkload()
		r.verifyRecord()
		r.verifyDurations()
		r.verifyHealth()
	})
}
