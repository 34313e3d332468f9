package workload

import (
	"sync"

	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// RunSlowStepBurst wakes contracts whose replays together take far longer than the leader waits before it asks again,
// and waits for their outcomes.
func (w *Workload) RunSlowStepBurst() {
	contract, ids := newContract(), make([]string, 500)
	contract.Voyage, contract.StepMillis = w.newID("voyage"), 25
	var group sync.WaitGroup
	for i := range ids {
		start := w.newStart(schema.SettleProgram, contract)
		ids[i] = start.ID
		group.Go(func() { w.submitWrite(w.getClientRoute(), start) })
	}
	group.Wait()
	w.submitWrite(w.getClientRoute(), w.newMessage(schema.ArrivalsTopic, contract.Voyage, contract.Payee))
	for _, id := range ids {
		w.waitForOutcome(w.getClientRoute(), id)
	}
}

// RunStartBurst sends startCount deposits from each of clientCount concurrent clients to random nodes, without retries,
// and waits for the outcome of each client's last acknowledged one.
func (w *Workload) RunStartBurst(clientCount, startCount int) {
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			lastID := ""
			for range startCount {
				start := w.newStartWithPrefix(schema.OverloadIDPrefix, schema.DepositProgram, schema.Input{Payee: newContract().Payee, Amount: 1})
				if w.submitWrite(chooseElement(w.nodeRoutes), start).IsAcknowledged() {
					lastID = start.ID
				}
			}
			if lastID != "" {
				w.waitForOutcome(w.getClientRoute(), lastID)
			}
		})
	}
	clients.Wait()
}
