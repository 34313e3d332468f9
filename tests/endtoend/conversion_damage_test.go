package endtoend

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

func TestConversionHoldsReadersOfLostValues(t *testing.T) {
	t.Parallel()
	type access struct {
		Key    string
		Length int
	}
	config := localcluster.Config{GroupCount: 2}
	h := startEarlierCluster(t, previousrelease.Version3, config, "orders")
	for key, lengths := range map[string][]int{"lost": {300, 10, 200}, "intact": {200}} {
		for _, length := range lengths {
			h.startTransaction(fmt.Sprint(key, length), "access", access{key, length})
			h.requireOutcome(fmt.Sprint(key, length), "")
		}
		for home := range config.GroupCount {
			id := "reader-" + key
			for keyspace.GetHome(id, config.GroupCount) != home {
				id += "x"
			}
			h.startTransaction(id, "hold", access{Key: key})
			h.waitUntil("the reader sleeps", func() bool {
				description, err := h.client.DescribeTransaction(h.ctx, id)
				return err == nil && slices.Contains(description.Summary.WaitsFor, reprisev1.WaitKind_WAIT_KIND_SLEEP)
			})
		}
	}
	h.requireNoError(h.cluster.Restart(platform.NodeID{Slot: 4}))
	h.waitUntil("the bridge refuses its peers", func() bool { return h.countLogText("runs the release of format version 3") > 0 })
	h.restartAllNodes()
	h.requireCommand(false, "paused for the upgrade", "cluster", "status")
	h.requireCommand(true, "0 keys are quarantined, and 2 transactions are held", "cluster", "upgrade", "--to=6")
	h.requireCommand(true, strings.Repeat("x", 200), "tx", "read", "--map", "orders", "lost")
}

// The nodes write their snapshots at different times, so each can prove another subset of the lost values.
func TestConversionOfDamagedSnapshotsGivesNoWrongValue(t *testing.T) {
	const keyCount = 60
	config := localcluster.Config{GroupCount: 2}
	config.Settings.SnapshotLogBytes = 256 << 10
	h := startEarlierCluster(t, previousrelease.Version3, config, "orders")
	padding := make([]byte, 10<<10)
	for index := range keyCount {
		for _, length := range []int{300, 10, 200} {
			_, _ = rand.Read(padding)
			id := fmt.Sprint(index, "/", length)
			h.startTransaction(id, "access", map[string]any{"Key": fmt.Sprint(index), "Length": length, "Padding": padding})
			h.requireOutcome(id, "")
		}
	}
	h.restartAllNodes()
	h.requireCommand(true, "keys are quarantined, and 0 transactions", "cluster", "upgrade", "--to=6")
	for index := range keyCount {
		snapshot, err := h.client.Read(h.ctx, client.ReadKey{Map: "orders", Key: fmt.Sprint(index)})
		if !errors.Is(err, client.ErrDataLoss) && (err != nil || len(snapshot.Values[0].Value) < 200) {
			t.Errorf("key %d has %v with error %v, expected its last value or ErrDataLoss", index, snapshot.Values, err)
		}
	}
	if count := h.countLogText("activating the converted state"); count != config.GroupCount*platform.GroupSize {
		t.Errorf("%d nodes have converted to the committed hash, expected all", count)
	}
}

func (h conversionHarness) restartAllNodes() {
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		h.requireNoError(h.cluster.Kill(id))
	}
	h.requireNoError(h.cluster.Recover())
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
}
