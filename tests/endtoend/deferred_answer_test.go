package endtoend

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// deferAnswer returns a transaction of group 0, once its description says that the full disks hold its answer back.
func (h growthHarness) deferAnswer() (id string) {
	key := h.findName("manifest", 0)
	var contracts []client.StartRequest
	for index := range 2 * smallDiskBytes / largeDocumentBytes {
		id = h.findName(fmt.Sprint("contract-", index), 0)
		contracts = append(contracts, newJob(id, growthJob{Receive: []string{key, id}}))
	}
	h.programs.startAll(contracts...)
	manifest := newDocument("manifest", "documents", key, largeDocumentBytes)
	manifest.Consumers = uint32(len(contracts))
	h.programs.sendAll(manifest)
	h.waitUntilStateIsSteady()
	h.waitUntil("the description of a contract names the disks", func() bool {
		id, contracts = contracts[len(contracts)-1].ID, slices.Concat(contracts[len(contracts)-1:], contracts[:len(contracts)-1])
		description, err := h.client.DescribeTransaction(h.ctx, id)
		return err == nil && strings.Contains(description.String(), "holds an answer back until the disks of group 0")
	})
	return id
}

func TestDescriptionNamesADeferredAnswer(t *testing.T) {
	t.Parallel()
	startTwoSmallGroups(t).deferAnswer()
}

func TestKnownIssueDeferredAnswerKeepsItsShardOnFullDisks(t *testing.T) {
	t.Parallel()
	h := startTwoSmallGroups(t)
	id := h.deferAnswer()
	placement, err := h.client.GetPlacement(h.ctx)
	h.requireNoError(err)
	target := placement.ShardMap
	target.Groups[2*keyspace.GetTransactionShard(id)] = 1
	_, err = h.client.ChangePlacement(h.ctx, &reprisev1.ChangePlacementRequest{Target: target})
	h.requireNoError(err)
	h.waitUntil("the shard has moved, or three moves have failed", func() bool {
		placement, err = h.client.GetPlacement(h.ctx)
		return err == nil && (placement.MovedShardCount > 0 || placement.AbortedMoveCount >= 3 && strings.Contains(placement.LastFailure, "wait for disk space"))
	})
	var violation error
	if placement.MovedShardCount == 0 {
		violation = fmt.Errorf("the shard stays on the full disks: %s", placement.LastFailure)
	}
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueCancellationWaitsForADeferredAnswer(t *testing.T) {
	t.Parallel()
	h := startTwoSmallGroups(t)
	id := h.deferAnswer()
	var violation error
	h.waitUntil("the cancellation has ended or is durable", func() bool {
		ctx, cancel := context.WithTimeout(h.ctx, 3*time.Second)
		defer cancel()
		if _, err := h.client.Cancel(ctx, id); err == nil {
			return true
		}
		description, err := h.client.DescribeTransaction(h.ctx, id)
		if err == nil && description.CancellationRequestTimeMicros != 0 && strings.Contains(description.String(), "holds an answer back") {
			violation = fmt.Errorf("the cancellation of %s waits for %q", id, description.AbortWaits)
		}
		return violation != nil
	})
	_, err := h.client.Terminate(h.ctx, id)
	h.requireNoError(err)
	testkit.ExpectFailure(t, violation)
}
