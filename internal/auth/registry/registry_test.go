package registry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// testCluster runs registries with real files, in the virtual time of a synctest bubble.
type testCluster struct {
	*testing.T
	directory  string
	groupCount int
	// takeoverTime is Config.TakeoverTime of the nodes that start next.
	takeoverTime time.Time
	// running maps a platform.NodeID to its *testNode.
	running sync.Map
}

type testNode struct {
	*Registry
	stop func()
}

type absentPeer struct{}

func (absentPeer) ExchangeEntries(context.Context, *reprisev1.ExchangeEntriesRequest) (*reprisev1.ExchangeEntriesResponse, error) {
	return nil, errors.New("the node is down")
}

func runTestCluster(t *testing.T, groupCount int, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, directory: t.TempDir(), groupCount: groupCount}
		for group := range groupCount {
			c.startNodes(group, 0, 1, 2, 3, 4)
			defer c.stopNodes(group, 0, 1, 2, 3, 4)
		}
		time.Sleep(LeaseDuration)
		test(c)
	})
}

func (c *testCluster) getStoreConfig(group, slot int) StoreConfig {
	directory := filepath.Join(c.directory, fmt.Sprint(group, "-", slot))
	testkit.RequireNoError(c, os.MkdirAll(directory, 0o700))
	return StoreConfig{ClusterID: "c", DataDirectory: directory, RuntimePath: directory + ".runtime", BootID: "boot", Logger: slog.New(slog.DiscardHandler)}
}

func (c *testCluster) startNodes(group int, slots ...int) {
	for _, slot := range slots {
		store, err := OpenStore(c.getStoreConfig(group, slot))
		testkit.RequireNoError(c, err)
		self := platform.NodeID{Group: group, Slot: slot}
		ctx, cancel := context.WithCancel(c.Context())
		node := &testNode{stop: cancel, Registry: New(Config{Store: store, Self: self, TakeoverTime: c.takeoverTime, GetTopology: newTopologyGetter(c.groupCount), GetPeer: func(id platform.NodeID) Peer {
			if peer, isRunning := c.running.Load(id); isRunning {
				return peer.(*testNode)
			}
			return absentPeer{}
		}})}
		c.running.Store(self, node)
		go node.Run(ctx)
	}
}

func (c *testCluster) stopNodes(group int, slots ...int) {
	for _, slot := range slots {
		if node, isRunning := c.running.LoadAndDelete(platform.NodeID{Group: group, Slot: slot}); isRunning {
			node.(*testNode).stop()
		}
	}
	synctest.Wait()
}

func (c *testCluster) getNode(group, slot int) *testNode {
	node, _ := c.running.Load(platform.NodeID{Group: group, Slot: slot})
	return node.(*testNode)
}

func (c *testCluster) putEntry(entry *reprisev1.RegistryEntry) error {
	_, err := c.getNode(0, 0).PutEntries(c.Context(), &reprisev1.PutEntriesRequest{Entries: []*reprisev1.RegistryEntry{entry}})
	return err
}

func (c *testCluster) requireValue(group, slot int, expected string) {
	c.Helper()
	if node := c.getNode(group, slot); node.WaitUntilCurrent(c.Context()) != nil || node.FindEntry("a").GetValue() != expected {
		c.Fatalf("node %d/%d: current = %v, entry = %v; expected %q", group, slot, node.IsCurrent(), node.FindEntry("a"), expected)
	}
}

func TestOldDiskDoesNotCountTowardsAMajority(t *testing.T) {
	runTestCluster(t, 1, func(c *testCluster) {
		testkit.RequireNoError(c, c.putEntry(&reprisev1.RegistryEntry{Name: "a", Value: "old"}))
		config := c.getStoreConfig(0, 2)
		dataPath := filepath.Join(config.DataDirectory, FileName)
		oldDisk, err := os.ReadFile(dataPath)
		testkit.RequireNoError(c, err)
		c.stopNodes(0, 3, 4)
		testkit.RequireNoError(c, c.putEntry(&reprisev1.RegistryEntry{Name: "a", Value: "new"}))
		c.stopNodes(0, 0, 1, 2)
		testkit.RequireNoError(c, errors.Join(os.WriteFile(dataPath, oldDisk, 0o600), os.Remove(config.RuntimePath)))
		c.startNodes(0, 2, 3, 4)
		for slot := 2; slot < platform.GroupSize; slot++ {
			if c.getNode(0, slot).WaitUntilCurrent(c.Context()) == nil {
				c.Fatalf("slot %d is current, although no running node has the entry", slot)
			}
		}
		c.startNodes(0, 0)
		c.requireValue(0, 2, "new")
	})
}

func TestRuntimeFileRepairsADamagedDisk(t *testing.T) {
	runTestCluster(t, 1, func(c *testCluster) {
		c.stopNodes(0, 3, 4)
		testkit.RequireNoError(c, c.putEntry(&reprisev1.RegistryEntry{Name: "a", Value: "new"}))
		c.stopNodes(0, 0, 1, 2)
		testkit.RequireNoError(c, os.WriteFile(filepath.Join(c.getStoreConfig(0, 2).DataDirectory, FileName), []byte("damaged"), 0o600))
		c.startNodes(0, 2, 3, 4)
		c.requireValue(0, 4, "new")
	})
}

func TestWriteOutlastsTheLeaseOfAnUnreachableNode(t *testing.T) {
	runTestCluster(t, 1, func(c *testCluster) {
		unreachable := c.getNode(0, 4)
		c.stopNodes(0, 4)
		wasCurrent := unreachable.IsCurrent()
		testkit.RequireNoError(c, c.putEntry(&reprisev1.RegistryEntry{Name: "a"}))
		if !wasCurrent || unreachable.IsCurrent() {
			c.Fatalf("current before and after the write: %v and %v, expected true and false", wasCurrent, unreachable.IsCurrent())
		}
	})
}

func TestWriteOutlastsTheLeaseOfAReplacedBridge(t *testing.T) {
	for _, replacedSlots := range [][]int{{4}, {0}, {0, 1, 2, 3, 4}} {
		runTestCluster(t, 1, func(c *testCluster) {
			bridge := c.getNode(0, replacedSlots[0])
			c.stopNodes(0, replacedSlots...)
			c.takeoverTime = time.Now()
			c.startNodes(0, replacedSlots...)
			wasCurrent := bridge.IsCurrent()
			testkit.RequireNoError(c, c.putEntry(&reprisev1.RegistryEntry{Name: "a", Value: "new"}))
			if !wasCurrent || bridge.IsCurrent() {
				c.Fatalf("slots %v: the bridge is current before and after the write: %v and %v, expected true and false", replacedSlots, wasCurrent, bridge.IsCurrent())
			}
			c.requireValue(0, replacedSlots[0], "new")
		})
	}
}

func TestGroupWithoutMajorityRefusesWritesAndReadsFromAnotherGroup(t *testing.T) {
	runTestCluster(t, 2, func(c *testCluster) {
		c.stopNodes(1, 0, 1, 2, 3, 4)
		if err := c.putEntry(&reprisev1.RegistryEntry{Name: "a", Value: "new"}); !strings.Contains(fmt.Sprint(err), "only 0 nodes of group 1") {
			c.Fatalf("error = %v, expected one about group 1", err)
		}
		c.startNodes(1, 0)
		c.requireValue(1, 0, "new")
	})
}

func TestEntriesExpireAndAreBounded(t *testing.T) {
	runTestCluster(t, 1, func(c *testCluster) {
		testkit.RequireNoError(c, c.putEntry(&reprisev1.RegistryEntry{Name: "a", Value: "new", ExpiryTimeMicros: time.Now().Add(time.Minute).UnixMicro()}))
		testkit.RequireNoError(c, c.putEntry(&reprisev1.RegistryEntry{Name: "a", Value: "older revision", Revision: 1}))
		c.requireValue(0, 3, "new")
		time.Sleep(2 * time.Minute)
		c.requireValue(0, 3, "")
		request := new(reprisev1.PutEntriesRequest)
		for index := range maxEntryCount + 1 {
			request.Entries = append(request.Entries, &reprisev1.RegistryEntry{Name: fmt.Sprint(index)})
		}
		if _, err := c.getNode(0, 0).PutEntries(c.Context(), request); !strings.Contains(fmt.Sprint(err), "the limits are 16384") {
			c.Fatalf("error = %v, expected the limit", err)
		}
	})
}

func newTopologyGetter(groupCount int) func() *reprisev1.Topology {
	return func() *reprisev1.Topology {
		return &reprisev1.Topology{Groups: make([]*reprisev1.GroupAddresses, groupCount)}
	}
}
