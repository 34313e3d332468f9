package endtoend

import (
	"context"
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

// cancelBehindPause starts a transaction that waits on its ID and then on key, and sends it the messages. The pause of the
// deployment keeps its cancellation pending until the call of resume.
func (h orderingHarness) cancelBehindPause(id, key string, messages ...client.Message) (request client.StartRequest, resume func()) {
	request = newWaiter(id, "receive", orderingDeadline, id, key)
	h.programs.startAll(request)
	description, err := h.client.DescribeTransaction(h.ctx, id)
	h.requireNoError(err)
	deployment := description.Summary.Deployment
	_, err = h.client.PauseDeployment(h.ctx, deployment)
	h.requireNoError(err)
	h.programs.sendAll(messages...)

	ctx, stopWaiting := context.WithCancel(h.ctx)
	h.Cleanup(stopWaiting)
	h.requireNoError(h.client.CancelAsync(ctx, id, func(client.WriteResult, error) {}))
	h.waitUntil("the cancellation is pending", func() bool {
		description, err := h.client.DescribeTransaction(h.ctx, id)
		h.requireNoError(err)
		return description.CancellationRequestTimeMicros != 0
	})
	return request, func() {
		_, err = h.client.ResumeDeployment(h.ctx, deployment)
		h.requireNoError(err)
	}
}

// The key of the transaction's next wait moves to its home.
func TestCancelDoesNotOvertakeAMessageThatMoves(t *testing.T) {
	t.Parallel()
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	id, key := h.findName("receiver", 0), h.findName("key", 1)
	request, resume := h.cancelBehindPause(id, key, newProofFrom("first", id), newProofFrom("second", key))
	h.runClusterCommand(true, "Group 0 has 2049 shards", "move", fmt.Sprint(keyspace.GetTransactionShard(key)), "0")
	resume()
	h.requireResults("first,second", request)
}

func TestMoveLetsNoLaterMessageOvertakeCancel(t *testing.T) {
	t.Parallel()
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	for _, moved := range []string{"receiver", "key"} {
		names := map[string]string{"receiver": h.findName("receiver-"+moved, 0), "key": h.findName("key-"+moved, 0)}
		id := names["receiver"]
		_, resume := h.cancelBehindPause(id, names["key"], newProofFrom("first", id))
		h.programs.sendAll(newProofFrom("second", names["key"]))
		h.runClusterCommand(true, "Group 1 has", "move", fmt.Sprint(keyspace.GetTransactionShard(names[moved])), "1")
		resume()
		h.requireOutcome(id, abortcode.Cancelled)
	}
}
