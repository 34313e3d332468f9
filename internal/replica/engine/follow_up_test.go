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
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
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

// admitChildren accepts the prepared children of group, and starts the scheduled ones.
func (c *cluster) admitChildren(group int) {
	state, entry := c.states[group], c.next[group]
	for _, sequence := range state.ListStartChecks() {
		entry.StartChecks = append(entry.StartChecks, &enginepb.StartCheck{Sequence: sequence, Deployment: 1})
	}
	entry.ResolvedScheduledStarts = state.ListScheduledStarts()
	for _, sequence := range entry.ResolvedScheduledStarts {
		start := state.GetScheduledStart(sequence)
		start.Step = &enginepb.Step{Progress: slices.Clone(c.runtime.Execute(&programpb.Task{TransactionId: start.Id, Name: start.Program, Input: start.Input}).Step)}
		entry.Starts = append(entry.Starts, start)
	}
}

func TestDescendantsOfAFollowUpFindTheFundsOfItsParentReleased(t *testing.T) {
	checkFundsOfDescendants(t, 2, nil)
}

func TestDescendantsOfAFollowUpFindTheFundsReleasedAfterAnOutage(t *testing.T) {
	for childHome := range 3 {
		checkFundsOfDescendants(t, childHome, func(c *cluster, roundIndex int) {
			// Group 1 is silent beyond ReleaseTimeout, and then hears the other groups before the parents' home.
			c.isCutOff = map[int]bool{1: roundIndex < 20, 0: roundIndex >= 20 && roundIndex < 30}
		})
	}
}

// Group 1 defers the aborts. The first stage of each follow-up does not involve it. injectFault may be nil.
func checkFundsOfDescendants(t *testing.T, childHome int, injectFault func(c *cluster, roundIndex int)) {
	for _, descendant := range []string{"stage", "child", "follow-up"} {
		c := newCluster(t, 3)
		getChildID := func(key string) string { return c.findKey("child-"+key, childHome) }
		c.runtime = execution.NewRuntime(reprise.NewProgram("fund", func(tx *reprise.Tx, key string) (int, error) {
			return 0, orderFunds.Add(tx, key, 100)
		}), reprise.NewProgram("parent", func(tx *reprise.Tx, key string) (int, error) {
			tx.StartOnAbort(reprise.FollowUp{Program: "follow-up", Input: key})
			for range 20 {
				_, _ = orderFunds.Reserve(tx, key, 5)
			}
			tx.Sleep(time.Hour)
			return 0, nil
		}), reprise.NewProgram("follow-up", func(tx *reprise.Tx, key string) (int, error) {
			switch descendant {
			case "stage":
				return 0, tx.Continue("reserve", key)
			case "child":
				tx.Start(reprise.StartRequest{ID: getChildID(key), Program: "reserve", Input: key})
				return 0, nil
			}
			tx.StartOnAbort(reprise.FollowUp{Program: "reserve", Input: key})
			return 0, errBranchFailed
		}), reprise.NewProgram("reserve", func(tx *reprise.Tx, key string) (int, error) {
			_, err := orderFunds.Reserve(tx, key, 100)
			return 0, err
		}))
		for _, entry := range c.next {
			entry.DeploymentChanges[0].Manifest = c.runtime.GetManifest()
		}
		var parentIDs, descendantIDs []string
		for index := range 30 {
			id, key := c.findKey(index, 0), c.findKey(fmt.Sprint("key-", index), 1)
			c.startTransaction("fund-"+id, "fund", key, 0)
			c.runUntilIdle()
			c.startTransaction(id, "parent", key, 0)
			followUpID := keyspace.NewFollowUpID(id)
			ids := map[string]string{"stage": followUpID, "child": getChildID(key), "follow-up": keyspace.NewFollowUpID(followUpID)}
			parentIDs, descendantIDs = append(parentIDs, id), append(descendantIDs, ids[descendant])
		}
		c.runUntilIdle()
		c.states[1].shared.WorkLimit, c.next[0].Terminations = 1, parentIDs
		for roundIndex := range 200 { // The parents are reported with release_pending meanwhile.
			if injectFault != nil {
				injectFault(c, roundIndex)
			}
			c.time += second
			c.runRound()
			c.admitChildren(childHome)
		}
		for _, id := range descendantIDs {
			c.requireOutcome(id, "committed")
		}
	}
}

func TestFollowUpContinuesWhileAGroupOfItsParentIsDown(t *testing.T) {
	c := newCluster(t, 2)
	c.checksInvariants = true
	c.runtime = execution.NewRuntime(reprise.NewProgram("parent", func(tx *reprise.Tx, key string) (int, error) {
		tx.StartOnAbort(reprise.FollowUp{Program: "follow-up"})
		err := lockKey(tx, key, time.Second)
		tx.Sleep(time.Hour)
		return 0, err
	}), reprise.NewProgram("follow-up", func(tx *reprise.Tx, _ struct{}) (int, error) {
		if tx.GetStage() == 1 {
			return 0, tx.Continue("follow-up", nil)
		}
		return 0, nil
	}))
	id := c.findKey("parent", 0)
	c.startTransaction(id, "parent", c.findKey("key", 1), 0)
	c.runUntilIdle()
	c.isCutOff[1], c.next[0].Terminations = true, []string{id}
	c.advanceTime(home.ReleaseTimeout)
	c.requireOutcome(keyspace.NewFollowUpID(id), "committed")
	clear(c.isCutOff)
	c.requireNoLeak()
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
