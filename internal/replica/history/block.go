package history

import (
	"fmt"
	"math"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/history/hashindex"
)

// The field numbers of historypb.Block.
const (
	sequenceField protowire.Number = iota + 1
	timeField
	previousHashField
	outcomeField
	receiptField
	detailsHashField
	auditField
)

// The seeds of the hashes in the index. They also make those independent of the hash that assigns
// transaction IDs to groups.
const (
	transactionIDSeed = 0x74786e
	messageDigestSeed = 0x6d7367
)

func hashTransactionID(id string) uint64     { return xxh3.HashStringSeed(id, transactionIDSeed) }
func hashMessageDigest(digest []byte) uint64 { return xxh3.HashSeed(digest, messageDigestSeed) }

// parsedBlock is an encoded block, split in two. A block is encoded in field order, so its audits are a suffix.
type parsedBlock struct {
	sequence     uint64
	time         int64
	previousHash uint64
	detailsHash  uint64
	hash         uint64
	summary      []byte
	audits       []byte
}

// blockVisitor receives the items of a block. Their memory is reused and aliases the encoded block.
type blockVisitor struct {
	// If visitOutcome returns false, the visit ends, and the block's summary and audits are not set.
	visitOutcome func(outcome *historypb.Outcome, encoded []byte) bool
	visitReceipt func(receipt *historypb.MessageReceipt)
}

// parseBlock checks that encoded is the block with the given sequence, and appends its index entries to
// entries unless that is nil.
func parseBlock(sequence uint64, encoded []byte, entries *[]hashindex.Entry) (parsedBlock, error) {
	var outcomesHash uint64
	visitor := blockVisitor{visitOutcome: func(outcome *historypb.Outcome, _ []byte) bool {
		outcomesHash = historyhash.HashOutcome(outcomesHash, outcome)
		if entries != nil {
			*entries = append(*entries, hashindex.NewEntry(hashTransactionID(outcome.Id), sequence, math.MaxInt64))
		}
		return true
	}}
	if entries != nil {
		visitor.visitReceipt = func(receipt *historypb.MessageReceipt) {
			*entries = append(*entries, hashindex.NewEntry(hashMessageDigest(receipt.Digest), sequence, receipt.ExpiryTime))
		}
	}
	block, err := visitBlock(sequence, encoded, visitor)
	block.hash = historyhash.HashHeader(outcomesHash, block.sequence, block.time, block.previousHash, block.detailsHash)
	return block, err
}

// visitBlock decodes a block without an allocation per item, and skips the items for which visitor has no
// function. The result has no hash.
func visitBlock(sequence uint64, encoded []byte, visitor blockVisitor) (block parsedBlock, err error) {
	var outcome historypb.Outcome
	var receipt historypb.MessageReceipt
	remaining := encoded
	for len(remaining) > 0 && err == nil {
		number, wireType, tagSize := protowire.ConsumeTag(remaining)
		if number == auditField {
			break
		}
		err = protowire.ParseError(tagSize)
		if err != nil {
			break
		}
		var size int
		var content []byte
		value := remaining[tagSize:]
		switch {
		case number == outcomeField && wireType == protowire.BytesType:
			content, size = protowire.ConsumeBytes(value)
			if size >= 0 && visitor.visitOutcome != nil {
				outcome = historypb.Outcome{}
				err = outcome.UnmarshalVTUnsafe(content)
				if err == nil && !visitor.visitOutcome(&outcome, content) {
					return block, checkSequence(block.sequence, sequence)
				}
			}
		case number == receiptField && wireType == protowire.BytesType:
			content, size = protowire.ConsumeBytes(value)
			if size >= 0 && visitor.visitReceipt != nil {
				receipt = historypb.MessageReceipt{}
				err = receipt.UnmarshalVTUnsafe(content)
				visitor.visitReceipt(&receipt)
			}
		case number == sequenceField && wireType == protowire.VarintType:
			block.sequence, size = protowire.ConsumeVarint(value)
		case number == timeField && wireType == protowire.VarintType:
			var time uint64
			time, size = protowire.ConsumeVarint(value)
			block.time = int64(time)
		case number == previousHashField && wireType == protowire.Fixed64Type:
			block.previousHash, size = protowire.ConsumeFixed64(value)
		case number == detailsHashField && wireType == protowire.Fixed64Type:
			block.detailsHash, size = protowire.ConsumeFixed64(value)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, value)
		}
		if size < 0 {
			err = protowire.ParseError(size)
			break
		}
		remaining = value[size:]
	}
	if err != nil {
		return block, newDecodeError(sequence, err)
	}
	block.summary, block.audits = encoded[:len(encoded)-len(remaining)], remaining
	return block, checkSequence(block.sequence, sequence)
}

func checkSequence(actual, expected uint64) error {
	if actual != expected || actual == 0 || actual > hashindex.MaxSequence {
		return fmt.Errorf("%w: history block has sequence %d, expected %d in [1, %d]", platform.ErrCorrupt, actual, expected, uint64(hashindex.MaxSequence))
	}
	return nil
}

// decodeBlock returns a block that aliases encoded.
func decodeBlock(sequence uint64, encoded []byte) (*historypb.Block, error) {
	block := &historypb.Block{}
	if err := block.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, newDecodeError(sequence, err)
	}
	return block, nil
}

func newDecodeError(sequence uint64, err error) error {
	return fmt.Errorf("%w: decode history block %d: %w", platform.ErrCorrupt, sequence, err)
}

func verifyBlockHash(sequence uint64, encoded []byte, expectedHash uint64) error {
	block, err := parseBlock(sequence, encoded, nil)
	if err == nil && block.hash != expectedHash {
		return newHashError(sequence, block.hash, expectedHash)
	}
	return err
}

func newHashError(sequence, actual, expected uint64) error {
	return fmt.Errorf("%w: history block %d has hash %016x, expected %016x", platform.ErrCorrupt, sequence, actual, expected)
}
