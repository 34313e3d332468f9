package engine

import (
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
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
	c.time += stagingRetention.Microseconds()
	c.runUntilIdle()
	if count := len(c.states[0].ListExpiredDeployments()); count != 1 {
		t.Fatalf("%d deployments have expired before the pause, expected 1", count)
	}
	c.pauseDeployment("target")
	if expired := c.states[0].ListExpiredDeployments(); len(expired) > 0 {
		t.Errorf("the paused deployments %v have expired", expired)
	}
}
