package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The numbers of the repeated fields of historypb.Block.
const (
	blockOutcomesField = 4
	blockMessagesField = 5
	blockAuditsField   = 7
)

// blockBuilder encodes and hashes each part of a history block while that part is in the processor's cache.
type blockBuilder struct {
	// The buffers hold the occurrences of the repeated fields, with their tags.
	outcomes, receipts, audits []byte
	outcomesHash, detailsHash  uint64
}

// addOutcome returns the encoded audit, which is valid until the next block.
func (b *blockBuilder) addOutcome(outcome *historypb.Outcome, audit *historypb.Audit) []byte {
	b.outcomes = wire.AppendField(b.outcomes, blockOutcomesField, outcome)
	b.outcomesHash = historyhash.HashOutcome(b.outcomesHash, outcome)
	fieldStart := len(b.audits)
	b.audits = wire.AppendField(b.audits, blockAuditsField, audit)
	field := wire.NewReader(b.audits[fieldStart:])
	requireWellFormed(field.Next())
	b.detailsHash = historyhash.HashOutcomeDetails(b.detailsHash, outcome, field.Bytes)
	// The hash of the next audit would otherwise wait for the memory that its encoding overwrites.
	memory.PrefetchSlice(b.audits[len(b.audits):cap(b.audits)])
	return field.Bytes
}

func (b *blockBuilder) addReceipt(receipt *historypb.MessageReceipt) {
	b.receipts = wire.AppendField(b.receipts, blockMessagesField, receipt)
}

// finishBlock empties the builder. It sets the DetailsHash of block, and returns its encoding and its hash.
func (b *blockBuilder) finishBlock(block *historypb.Block) (encoded []byte, hash uint64) {
	block.DetailsHash = b.detailsHash
	hash = historyhash.HashHeader(b.outcomesHash, block.Sequence, block.Time, block.PreviousHash, block.DetailsHash)
	// The fields are in the order of their numbers, as from the generated encoder.
	encoded = bytes.Join([][]byte{
		wire.Encode(&historypb.Block{Sequence: block.Sequence, Time: block.Time, PreviousHash: block.PreviousHash}),
		b.outcomes, b.receipts, wire.Encode(&historypb.Block{DetailsHash: block.DetailsHash}), b.audits,
	}, nil)
	*b = blockBuilder{outcomes: b.outcomes[:0], receipts: b.receipts[:0], audits: b.audits[:0]}
	return encoded, hash
}
