package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// checkFallbackOfMovedParent moves a parent after activationCount activations of its child's program. The first of them replaces
// the fallback, and the second activates it again.
func checkFallbackOfMovedParent(t *testing.T, activationCount int) error {
	c := newPlacementCluster(t, 2)
	activate := func(digest string) {
		c.time += time.Second.Microseconds()
		for _, entry := range c.next {
			entry.DeploymentChanges = []*enginepb.DeploymentChange{
				{Digest: []byte(digest), Manifest: &programpb.Manifest{Programs: []string{"child"}}}, {Digest: []byte(digest)},
			}
		}
		c.runUntilIdle()
	}
	activate("other")
	activate("later")
	activate("fallback")
	id := c.runBody(0, newReceiverBody(keyspace.Channel, c.findKey("id0", 0), time.Hour, "timeout"))
	activate("later")
	activate("fallback")
	for range activationCount - 2 {
		activate("later")
	}
	c.requestMoves(map[int]int{keyspace.GetTransactionShard(id): 1})
	c.runUntilIdle()
	number, isOpen := c.states[1].FindTransactionNumber(id)
	if !isOpen {
		t.Fatal("the parent has not moved")
	}
	parent := c.states[1].FindTransaction(number)
	digests := c.states[1].catalog.SelectFallbacks(&parent.Transaction, catalog.ListFallbackSequences(number, parent.MigrationSequences), "child")
	if len(digests) != 1 || string(digests[0]) != "fallback" {
		return fmt.Errorf("the fallbacks are %q, expected \"fallback\"", digests)
	}
	return nil
}

func TestMovedParentKeepsItsFallbackAfterRollbacks(t *testing.T) {
	testkit.RequireNoError(t, checkFallbackOfMovedParent(t, catalog.RetainedActivationCount))
}

func TestKnownIssueMovedParentLosesAnOldFallback(t *testing.T) {
	testkit.ExpectFailure(t, checkFallbackOfMovedParent(t, 2*catalog.RetainedActivationCount))
}

func TestMoveCarriesThePauseOfADeploymentThatItsSourceHasOnlyCopied(t *testing.T) {
	c, digest := newPlacementCluster(t, 2), []byte("copy")
	for _, entry := range c.next {
		entry.DeploymentChanges = append(entry.DeploymentChanges, &enginepb.DeploymentChange{Digest: digest, Manifest: &programpb.Manifest{Programs: []string{"child"}}})
	}
	c.next[0].DeploymentChanges = append(c.next[0].DeploymentChanges, &enginepb.DeploymentChange{Digest: digest, Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_PAUSE})
	c.runUntilIdle()
	c.requestMoves(map[int]int{keyspace.GetTransactionShard(c.findKey("key", 0)): 1})
	c.runUntilIdle()
	// The target's leader would report this once a majority stores the executable.
	c.next[1].HandoverUpdates = []*enginepb.HandoverUpdate{{StoredDigests: c.states[1].GetHandover().GetRequiredDigests()}}
	c.advanceTime(time.Minute)
	if target := c.states[1].catalog; !target.IsPaused(target.FindDeployment(digest)) {
		t.Error("the target has not paused the deployment")
	}
}
