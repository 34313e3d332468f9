package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestPauseBeyondTheTTLKeepsAWithdrawnMessageForEarlierWaiters(t *testing.T) {
	receiveAfterPause := func(pauseDuration time.Duration) error {
		c := newPlacementCluster(t, 2)
		key := c.findKey("key", 1)
		granteeID := c.runBody(0, newBranchReceiverBody(key, time.Second))
		receiver := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Minute, "sender"))
		digest := string(c.states[0].root.Deployments[0].Digest)
		c.pauseDeployment(digest)
		c.advanceTime(2 * time.Second)
		c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", 3*second)
		c.advanceTime(pauseDuration)
		c.next[0].DeploymentChanges = []*enginepb.DeploymentChange{
			{Digest: []byte(digest), Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_RESUME},
		}
		number, _ := c.states[0].FindTransactionNumber(granteeID)
		grantee := c.states[0].FindTransaction(number)
		c.next[0].Steps = []*enginepb.Step{{
			Transaction: grantee.Number, Deployment: grantee.Deployment,
			RecordHash: grantee.HashRecord(grantee.Record), Progress: c.executeStep(grantee),
		}}
		c.runUntilIdle()
		c.advanceTime(2 * time.Minute)
		return c.checkCommit(receiver)
	}
	testkit.RequireNoError(t, receiveAfterPause(2*time.Second))
	testkit.RequireNoError(t, receiveAfterPause(4*time.Second))
}
