package linkcheck

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/tests/linkcheck/schema"
)

const readerCount = 10_000

// readerSet is the transactions that wait for the lock and the publications of one holder.
type readerSet struct {
	schema.Backlog
	ids []string
}

// releaseReaders returns while the groups grant the lock and deliver the publications.
func (c *check) releaseReaders() readerSet {
	readers := readerSet{Backlog: schema.Backlog{Key: c.newID("holder")}}
	// The key is in the holder's home group, so it is locked once the start is acknowledged.
	runWrite(c, c.client.Start, client.StartRequest{ID: readers.Key, Program: "hold", Input: readers.Backlog})
	var starts sync.WaitGroup
	for range readerCount {
		request := client.StartRequest{ID: c.newID("reader"), Program: "read", Input: readers.Backlog}
		readers.ids = append(readers.ids, request.ID)
		starts.Go(func() { runWrite(c, c.client.Start, request) })
	}
	starts.Wait()
	runWrite(c, c.client.Send, client.Message{ID: "1", Name: "messages", Key: []string{readers.Key}})
	time.Sleep(drawDuration(300 * time.Millisecond))
	return readers
}

func (r readerSet) verifyResults(c *check, cluster *client.Client) {
	defer c.recordLatency("readers", time.Now())
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	var waits sync.WaitGroup
	for _, id := range r.ids {
		waits.Go(func() {
			var result schema.BacklogResult
			finished, err := cluster.Wait(ctx, id)
			isExpected := finished.Result.Decode(&result) == nil && result == schema.BacklogResult{Version: 1, Publications: "0,1,2,"}
			c.checkRule("a reader gets the holder's value and publications", isExpected, id, describeTransaction(finished), err)
		})
	}
	waits.Wait()
	read, err := cluster.Read(ctx, client.ReadKey{Counter: "counts", Key: schema.GetCounterKey(r.Key)})
	c.checkRule("each reader commits once", err == nil && read.Values[0].Amount == readerCount, read, err)
}

// verifyBackup checks readers in the cluster, and in one that is restored from a backup.
func (c *check) verifyBackup(readers readerSet) {
	directory := c.TempDir()
	defer os.RemoveAll(directory)
	backupDirectory, restoredDirectory := filepath.Join(directory, "backup"), filepath.Join(directory, "restored")
	_, err := c.client.CreateBackup(c.ctx, backupDirectory, client.BackupOptions{})
	testkit.RequireNoError(c.T, err)
	readers.verifyResults(c, c.client)
	if output, err := exec.CommandContext(c.ctx, c.executable, "restore", "dev", backupDirectory, "--data-dir", restoredDirectory).CombinedOutput(); err != nil {
		c.Fatalf("reprise restore dev: %v\n%s", err, output)
	}
	restored, err := localcluster.Start(c.ctx, localcluster.Config{Binary: c.executable, Directory: restoredDirectory})
	testkit.RequireNoError(c.T, err)
	defer restored.Stop()
	restoredClient, err := client.New(c.ctx, restored.GetClientAddresses())
	testkit.RequireNoError(c.T, err)
	defer restoredClient.Close()
	_, err = restoredClient.ConfirmTransactions(c.ctx, readers.ids...)
	testkit.RequireNoError(c.T, err)
	readers.verifyResults(c, restoredClient)
	for _, exit := range restored.GetUnexpectedExits() {
		c.Error(exit)
	}
}
