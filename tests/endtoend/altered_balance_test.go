package endtoend

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/platform/kv/pebblekv"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/topology"
)

const storedBalance = 123_456_789

// storedSnapshot is the latest snapshot of a stopped node.
type storedSnapshot struct {
	*harness
	store               snapshot.Store
	manifest            *snapshot.Manifest
	checkpointDirectory string
}

// stopAfterSnapshot adds log entries until the node has a snapshot of the present state, and kills it.
func (h *harness) stopAfterSnapshot(node platform.NodeID) storedSnapshot {
	h.Helper()
	leader, err := h.cluster.FindLeader(h.ctx, node.Group)
	h.requireNoError(err)
	leaderStatus, err := h.cluster.GetNodeStatus(h.ctx, leader)
	h.requireNoError(err)
	fillerCount := 0
	h.waitUntil("the node has a snapshot", func() bool {
		fillerCount++
		h.depositFunds(fmt.Sprint("filler-", leaderStatus.CommitIndex, "-", fillerCount), 1)
		status, err := h.cluster.GetNodeStatus(h.ctx, node)
		return err == nil && status.SnapshotIndex >= leaderStatus.CommitIndex
	})
	h.requireNoError(h.cluster.Kill(node))

	store := snapshot.Store{FileSystem: disk.OS{}, RootDirectory: h.cluster.GetPaths(node).DataDirectory, RelativePath: "consensus/snapshots"}
	manifest, _, err := store.Open()
	h.requireNoError(err)
	return storedSnapshot{h, store, manifest, filepath.Join(store.GetStateDirectory(manifest.Name), "data")}
}

// openCopy returns a copy of the checkpoint, with the key and the amount of alice's balance in it.
func (s storedSnapshot) openCopy() (database kv.Database, key []byte, balance int64) {
	s.Helper()
	database, err := pebblekv.NewEngine(nil).Restore(s.checkpointDirectory, filepath.Join(s.TempDir(), "copy"))
	s.requireNoError(err)
	s.Cleanup(func() { _ = database.Close() })
	s.requireNoError(database.Scan(nil, nil, func(storedKey, value []byte) bool {
		if bytes.Contains(storedKey, []byte("alice")) {
			key, balance = bytes.Clone(storedKey), engine.DecodeCounter(value)
		}
		return true
	}))
	return database, key, balance
}

// flipBalanceBit changes the balance in Pebble's tables and updates no checksum.
func (s storedSnapshot) flipBalanceBit() {
	paths, err := filepath.Glob(filepath.Join(s.checkpointDirectory, "*.sst"))
	s.requireNoError(err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		s.requireNoError(err)
		if offset := bytes.Index(content, binary.AppendUvarint(nil, storedBalance)); offset >= 0 {
			content[offset] ^= 1
			s.requireNoError(os.WriteFile(path, content, 0o600))
			return
		}
	}
	s.Fatalf("none of the tables %q contains the balance", paths)
}

// rewriteBalance changes the balance through Pebble and seals the snapshot again, so every checksum is valid.
func (s storedSnapshot) rewriteBalance() {
	database, key, _ := s.openCopy()
	s.requireNoError(database.Write([]kv.Mutation{{Key: key, Value: binary.AppendUvarint(nil, 2*storedBalance)}}))
	s.requireNoError(errors.Join(os.RemoveAll(s.checkpointDirectory), database.Checkpoint(s.checkpointDirectory)))

	name := s.manifest.Name
	s.requireNoError(os.Rename(filepath.Dir(s.store.GetStateDirectory(name)), filepath.Dir(s.store.GetStagingDirectory(name))))
	s.manifest.Files, s.manifest.Directories = nil, nil
	s.requireNoError(s.store.Seal(s.manifest, nil, nil))
	s.requireNoError(s.store.Verify(s.manifest))
	if _, _, balance := s.openCopy(); balance != 2*storedBalance {
		s.Fatalf("the rewritten balance is %d, expected %d", balance, 2*storedBalance)
	}
}

func TestBalanceAlteredOnDiskIsDetectedAndRebuilt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		alter         func(storedSnapshot)
		expectedCause string
	}{
		"flipped bit":     {storedSnapshot.flipBalanceBit, "checksum"},
		"valid checksums": {storedSnapshot.rewriteBalance, "have the state hash"},
	} {
		t.Run(name, func(t *testing.T) {
			h := startCluster(t, localcluster.Config{GroupCount: 1, Settings: topology.Settings{SnapshotLogBytes: 1 << 10}})
			h.depositFunds("alice", storedBalance)
			node, err := h.cluster.FindLeader(h.ctx, 0)
			h.requireNoError(err)
			test.alter(h.stopAfterSnapshot(node))

			h.requireNoError(h.cluster.Restart(node))
			var status *reprisev1.NodeStatus
			h.waitUntil("the node is a voter again", func() bool {
				h.requireBalances(accounts, storedBalance, 0)
				status, err = h.cluster.GetNodeStatus(h.ctx, node)
				return err == nil && (status.Role == "follower" || status.Role == "leader") && status.HistoryComplete && status.Reason == ""
			})
			log, err := os.ReadFile(h.cluster.GetPaths(node).LogFile)
			h.requireNoError(err)
			if !strings.Contains(string(log), test.expectedCause) {
				t.Errorf("the log does not name the cause %q:\n%s", test.expectedCause, log)
			}

			// With two other nodes down, a commit needs this node's attestation on the majority's state hash.
			h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
			for _, other := range h.cluster.GetRunningFollowers(node)[:2] {
				h.requireNoError(h.cluster.Kill(other))
			}
			h.startTransaction("payment", "pay", payment{From: "alice", To: "bob", Amount: 789})
			h.requireOutcome("payment", "")
			if _, _, balance := h.stopAfterSnapshot(node).openCopy(); balance != storedBalance-789 {
				t.Errorf("the rebuilt node stores the balance %d, expected %d", balance, storedBalance-789)
			}
		})
	}
}
