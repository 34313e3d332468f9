package endtoend

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

// stageCluster runs testdata/stages.
type stageCluster struct {
	*harness
	programs      *programCluster
	first, second versionedBuild
}

func startStageCluster(t *testing.T, groupCount int) stageCluster {
	first := buildTestProgram(t, "stages", "")
	c := startProgramCluster(t, first.path, localcluster.Config{GroupCount: groupCount})
	return stageCluster{&harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}, c, first, selectProgram(t, first, "second")}
}

// listIDsInGroup returns count IDs or keys that belong to the given one of two groups.
func listIDsInGroup(prefix string, group, count int) (ids []string) {
	for index := 0; len(ids) < count; index++ {
		if id := fmt.Sprint(prefix, "-", index); keyspace.GetHome(id, 2) == group {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c stageCluster) sendProof(id, messageID string) {
	c.programs.sendAll(client.Message{ID: messageID, Name: "proofs", Key: []string{id}})
}

func (c stageCluster) waitForState(id, description string, matches func(client.Transaction) bool) {
	c.waitUntil(id+" "+description, func() bool {
		found, err := c.client.Lookup(c.ctx, id)
		return err == nil && matches(found[0])
	})
}

func (c stageCluster) waitForDescription(id, text string) {
	c.waitUntil(id+" shows "+text, func() bool {
		description, err := c.client.DescribeTransaction(c.ctx, id)
		return err == nil && strings.Contains(description.String(), text)
	})
}

func (c stageCluster) cancelTransaction(id string) client.Transaction {
	c.waitUntil("the cancellation of "+id+" is decided", func() bool {
		_, err := c.client.Cancel(c.ctx, id)
		return !errors.Is(err, client.ErrOutcomeUnknown)
	})
	return c.requireOutcome(id, abortcode.Cancelled)
}

func (c stageCluster) requireResult(id, expected string) {
	c.Helper()
	if actual := c.requireOutcome(id, "").Result.String(); actual != expected {
		c.Errorf("%s has the result %s, expected %s", id, actual, expected)
	}
}

func TestStagesActAsOneTransaction(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 2)
	c.checkMessageForSeveralConsumers()
	c.checkCancellationOfLoop()
	c.startTransaction("watcher", "watch", 8)
	c.requireResult("watcher", "false")
	c.checkRejectedPublication()
}

func (c stageCluster) checkMessageForSeveralConsumers() {
	ids := slices.Concat(listIDsInGroup("collector", 0, 2), listIDsInGroup("collector", 1, 2))
	c.programs.sendAll(client.Message{ID: "arrival", Name: "proofs", Key: []string{"vessel"}, Consumers: uint32(len(ids))})
	for _, id := range ids {
		c.startTransaction(id, "collect", "vessel")
		c.requireResult(id, "1")
	}
}

func (c stageCluster) checkCancellationOfLoop() {
	c.startTransaction("poller", "poll", nil)
	c.waitForState("poller", "has continued", func(found client.Transaction) bool { return found.Stage > 1 })
	outcome := c.cancelTransaction("poller")
	if len(outcome.Interventions) != 1 || outcome.Interventions[0].Action != "cancel" {
		c.Errorf("the outcome has the interventions %v, expected the cancellation", outcome.Interventions)
	}
	if outcome.Stage < 2 || outcome.Result.String() != fmt.Sprint(outcome.Stage-1) {
		c.Errorf("the abort has the stage %d and the result %s, expected that of the previous stage", outcome.Stage, outcome.Result)
	}
}

func (c stageCluster) checkRejectedPublication() {
	c.startTransaction("subscriber", "subscribe", nil)
	c.requireCommand(true, "", "deploy", c.second.path)
	_, err := c.client.Publish(c.ctx, client.Message{ID: "notice", Name: "notices", Key: []string{"port"}, Payload: map[string]bool{"IsNew": true}})
	c.requireNoError(err)
	c.waitForDescription("subscriber", "needs the second release")
	c.sendProof("subscriber", "first")
	c.waitForState("subscriber", "has continued", func(found client.Transaction) bool { return found.Stage == 2 })
	c.requireCommand(true, "Migrated: 1", "deployment", "migrate", c.second.id)
	c.sendProof("subscriber", "second")
	c.requireResult("subscriber", "false")
}

func TestFollowUpContinuesWhereItsParentHasAborted(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 2)
	c.checkLocksOfAbortedParents()

	c.requireCommand(true, "", "deploy", selectProgram(t, c.first, "child-1").path)
	c.startTransaction("booking", "book", nil)
	c.requireCommand(true, "", "deploy", selectProgram(t, c.first, "child-2").path)
	c.sendProof("booking", "proof")
	// The cancellation ends the loop directly after a commit, before the first step of the next stage.
	parent := c.cancelTransaction("booking")
	c.requireResult(parent.FollowUpID, fmt.Sprintf(`"leg %d after cancelled in stage %[1]d"`, parent.Stage))
	c.requireResult(parent.FollowUpID+"/credit", "7")
}

func (c stageCluster) checkLocksOfAbortedParents() {
	ids := listIDsInGroup("occupant", 0, 20)
	for _, id := range ids {
		c.startTransaction(id, "occupy", listIDsInGroup(id, 1, 1000))
	}
	for _, id := range ids {
		c.waitForDescription(id, "proofs")
	}
	for _, id := range ids { // Their releases exceed the budget of one entry.
		c.requireNoError(c.client.CancelAsync(c.ctx, id, func(client.WriteResult, error) {}))
	}
	for _, id := range ids {
		c.requireOutcome(c.cancelTransaction(id).FollowUpID, "")
	}
}
