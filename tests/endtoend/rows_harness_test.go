package endtoend

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

const documentBytes = 50_000

var buildRowsProgram = newSharedBuild("./testdata/rows", "")

// rowsHarness runs the programs of testdata/rows.
type rowsHarness struct {
	*harness
	programs *programCluster
	// idCount is the number of IDs that newID has tried.
	idCount int
}

func startRowsCluster(t *testing.T, config localcluster.Config) *rowsHarness {
	config.Binary, config.Directory = getNodeExecutable(), t.TempDir()
	executable, h := buildRowsProgram(t), &rowsHarness{}
	h.harness, h.programs = startConfiguredCluster(t, config)
	h.requireCommand(true, "", "deploy", executable)
	return h
}

// newID returns an unused transaction ID, which is also a key, in group.
func (h *rowsHarness) newID(group int) string {
	for {
		h.idCount++
		if id := fmt.Sprint("id-", h.idCount); keyspace.GetHome(id, len(h.cluster.GetClientAddresses())/platform.GroupSize) == group {
			return id
		}
	}
}

// startWithDocuments starts transactions in group 0, each with an incompressible input.
func (h *rowsHarness) startWithDocuments(program string, count int) (requests []client.StartRequest) {
	for range count {
		document := make([]byte, documentBytes)
		_, _ = rand.Read(document) // It never fails.
		requests = append(requests, client.StartRequest{ID: h.newID(0), Program: program, Input: document})
	}
	h.programs.startAll(requests...)
	return requests
}

// requireCommits sends each transaction its proof.
func (h *rowsHarness) requireCommits(requests []client.StartRequest) {
	h.Helper()
	var proofs []client.Message
	for _, request := range requests {
		proofs = append(proofs, client.Message{ID: request.ID, Name: "proofs", Key: []string{request.ID}, Payload: 1})
	}
	h.programs.sendAll(proofs...)
	for _, outcome := range h.programs.waitForAll(requests...) {
		h.programs.requireCode(outcome, "")
	}
}

// writeSnapshots fills the log of group 0 until each of nodes has a snapshot of the present state or a later one.
func (h *rowsHarness) writeSnapshots(nodes ...platform.NodeID) {
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	initial, err := h.cluster.GetNodeStatus(h.ctx, leader)
	h.requireNoError(err)
	for _, node := range nodes {
		h.waitUntil(fmt.Sprintf("node %v has a snapshot", node), func() bool {
			status, _ := h.cluster.GetNodeStatus(h.ctx, node)
			if status.GetSnapshotIndex() < initial.AppliedIndex {
				h.programs.waitForAll(h.startWithDocuments("measure", 2)...)
			}
			return status.GetSnapshotIndex() >= initial.AppliedIndex
		})
	}
}
