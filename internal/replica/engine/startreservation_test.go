package engine

import (
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

const parentGroup, childGroup = 0, 1

// prepareParent returns a cluster in which a parent without a decision has sent PREPARE to its child's home.
func prepareParent(t *testing.T) (c *cluster, parentID string) {
	c, parentID = newCluster(t, 2), findIDWithHome("parent", parentGroup)
	c.runtime = execution.NewRuntime(reprise.NewProgram("parent", func(tx *reprise.Tx, childID string) (int, error) {
		tx.Start(reprise.StartRequest{ID: childID, Program: "deposit"})
		return 0, nil
	}))
	c.checksInvariants, c.withholdDecisions = true, true
	c.startTransaction(parentID, "parent", findIDWithHome("child", childGroup), 0)
	c.runUntilIdle()
	return c, parentID
}

func (c *cluster) logStartCheck(check *enginepb.StartCheck) {
	c.Helper()
	sequences := c.states[childGroup].children.ListStartChecks()
	if len(sequences) != 1 {
		c.Fatalf("the unchecked starts are %v, expected one", sequences)
	}
	check.Sequence, c.next[childGroup].StartChecks = sequences[0], []*enginepb.StartCheck{check}
	c.runUntilIdle()
}

// resolveChild expects one scheduled start on the given deployment.
func (c *cluster) resolveChild(expectedDeployment uint32) {
	c.Helper()
	_, sequences := c.states[childGroup].ListLeaderWork()
	if len(sequences) != 1 || c.states[childGroup].children.GetScheduledStart(sequences[0]).Deployment != expectedDeployment {
		c.Fatalf("the scheduled starts are %v, expected one on deployment %d", sequences, expectedDeployment)
	}
	c.next[childGroup].ResolvedScheduledStarts = sequences
	c.requireNoLeak()
}

func TestFailedStartCheckAbortsParent(t *testing.T) {
	c, parentID := prepareParent(t)
	c.certifyTransaction(parentID)
	c.requireOutcome(parentID, "")
	c.logStartCheck(&enginepb.StartCheck{FailureCode: abortcode.StartConflict})
	c.requireOutcome(parentID, abortcode.StartConflict)
	c.requireNoLeak()
}

func TestCheckedStartKeepsItsDeployment(t *testing.T) {
	c, parentID := prepareParent(t)
	state := c.states[childGroup]
	removeFirstDeployment := func() (isRemoved bool) {
		first := state.catalog.GetDeployment(1)
		c.next[childGroup].DeploymentChanges = []*enginepb.DeploymentChange{
			{Digest: []byte("second"), Manifest: first.Manifest}, {Digest: []byte("second")},
			{Digest: first.Digest, Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_REMOVE,
				Revision: first.Revision},
		}
		c.runUntilIdle()
		return state.catalog.GetDeployment(1) == nil
	}
	c.logStartCheck(&enginepb.StartCheck{Deployment: 7}) // It is void, because that deployment is absent.
	c.logStartCheck(&enginepb.StartCheck{Deployment: 1})
	if removeFirstDeployment() {
		t.Fatal("the deployment of a prepared start was removed")
	}
	c.certifyTransaction(parentID)
	if removeFirstDeployment() {
		t.Fatal("the deployment of a scheduled start was removed")
	}
	c.resolveChild(1)
	if !removeFirstDeployment() {
		t.Fatal("the deployment of a resolved start was not removed")
	}
}

func findIDWithHome(id string, home int) string {
	for keyspace.GetHome(id, 2) != home {
		id += "+"
	}
	return id
}
