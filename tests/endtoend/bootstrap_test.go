package endtoend

import (
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestBootstrapInitializesEmptyNodesOnceAndLeadersPreferTheirZone(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	h := &replacementHarness{
		harness: newHarness(t), topologyPath: filepath.Join(directory, "topology.toml"), credentialsDirectory: filepath.Join(directory, "credentials"),
	}
	t.Cleanup(h.ports.Release)
	file := &topology.Topology{ClusterID: "containers", LeaderZone: "c", Groups: make([]topology.Group, 1)}
	for _, zone := range []string{"a", "a", "b", "c", "b"} {
		node := h.reserveAddresses()
		node.Zone = zone
		file.Groups[0].Nodes = append(file.Groups[0].Nodes, node)
	}
	h.requireNoError(file.Save(h.topologyPath))
	h.requireNoError(credentials.Create(h.credentialsDirectory, file, credentials.NodeOptions{}))
	for _, id := range file.ListNodeIDs() {
		h.startMachine(id, h.topologyPath, t.TempDir(), "--listen", file.GetNode(id).GetHost())
	}
	address := file.Groups[0].Nodes[3].Client
	caFile := filepath.Join(h.credentialsDirectory, credentials.CAFileName)
	tokenFile := filepath.Join(h.credentialsDirectory, credentials.AdministratorTokenFileName)
	h.connectClient([]string{address}, client.WithCAFile(caFile), client.WithTokenFile(tokenFile))
	arguments := []string{"cluster", "bootstrap", "--address", address, "--ca", caFile, "--token-file", tokenFile, "--timeout", "2m"}
	requireCommand(t, true, "Initialized 1 groups", arguments...)
	h.waitUntil("the node in the leader_zone serves", func() bool {
		status, _ := h.client.GetNodeStatus(h.ctx, address)
		return status.GetServing()
	})
	requireCommand(t, true, "Initialized 0 groups", arguments...)
}
