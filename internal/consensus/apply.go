package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// One batch of entries is limited to these two numbers, or to one entry.
	maxApplyBytes   = 1 << 20
	maxApplyEntries = 128
)

// applyBudget is the remaining size of a batch of entries.
type applyBudget struct{ byteCount, entryCount int }

func newApplyBudget() applyBudget { return applyBudget{maxApplyBytes / 2, maxApplyEntries / 2} }

func (b *applyBudget) chargeEntry(data []byte) {
	b.entryCount--
	b.byteCount -= len(data)
}

func (b *applyBudget) isExhausted() bool { return b.byteCount <= 0 || b.entryCount <= 0 }

// loadInitialSnapshot restores the application from the latest snapshot. Entries after it are replayed.
func (n *Node) loadInitialSnapshot() {
	store, manifest := n.snapshots.store, n.snapshots.latest
	load := func(directory string) {
		n.loadSnapshot(directory, func(loaded loadedSnapshot, err error) {
			switch {
			case err != nil:
				n.handleLoadError(fmt.Errorf("load the snapshot at index %d: %w", manifest.GetIndex(), err), manifest.GetIndex())
			case n.haltReason != "":
				n.discardSnapshot(loaded)
			default:
				n.installSnapshot(loaded, manifest)
				n.recordStoredDigests()
				// Raft starts after the readiness report of the installed state, which decides on the first election.
				n.deliverCallback(func(c *Client) { c.postToNode(func() { n.isLoaded = true }) })
			}
		})
	}
	if manifest == nil {
		load("")
		return
	}
	n.stage.Submit(platform.QueueSnapshot, func() func() {
		if err := store.Verify(snapshot.RemoveSegments(manifest)); err != nil {
			return func() { n.handleStorageError(err) }
		}
		return func() { load(store.GetStateDirectory(manifest.Name)) }
	})
}

// loadSnapshot has the application load the snapshot in directory, and calls done on the log stage.
func (n *Node) loadSnapshot(directory string, done func(loadedSnapshot, error)) {
	n.deliverCallback(func(c *Client) { c.loadSnapshot(directory, done) })
}

// installSnapshot requires that n.membership is that of the snapshot.
func (n *Node) installSnapshot(loaded loadedSnapshot, manifest *snapshot.Manifest) {
	position := getSnapshotPosition(manifest)
	n.applied, n.snapshots.termEnds = position, slices.Clone(manifest.GetTermEnds())
	n.snapshots.termDigests = termDigests{known: slices.Clone(manifest.GetTermDigests())}
	membership := n.membership.encodeMembership()
	n.deliverCallback(func(c *Client) { c.installSnapshot(loaded, position, membership) })
}

func (n *Node) discardSnapshot(loaded loadedSnapshot) {
	n.deliverCallback(func(*Client) { loaded.discard() })
}

// canReplayLog reports whether entries can be applied without Raft. That is safe even if the disk is
// old, because what was committed stays committed.
func (n *Node) canReplayLog() bool {
	return n.raft == nil && n.isLoaded && n.applied.index < n.hardState.commit && n.writer.isIdle() &&
		n.haltReason == "" && !n.deliveries.isFull()
}

func (n *Node) replayLog() {
	firstIndex := n.applied.index + 1
	entries, err := n.log.GetEntries(firstIndex, min(n.hardState.commit+1, firstIndex+maxApplyEntries), maxApplyBytes)
	if err != nil {
		n.handleStorageError(fmt.Errorf("read log entry %d: %w", firstIndex, err))
		return
	}
	n.applyEntries(entries)
}

// applyCommittedEntries works off applyMessages. Raft limits their size until it gets their responses.
func (n *Node) applyCommittedEntries() {
	for len(n.applyMessages) > 0 {
		message := n.applyMessages[0]
		message.Entries = n.applyEntries(message.Entries)
		if len(message.Entries) > 0 || n.raft == nil {
			return
		}
		n.finishApplyMessage()
	}
}

func (n *Node) finishApplyMessage() {
	responses := n.applyMessages[0].GetResponses()
	n.applyMessages = slices.Delete(n.applyMessages, 0, 1)
	for _, response := range responses {
		n.stepRaft(response)
	}
}

// skipCommittedEntries is called when Raft has accepted a snapshot. It includes the waiting entries, whose membership
// changes must not be applied on top of its configuration.
func (n *Node) skipCommittedEntries() {
	for len(n.applyMessages) > 0 {
		n.finishApplyMessage()
	}
}

// applyEntries returns the entries for which the deliveries have no room.
func (n *Node) applyEntries(entries []*raftpb.Entry) (remaining []*raftpb.Entry) {
	for len(entries) > 0 && n.haltReason == "" && !n.deliveries.isFull() {
		n.applyEntry(entries[0])
		entries = entries[1:]
	}
	return entries
}

func (n *Node) applyEntry(committed *raftpb.Entry) {
	if committed.GetIndex() != n.applied.index+1 {
		panic(fmt.Sprintf("consensus: entry %d follows applied index %d", committed.GetIndex(), n.applied.index))
	}
	data, err := n.getEntryData(committed)
	if err != nil {
		n.handleStorageError(err)
		return
	}
	isFirstOfTerm := committed.GetTerm() != n.applied.term
	if isFirstOfTerm {
		n.recordTermEnd()
	}
	n.snapshots.termDigests.recordEntry(committed, isFirstOfTerm)
	n.applied = logPosition{term: committed.GetTerm(), index: committed.GetIndex()}
	if committed.GetType() != raftpb.EntryNormal {
		n.applyMembershipChange(committed)
		// One event has both, so that no snapshot can pair the entry with another configuration.
		change, membership := entry{logPosition: n.applied}, n.membership.encodeMembership()
		n.deliverCallback(func(c *Client) {
			c.membership = membership
			c.applyEntry(change)
		})
		return
	}
	if data == nil && !isFirstOfTerm {
		// Raft has replaced a membership change by this empty entry. It does so after it has refused one
		// for MaxUnappliedBytes, because it still counts that one as pending.
		n.changeTerm = 0
	}
	delivered := entry{logPosition: n.applied, data: data}
	if data != nil {
		delivered.times = n.notifyProposer(n.applied)
	}
	n.deliverEntry(delivered)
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
