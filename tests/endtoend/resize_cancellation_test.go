package endtoend

import (
	"context"
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

// The pause of the deployment keeps the cancellation pending, while the key of the transaction's next wait moves to its home.
func TestCancelDoesNotOvertakeAMessageThatMoves(t *testing.T) {
	t.Parallel()
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	id, key := h.findName("receiver", 0), h.findName("key", 1)
	request := newWaiter(id, "receive", orderingDeadline, id, key)
	h.programs.startAll(request)
	description, err := h.client.DescribeTransaction(h.ctx, id)
	h.requireNoError(err)
	deployment := description.Summary.Deployment
	_, err = h.client.PauseDeployment(h.ctx, deployment)
	h.requireNoError(err)
	h.programs.sendAll(newProofFrom("first", id), newProofFrom("second", key))

	ctx, stopWaiting := context.WithCancel(h.ctx)
	defer stopWaiting()
	h.requireNoError(h.client.CancelAsync(ctx, id, func(client.WriteResult, error) {}))
	h.waitUntil("the cancellation is pending", func() bool {
		description, err := h.client.DescribeTransaction(h.ctx, id)
		h.requireNoError(err)
		return description.CancellationRequestTimeMicros != 0
	})
	h.runClusterCommand(true, "Group 0 has 2049 shards", "move", fmt.Sprint(keyspace.GetTransactionShard(key)), "0")
	_, err = h.client.ResumeDeployment(h.ctx, deployment)
	h.requireNoError(err)
	h.requireResults("first,second", request)
}
