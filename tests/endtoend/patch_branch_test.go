package endtoend

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

func TestBranchThatHasEndedHasPassedItsPatch(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 1)
	ids := []string{"suspended", "runnable"}
	for _, id := range ids {
		c.startTransaction(id, "two-legs", nil)
		c.sendProof(id+"/0", "proof")
		c.waitUntil(id+" has consumed its first proof", func() bool {
			description, err := c.client.DescribeTransaction(c.ctx, id)
			return err == nil && len(description.Choices) == 1 && !slices.Contains(description.Summary.WaitsFor, reprisev1.WaitKind_WAIT_KIND_STEP)
		})
	}
	c.requireCommand(true, "", "deployment", "pause", c.first.id)
	c.sendProof("runnable/1", "proof")
	c.requireCommand(true, "Migrated: 2", "deploy", c.second.path, "--migrate")
	c.sendProof("suspended/1", "proof")
	for _, id := range ids {
		c.requireResult(id, "[false,true]")
	}
}
