package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
)

func (c *cluster) pauseDeployment(digest string) {
	c.next[0].DeploymentChanges = append(c.next[0].DeploymentChanges,
		&enginepb.DeploymentChange{Digest: []byte(digest), Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_PAUSE})
	c.runUntilIdle()
}

func TestFailedFirstStepOfPausedDeploymentIsDiscarded(t *testing.T) {
	c := newCluster(t, 1)
	c.checksInvariants = true
	c.pauseDeployment("digest")
	c.startContract("t", "shipper", "", 0)
	c.next[0].Starts[0].Step = &enginepb.Step{Failure: &enginepb.Failure{Code: abortcode.StackOverflow}}
	c.runUntilIdle()
	c.requireOutcome("t", "")
	if !c.findTransaction().IsRunnable() {
		t.Error("the transaction is not runnable")
	}
}

func TestPausedDeploymentDoesNotExpire(t *testing.T) {
	c := startProgram(t, func(*reprise.Tx) {})
	c.time += catalog.StagingRetention.Microseconds()
	c.runUntilIdle()
	if count := len(c.states[0].catalog.ListExpiredDeployments()); count != 1 {
		t.Fatalf("%d deployments have expired before the pause, expected 1", count)
	}
	c.pauseDeployment("target")
	if expired := c.states[0].catalog.ListExpiredDeployments(); len(expired) > 0 {
		t.Errorf("the paused deployments %v have expired", expired)
	}
}

func (c *cluster) releaseManifest(digest string, manifest *programpb.Manifest) {
	c.next[0].DeploymentChanges = []*enginepb.DeploymentChange{{Digest: []byte(digest), Manifest: manifest}, {Digest: []byte(digest)}}
	c.runUntilIdle()
}

// supersedeFirstDeployment activates so many releases that deployment 1 is not retained for a rollback.
func (c *cluster) supersedeFirstDeployment() {
	c.next[0].Configuration = &enginepb.Configuration{Retention: time.Hour.Microseconds(), AttestationTimeout: 1}
	manifest := c.states[0].catalog.GetDeployment(1).Manifest
	c.releaseManifest("digest", manifest) // The activation ends the retention that follows the staging.
	for index := range catalog.RetainedDeploymentCount + 1 {
		c.releaseManifest(fmt.Sprint("release", index), manifest)
	}
}

func (c *cluster) hasFirstDeploymentExpiredAfter(delay time.Duration) bool {
	c.time += delay.Microseconds()
	c.runUntilIdle()
	return slices.Contains(c.states[0].catalog.ListExpiredDeployments(), c.states[0].catalog.GetDeployment(1))
}

func TestExecutableExpiresWithItsLastOutcome(t *testing.T) {
	c := startProgram(t, func(*reprise.Tx) {})
	c.requireOutcome("t", "committed")
	c.supersedeFirstDeployment()
	if c.hasFirstDeploymentExpiredAfter(59*time.Minute) || !c.hasFirstDeploymentExpiredAfter(2*time.Minute) {
		t.Error("deployment 1 does not expire one retention period after its outcome")
	}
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
