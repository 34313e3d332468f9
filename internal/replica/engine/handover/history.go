package handover

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// The owner of a shard decides alone whether an ID is new, and a drained group is stopped. So the target gets a copy of the
// source's outcomes, audits and receipts for all shards that it will receive, before the first of them moves. That delays no
// transaction. Apply cannot read the history, so the leader logs the existing blocks, and Apply forwards the new ones.

const (
	// historyCopyTimeout ends the copy for a resize that is paused or abandoned.
	historyCopyTimeout = time.Minute
	// With maxTargetOutboxBytes unacknowledged, the copy ends too, since it adds each new audit. A later one continues it.
	maxTargetOutboxBytes = 16 << 20
)

// copiedHistory states that a group has what the blocks up to sequence contain of a shard. It saves a second copy.
type copiedHistory struct{ groupAndShard, sequence uint64 }

func getCopyKey(group uint32, shard int) uint64 {
	return uint64(group)*keyspace.ShardCount + uint64(shard)
}

// requireHistoryCopy returns "" if the target of request has the history of its shards, and otherwise begins the copy.
func (s *State) requireHistoryCopy(request *enginepb.HandoverMessage) (failure string) {
	state, target := s.Root.Handover, request.Move.Target
	if s.GetGroupLimit(int(target)).RefusesShards {
		return fmt.Sprintf("the disks of group %d are near their reserve", target)
	}
	if s.isTargetCongested(target) {
		return fmt.Sprintf("group %d has not acknowledged %d bytes from group %d", target, s.Root.Streams[target].UnacknowledgedBytes, s.Group)
	}
	isMissing := func(shard uint32) bool { return !(*keyspace.ShardSet)(state.HistoryCopy.Shards).Contains(int(shard)) }
	if state.HistoryCopy == nil || state.HistoryCopy.Target != target || slices.ContainsFunc(request.Move.Shards, isMissing) {
		s.endHistoryCopy()
		c := &enginepb.HistoryCopy{
			Number: request.MoveNumber, Target: target, Shards: bytes.Clone(request.Content),
			CopiedSequence: s.Root.HistorySequence, LastSequence: s.Root.HistorySequence,
		}
		for _, shard := range (*keyspace.ShardSet)(c.Shards).ListShards() {
			c.CopiedSequence = min(c.CopiedSequence, s.getCopiedSequence(target, shard))
		}
		state.HistoryCopy = c
		s.History.RewindItems()
		s.sendRestoration(int(target))
		s.sendMessage(int(target), &enginepb.HandoverMessage{Kind: kindCatalog, Content: wire.Encode(s.catalog.DescribeCatalog())})
	}
	c := state.HistoryCopy
	c.ExpiryTime = s.Root.Time + historyCopyTimeout.Microseconds()
	if c.CopiedSequence < c.LastSequence {
		return fmt.Sprintf("group %d has copied %d of %d blocks of its history to group %d", s.Group, c.CopiedSequence, c.LastSequence, target)
	}
	return ""
}

func (s *State) getCopiedSequence(group uint32, shard int) uint64 {
	if row, exists := s.copiedHistories.SeekKey(getCopyKey(group, shard), 0); exists {
		return row.sequence
	}
	return 0
}

func (s *State) raiseCopiedSequence(group uint32, shard int, sequence uint64) {
	if previous := s.getCopiedSequence(group, shard); previous < sequence {
		s.copiedHistories.Delete(copiedHistory{getCopyKey(group, shard), previous})
		s.copiedHistories.Insert(copiedHistory{getCopyKey(group, shard), sequence})
	}
}

func (s *State) isTargetCongested(target uint32) bool {
	return int(target) < len(s.Root.Streams) && s.Root.Streams[target].UnacknowledgedBytes >= maxTargetOutboxBytes
}

func (s *State) expireHistoryCopy() {
	if c := s.Root.Handover.GetHistoryCopy(); c != nil && s.GetMove() == nil && (s.Root.Time >= c.ExpiryTime || s.isTargetCongested(c.Target)) {
		s.endHistoryCopy()
	}
}

func (s *State) endHistoryCopy() {
	if c := s.Root.Handover.HistoryCopy; c != nil {
		s.removeCopiedShards((*keyspace.ShardSet)(c.Shards).ListShards())
	}
}

// removeCopiedShards ends the copy for some of its shards. It must have only those that this group owns, or two groups would
// forward each other's copies without end.
func (s *State) removeCopiedShards(shards []int) {
	c := s.Root.Handover.HistoryCopy
	sequence := c.CopiedSequence
	if sequence == c.LastSequence {
		sequence = s.Root.HistorySequence
	}
	remaining := *(*keyspace.ShardSet)(c.Shards)
	for _, shard := range shards {
		remaining.Remove(shard)
		s.raiseCopiedSequence(c.Target, shard, sequence)
	}
	c.Shards, s.selectedCopy = remaining[:], nil
	if remaining == (keyspace.ShardSet{}) {
		s.Root.Handover.HistoryCopy = nil
	}
}

// HistorySelector selects what the target of a HistoryCopy lacks. Any goroutine may use it.
type HistorySelector struct {
	source, target uint32
	// copiedSequences is indexed by shard. It is math.MaxUint64 for the shards of other targets.
	copiedSequences [keyspace.ShardCount]uint64
}

// GetHistorySelector requires a HistoryCopy.
func (s *State) GetHistorySelector() *HistorySelector {
	if c := s.Root.Handover.HistoryCopy; s.selectedCopy != c {
		s.selectedCopy, s.selector = c, &HistorySelector{source: uint32(s.Group), target: c.Target}
		for shard := range keyspace.ShardCount {
			s.selector.copiedSequences[shard] = math.MaxUint64
			if (*keyspace.ShardSet)(c.Shards).Contains(shard) {
				s.selector.copiedSequences[shard] = s.getCopiedSequence(c.Target, shard)
			}
		}
	}
	return s.selector
}

// appendCopies adds the selected parts of block to copied, which then shares their memory.
func (x *HistorySelector) appendCopies(copied, block *historypb.Block) {
	for index, outcome := range slices.Concat(block.Outcomes, block.Copies) {
		isCopy := index >= len(block.Outcomes)
		if block.Sequence <= x.copiedSequences[keyspace.GetTransactionShard(outcome.Id)] || isCopy && outcome.OriginGroup == x.target {
			continue
		}
		if !isCopy {
			outcome = proto.CloneOf(outcome)
			outcome.OriginTime, outcome.OriginGroup = max(1, block.Time), x.source
		}
		var audit []byte
		if index < len(block.Audits) {
			audit = block.Audits[index]
		}
		copied.Copies, copied.Audits = append(copied.Copies, outcome), append(copied.Audits, audit)
	}
	for _, receipt := range block.Messages {
		if receipt.ShardNumber == 0 || block.Sequence > x.copiedSequences[receipt.ShardNumber-1] {
			copied.Messages = append(copied.Messages, receipt)
		}
	}
}

// NewUpdates returns the updates that copy blocks, which follow previousSequence. Each exceeds targetBytes by at most one item.
// Only the last advances the copy, so the next leader repeats an unfinished page, and the target gets some of its items twice.
func (x *HistorySelector) NewUpdates(copyNumber, previousSequence uint64, blocks []*historypb.Block, targetBytes int) []*enginepb.HandoverUpdate {
	copied := &historypb.Block{}
	for _, block := range blocks {
		x.appendCopies(copied, block)
	}
	var updates []*enginepb.HandoverUpdate
	var last *enginepb.HandoverUpdate
	// The concatenation of encoded blocks has the items of all of them.
	appendItem := func(item *historypb.Block) {
		if last == nil || len(last.Block) >= targetBytes {
			last = &enginepb.HandoverUpdate{CopyNumber: copyNumber, PreviousSequence: previousSequence, CopiedSequence: previousSequence}
			updates = append(updates, last)
		}
		last.Block = wire.Append(last.Block, item)
	}
	item := &historypb.Block{}
	appendItem(item) // A page without selected items also advances the copy.
	for index := range copied.Copies {
		item.Copies, item.Audits = copied.Copies[index:index+1], copied.Audits[index:index+1]
		appendItem(item)
	}
	item.Copies, item.Audits = nil, nil
	for index := range copied.Messages {
		item.Messages = copied.Messages[index : index+1]
		appendItem(item)
	}
	last.CopiedSequence += uint64(len(blocks))
	return updates
}

// forwardHistory sends what the present entry has added to the history since the last call.
func (s *State) forwardHistory() {
	if s.Root.Handover.GetHistoryCopy() != nil {
		copied := &historypb.Block{}
		s.GetHistorySelector().appendCopies(copied, s.History.TakeNewItems(s.Root))
		// A receipt of an earlier format has no shard. In a new block it is a copy for a shard that this group does not own yet.
		copied.Messages = slices.DeleteFunc(copied.Messages, func(receipt *historypb.MessageReceipt) bool { return receipt.ShardNumber == 0 })
		s.sendHistory(wire.Encode(copied))
	}
}

func (s *State) sendHistory(block []byte) {
	if len(block) > 0 {
		s.sendMessage(int(s.Root.Handover.HistoryCopy.Target), &enginepb.HandoverMessage{Kind: kindHistory, Content: block})
	}
}

func (s *State) applyHistoryUpdate(update *enginepb.HandoverUpdate) {
	if c := s.Root.Handover.GetHistoryCopy(); c != nil && c.Number == update.CopyNumber && c.CopiedSequence == update.PreviousSequence {
		c.CopiedSequence = update.CopiedSequence
		s.sendHistory(update.Block)
	}
}

func (s *State) handleHistory(block []byte) { s.History.AddCopies(decodeCopy[historypb.Block](block)) }

// sendRestoration gives a target without shards, which may be younger than the last restore, what every group knows of that.
func (s *State) sendRestoration(target int) {
	if s.Root.Restoration == nil || s.ShardMap.CountShards(target) > 0 {
		return
	}
	e := core.NewExporter(&exportpb.Header{Restorations: s.restoration.ExportRestorations()}, nil, func(batch *exportpb.Batch) error {
		s.sendMessage(target, &enginepb.HandoverMessage{Kind: kindRestoration, Content: wire.Encode(batch)})
		return nil
	})
	s.restoration.ExportRestoreItems(e)
	_ = e.FinishExport() // Neither the rows nor the callback can fail.
}

func (s *State) handleRestoration(content []byte) {
	batch := decodeCopy[exportpb.Batch](content)
	s.restoration.AdoptRestorations(batch.Header.GetRestorations())
	for _, row := range batch.RestoreItems {
		s.restoration.ImportRestoreItem(row)
	}
}
