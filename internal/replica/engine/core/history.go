package core

import (
	"bytes"
	"math"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The numbers of the repeated fields of historypb.Block.
const (
	blockOutcomesField = 4
	blockMessagesField = 5
	blockAuditsField   = 7
)

// blockBuilder collects an entry's addition to the history. It encodes and hashes each part while that is in the
// processor's cache.
type blockBuilder struct {
	block *historypb.Block
	// The buffers hold the occurrences of the repeated fields, with their tags.
	outcomes, receipts, audits []byte
	outcomesHash, detailsHash  uint64
	outcomeStorage             tables.Arena[historypb.Outcome]
	receiptStorage             tables.Arena[historypb.MessageReceipt]
	// minTimestamp is the lowest timestamp of the commits in the block, or math.MaxInt64.
	minTimestamp int64
	// copiedAudits is parallel to block.Copies.
	copiedAudits [][]byte
	// taken counts the results of TakeNewItems.
	taken struct{ outcomeCount, copyCount, receiptCount int }
}

// beginBlock invalidates the previous block.
func (b *blockBuilder) beginBlock() {
	block := b.block
	block.Outcomes, block.Messages, block.Audits = tables.TruncateSlice(block.Outcomes), tables.TruncateSlice(block.Messages), tables.TruncateSlice(block.Audits)
	b.outcomes, b.receipts, b.audits, b.outcomesHash, b.detailsHash = b.outcomes[:0], b.receipts[:0], b.audits[:0], 0, 0
	block.Copies, b.copiedAudits, b.minTimestamp = nil, nil, math.MaxInt64
	b.RewindItems()
	b.outcomeStorage.ReleaseElements()
	b.receiptStorage.ReleaseElements()
}

// NewOutcome returns a zero outcome for AddOutcome.
func (b *blockBuilder) NewOutcome() *historypb.Outcome { return b.outcomeStorage.AllocateElement() }

// AddOutcome keeps no reference to audit.
func (b *blockBuilder) AddOutcome(outcome *historypb.Outcome, audit *historypb.Audit) {
	if outcome.Timestamp != 0 {
		b.minTimestamp = min(b.minTimestamp, outcome.Timestamp)
	}
	b.outcomes = wire.AppendField(b.outcomes, blockOutcomesField, outcome)
	b.outcomesHash = historyhash.HashOutcome(b.outcomesHash, outcome)
	fieldStart := len(b.audits)
	b.audits = wire.AppendField(b.audits, blockAuditsField, audit)
	field := wire.NewReader(b.audits[fieldStart:])
	tables.RequireWellFormed(field.Next())
	b.detailsHash = historyhash.HashOutcomeDetails(b.detailsHash, outcome, field.Bytes)
	// The hash of the next audit would otherwise wait for the memory that its encoding overwrites.
	memory.PrefetchSlice(b.audits[len(b.audits):cap(b.audits)])
	b.block.Outcomes, b.block.Audits = append(b.block.Outcomes, outcome), append(b.block.Audits, field.Bytes)
}

// GetOutcomes returns those of the present entry.
func (b *blockBuilder) GetOutcomes() []*historypb.Outcome { return b.block.Outcomes }

// AddReceipt deduplicates the message ID with digest until ExpiryTime.
func (b *blockBuilder) AddReceipt(address, digest []byte, contentDigest uint64, expiryTime int64) {
	receipt := b.receiptStorage.AllocateElement()
	receipt.Digest, receipt.ContentDigest, receipt.ExpiryTime = digest, contentDigest, expiryTime
	receipt.ShardNumber = uint32(1 + keyspace.GetShard(address))
	b.appendReceipt(receipt)
}

// AddCopies adds the copies and the receipts of a block from another group, which it keeps until the next entry.
func (b *blockBuilder) AddCopies(copied *historypb.Block) {
	b.block.Copies, b.copiedAudits = append(b.block.Copies, copied.Copies...), append(b.copiedAudits, copied.Audits...)
	for _, receipt := range copied.Messages {
		b.appendReceipt(receipt)
	}
}

func (b *blockBuilder) appendReceipt(receipt *historypb.MessageReceipt) {
	b.block.Messages, b.receipts = append(b.block.Messages, receipt), wire.AppendField(b.receipts, blockMessagesField, receipt)
}

// TakeNewItems returns the part of the unfinished block that no earlier call has returned.
func (b *blockBuilder) TakeNewItems(root *enginepb.Root) *historypb.Block {
	block, taken := b.block, b.taken
	b.taken.outcomeCount, b.taken.copyCount, b.taken.receiptCount = len(block.Outcomes), len(block.Copies), len(block.Messages)
	return &historypb.Block{
		Sequence: root.HistorySequence + 1, Time: b.getBlockTime(root), Outcomes: block.Outcomes[taken.outcomeCount:], Copies: block.Copies[taken.copyCount:],
		Messages: block.Messages[taken.receiptCount:], Audits: slices.Concat(block.Audits[taken.outcomeCount:], b.copiedAudits[taken.copyCount:]),
	}
}

// getBlockTime precedes each commit of the block, also if the decision of a move has raised the log time after that commit.
func (b *blockBuilder) getBlockTime(root *enginepb.Root) int64 {
	return min(root.Time, b.minTimestamp-1)
}

// RewindItems makes the next TakeNewItems return all items.
func (b *blockBuilder) RewindItems() {
	b.taken.outcomeCount, b.taken.copyCount, b.taken.receiptCount = 0, 0, 0
}

// FinishBlock appends the block to the hash chain of root, and returns its encoding. It returns nil for an empty block.
func (b *blockBuilder) FinishBlock(root *enginepb.Root) []byte {
	block := b.block
	if len(block.Outcomes)+len(block.Messages)+len(block.Copies) == 0 {
		return nil
	}
	for i, audit := range b.copiedAudits {
		b.outcomesHash = historyhash.HashOutcome(b.outcomesHash, block.Copies[i])
		b.detailsHash = historyhash.HashOutcomeDetails(b.detailsHash, block.Copies[i], audit)
	}
	block.Audits, b.audits = append(block.Audits, b.copiedAudits...), wire.Append(b.audits, &historypb.Block{Audits: b.copiedAudits})
	root.HistorySequence++
	block.Sequence, block.Time, block.PreviousHash, block.DetailsHash = root.HistorySequence, b.getBlockTime(root), root.HistoryHash, b.detailsHash
	root.HistoryHash = historyhash.HashHeader(b.outcomesHash, block.Sequence, block.Time, block.PreviousHash, block.DetailsHash)
	// The fields are in the order of their numbers, as from the generated encoder.
	return bytes.Join([][]byte{
		wire.Encode(&historypb.Block{Sequence: block.Sequence, Time: block.Time, PreviousHash: block.PreviousHash}),
		b.outcomes, b.receipts, wire.Encode(&historypb.Block{DetailsHash: block.DetailsHash, Copies: block.Copies}), b.audits,
	}, nil)
}
