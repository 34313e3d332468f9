package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
)

func TestMigrationKeepsTheIDOfACancelledFetch(t *testing.T) {
	newProgram := func(requestID string) body {
		return func(tx *reprise.Tx) {
			tx.Go(func() error {
				tx.Go(func() error {
					_, err := reprise.NewEndpoint[int, int]("bank").WithRequestID(requestID).Fetch(tx, 1)
					return err
				})
				tx.Now()
				return nil // This cancels the fetch.
			})
			_ = tx.Wait()
			tx.Sleep(time.Hour)
		}
	}
	c := newCluster(t, 1)
	c.runtime = newRuntime(newProgram("first"))
	c.startTransaction("t", "program", 0, 0)
	c.runRound()
	c.next[0].FetchReplies = nil
	c.runUntilIdle()
	if count := c.findTransaction().CancellationCount; count != 1 {
		t.Fatalf("%d operations are cancelled, expected 1", count)
	}
	for requestID, expected := range map[string]bool{"first": true, "second": false} {
		if migration, reason := c.checkReplay(newProgram(requestID)); (migration != nil) != expected {
			t.Errorf("with the request ID %q the reason is %q, expected a migration: %t", requestID, reason, expected)
		}
	}
}
