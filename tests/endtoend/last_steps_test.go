package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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

// fillToReserve follows a wake-up, which stops above the reserve of group 0. Files take the rest in small steps.
func (h growthHarness) fillToReserve() {
	h.Helper()
	index, key := 0, h.findName("nobody", 0)
	h.waitUntil("a message without a waiter is refused", func() bool {
		index++
		err := h.sendForASecond(newDocument(fmt.Sprint("unawaited-", index), "documents", key, 400))
		if err == nil {
			h.changeGroup(0, func(id platform.NodeID) error {
				path := filepath.Join(h.cluster.GetPaths(id).DataDirectory, fmt.Sprint("filler-", index))
				return os.WriteFile(path, make([]byte, h.diskBytes/64), 0o600)
			})
			time.Sleep(500 * time.Millisecond) // Each node measures its disk.
		}
		return strings.Contains(fmt.Sprint(err), "its disks have")
	})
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
	h.fillToReserve()

	h.programs.sendAll(proofs[:provenCount]...)
	for _, outcome := range h.programs.waitForAll(contracts[:provenCount]...) {
		h.programs.requireCode(outcome, "")
	}
	h.requireFreeDisks()
}

// The woken contracts need every kind of work that a limit of the disks delays. Another group owns the keys of their last inputs.
func TestContractsThatHaveFilledTheDisksGetTheirRemainingInputs(t *testing.T) {
	t.Parallel()
	const diskBytes, provenCount, inputBytes = 2 * smallDiskBytes, 5, 3000
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `""`) }))
	t.Cleanup(service.Close)
	h := startGrowthCluster(t, localcluster.Config{
		GroupCount: 2, NodeArguments: []string{fmt.Sprint("--inject-disk-bytes=", diskBytes)},
		Endpoints: map[string]topology.Endpoint{"scans": {URL: service.URL, ReadOnly: new(true)}},
	})
	h.diskBytes = diskBytes
	tariffKey, arrivalKey := h.findName("tariff", 0), h.findName("arrival", 1)
	var contracts []client.StartRequest
	var proofs []client.Message
	for index := range diskBytes / 2 / largeDocumentBytes {
		job := growthJob{Subscribe: []string{tariffKey, "never"}}
		if index < provenCount {
			keys := []string{h.findName(fmt.Sprint("local-", index), 0), h.findName(fmt.Sprint("remote-", index), 1)}
			job = growthJob{Subscribe: []string{tariffKey, arrivalKey}, Fetches: true, Receive: keys, ByteCount: inputBytes, Report: keys[0]}
			proofs = append(proofs, newDocument("proof", "documents", keys[0], inputBytes), newDocument("proof", "documents", keys[1], inputBytes))
		}
		contracts = append(contracts, newJob(h.findName(fmt.Sprint("contract-", index), 0), job))
	}
	h.programs.startAll(contracts[:provenCount]...)
	smallID := h.findName("small", 0)
	h.programs.startAll(newJob(smallID, growthJob{Subscribe: []string{smallID}, Fetches: true, Receive: []string{smallID}}))
	h.programs.startAll(contracts[provenCount:]...)
	_, err := h.client.Publish(h.ctx, newDocument("tariff", "notices", tariffKey, largeDocumentBytes))
	h.requireNoError(err)
	h.waitUntilStateIsSteady()
	h.fillToReserve()

	// An unrelated small contract does not wait for the large ones.
	_, err = h.client.Publish(h.ctx, newDocument("go", "notices", smallID, 300))
	h.requireNoError(err)
	h.programs.sendAll(newDocument("proof", "documents", smallID, 1))
	h.requireOutcome(smallID, "")

	_, err = h.client.Publish(h.ctx, newDocument("arrival", "notices", arrivalKey, inputBytes))
	h.requireNoError(err)
	h.programs.sendAll(proofs...)
	for _, outcome := range h.programs.waitForAll(contracts[:provenCount]...) {
		h.programs.requireCode(outcome, "")
	}
	h.requireFreeDisks()
}

func TestPaidContractEndsAtTheLimitOfOpenTransactions(t *testing.T) {
	t.Parallel()
	const maxOpenCount = 4
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `""`) }))
	t.Cleanup(service.Close)
	h := startGrowthCluster(t, localcluster.Config{
		Settings: topology.Settings{MaxOpenTransactions: maxOpenCount}, Endpoints: map[string]topology.Endpoint{"scans": {URL: service.URL}},
	})
	job := growthJob{Subscribe: []string{"go"}, Fetches: true, ChildCount: 2 * maxOpenCount, Child: &growthJob{Subscribe: []string{"never"}}}
	late := job
	late.Receive = []string{"late"}
	h.programs.startAll(newJob("early", job), newJob("late", late))
	_, err := h.client.Publish(h.ctx, newDocument("go", "notices", "go", 1))
	h.requireNoError(err)
	h.waitUntil("the children exceed the limit", func() bool { return h.getGauge(0, "reprise_open_transactions") > 2*maxOpenCount })
	h.programs.sendAll(newDocument("proof", "documents", "late", 1))
	h.requireOutcome("late", "")
}
