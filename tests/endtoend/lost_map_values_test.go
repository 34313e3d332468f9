package endtoend

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/topology"
)

// orderAccess mirrors the input of testdata/orders.
type orderAccess struct {
	Key     string
	Length  int
	Padding []byte
}

func TestLostMapValuesReturnByUpgradeAndByRestore(t *testing.T) {
	t.Parallel()
	config, current := localcluster.Config{GroupCount: 2}, filepath.Join(binaryDirectory, "reprise")
	config.Settings.SnapshotLogBytes = 256 << 10
	previous := buildReleasePackage(t, previousrelease.Version3, "cmd/reprise-format4", "-ldflags=-s")
	program := buildReleasePackage(t, previousrelease.Version3, "tests/endtoend/testdata/orders")
	h, _ := startUpgradableCluster(t, config, previous)
	h.requireCommand(true, "", "deploy", program)
	nodes, outcomes := h.cluster.GetTopology().ListNodeIDs(), map[string]client.Transaction{}
	accessOrder := func(input orderAccess) (readLength int) {
		id := fmt.Sprint("access-", len(outcomes))
		h.startTransaction(id, "access", input)
		outcomes[id] = h.requireOutcome(id, "")
		h.requireNoError(outcomes[id].Result.Decode(&readLength))
		return readLength
	}
	expectedLengths := map[string]int{}
	loseValues := func(keys ...string) {
		for _, key := range keys {
			for _, length := range []int{300, 10, 200, 0, 0} {
				accessOrder(orderAccess{Key: key, Length: length})
			}
			expectedLengths[key] = 200
		}
	}
	requireState := func(h *harness) {
		for id, expected := range outcomes {
			if actual := h.requireOutcome(id, ""); actual.Timestamp != expected.Timestamp || !slices.Equal(actual.Result, expected.Result) {
				t.Errorf("%s has the outcome %+v, expected %+v", id, actual, expected)
			}
		}
		for key, expected := range expectedLengths {
			snapshot, err := h.client.Read(h.ctx, client.ReadKey{Map: "orders", Key: key})
			h.requireNoError(err)
			var value string
			if err := snapshot.Values[0].Value.Decode(&value); err != nil || len(value) != expected {
				t.Errorf("%s has %d bytes and the error %v, expected %d bytes", key, len(value), err, expected)
			}
		}
	}

	loseValues("snapshot-1", "snapshot-2", "snapshot-3", "rewritten")
	if readLength := accessOrder(orderAccess{Key: "rewritten", Length: 20}); readLength != 0 {
		t.Fatalf("the previous release has read %d bytes, expected a lost value", readLength)
	}
	expectedLengths["rewritten"] = 20
	for slices.ContainsFunc(nodes, func(id platform.NodeID) bool { return h.getStatus(id).SnapshotIndex == 0 }) {
		padding := make([]byte, 16<<10)
		_, _ = rand.Read(padding)
		accessOrder(orderAccess{Key: "snapshot-1", Padding: padding})
	}
	loseValues("log-1", "log-2")
	backupDirectory := h.createBackupWith(previous)

	for _, id := range nodes {
		h.requireNoError(h.cluster.Kill(id))
	}
	h.startWith(current, nodes...)
	for group := range config.GroupCount {
		h.waitUntil("the group has version 4", func() bool { return h.raiseGroupVersion(group, formatversion.Version4) == nil })
	}
	requireState(h.harness)
	h.startTransaction("after-upgrade", "access", orderAccess{Key: "snapshot-1"})
	var readLength int
	h.requireNoError(h.requireOutcome("after-upgrade", "").Result.Decode(&readLength))
	if readLength != 200 {
		t.Errorf("a transaction has read %d bytes after the upgrade, expected 200", readLength)
	}
	h.cluster.Stop()

	requireCommand(t, true, `confirmed map="orders" key="snapshot-1"`, "backup", "verify", backupDirectory)
	config.Binary = current
	restored, _ := startRestoredCluster(t, backupDirectory, config)
	restored.requireCommand(true, "running", "restore", "resume", "--source-stopped")
	requireState(restored)
}

// The replay of a log of format version 2 writes through the present cache.
func TestUpgradeFromVersion2KeepsRegrownMapValue(t *testing.T) {
	t.Parallel()
	program := buildPreviousPackage(t, "tests/endtoend/testdata/orders")
	h, _ := startUpgradableCluster(t, localcluster.Config{GroupCount: 1}, buildPreviousRelease(t))
	h.requireCommand(true, "", "deploy", program)
	nodes, lengths := h.cluster.GetTopology().ListNodeIDs(), []int{300, 5, 200, 210, 0}
	for index, length := range lengths {
		if index == len(lengths)-1 {
			for _, id := range nodes {
				h.requireNoError(h.cluster.Kill(id))
			}
			h.restartWith(filepath.Join(binaryDirectory, "reprise"), nodes...)
		}
		h.startTransaction(fmt.Sprint("access-", index), "access", orderAccess{Key: "key", Length: length})
		h.requireOutcome(fmt.Sprint("access-", index), "")
	}
	for index, expected := range lengths[:len(lengths)-1] {
		var readLength int
		h.requireNoError(h.requireOutcome(fmt.Sprint("access-", index+1), "").Result.Decode(&readLength))
		if readLength != expected {
			t.Errorf("transaction %d has read %d bytes, expected %d", index+1, readLength, expected)
		}
	}
}

func TestUpgradedFollowerRefusesMisreadOfOldLeader(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{GroupCount: 1}
	config.Settings.AttestationTimeout = topology.Duration(5 * time.Second)
	h, _ := startUpgradableCluster(t, config, buildReleasePackage(t, previousrelease.Version3, "cmd/reprise-format4", "-ldflags=-s"))
	h.requireCommand(true, "", "deploy", buildReleasePackage(t, previousrelease.Version3, "tests/endtoend/testdata/orders"))
	// With three upgraded followers, every majority includes one.
	followers := slices.DeleteFunc(h.cluster.GetTopology().ListNodeIDs(), func(id platform.NodeID) bool { return h.getStatus(id).Serving })
	for _, id := range followers[:3] {
		h.requireNoError(h.cluster.Kill(id))
		h.restartWith(filepath.Join(binaryDirectory, "reprise"), id)
	}
	for index, length := range []int{300, 10, 200} {
		h.startTransaction(fmt.Sprint("write-", index), "access", orderAccess{Key: "key", Length: length})
		h.requireOutcome(fmt.Sprint("write-", index), "")
	}
	h.startTransaction("misread", "access", orderAccess{Key: "key", Length: 20})
	h.requireOutcome("misread", abortcode.ReplayMismatch)
}
