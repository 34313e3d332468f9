package engine

import (
	"bytes"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestCancellationRequestSurvivesSnapshotAndEndsWithItsTransaction(t *testing.T) {
	c := newCluster(t, 1)
	c.depositFunds("shipper", 10_000)
	ids := []string{"committed", "cancelled", "deadline"}
	for _, id := range ids {
		c.startContract(id, "shipper", "", 0)
	}
	c.next[0].CancellationRequests = slices.Concat(ids, ids, []string{"unknown"})
	c.runUntilIdle()

	var dump bytes.Buffer
	frozen, loaded := c.states[0].Freeze(), New(0, 1)
	testkit.RequireNoError(t, frozen.Dump(&dump))
	frozen.Release()
	loaded.AttachData(c.states[0].data)
	testkit.RequireNoError(t, loaded.Load(&dump))
	if listed := loaded.ListCancellationRequests(); !slices.Equal(listed, ids) {
		t.Errorf("the snapshot has requests for %q, expected %q", listed, ids)
	}

	c.sendProof("committed", "carrier")
	c.next[0].Cancellations = []string{"cancelled"}
	c.runUntilIdle()
	c.requireNoLeak()
	for _, id := range ids {
		c.requireOutcome(id, id)
	}
}
