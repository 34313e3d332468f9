package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The messages take the state beyond the limit for the starts of programs, and only the commits of their receivers can lower it.
// Each receiver holds its message, and starts more bytes than its input and record have.
func TestContractsThatFillTheStateCanSendAndStartChildren(t *testing.T) {
	t.Parallel()
	const memoryBytes, contractCount, provenCount, paddingBytes = 128 << 20, 420, 20, 30_000
	h := startGrowthCluster(t, localcluster.Config{
		Environment: []string{fmt.Sprint("GOMEMLIMIT=", memoryBytes)}, Settings: topology.Settings{StateCacheBytes: memoryBytes},
	})
	contracts := h.startContracts(contractCount, growthJob{ChildCount: 3, Child: &growthJob{Padding: make([]byte, paddingBytes)}, Report: "receipts"})
	var documents, proofs []client.Message
	for index, contract := range contracts {
		documents = append(documents, client.Message{ID: "document", Name: "documents", Key: []string{contract.ID}, Payload: make([]byte, 56_000)})
		if index < provenCount {
			proofs = append(proofs, newDocument("proof", "documents", contract.ID, 1))
		}
	}
	h.programs.sendAll(documents...)
	h.waitUntil("the state has 1.5 times its limit", func() bool { return h.getGauge(0, "reprise_state_bytes") > memoryBytes*3/8+(2<<20) })
	if byteCount := h.getGauge(0, "reprise_state_bytes"); byteCount >= memoryBytes/2 {
		t.Fatalf("the state has %d bytes, expected less than twice its limit, from which a slower sender's documents are refused", byteCount)
	}
	if byteCount := h.getGauge(0, "reprise_buffered_message_bytes"); byteCount > 1<<20 {
		t.Errorf("the buffer has %d bytes, although all messages are held", byteCount)
	}

	h.programs.sendAll(proofs...)
	for _, outcome := range h.programs.waitForAll(contracts[:provenCount]...) {
		h.programs.requireCode(outcome, "")
	}
}

// The publication takes the group to the reserve of its disks, which only the end of these contracts lowers.
func TestSmallMessagesEndContractsAtTheReserve(t *testing.T) {
	t.Parallel()
	const provenCount = 5
	h := startSmallDiskCluster(t, nil)
	var contracts []client.StartRequest
	var proofs []client.Message
	for index := range smallDiskBytes / largeDocumentBytes {
		id := fmt.Sprint("contract-", index)
		contracts = append(contracts, newJob(id, growthJob{Subscribe: []string{"tariff"}, Receive: []string{id}}))
		proofs = append(proofs, newDocument("proof", "documents", id, 400))
	}
	h.programs.startAll(contracts[:provenCount]...)
	h.programs.startAll(contracts[provenCount:]...)
	_, err := h.client.Publish(h.ctx, newDocument("tariff", "notices", "tariff", largeDocumentBytes))
	h.requireNoError(err)
	h.waitUntilStateIsSteady()
	index := 0
	h.waitUntil("a message without a waiter is refused", func() bool {
		// The wake-up stops above the reserve, so files take the rest in small steps.
		index++
		h.changeGroup(0, func(id platform.NodeID) error {
			return os.WriteFile(filepath.Join(h.cluster.GetPaths(id).DataDirectory, fmt.Sprint("filler-", index)), make([]byte, 1<<20), 0o600)
		})
		time.Sleep(500 * time.Millisecond)
		return h.isRefused(newDocument(fmt.Sprint("unawaited-", index), "documents", "nobody", 400))
	})

	h.programs.sendAll(proofs[:provenCount]...)
	for _, outcome := range h.programs.waitForAll(contracts[:provenCount]...) {
		h.programs.requireCode(outcome, "")
	}
	h.requireFreeDisks()
}
