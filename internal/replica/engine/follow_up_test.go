package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// newFollowUpCluster has a parent that holds the message of a key and many locks, and a follow-up that receives from that key.
func newFollowUpCluster(t *testing.T, groupCount int) *cluster {
	c := newCluster(t, groupCount)
	c.checksInvariants = true
	c.runtime = execution.NewRuntime(reprise.NewProgram("parent", func(tx *reprise.Tx, key string) (int, error) {
		tx.StartOnAbort(reprise.FollowUp{Program: "follow-up", Input: key})
		err := lockVoyage(tx, tx.ID())
		legProofs.Key(key).Receive(tx)
		tx.Sleep(365 * 24 * time.Hour)
		return 0, err
	}), reprise.NewProgram("follow-up", func(tx *reprise.Tx, key string) (int, error) {
		legProofs.Key(key).Receive(tx)
		return 0, nil
	}))
	for _, entry := range c.next {
		entry.DeploymentChanges[0].Manifest = c.runtime.GetManifest()
	}
	return c
}

// The owner defers the aborts and returns the waits. The cancellations arrive in each phase of that exchange.
func TestCancelledFollowUpGetsTheMessageThatItsParentReturns(t *testing.T) {
	for delayRoundCount := 1; delayRoundCount < 8; delayRoundCount++ {
		c := newFollowUpCluster(t, 2)
		var parentIDs, followUpIDs []string
		for index := range 12 {
			id, key := c.findKey(index, 0), c.findKey(fmt.Sprint("key-", index), 1)
			parentIDs, followUpIDs = append(parentIDs, id), append(followUpIDs, keyspace.NewFollowUpID(id))
			c.startTransaction(id, "parent", key, 0)
			c.sendMessage(keyspace.NewAddress(keyspace.Channel, "leg-proofs", key), "", 0)
		}
		c.runUntilIdle()
		c.states[1].shared.WorkLimit, c.next[0].Terminations = 1, parentIDs
		for range delayRoundCount {
			c.runRound()
		}
		c.next[0].Cancellations = followUpIDs
		for range 10 {
			c.runUntilIdle()
			c.time += second
		}
		for _, id := range followUpIDs {
			c.requireOutcome(id, "committed")
		}
		c.requireNoLeak()
	}
}

func TestFollowUpKeepsTheFallbackOfItsParentFromExpiring(t *testing.T) {
	const day = 24 * 3600 * second
	c, childManifest := newFollowUpCluster(t, 1), &programpb.Manifest{Programs: []string{"child"}}
	c.next[0].Configuration = &enginepb.Configuration{Retention: time.Hour.Microseconds(), AttestationTimeout: 1}
	c.runUntilIdle()
	c.releaseManifest("fallback", childManifest)
	c.startTransaction("parent", "parent", "key", 0)
	c.runUntilIdle()
	c.time += 2 * day
	for index := range 5 {
		c.releaseManifest(fmt.Sprint("release-", index), childManifest)
	}
	c.time += 2 * day
	for _, step := range []struct {
		terminatedID string
		isExpired    bool
	}{{"parent", false}, {keyspace.NewFollowUpID("parent"), true}} {
		c.next[0].Terminations = []string{step.terminatedID}
		c.runUntilIdle()
		isExpired := slices.ContainsFunc(c.states[0].catalog.ListExpiredDeployments(), func(d *enginepb.Deployment) bool { return string(d.Digest) == "fallback" })
		if isExpired != step.isExpired {
			t.Errorf("after the end of %q, the fallback has expired: %t, expected %t", step.terminatedID, isExpired, step.isExpired)
		}
	}
}
