package endtoend

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/platform"
)

// renewCredentialsOfNewMachines leaves the files of the original nodes unchanged.
func (h *replacementHarness) renewCredentialsOfNewMachines() {
	directory := filepath.Join(h.TempDir(), "credentials")
	h.requireNoError(os.CopyFS(directory, os.DirFS(h.credentialsDirectory)))
	time.Sleep(time.Second) // A certificate's times have whole seconds.
	requireCommand(h.T, true, "Renewed", "credentials", "renew", "--topology", h.topologyPath, "--credentials", directory)
	h.credentialsDirectory = directory
}

// hasNewCertificate reports whether the registry in dataDirectory has the certificate of the new machine of id.
func (h *replacementHarness) hasNewCertificate(dataDirectory string, id platform.NodeID) bool {
	clusterID := h.cluster.GetTopology().ClusterID
	renewed, err := credentials.LoadNode(credentials.GetNodeDirectory(h.credentialsDirectory, id), clusterID, id)
	h.requireNoError(err)
	store, err := registry.OpenStore(registry.StoreConfig{ClusterID: clusterID, DataDirectory: dataDirectory, Logger: slog.Default()})
	h.requireNoError(err)
	entry := renewed.NewCertificateEntry()
	return store.FindEntry(entry.Name).GetRevision() == entry.Revision
}

// refusalText is in the log of a machine whose address a peer has refused.
const refusalText = "a peer refuses the calls of this process"

func (h *replacementHarness) requireNoReplica(directory string) {
	h.Helper()
	if _, err := os.Stat(filepath.Join(directory, "data", "consensus")); err == nil {
		h.Fatal("an unannounced machine has opened a replica")
	}
}

func (h *replacementHarness) requireRefusalAndNoReplica(directory string) {
	h.Helper()
	h.waitForLogText(filepath.Join(directory, "node.log"), refusalText)
	h.requireNoReplica(directory)
}

// startUnannouncedMachines starts machines for the first machineCount slots of group 0 with one edited file.
func (h *replacementHarness) startUnannouncedMachines(machineCount int, runsNodeInit bool) (directories []string) {
	edited, path := h.cluster.GetTopology().Clone(), filepath.Join(h.TempDir(), "topology.toml")
	for slot := range machineCount {
		edited.Groups[0].Nodes[slot] = h.reserveAddresses()
	}
	h.requireNoError(edited.Save(path))
	for slot := range machineCount {
		directories = append(directories, h.TempDir())
		if runsNodeInit {
			requireCommand(h.T, true, "Initialized", "node", "init", "--topology", path, "--group=0", fmt.Sprint("--slot=", slot), "--data-dir", directories[slot]+"/data")
		}
		h.startMachine(platform.NodeID{Slot: slot}, path, directories[slot])
	}
	for _, node := range edited.Groups[0].Nodes[:machineCount] {
		h.waitUntilListening(node.Client)
	}
	time.Sleep(2 * time.Second) // A machine asks its peers twice per second, and synchronizes its registry every second.
	return directories
}

func (h *replacementHarness) waitUntilListening(address string) {
	h.Helper()
	h.waitUntil(address+" accepts connections", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
}

func (h *replacementHarness) pauseOriginalNodes() {
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		h.requireNoError(h.cluster.Pause(id))
	}
}

func TestUnannouncedMachineWaitsForSlowPeers(t *testing.T) {
	t.Parallel()
	h := startReplacementHarness(t, 1)
	replaced, next, directory := platform.NodeID{Slot: 2}, h.reserveAddresses(), t.TempDir()
	h.pauseOriginalNodes()
	h.startMachine(replaced, h.saveEditedTopology(replaced, next), directory)
	h.waitUntilListening(next.Client)
	time.Sleep(4 * time.Second) // A TLS handshake times out after 3 s.
	h.requireNoError(h.cluster.Recover())
	h.requireRefusalAndNoReplica(directory)
}

func TestUnannouncedMachineRunsNoReplicaAfterItsPeersHaveStopped(t *testing.T) {
	t.Parallel()
	h := startReplacementHarness(t, 1)
	replaced, directory := platform.NodeID{Slot: 2}, t.TempDir()
	h.startMachine(replaced, h.saveEditedTopology(replaced, h.reserveAddresses()), directory)
	h.requireRefusalAndNoReplica(directory)
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		h.requireNoError(h.cluster.Kill(id))
	}
	time.Sleep(2 * time.Second) // The check is repeated twice per second.
	h.requireRefusalAndNoReplica(directory)
}

func TestFourUnannouncedMachinesDoNotConfirmEachOther(t *testing.T) {
	t.Parallel()
	h := startReplacementHarness(t, 1)
	for _, directory := range h.startUnannouncedMachines(4, false) {
		h.requireRefusalAndNoReplica(directory)
	}
}

func TestFiveUnannouncedMachinesRunNoReplicas(t *testing.T) {
	t.Parallel()
	h := startReplacementHarness(t, 1)
	for _, directory := range h.startUnannouncedMachines(5, false) {
		h.requireNoReplica(directory)
	}
}

func TestInitializedUnannouncedMachinesDisplaceNoNode(t *testing.T) {
	t.Parallel()
	h := startReplacementHarness(t, 1)
	h.renewCredentialsOfNewMachines()
	h.pauseOriginalNodes()
	directories := h.startUnannouncedMachines(3, true)
	h.requireNoError(h.cluster.Recover())
	for _, directory := range directories {
		h.waitForLogText(filepath.Join(directory, "node.log"), refusalText)
	}
	h.waitForLogText(h.cluster.GetPaths(platform.NodeID{Slot: 4}).LogFile, "but the cluster has node 0/")

	// Every commit now needs the original machines of the three slots.
	h.requireNoError(errors.Join(h.cluster.Kill(platform.NodeID{Slot: 3}), h.cluster.Kill(platform.NodeID{Slot: 4})))
	h.depositFunds("account", 1)
	for slot := range directories {
		if id := (platform.NodeID{Slot: slot}); h.hasNewCertificate(h.cluster.GetPaths(platform.NodeID{Slot: 4}).DataDirectory, id) {
			t.Errorf("the unannounced machine of node %v has retired the certificate of the original one", id)
		}
	}
}

func TestUnannouncedMachineDoesNotRetireTheCertificateOfItsSlot(t *testing.T) {
	t.Parallel()
	h := startReplacementHarness(t, 1)
	h.renewCredentialsOfNewMachines()
	replaced, next, directory := platform.NodeID{Slot: 2}, h.reserveAddresses(), t.TempDir()
	isPublished := func() bool { return h.hasNewCertificate(filepath.Join(directory, "data"), replaced) }
	h.startMachine(replaced, h.saveEditedTopology(replaced, next), directory)
	h.requireRefusalAndNoReplica(directory)
	time.Sleep(2 * time.Second) // The registry synchronizes every second.
	if isPublished() {
		t.Fatal("the machine has published its certificate before it owns the slot")
	}
	h.requireNoError(h.cluster.Kill(replaced))
	h.runReplace(true, "votes and has its history", replaced, next)
	h.waitUntil("the machine has published its certificate", isPublished)
}

// restartRetiredMachine replaces node 0/0, and restarts its old machine once the peers refuse that certificate.
func restartRetiredMachine(t *testing.T) *replacementHarness {
	h := startReplacementHarness(t, 1)
	replaced, next := platform.NodeID{}, h.reserveAddresses()
	h.requireNoError(h.cluster.Kill(replaced))
	h.renewCredentialsOfNewMachines()
	h.startMachine(replaced, h.saveEditedTopology(replaced, next), t.TempDir())
	h.runReplace(true, "votes and has its history", replaced, next)
	for _, id := range h.cluster.GetTopology().ListNodeIDs()[1:] {
		h.waitUntil("the peer has the new certificate", func() bool { return h.hasNewCertificate(h.cluster.GetPaths(id).DataDirectory, replaced) })
	}
	h.requireNoError(h.cluster.Restart(replaced))
	h.waitUntilListening(h.cluster.GetClientAddresses()[0])
	h.waitUntil("the old machine mentions its replacement", func() bool {
		_, body := h.callWithToken(replaced, "", "/livez", "")
		return strings.Contains(body, "if its machine was replaced")
	})
	return h
}

func TestStatusSkipsARetiredMachine(t *testing.T) {
	t.Parallel()
	h := restartRetiredMachine(t)
	h.waitUntil("the status is healthy", func() bool {
		status, err := h.client.GetClusterStatus(h.ctx, h.cluster.GetClientAddresses()...)
		return err == nil && isClusterHealthy(status)
	})
	h.requireNoError(h.cluster.Pause(platform.NodeID{Slot: 1}))
	h.requireNoError(h.cluster.Pause(platform.NodeID{Slot: 2}))
	h.waitUntil("the status passes two silent nodes", func() bool {
		status, err := h.client.GetClusterStatus(h.ctx, h.cluster.GetClientAddresses()...)
		return err == nil && status.Groups[0].LeaderSlot != nil
	})
}

func TestRetiredMachineLearnsOfItsReplacement(t *testing.T) {
	t.Parallel()
	h := restartRetiredMachine(t)
	if _, body := h.callWithToken(platform.NodeID{}, "", "/livez", ""); !strings.Contains(body, "is retired") {
		t.Fatalf("/livez of the old machine is %q, expected the retirement of its certificate", body)
	}
}
