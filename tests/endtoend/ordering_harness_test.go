package endtoend

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// backdatingFlag puts a node's clock back by more than the default TTL of a message.
	backdatingFlag   = "-X github.com/gendry-freight/reprise/internal/platform/eventloop.wallClockOffsetText=-192h"
	orderingDeadline = 30 * 24 * time.Hour
)

var (
	buildOrderingProgram      = newSharedBuild("./testdata/ordering", "")
	buildLaterOrderingProgram = newSharedBuild("./testdata/ordering", "-X main.currencies=EUR,USD")
	buildBackdatedNode        = newSharedBuild("../../cmd/reprise", backdatingFlag)
)

// newSharedBuild returns a function that calls buildExecutable.
func newSharedBuild(packagePath, linkerFlags string) func(testing.TB) string {
	return func(t testing.TB) string { return buildExecutable(t, packagePath, linkerFlags) }
}

// waitSequence mirrors the input of the programs in testdata/ordering.
type waitSequence struct {
	Keys           []string
	Timeout, Sleep time.Duration
}

// orderingHarness runs the programs of testdata/ordering on two groups.
type orderingHarness struct {
	inspectionHarness
	directory string
}

// openOrderingCluster starts the cluster in directory, which may be empty.
func openOrderingCluster(t *testing.T, nodeExecutable, directory string) orderingHarness {
	t.Helper()
	h, c := startConfiguredCluster(t, localcluster.Config{GroupCount: 2, Binary: nodeExecutable, Directory: directory})
	return orderingHarness{inspectionHarness{h, c}, directory}
}

func startOrderingCluster(t *testing.T, nodeExecutable, programExecutable string) orderingHarness {
	t.Helper()
	h := openOrderingCluster(t, nodeExecutable, t.TempDir())
	executable, err := os.ReadFile(programExecutable)
	h.requireNoError(err)
	_, err = h.client.Deploy(h.ctx, executable)
	h.requireNoError(err)
	return h
}

func getNodeExecutable() string { return filepath.Join(binaryDirectory, "reprise") }

func newWaiter(id, program string, timeout time.Duration, keys ...string) client.StartRequest {
	input := waitSequence{Keys: keys, Timeout: timeout}
	return client.StartRequest{ID: id, Program: program, Input: input, Deadline: orderingDeadline}
}

func newProofFrom(sender, key string) client.Message {
	return client.Message{ID: sender, Name: "proofs", Key: []string{key}, Sender: sender}
}

// requireResults waits until all of requests have committed with expectedResult.
func (h orderingHarness) requireResults(expectedResult string, requests ...client.StartRequest) {
	h.Helper()
	resultCounts := h.countResults(requests...)
	if resultCounts[expectedResult] != len(requests) {
		h.Errorf("the results are %v, expected %q for all %d", resultCounts, expectedResult, len(requests))
	}
}

// countResults waits for requests, and returns how often each result or error code occurs.
func (h orderingHarness) countResults(requests ...client.StartRequest) map[string]int {
	h.Helper()
	resultCounts := map[string]int{}
	for _, outcome := range h.programs.waitForAll(requests...) {
		result := outcome.ErrorCode
		if result == "" {
			h.requireNoError(outcome.Result.Decode(&result))
		}
		resultCounts[result]++
	}
	return resultCounts
}

// changeGroup calls change for each node of group.
func (h orderingHarness) changeGroup(group int, change func(platform.NodeID) error) {
	h.Helper()
	for slot := range platform.GroupSize {
		h.requireNoError(change(platform.NodeID{Group: group, Slot: slot}))
	}
}
