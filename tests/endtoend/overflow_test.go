package endtoend

import (
	"fmt"
	"math"
	"testing"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

// delayOtherGroups restarts each node with a topology in which proxyCount delaying proxies precede each node of
// another group.
func (h *harness) delayOtherGroups(proxyCount int) {
	view, err := topology.Load(h.cluster.GetTopologyPath())
	h.requireNoError(err)
	for _, node := range view.ListNodeIDs() {
		for _, peer := range view.ListNodeIDs() {
			addresses := h.cluster.GetTopology().Groups[peer.Group].Nodes[peer.Slot]
			for count := 0; count < proxyCount && peer.Group != node.Group; count++ {
				addresses.Peer = h.startDelayingProxy(addresses.Peer, func() bool { return true })
			}
			addresses.Generation = 1 // See routeThroughProxies.
			view.Groups[peer.Group].Nodes[peer.Slot] = addresses
		}
		h.requireNoError(view.Save(h.cluster.GetTopologyPath()))
		h.requireNoError(h.cluster.Restart(node))
		h.waitUntil("the node has read its topology", func() bool {
			_, err := h.cluster.GetNodeStatus(h.ctx, node)
			return err == nil
		})
	}
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
}

func TestCreditFitsAfterAReportedDebitOfAnotherGroup(t *testing.T) {
	t.Parallel()
	h := inspectionHarness{harness: startCluster(t, localcluster.Config{GroupCount: 2})}
	h.delayOtherGroups(5)
	for round := range 20 {
		account := h.findName(fmt.Sprint("full", round), 1)
		debitID, creditID := h.findName(fmt.Sprint("debit", round), 0), h.findName(fmt.Sprint("credit", round), 1)
		h.depositFunds(account, math.MaxInt64)
		h.startTransaction(debitID, "pay", payment{From: account, To: h.findName("payee", 0), Amount: 100})
		h.requireOutcome(debitID, "")
		h.startTransaction(creditID, settlement.DepositProgram, settlement.Deposit{Account: account, Amount: 100})
		outcome, err := h.client.Wait(h.ctx, creditID)
		h.requireNoError(err)
		if outcome.ErrorCode != "" {
			t.Errorf("%s has aborted with %q, expected a commit", creditID, outcome.ErrorCode)
		}
	}
}
