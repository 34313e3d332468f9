package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

func TestOutcomeHasTheLabelsAndEachSubjectOnceAfterAnImport(t *testing.T) {
	c := newPlacementCluster(t, 2)
	id := c.queueBody(0, newReceiverBody(keyspace.Channel, c.findKey("key", 1), time.Hour, "sender"))
	c.next[0].Starts[0].Annotations = annotations.EncodeLabels(annotations.SortLabels(map[string]string{"shipper": "acme"}))
	c.runUntilIdle()
	// The cancellations stay pending, because an earlier message needs a step of a paused deployment.
	c.pauseDeployment(string(c.states[0].GetDeployment(1).Digest))
	c.sendOrder(keyspace.Channel, c.findKey("key", 1), "sender")
	c.runUntilIdle()
	c.next[0].Cancellations, c.next[0].CancellationSubjects = []string{id, id, id}, []string{"ann", "ann", "bob"}
	c.runUntilIdle()
	c.convertStates(func(*exportpb.Batch) {})
	c.advanceTime(time.Second)
	c.requireOutcome(id, "")

	var stored *historypb.Annotations
	c.applyEntry = func(state *State, encoded []byte) *Result {
		result := applyEncoded(state, encoded)
		for _, outcome := range result.Block.Outcomes {
			stored = annotations.Decode(outcome.Annotations)
		}
		return result
	}
	c.next[0].Cancellations, c.next[0].CancellationSubjects = []string{id}, []string{"ann"}
	c.next[0].Terminations, c.next[0].TerminationSubjects = []string{id, id}, []string{"carol", "late"}
	c.runUntilIdle()
	c.requireOutcome(id, abortcode.Terminated)
	var actual []string
	for _, intervention := range stored.Interventions {
		actual = append(actual, intervention.Action+" "+intervention.Subject)
	}
	expected := []string{"cancel ann", "cancel bob", "terminate carol"}
	if !slices.Equal(actual, expected) || annotations.GetLabels(stored)["shipper"] != "acme" {
		t.Errorf("the outcome has %q and the labels %v, expected %q and a shipper", actual, stored.Labels, expected)
	}
}
