package engine

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueExecutableOfARetainedOutcomeExpires(t *testing.T) {
	c := startProgram(t, func(*reprise.Tx) {})
	c.requireOutcome("t", "committed")
	// The activation ends the retention that follows the staging.
	c.next[0].DeploymentChanges = []*enginepb.DeploymentChange{{Digest: []byte("digest")}}
	for index := range retainedDeploymentCount + 1 {
		digest := fmt.Append(nil, "release", index)
		c.next[0].DeploymentChanges = append(c.next[0].DeploymentChanges,
			&enginepb.DeploymentChange{Digest: digest, Manifest: c.states[0].GetDeployment(1).Manifest},
			&enginepb.DeploymentChange{Digest: digest})
	}
	c.runUntilIdle()
	var violation error
	if slices.Contains(c.states[0].ListExpiredDeployments(), c.states[0].GetDeployment(1)) {
		violation = errors.New("deployment 1 has expired, although verify needs it for an outcome within the retention")
	}
	testkit.ExpectFailure(t, violation)
}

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
