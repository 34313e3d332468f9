package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/platform"
)

// raftStorage implements raft.Storage.
type raftStorage struct{ node *Node }

// logReadError is the panic value that unwinds raft to Node.callRaft. The library has no other way to
// abandon an operation.
type logReadError struct{ cause error }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.node.hardState.encodeHardState(), s.node.membership.buildConfState(), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.node.log.GetFirstIndex(), nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.node.log.GetLastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) { return s.node.log.GetTerm(index) }

// Entries returns at most maxApplyEntries, because raft itself limits a batch only by its size.
func (s raftStorage) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.node.log.GetEntries(lo, min(hi, lo+maxApplyEntries), maxBytes)
	if err == nil || err == raft.ErrCompacted || err == raft.ErrUnavailable {
		return entries, err
	}
	err = fmt.Errorf("read log entry %d: %w", lo, err)
	if errors.Is(err, platform.ErrCorrupt) && lo <= s.node.applied.index {
		// Only a follower needs these entries. It gets a snapshot, or another leader.
		s.node.reportDamage(err)
		return nil, raft.ErrCompacted
	}
	panic(logReadError{err})
}

// Snapshot returns the latest snapshot with its name as the data.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	manifest := s.node.snapshots.latest
	if manifest == nil || s.node.snapshots.isSuspect || s.node.damageReason != "" {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return buildRaftSnapshot(manifest, nil), nil
}

func buildRaftSnapshot(manifest *snapshot.Manifest, confState *raftpb.ConfState) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     []byte(manifest.Name),
		Metadata: &raftpb.SnapshotMetadata{Index: new(manifest.Index), Term: new(manifest.Term), ConfState: confState},
	}
}
