package endtoend

import (
	"fmt"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
)

func TestWritesQueuedInAnOutageKeepTheirOrderWithCancel(t *testing.T) {
	t.Parallel()
	const transactionCount = 600
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	newWaiters := func(prefix string) (requests []client.StartRequest) {
		for index := range transactionCount {
			id := h.findName(fmt.Sprint(prefix, index), 1)
			requests = append(requests, newWaiter(id, "receive", orderingDeadline, id))
		}
		return requests
	}
	proved, cancelled, unstarted := newWaiters("proved-"), newWaiters("cancelled-"), newWaiters("unstarted-")
	h.programs.startAll(proved...)
	h.programs.startAll(cancelled...)

	h.changeGroup(1, h.cluster.Pause)
	var writes sync.WaitGroup
	expectCallback := func() client.Callback {
		writes.Add(1)
		return func(client.WriteResult, error) { writes.Done() }
	}
	for index := range transactionCount {
		h.requireNoError(h.client.SendAsync(h.ctx, newProofFrom("carrier", proved[index].ID), expectCallback()))
		h.requireNoError(h.client.CancelAsync(h.ctx, cancelled[index].ID, expectCallback()))
		h.requireNoError(h.client.StartAsync(h.ctx, unstarted[index], expectCallback()))
	}
	for index := transactionCount - 1; index >= 0; index-- {
		h.requireNoError(h.client.CancelAsync(h.ctx, proved[index].ID, expectCallback()))
		h.requireNoError(h.client.CancelAsync(h.ctx, unstarted[index].ID, expectCallback()))
		h.requireNoError(h.client.SendAsync(h.ctx, newProofFrom("carrier", cancelled[index].ID), expectCallback()))
		h.requireNoError(h.client.SendAsync(h.ctx, newProofFrom("carrier", unstarted[index].ID), expectCallback()))
	}
	unaffected := h.findName("unaffected", 0)
	h.programs.startAll(newWaiter(unaffected, "receive", orderingDeadline, unaffected))
	_, err := h.client.Cancel(h.ctx, unaffected)
	h.requireNoError(err)

	h.changeGroup(1, h.cluster.Resume)
	writes.Wait()
	h.requireResults("carrier", proved...)
	h.requireResults(abortcode.Cancelled, cancelled...)
	h.requireResults(abortcode.Cancelled, unstarted...)
}
