package endtoend

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

// getNodePage returns the status code and the body of a GET request to a node.
func (h *harness) getNodePage(node platform.NodeID, path string) (int, string) {
	h.Helper()
	request, err := http.NewRequestWithContext(h.ctx, http.MethodGet, "http://"+h.cluster.GetTopology().GetNode(node).Client+path, nil)
	h.requireNoError(err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	h.requireNoError(err)
	return response.StatusCode, string(body)
}

func (h *harness) waitForNodePage(node platform.NodeID, path string, expectedStatus int, expectedText string) {
	h.Helper()
	h.waitUntil(fmt.Sprintf("%s of node %v has status %d and %q", path, node, expectedStatus, expectedText), func() bool {
		status, body := h.getNodePage(node, path)
		return status == expectedStatus && strings.Contains(body, expectedText)
	})
}

func (h *harness) waitForClusterStatus(address, description string, condition func(*reprisev1.ClusterStatus) bool) (status *reprisev1.ClusterStatus) {
	h.Helper()
	h.waitUntil(description, func() bool {
		var err error
		status, err = h.client.GetClusterStatus(h.ctx, address)
		return err == nil && condition(status)
	})
	return status
}

// waitForStatusFailure runs `reprise cluster status` until it prints expectedText, and requires that it then fails.
// One run is not enough, because a status omits the alarms of a node that does not answer in time.
func (h *harness) waitForStatusFailure(expectedText string) {
	h.Helper()
	h.waitUntil("cluster status prints "+expectedText, func() bool {
		output, err := exec.CommandContext(h.ctx, filepath.Join(binaryDirectory, "reprise"), "cluster", "status", "--address", h.cluster.GetClientAddresses()[0]).CombinedOutput()
		hasText := strings.Contains(string(output), expectedText)
		if hasText && err == nil {
			h.Fatalf("cluster status has succeeded, expected a failure:\n%s", output)
		}
		return hasText
	})
}

func isClusterHealthy(status *reprisev1.ClusterStatus) bool {
	return status.Health == reprisev1.Health_HEALTH_HEALTHY
}

func TestClusterStatusAndHealthEndpointsThroughFailures(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 2})
	observer, paused := platform.NodeID{Group: 1, Slot: 0}, platform.NodeID{Group: 1, Slot: 4}
	address := h.cluster.GetTopology().GetNode(observer).Client
	command := []string{"cluster", "status", "--address", address}
	requireCommand(t, true, "is healthy: groups with a leader 2/2, nodes ready 10/10, problems 0", append(command, "--wait")...)
	h.waitForClusterStatus(address, "all replicas have a hash at one index", func(status *reprisev1.ClusterStatus) bool {
		replicas := status.Groups[0].Replicas
		return !slices.ContainsFunc(replicas, func(replica *reprisev1.ReplicaReport) bool {
			return replica.StateHash == "" || replica.StateHash != replicas[0].StateHash || !replica.SafeToStop
		})
	})
	for _, path := range []string{"/livez", "/readyz", "/safe-to-stop"} {
		h.waitForNodePage(observer, path, http.StatusOK, "ok")
	}

	// A paused node accepts connections and never answers.
	h.requireNoError(h.cluster.Pause(paused))
	requireCommand(t, false, "node 1/4 is unreachable", command...)
	requireCommand(t, false, "node 1/4 is unreachable", "cluster", "status", "--address", h.cluster.GetTopology().GetNode(paused).Client, "--address", address)
	requireCommand(t, false, "--timeout is 3s", append(command, "--wait", "--timeout", "3s")...)
	h.waitForNodePage(observer, "/safe-to-stop", http.StatusServiceUnavailable, "node 1/4 is unreachable")
	h.waitForNodePage(platform.NodeID{Group: 0, Slot: 0}, "/safe-to-stop", http.StatusOK, "ok")

	// No group has a majority.
	for _, node := range []platform.NodeID{{Group: 0, Slot: 0}, {Group: 0, Slot: 1}, {Group: 0, Slot: 2}, {Group: 1, Slot: 1}, {Group: 1, Slot: 2}} {
		h.requireNoError(h.cluster.Kill(node))
	}
	h.waitForNodePage(observer, "/readyz", http.StatusServiceUnavailable, "no leader is known")
	h.waitForNodePage(observer, "/livez", http.StatusOK, "ok")
	h.waitForClusterStatus(address, "no group has a leader", func(status *reprisev1.ClusterStatus) bool {
		return status.Groups[0].LeaderSlot == nil && status.Groups[1].LeaderSlot == nil
	})
	requireCommand(t, false, "is unavailable: groups with a leader 0/2", command...)
	output, err := exec.CommandContext(h.ctx, filepath.Join(binaryDirectory, "reprise"), append(command, "--json")...).Output()
	var decoded struct {
		Health string
		Groups []struct{ Replicas []struct{ Error string } }
	}
	h.requireNoError(json.Unmarshal(output, &decoded))
	if err == nil || decoded.Health != "unavailable" || decoded.Groups[0].Replicas[0].Error == "" {
		t.Errorf("--json has the error %v, expected a failure, an unavailable cluster and an error for node 0/0 in:\n%s", err, output)
	}

	// The command also waits for the node that it is to ask.
	waiting := exec.CommandContext(h.ctx, filepath.Join(binaryDirectory, "reprise"), "cluster", "status", "--wait", "--address", h.cluster.GetClientAddresses()[0])
	h.requireNoError(waiting.Start())
	h.requireNoError(h.cluster.Recover())
	h.requireNoError(waiting.Wait())
}

func TestJSONLogOfFailoverAndRebuild(t *testing.T) {
	h := startCluster(t, localcluster.Config{GroupCount: 1, NodeArguments: []string{"--log-format", "json"}})
	h.depositFunds("alice", 1000)
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	h.requireNoError(h.cluster.Erase(leader))
	successor, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	h.requireNoError(h.cluster.Restart(leader))
	h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, leader, true))
	h.cluster.Stop()

	for node, expectedMessage := range map[platform.NodeID]string{leader: "joined as a learner", successor: "serving as leader"} {
		content, err := os.ReadFile(h.cluster.GetPaths(node).LogFile)
		h.requireNoError(err)
		var messages []string
		for line := range strings.Lines(string(content)) {
			var record struct{ Time, Level, Msg, Node string }
			if err := json.Unmarshal([]byte(line), &record); err != nil || record.Node != node.String() || record.Time == "" || record.Level == "" {
				t.Errorf("the line %q is no record of node %v: %v", line, node, err)
			}
			messages = append(messages, record.Msg)
		}
		if !slices.Contains(messages, expectedMessage) {
			t.Errorf("node %v logged %q, expected %q", node, messages, expectedMessage)
		}
	}
	requireCommand(t, false, `--log-format is "xml", expected text or json`,
		"node", "--log-format", "xml", "--topology", h.cluster.GetTopologyPath(), "--group", "0", "--slot", "0", "--data-dir", t.TempDir())
}
