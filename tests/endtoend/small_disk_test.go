package endtoend

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/diskusage"
	"github.com/gendry-freight/reprise/internal/topology"
)

const smallDiskBytes = 64 << 20

func startSmallDiskCluster(t *testing.T, endpoints map[string]topology.Endpoint) growthHarness {
	t.Helper()
	return startClusterWithDisks(t, smallDiskBytes, endpoints)
}

func startClusterWithDisks(t *testing.T, diskBytes int64, endpoints map[string]topology.Endpoint) growthHarness {
	t.Helper()
	h := startGrowthCluster(t, localcluster.Config{Endpoints: endpoints, NodeArguments: []string{fmt.Sprint("--inject-disk-bytes=", diskBytes)}})
	h.diskBytes = diskBytes
	return h
}

func (h growthHarness) requireFreeDisks() {
	h.Helper()
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		if byteCount := diskusage.MeasureDirectory(h.cluster.GetPaths(id).DataDirectory); byteCount >= h.diskBytes {
			h.Fatalf("node %v uses %d bytes, and its disk has %d", id, byteCount, h.diskBytes)
		}
	}
}

// startContracts starts transactions of job that then receive two messages on their ID.
func (h growthHarness) startContracts(count int, job growthJob) (contracts []client.StartRequest) {
	for index := range count {
		id := fmt.Sprint("contract-", index)
		job.Receive = []string{id, id}
		contracts = append(contracts, newJob(id, job))
	}
	h.programs.startAll(contracts...)
	return contracts
}

func TestMessagesToWaitersLeaveAReserveOnDisk(t *testing.T) {
	t.Parallel()
	// The margin for small messages must exceed the variation of the log and the snapshots.
	const diskBytes = 2 * smallDiskBytes
	h := startClusterWithDisks(t, diskBytes, nil)
	contracts := h.startContracts(diskBytes/largeDocumentBytes, growthJob{})
	var documents []client.Message
	for _, contract := range contracts {
		documents = append(documents, newDocument("document", "documents", contract.ID, largeDocumentBytes))
	}
	h.programs.sendAll(documents[0])
	sizeRefusal, remaining := regexp.MustCompile("its disks have|bytes of state"), documents
	h.waitUntil("a document is refused for lack of space", func() bool {
		if len(remaining) == 0 {
			t.Fatal("all documents are accepted, although they exceed the disks")
		}
		batch := remaining[:min(16, len(remaining))]
		err := h.sendForASecond(batch...)
		if err == nil {
			remaining = remaining[len(batch):]
		}
		h.requireFreeDisks()
		return errors.Is(err, client.ErrOverloaded) && sizeRefusal.MatchString(err.Error())
	})
	h.changeGroup(0, h.cluster.Kill)
	h.changeGroup(0, h.cluster.Restart)

	h.programs.sendAll(newDocument("proof", "documents", contracts[0].ID, 1))
	h.requireOutcome(contracts[0].ID, "")
	_, err := h.client.Terminate(h.ctx, contracts[1].ID)
	h.requireNoError(err)
	_, err = h.client.Cancel(h.ctx, contracts[2].ID)
	h.requireNoError(err)
	h.requireOutcome(contracts[2].ID, abortcode.Cancelled)
	h.requireFreeDisks()
}

// In both cases, one publication makes every contract add a large value to its record.
func TestWakeUpsAndFetchesLeaveAReserveOnDisk(t *testing.T) {
	for name, fetches := range map[string]bool{"wake-ups": false, "fetches": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				_ = json.NewEncoder(w).Encode(newDocument("", "", "", largeDocumentBytes*3/4).Payload) // The node may have closed the connection.
			}))
			t.Cleanup(service.Close)
			h := startSmallDiskCluster(t, map[string]topology.Endpoint{"scans": {URL: service.URL, ReadOnly: new(true)}})
			contracts := h.startContracts(2*smallDiskBytes/largeDocumentBytes, growthJob{Subscribe: []string{"tariff"}, Fetches: fetches})
			publicationBytes := largeDocumentBytes
			if fetches {
				publicationBytes = 1
			}
			_, err := h.client.Publish(h.ctx, newDocument("tariff", "notices", "tariff", publicationBytes))
			h.requireNoError(err)
			h.waitUntilStateIsSteady()
			_, err = h.client.Terminate(h.ctx, contracts[len(contracts)-1].ID)
			h.requireNoError(err)
		})
	}
}

func TestHistoryOfAJobLeavesAReserveOnDisk(t *testing.T) {
	t.Parallel()
	h := startSmallDiskCluster(t, nil)
	contract := h.startContracts(1, growthJob{})[0]
	// Several jobs share their log rounds.
	var jobs []client.StartRequest
	for index := range 8 {
		jobs = append(jobs, newJob(fmt.Sprint("job-", index), growthJob{ByteCount: largeDocumentBytes, RepeatCount: 1 << 20}))
	}
	h.programs.startAll(jobs...)
	// A stage has its document once in the log and twice in the history, so the nodes must shorten the log to get this far.
	const minStageCount = smallDiskBytes / 4 / largeDocumentBytes
	h.waitUntil("the jobs have filled the history", func() bool {
		h.requireFreeDisks()
		stageCount := 0
		for _, job := range jobs {
			stageCount += h.getStage(job.ID) - 1
		}
		return stageCount >= minStageCount
	})
	h.waitForLimit(jobs[0].ID, "its disks have", h.requireFreeDisks)
	h.programs.sendAll(newDocument("first", "documents", contract.ID, 1), newDocument("second", "documents", contract.ID, 1))
	h.requireOutcome(contract.ID, "")
	_, err := h.client.Terminate(h.ctx, jobs[0].ID)
	h.requireNoError(err)
}

func TestMapEntriesLeaveRoomForASnapshot(t *testing.T) {
	t.Parallel()
	h := startSmallDiskCluster(t, nil)
	h.programs.startAll(newJob("job", growthJob{Stores: true, ByteCount: largeDocumentBytes, RepeatCount: 1 << 20}))
	stageCount := 0
	for previousCount := -1; stageCount > previousCount; {
		time.Sleep(2 * time.Second)
		h.requireFreeDisks()
		previousCount, stageCount = stageCount, h.getStage("job")
	}
	h.waitForLimit("job", "its disks have", h.requireFreeDisks)
	directory := h.cluster.GetPaths(platform.NodeID{}).DataDirectory
	h.waitUntil("the disk has room for a copy of the map", func() bool {
		return smallDiskBytes-diskusage.MeasureDirectory(directory) >= int64(stageCount*largeDocumentBytes)
	})
}

func (h growthHarness) getStage(id string) int {
	h.Helper()
	description, err := h.client.DescribeTransaction(h.ctx, id)
	h.requireNoError(err)
	return int(description.Stage)
}

// waitUntilStateIsSteady requires that the state of group 0 grows, and stops within the disks.
func (h growthHarness) waitUntilStateIsSteady() {
	h.Helper()
	for previousBytes, stateBytes := 0, 0; stateBytes < smallDiskBytes/8 || stateBytes > previousBytes+largeDocumentBytes; {
		time.Sleep(time.Second)
		h.requireNoError(h.ctx.Err())
		h.requireFreeDisks()
		previousBytes, stateBytes = stateBytes, h.getGauge(0, "reprise_state_bytes")
		if int64(stateBytes) >= h.diskBytes {
			h.Fatalf("the state has %d bytes, and the disks have %d", stateBytes, h.diskBytes)
		}
	}
}

func TestContractsEndAfterAWakeUpHasFilledTheDisks(t *testing.T) {
	t.Parallel()
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `""`) }))
	t.Cleanup(service.Close)
	h := startClusterWithDisks(t, 3*smallDiskBytes, map[string]topology.Endpoint{"scans": {URL: service.URL, ReadOnly: new(true)}})
	h.programs.startAll(newJob("unrelated", growthJob{Subscribe: []string{"go"}, Fetches: true, Receive: []string{"unrelated"}}))
	h.startContracts(2*smallDiskBytes/largeDocumentBytes, growthJob{Subscribe: []string{"tariff"}})
	_, err := h.client.Publish(h.ctx, newDocument("tariff", "notices", "tariff", largeDocumentBytes))
	h.requireNoError(err)
	h.waitUntilStateIsSteady()
	_, err = h.client.Publish(h.ctx, newDocument("go", "notices", "go", 400))
	h.requireNoError(err)
	h.programs.sendAll(newDocument("proof", "documents", "unrelated", 400))
	h.requireOutcome("unrelated", "")
}
