package endtoend

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestLeaderThatIsShortOfMemoryHandsOver(t *testing.T) {
	t.Parallel()
	const permittedMebibytes, excessiveMebibytes = 200, 4096
	c := startProgramCluster(t, "./testdata/allocating", localcluster.Config{GroupCount: 1})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	startAllocation := func(id string, mebibytes int) {
		input := map[string]any{"Mebibytes": mebibytes, "LimitedNode": h.cluster.GetPaths(leader).DataDirectory}
		h.startTransaction(id, "allocate", input)
	}

	ids := []string{"permitted-1", "permitted-2", "permitted-3"}
	for _, id := range ids {
		startAllocation(id, permittedMebibytes)
	}
	startAllocation("excessive", excessiveMebibytes)
	_, err = h.client.Publish(h.ctx, client.Message{ID: "release", Name: "releases", Key: []string{"all"}, Payload: true})
	h.requireNoError(err)
	// Small steps of the same deployment keep succeeding on that leader, which must not hide the shortage.
	smallCount := 0
	for _, id := range ids {
		h.waitUntil(id+" has ended", func() bool {
			smallCount++
			startAllocation(fmt.Sprint("small-", smallCount), 0)
			transactions, err := h.client.Lookup(h.ctx, id)
			return err == nil && transactions[0].Status != client.StatusOpen
		})
		h.requireOutcome(id, "")
	}
	h.requireOutcome("excessive", "memory_limit")
	h.waitUntil("the node has logged the cause", func() bool {
		content, err := os.ReadFile(h.cluster.GetPaths(leader).LogFile)
		return err == nil && strings.Contains(string(content), platform.ErrMachineFault.Error())
	})
}
