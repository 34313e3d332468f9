package endtoend

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

func TestUpgradeAndRestoreRefuseOpenTransactionsWithWrongReads(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{GroupCount: 2}
	previous := buildReleasePackage(t, previousrelease.Version3, "cmd/reprise-format4", "-ldflags=-s")
	program := buildReleasePackage(t, previousrelease.Version3, "tests/endtoend/testdata/orders")
	h, _ := startUpgradableCluster(t, config, previous)
	h.requireCommand(true, "", "deploy", program)
	for key, lengths := range map[string][]int{"lost": {300, 10, 200}, "lost-exclusive": {300, 10, 200}, "intact": {20}} {
		for _, length := range lengths {
			h.startTransaction(fmt.Sprint(key, length), "access", orderAccess{Key: key, Length: length})
			h.requireOutcome(fmt.Sprint(key, length), "")
		}
	}
	startReader := func(home int, input orderAccess) (id string) {
		id = "reader-" + input.Key
		for keyspace.GetHome(id, config.GroupCount) != home {
			id += "x"
		}
		h.startTransaction(id, "hold", input)
		h.waitUntil("the reader sleeps", func() bool {
			description, err := h.client.DescribeTransaction(h.ctx, id)
			return err == nil && slices.Contains(description.Summary.WaitsFor, reprisev1.WaitKind_WAIT_KIND_SLEEP)
		})
		return id
	}
	wrongIDs := []string{startReader(0, orderAccess{Key: "lost-exclusive", Length: 1})}
	for home := range config.GroupCount {
		startReader(home, orderAccess{Key: "intact"})
		wrongIDs = append(wrongIDs, startReader(home, orderAccess{Key: "lost"}))
		startReader(home, orderAccess{Key: "absent"})
	}
	backupDirectory := h.createBackupWith(previous)
	requireRefusalsUntilCancelled := func(h *harness, arguments ...string) {
		h.requireCommand(false, fmt.Sprintf(": %d open transactions have read a wrong map value", len(wrongIDs)), arguments...)
		for _, id := range wrongIDs {
			h.requireCommand(false, fmt.Sprintf("wrong_read transaction=%q", id), arguments...)
			h.requireCommand(true, "", "tx", "cancel", id)
			h.requireOutcome(id, abortcode.Cancelled)
		}
		h.requireCommand(true, "", arguments...)
	}

	nodes := h.cluster.GetTopology().ListNodeIDs()
	for _, id := range nodes {
		h.requireNoError(h.cluster.Kill(id))
	}
	h.startWith(filepath.Join(binaryDirectory, "reprise"), nodes...)
	for group := range config.GroupCount {
		h.waitUntil("the group has version 4", func() bool { return h.raiseGroupVersion(group, formatversion.Version4) == nil })
	}
	h.waitUntil("every node confirms version 4", func() bool { return h.client.RaiseFormatVersion(h.ctx, formatversion.Version4) == nil })
	h.requireCommand(true, "", "cluster", "upgrade", "--to=4", "--keep-wrong-reads")
	requireRefusalsUntilCancelled(h.harness, "cluster", "upgrade", "--to=4")
	h.cluster.Stop()

	restored, _ := startRestoredCluster(t, backupDirectory, config)
	requireRefusalsUntilCancelled(restored, "restore", "resume", "--source-stopped")
}
