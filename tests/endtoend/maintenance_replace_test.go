package endtoend

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// replacementHarness has the operator's copy of the topology file. The original nodes keep the outdated one.
type replacementHarness struct {
	*harness
	topologyPath string
	// credentialsDirectory serves the machines of startMachine.
	credentialsDirectory string
	ports                loopback.Reservations
}

func startReplacementHarness(t *testing.T, groupCount int) *replacementHarness {
	config := startCountedFeed(t).newConfig(groupCount)
	config.Secure = true
	h := &replacementHarness{harness: startCluster(t, config), topologyPath: filepath.Join(t.TempDir(), "topology.toml")}
	h.credentialsDirectory = h.cluster.GetCredentialsDirectory()
	t.Cleanup(h.ports.Release)
	h.requireNoError(h.cluster.GetTopology().Save(h.topologyPath))
	return h
}

func (h *replacementHarness) reserveAddresses() topology.Node {
	clientAddress, err := h.ports.Reserve(0)
	h.requireNoError(err)
	peerAddress, err := h.ports.Reserve(0)
	h.requireNoError(err)
	return topology.Node{Client: clientAddress, Peer: peerAddress}
}

func (h *replacementHarness) runReplace(expectsSuccess bool, expectedText string, id platform.NodeID, next topology.Node) string {
	h.Helper()
	var arguments []string
	host, clientPort, _ := net.SplitHostPort(next.Client)
	_, peerPort, _ := net.SplitHostPort(next.Peer)
	file, err := topology.Load(h.topologyPath)
	h.requireNoError(err)
	for _, node := range file.Groups[0].Nodes {
		arguments = append(arguments, "--address", node.Client)
	}
	return requireCommand(h.T, expectsSuccess, expectedText, append([]string{
		"cluster", "replace", id.String(), host, "--client-port", clientPort, "--peer-port", peerPort, "--topology", h.topologyPath,
		"--allow-shared-hosts", "--timeout", "1m", "--ca", h.cluster.GetCredentials().CAFile, "--token", h.cluster.GetCredentials().Token,
	}, arguments...)...)
}

// saveEditedTopology returns the path of a copy of the operator's file in which the node id has the addresses next.
func (h *replacementHarness) saveEditedTopology(id platform.NodeID, next topology.Node) string {
	edited, err := topology.Load(h.topologyPath)
	h.requireNoError(err)
	edited.Groups[id.Group].Nodes[id.Slot] = next
	path := filepath.Join(h.TempDir(), "topology.toml")
	h.requireNoError(edited.Save(path))
	return path
}

// startMachine runs a node with its files and its log in directory.
func (h *replacementHarness) startMachine(id platform.NodeID, topologyPath, directory string, arguments ...string) (kill func()) {
	logFile, err := os.Create(filepath.Join(directory, "node.log"))
	h.requireNoError(err)
	defer logFile.Close()
	ctx, cancel := context.WithCancel(h.ctx)
	command := exec.CommandContext(ctx, filepath.Join(binaryDirectory, "reprise"), "node", "--topology", topologyPath,
		"--group", fmt.Sprint(id.Group), "--slot", fmt.Sprint(id.Slot), "--data-dir", directory+"/data", "--runtime-dir", directory+"/runtime",
		"--credentials", credentials.GetNodeDirectory(h.credentialsDirectory, id))
	command.Args = append(command.Args, arguments...)
	command.Stderr, command.Env = logFile, append(os.Environ(), "GOMAXPROCS=2")
	h.requireNoError(command.Start())
	kill = func() {
		cancel()
		_ = command.Wait() // The process was killed.
	}
	h.Cleanup(kill)
	return kill
}

func (h *harness) waitForLogText(path, expectedText string) {
	h.Helper()
	h.waitUntil(path+" has "+expectedText, func() bool {
		content, err := os.ReadFile(path)
		return err == nil && strings.Contains(string(content), expectedText)
	})
}

func TestReplacementWhileAnotherNodeIsDown(t *testing.T) {
	t.Parallel()
	h := startReplacementHarness(t, 2)
	load, next, directory := startContractLoad(h.harness), h.reserveAddresses(), t.TempDir()
	replaced, absent := platform.NodeID{Group: 1, Slot: 2}, platform.NodeID{Group: 1, Slot: 4}
	h.runReplace(false, "still runs at", replaced, next)

	// A machine with an edited file does not join before the command has run.
	killMachine := h.startMachine(replaced, h.saveEditedTopology(replaced, next), directory)
	h.waitForLogText(filepath.Join(directory, "node.log"), refusalText)

	h.requireNoError(h.cluster.Kill(replaced))
	h.requireNoError(h.cluster.Kill(absent))
	if output := h.runReplace(true, "votes and has its history", replaced, next); !strings.Contains(output, "reprise credentials renew") {
		t.Errorf("the output does not mention the renewal of the certificate:\n%s", output)
	}
	if output := h.runReplace(true, "votes and has its history", replaced, next); strings.Contains(output, "Announcing") || strings.Contains(output, "Copy") {
		t.Errorf("the repeated command printed more than its progress:\n%s", output)
	}

	// All three processes start with the outdated file.
	h.requireNoError(h.cluster.Restart(replaced))
	h.requireNoError(h.cluster.Restart(absent))
	h.waitForLogText(h.cluster.GetPaths(replaced).LogFile, "but the cluster has node 1/2 at "+next.Client)
	// That line may come from a peer's answer. The refusal begins once the node's registry has the address.
	var status int
	var body string
	h.waitUntil("/livez of the old machine fails", func() bool {
		status, body = h.callWithToken(replaced, "", "/livez", "")
		return status != http.StatusOK
	})
	if status != http.StatusServiceUnavailable || !strings.HasPrefix(body, "this process listens on") || strings.Count(body, "\n") != 1 {
		t.Errorf("/livez of the old machine has status %d and %q, expected 503 and one line", status, body)
	}
	killMachine()
	h.startMachine(replaced, h.cluster.GetTopologyPath(), directory)
	for _, observer := range []platform.NodeID{{}, absent} {
		h.waitForClusterStatus(h.cluster.GetTopology().GetNode(observer).Client, "the new machine is healthy", func(status *reprisev1.ClusterStatus) bool {
			return isClusterHealthy(status) && status.Groups[1].Replicas[2].Address == next.Client
		})
	}

	// Every commit of group 1 now needs the new machine and the node that was absent.
	h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: 0}))
	h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: 1}))
	load.waitForCommits(200)
	h.getProgramCluster().settleContracts(load.stopLoad())
}

func TestClientSurvivesTheReplacementOfAllMachines(t *testing.T) {
	t.Parallel()
	h := startReplacementHarness(t, 1)
	h.depositFunds("payer", 100)
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		next := h.reserveAddresses()
		h.requireNoError(h.cluster.Terminate(id))
		h.startMachine(id, h.saveEditedTopology(id, next), t.TempDir())
		h.runReplace(true, "votes and has its history", id, next)
		h.getProgramCluster().runTransaction("payment-"+id.String(), "pay", payment{From: "payer", To: "payee", Amount: 1}, "")
	}
	h.requireBalances([]string{"payer", "payee"}, 95, 5)
}

func TestClusterInitFor240Machines(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	machines, machinesPath, output := "\ufeff# The machines.\r\n\r\n", filepath.Join(directory, "machines"), filepath.Join(directory, "cluster")
	for index := range 240 {
		machines += fmt.Sprintf("node-%d.example\r\n", index)
	}
	testkit.RequireNoError(t, os.WriteFile(machinesPath, []byte(machines), 0o600))
	requireCommand(t, false, "both on the host a.example", "cluster", "init", output, "--cluster-id", "large", "a.example", "b.example", "c.example", "d.example")
	requireCommand(t, true, "with 240 nodes", "cluster", "init", output, "--cluster-id", "large", "--machines", machinesPath)
	requireCommand(t, false, "is not empty", "cluster", "init", output, "--cluster-id", "large", "--machines", machinesPath)
	requireCommand(t, true, "with 240 nodes", "cluster", "init", output+"-copy", "--topology", filepath.Join(output, "topology.toml"))
	requireCommand(t, true, "/var/lib/reprise-0-0", "cluster", "init", output+"-dense", "--cluster-id", "dense", "--groups", "48", "a", "b", "c", "d", "e", "f", "g")

	created, err := topology.Load(filepath.Join(output, "topology.toml"))
	testkit.RequireNoError(t, err)
	instructions, err := os.ReadFile(filepath.Join(output, "instructions.txt"))
	testkit.RequireNoError(t, err)
	if len(created.Groups) != 48 {
		t.Fatalf("there are %d groups, expected 48", len(created.Groups))
	}
	for index, id := range created.ListNodeIDs() {
		_, err := credentials.LoadNode(credentials.GetNodeDirectory(filepath.Join(output, "credentials"), id), "large", id)
		testkit.RequireNoError(t, err)
		if heading := fmt.Sprintf("Node %v on node-%d.example:", id, index); !strings.Contains(string(instructions), heading) {
			t.Fatalf("the instructions lack %q", heading)
		}
	}
}
