package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// One batch of entries is limited to these two numbers, or to one entry. Flush starts no further
	// batch once it has applied half of either, which keeps heartbeats timely during a long replay.
	maxApplyBytes   = 1 << 20
	maxApplyEntries = 128
)

// applyBudget is what one Flush may still apply.
type applyBudget struct{ byteCount, entryCount int }

func newApplyBudget() applyBudget { return applyBudget{maxApplyBytes / 2, maxApplyEntries / 2} }

func (b *applyBudget) isExhausted() bool { return b.byteCount <= 0 || b.entryCount <= 0 }

// loadInitialSnapshot restores the application from the latest snapshot. Entries after it are replayed.
func (n *Node) loadInitialSnapshot() {
	store, manifest := n.snapshots.store, n.snapshots.latest
	load := func(directory string) {
		n.config.Application.LoadSnapshot(directory, func(install, discard func(), err error) {
			switch {
			case err != nil:
				n.handleStorageError(fmt.Errorf("load the snapshot at index %d: %w", manifest.GetIndex(), err))
			case n.haltReason != "":
				discard()
			default:
				n.applied, n.isLoaded = getSnapshotPosition(manifest), true
				install()
			}
		})
	}
	if manifest == nil {
		load("")
		return
	}
	n.config.Loop.Submit(platform.QueueSnapshot, func() func() {
		if err := store.Verify(manifest); err != nil {
			return func() { n.handleStorageError(err) }
		}
		return func() { load(store.GetStateDirectory(manifest.Name)) }
	})
}

// canReplayLog reports whether entries can be applied without Raft. That is safe even if the disk is
// old, because what was committed stays committed.
func (n *Node) canReplayLog() bool {
	return n.raft == nil && n.isLoaded && n.applied.index < n.hardState.commit && n.writer.isIdle() && n.haltReason == ""
}

func (n *Node) replayLog(budget *applyBudget) {
	firstIndex := n.applied.index + 1
	entries, err := n.log.GetEntries(firstIndex, min(n.hardState.commit+1, firstIndex+maxApplyEntries), maxApplyBytes)
	if err != nil {
		n.handleStorageError(fmt.Errorf("read log entry %d: %w", firstIndex, err))
		return
	}
	n.notifyRoleChange()
	n.applyEntries(entries, budget)
}

func (n *Node) applyEntries(entries []*raftpb.Entry, budget *applyBudget) {
	for _, entry := range entries {
		if n.haltReason != "" {
			return
		}
		if entry.GetIndex() != n.applied.index+1 {
			panic(fmt.Sprintf("consensus: entry %d follows applied index %d", entry.GetIndex(), n.applied.index))
		}
		isFirstOfTerm := entry.GetTerm() != n.applied.term
		n.applied = logPosition{term: entry.GetTerm(), index: entry.GetIndex()}
		budget.entryCount--
		budget.byteCount -= len(entry.GetData())

		var data []byte
		if entry.GetType() != raftpb.EntryNormal {
			n.applyMembershipChange(entry)
		} else if len(entry.GetData()) > 0 {
			data = entry.GetData()
		} else if !isFirstOfTerm {
			// Raft has replaced a membership change by this empty entry. It does so after it has refused one
			// for MaxUnappliedBytes, because it still counts that one as pending.
			n.changeTerm = 0
		}
		n.config.Application.Apply(entry.GetIndex(), entry.GetTerm(), data)
		if isFirstOfTerm {
			n.notifyRoleChange()
		}
	}
}

func (n *Node) applyMembershipChange(entry *raftpb.Entry) {
	change := new(raftpb.ConfChangeV2)
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		panic(fmt.Sprintf("consensus: decode the membership change at index %d: %v", entry.GetIndex(), err))
	}
	n.membership.applyChange(entry.GetIndex(), change)
	n.changeTerm = 0
	n.callRaft(func(r *raft.RawNode) { r.ApplyConfChange(change) })
	n.logger.Info("membership changed", "index", entry.GetIndex(), "voters", fmt.Sprintf("%x", n.membership.voterIDs),
		"learners", fmt.Sprintf("%x", n.membership.listLearnerIDs()), "outgoing_voter", formatID(n.membership.outgoingID))
	if n.writer.durableState.commit < entry.GetIndex() {
		// Without the commit index, a restart would bring back a configuration with a dead voter.
		n.forceWrite()
	}
	n.proposeMembershipChange()
}
