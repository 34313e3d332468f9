package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

const (
	// After a restore, clients repeat the starts from repeatedIDMargin IDs before the backup began until as many
	// after it ended, and repeatedOldIDCount of any age.
	repeatedIDMargin   = 500
	repeatedOldIDCount = 500
	resolutionInterval = 250 * time.Millisecond
)

// Backup is a backup that the workload has created.
type Backup struct {
	Name, Directory string
	startTime       time.Time
	// idCountBefore and idCountAfter are the numbers of registered IDs when the command began and ended.
	idCountBefore, idCountAfter int
	// ShortensRetention makes all outcomes of the restored cluster expire, after its final state is recorded.
	ShortensRetention bool
	// FollowsUpgrade is true if the backup has transactions of the previous release.
	FollowsUpgrade bool
	// overdueProofs, if not empty, are sent to the restored cluster while it holds its timers.
	overdueProofs []record.Write
}

// NodeControl has the operations on all nodes of a restored cluster. Neither waits for the nodes.
type NodeControl struct {
	RestartNodes func() error
	// ReloadSettings takes lines of the topology's [settings].
	ReloadSettings func(settings string) error
}

func (w *Workload) rememberStart(start record.Write) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, found := w.starts[start.ID]; !found {
		w.starts[start.ID] = start
	}
}

func (w *Workload) countIDs() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.ids)
}

// CreateBackup writes a backup to a new directory in parentDirectory. If that fails, the error is also in the record.
func (w *Workload) CreateBackup(parentDirectory string, expected record.Expectation) (Backup, error) {
	name := w.newID("backup")
	backup := Backup{Name: name, Directory: filepath.Join(parentDirectory, name), startTime: time.Now(), idCountBefore: w.countIDs()}
	err := w.writer.RecordCommand(record.CreateBackup, name, expected, func() error { return w.operator.RunCommand("backup", "create", backup.Directory) })
	backup.idCountAfter = w.countIDs()
	return backup, err
}

// RecordRestoredCluster drives the cluster that was restored from a backup of w's cluster, whose load must
// have ended. It restarts the nodes, records the state, releases, resumes, repeats starts, sends a proof to each contract
// that still waits, and records the final state.
func (w *Workload) RecordRestoredCluster(ctx context.Context, backup Backup, clusterOperator *operator.Operator, nodes NodeControl) (err error) {
	restored, err := connectToCluster(ctx, clusterOperator, w.writer.NewRestoreWriter(backup.Name))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, restored.Close()) }()
	restored.sequence.Store(w.sequence.Load())
	restored.sharedKeys, restored.privateKeys, restored.starts = w.sharedKeys, w.privateKeys, maps.Clone(w.starts)
	restored.ids = slices.Clone(w.ids[:min(len(w.ids), backup.idCountAfter+repeatedIDMargin)])
	repeatedIDs := slices.Clone(restored.ids[max(0, backup.idCountBefore-repeatedIDMargin):])
	for range repeatedOldIDCount {
		repeatedIDs = append(repeatedIDs, chooseElement(restored.ids))
	}
	if err := errors.Join(restored.WaitForRecovery(ctx), nodes.RestartNodes(), restored.WaitForRecovery(ctx)); err != nil {
		return err
	}
	if err := restored.recordRestoredState(); err != nil {
		return err
	}
	if err := errors.Join(restored.confirmTransactions(backup.Directory+"-confirmed.txt"), restored.releaseIdempotentEndpoints()); err != nil {
		return err
	}
	resolutionsPath := backup.Directory + "-resolutions.jsonl"
	if err := restored.resolveHeldRequests(resolutionsPath); err != nil {
		return err
	}
	resolverContext, stopResolver := context.WithCancel(ctx)
	var resolver sync.WaitGroup
	resolver.Go(func() {
		for ; resolverContext.Err() == nil; time.Sleep(resolutionInterval) {
			_ = restored.resolveHeldRequests(resolutionsPath) // It fails while the nodes restart.
		}
	})
	defer resolver.Wait()
	defer stopResolver()
	if len(backup.overdueProofs) > 0 {
		if err := restored.recordHeldTimers(ctx, backup.overdueProofs, nodes.RestartNodes); err != nil {
			return err
		}
	}
	if err := restored.writer.RecordCommand(record.Resume, "all groups", record.Success, func() error {
		return clusterOperator.RunCommand("restore", "resume")
	}); err != nil {
		return err
	}
	for _, id := range repeatedIDs {
		// Probes of one balance are valid only one after another.
		if start, found := w.starts[id]; found && start.Program != schema.ReserveProgram {
			restored.operations.Go(func() { restored.repeatStart(start) })
		}
	}
	restored.operations.Wait()
	if len(backup.overdueProofs) > 0 {
		// The overdue deadlines fire after half of their remaining time.
		time.Sleep(idleDuration + pendingTimerMillis/2*time.Millisecond)
		if _, err := restored.lookUpAllTransactions(record.Query); err != nil {
			return err
		}
	}
	// A repeated start begins its timers again.
	if slices.ContainsFunc(repeatedIDs, func(id string) bool { return hasPendingTimer(w.starts[id]) }) {
		time.Sleep(pendingTimerMillis * time.Millisecond)
	}
	restored.waitUntilIdle(idleDuration)
	openIDs, err := restored.lookUpAllTransactions(record.Drained)
	if err != nil {
		return err
	}
	for _, id := range openIDs {
		if start := w.starts[id]; start.Program == schema.SettleProgram {
			restored.operations.Go(func() {
				restored.submitWrite(restored.getClientRoute(), restored.newMessage(schema.ProofsChannel, id, start.Input.Payee))
				restored.waitForOutcome(restored.getClientRoute(), id)
			})
		}
	}
	restored.operations.Wait()
	if err := restored.finishTransactions(openIDs); err != nil || !backup.ShortensRetention {
		return err
	}
	return restored.recordExpiries(nodes, time.Since(backup.startTime))
}

// repeatStart submits start, unless its ID is that of a relayed deposit that does not exist yet. A client has started
// such an ID only with other terms, and would take it from a relay that runs again.
func (w *Workload) repeatStart(start record.Write) {
	if strings.HasPrefix(start.ID, relayedPrefix) {
		transactions, err := w.lookUpTransactions(w.getClientRoute(), record.Query, start.ID)
		w.reportError(err)
		if err != nil || transactions[0].Status == client.StatusNotFound {
			return
		}
	}
	w.submitWrite(w.getClientRoute(), start)
}

// recordRestoredState records all transactions and counters, once the programs have run up to their requests.
func (w *Workload) recordRestoredState() error {
	time.Sleep(time.Second)
	if _, err := w.lookUpAllTransactions(record.Restored); err != nil {
		return err
	}
	if export := w.exportCounters(""); export.Error != "" {
		return fmt.Errorf("export all counters: %s", export.Error)
	}
	return nil
}

// confirmTransactions confirms every transaction of the backup, through a file at path. The restored cluster has a feed of its own, so it
// may run what the source has aborted.
func (w *Workload) confirmTransactions(path string) error {
	ids, err := w.operator.GetCommandOutput("restore", "unconfirmed")
	if err == nil {
		err = os.WriteFile(path, ids, 0o600)
	}
	if err != nil {
		return err
	}
	return w.operator.RunCommand("restore", "confirm", "--file", path)
}

// releaseIdempotentEndpoints passes empty lists, because the restored cluster has a feed of its own. The other
// endpoint stays held.
func (w *Workload) releaseIdempotentEndpoints() (err error) {
	for _, endpoint := range []string{schema.IdempotentFeed, schema.ConfirmFeed} {
		err = errors.Join(err, w.writer.RecordCommand(record.ReleaseEndpoint, endpoint, record.Success, func() error {
			return w.operator.RunCommand("restore", "release", endpoint, "--alone", "--processed", os.DevNull)
		}))
	}
	return err
}

// resolveHeldRequests gives each held request an unknown outcome, through a file at path.
func (w *Workload) resolveHeldRequests(path string) error {
	lines, err := w.operator.GetCommandOutput("restore", "requests")
	if err != nil || len(lines) == 0 {
		return err
	}
	if err := os.WriteFile(path, bytes.ReplaceAll(lines, []byte("}\n"), []byte(`,"action":"unknown"}`+"\n")), 0o600); err != nil {
		return err
	}
	return w.operator.RunCommand("restore", "resolve", path)
}
