package endtoend

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

// Two nodes have a snapshot after the first deletion of a lost value, one has it after the second, and two
// replay the whole log. The remedy is that of "Replicas without a majority" in docs/upgrade.md.
func TestSharedSnapshotResumesGroupWithoutMajorityState(t *testing.T) {
	t.Parallel()
	config, current := localcluster.Config{GroupCount: 1}, filepath.Join(binaryDirectory, "reprise")
	config.Settings.SnapshotLogBytes = 64 << 10
	h, _ := startUpgradableCluster(t, config, buildReleasePackage(t, previousrelease.Version3, "cmd/reprise-format4", "-ldflags=-s"))
	h.requireCommand(true, "", "deploy", buildReleasePackage(t, previousrelease.Version3, "tests/endtoend/testdata/orders"))
	nodes, outcomes := h.cluster.GetTopology().ListNodeIDs(), map[string]client.Transaction{}
	getPath := func(id platform.NodeID, name string) string {
		return filepath.Join(h.cluster.GetPaths(id).DataDirectory, "consensus", name)
	}
	accessOrder := func(input orderAccess) {
		id := fmt.Sprint("access-", len(outcomes))
		h.startTransaction(id, "access", input)
		outcomes[id] = h.requireOutcome(id, "")
	}
	// A file in place of the directory makes each snapshot fail.
	for _, id := range nodes {
		h.requireNoError(os.Remove(getPath(id, "snapshots")))
		h.requireNoError(os.WriteFile(getPath(id, "snapshots"), nil, 0o600))
	}
	allowSnapshots := func(id platform.NodeID) {
		h.requireNoError(os.Remove(getPath(id, "snapshots")))
		h.requireNoError(os.Mkdir(getPath(id, "snapshots"), 0o700))
	}
	leaderIndex := slices.IndexFunc(nodes, func(id platform.NodeID) bool { return h.getStatus(id).Serving })
	nodes = slices.Concat(nodes[leaderIndex+1:], nodes[:leaderIndex+1])
	for index, ids := range [][]platform.NodeID{nodes[:2], nodes[2:3]} {
		for _, length := range []int{300, 10, 200, -1} {
			padding := make([]byte, 32<<10)
			_, _ = rand.Read(padding)
			accessOrder(orderAccess{Key: fmt.Sprint("key-", index), Length: length, Padding: padding})
		}
		// A commit does not wait for a slow follower, whose snapshot would then precede the deletion.
		leader, err := h.cluster.FindLeader(h.ctx, 0)
		h.requireNoError(err)
		deletionIndex := h.getStatus(leader).AppliedIndex
		for _, id := range ids {
			h.waitUntil("the node has applied the deletion", func() bool { return h.getStatus(id).AppliedIndex >= deletionIndex })
			allowSnapshots(id)
		}
		for _, id := range ids {
			h.waitUntil("the node has written a snapshot", func() bool { return h.getStatus(id).SnapshotIndex > 0 })
			h.requireNoError(h.cluster.Kill(id))
		}
	}
	for _, id := range nodes[3:] {
		h.requireNoError(h.cluster.Kill(id))
		allowSnapshots(id)
	}
	h.startWith(current, nodes...)
	h.waitUntil("an alarm names the remedy", func() bool {
		h.requireCommand(false, "", "cluster", "upgrade", "--to=4", "--timeout=500ms")
		return strings.Contains(h.getStatus(nodes[0]).String(), "give all nodes the same snapshot")
	})

	source := slices.MaxFunc(nodes, func(a, b platform.NodeID) int {
		return cmp.Compare(h.getStatus(a).SnapshotIndex, h.getStatus(b).SnapshotIndex)
	})
	for _, id := range nodes {
		h.requireNoError(h.cluster.Kill(id))
	}
	for _, id := range nodes {
		if id != source {
			h.requireNoError(os.RemoveAll(getPath(id, "confirmed_state")))
			h.requireNoError(os.RemoveAll(getPath(id, "snapshots")))
			h.requireNoError(os.CopyFS(getPath(id, "snapshots"), os.DirFS(getPath(source, "snapshots"))))
		}
	}
	h.restartWith(current, nodes...)
	h.requireCommand(true, "Format version 4 is active", "cluster", "upgrade", "--to=4")
	for id, expected := range outcomes {
		if actual := h.requireOutcome(id, ""); actual.Timestamp != expected.Timestamp || !slices.Equal(actual.Result, expected.Result) {
			t.Errorf("%s has the outcome %+v, expected %+v", id, actual, expected)
		}
	}
	accessOrder(orderAccess{Key: "key-0", Length: 201})
}
