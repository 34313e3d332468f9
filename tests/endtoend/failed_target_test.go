package endtoend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

func TestFailedTargetOfAMoveLeavesTheOutboxBounded(t *testing.T) {
	t.Parallel()
	const earlyCount, lateCount = 300, 100
	h := startGrowthCluster(t, localcluster.Config{GroupCount: 2})
	placement, err := h.client.GetPlacement(h.ctx)
	h.requireNoError(err)
	target, shard := placement.ShardMap, keyspace.GetTransactionShard(h.findName("job", 0))
	target.Groups[2*shard] = 1
	var jobs []client.StartRequest
	for number := 0; len(jobs) < earlyCount+lateCount; number++ {
		if id := fmt.Sprint("job-", number); keyspace.GetTransactionShard(id) == shard {
			jobs = append(jobs, newJob(id, growthJob{Padding: newDocument("", "", "", largeDocumentBytes).Payload.([]byte)}))
		}
	}
	h.changeGroup(1, h.cluster.Kill)
	_, err = h.client.ChangePlacement(h.ctx, &reprisev1.ChangePlacementRequest{Target: target})
	h.requireNoError(err)
	waitForFailure := func(text string) {
		h.waitUntil("a move has failed with "+text, func() bool {
			placement, err = h.client.GetPlacement(h.ctx)
			return err == nil && strings.Contains(placement.LastFailure, text)
		})
	}
	runJobs := func(jobs []client.StartRequest) (outboxBytes int) {
		h.programs.startAll(jobs...)
		h.programs.waitForAll(jobs...)
		return h.getGauge(0, "reprise_outbox_bytes")
	}
	waitForFailure("have not answered")
	runJobs(jobs[:earlyCount])
	waitForFailure("has not acknowledged")
	// These have 6 MB.
	if earlyBytes, lateBytes := h.getGauge(0, "reprise_outbox_bytes"), runJobs(jobs[earlyCount:]); lateBytes > earlyBytes+1<<20 {
		t.Fatalf("the outbox has grown from %d to %d bytes", earlyBytes, lateBytes)
	}

	h.changeGroup(1, h.cluster.Restart)
	h.waitUntil("the shard has moved", func() bool {
		placement, err = h.client.GetPlacement(h.ctx)
		return err == nil && placement.MovedShardCount == 1
	})
	ids := make([]string, len(jobs))
	for index, job := range jobs {
		ids[index] = job.ID
	}
	outcomes, err := h.client.Lookup(h.ctx, ids...)
	h.requireNoError(err)
	for _, outcome := range outcomes {
		if outcome.Status != client.StatusCommitted {
			t.Fatalf("%s has the status %v in the target, expected a commit", outcome.ID, outcome.Status)
		}
	}
}
