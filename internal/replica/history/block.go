package history

import (
	"cmp"
	"fmt"
	"math"
	"unsafe"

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
	copyField
)

// The seeds of the hashes in the index. They also make those independent of the hash that assigns
// transaction IDs to groups.
const (
	transactionIDSeed = 0x74786e
	messageDigestSeed = 0x6d7367
)

func hashTransactionID(id []byte) uint64     { return xxh3.HashSeed(id, transactionIDSeed) }
func hashMessageDigest(digest []byte) uint64 { return xxh3.HashSeed(digest, messageDigestSeed) }

func newOutcomeEntry(sequence uint64, outcome *historypb.Outcome) hashindex.Entry {
	return hashindex.NewEntry(hashTransactionID(aliasBytes(outcome.Id)), sequence, math.MaxInt64)
}

func newReceiptEntry(sequence uint64, receipt *historypb.MessageReceipt) hashindex.Entry {
	return hashindex.NewEntry(hashMessageDigest(receipt.Digest), sequence, receipt.ExpiryTime)
}

// aliasBytes returns the memory of text, which must not be modified.
func aliasBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// blockHeader has the fields of a block other than its items, and its hash.
type blockHeader struct {
	sequence     uint64
	time         int64
	previousHash uint64
	detailsHash  uint64
	hash         uint64
}

func (h *blockHeader) setHash(outcomesHash uint64) {
	h.hash = historyhash.HashHeader(outcomesHash, h.sequence, h.time, h.previousHash, h.detailsHash)
}

func (h *blockHeader) checkHash(expectedHash uint64) error {
	if h.hash != expectedHash {
		return newHashError(h.sequence, h.hash, expectedHash)
	}
	return nil
}

// blockVisitor receives the items of a block. Their memory is reused and aliases the encoded block.
type blockVisitor struct {
	// visitOutcome also gets the copies, which follow the outcomes. If it returns false, the visit ends.
	visitOutcome func(index int, outcome *historypb.Outcome) bool
	visitReceipt func(receipt *historypb.MessageReceipt)
	visitAudit   func(index int, audit []byte)
}

// parseBlock is visitBlock with the block's hash. visitor must not end the visit.
func parseBlock(sequence uint64, encoded []byte, visitor blockVisitor) (blockHeader, error) {
	var outcomesHash uint64
	hashingVisitor := visitor
	hashingVisitor.visitOutcome = func(index int, outcome *historypb.Outcome) bool {
		outcomesHash = historyhash.HashOutcome(outcomesHash, outcome)
		return visitor.visitOutcome == nil || visitor.visitOutcome(index, outcome)
	}
	header, _, err := visitBlock(sequence, encoded, hashingVisitor)
	header.setHash(outcomesHash)
	return header, err
}

// visitBlock checks that encoded is the block with the given sequence. It decodes without an allocation per item, and
// skips the items for which visitor has no function. The header has no hash. A block's
// audits are a suffix of its encoding, which follows the first summaryBytes.
func visitBlock(
	sequence uint64, encoded []byte, visitor blockVisitor,
) (header blockHeader, summaryBytes int, err error) {
	var outcomeCount, auditCount int
	var outcome historypb.Outcome
	var receipt historypb.MessageReceipt
	remaining := encoded
	for len(remaining) > 0 && err == nil {
		number, wireType, tagSize := protowire.ConsumeTag(remaining)
		if number == auditField && visitor.visitAudit == nil {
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
		case (number == outcomeField || number == copyField) && wireType == protowire.BytesType:
			content, size = protowire.ConsumeBytes(value)
			if size >= 0 && visitor.visitOutcome != nil {
				outcome = historypb.Outcome{}
				err = outcome.UnmarshalVTUnsafe(content)
				if err == nil && !visitor.visitOutcome(outcomeCount, &outcome) {
					return header, 0, checkSequence(header.sequence, sequence)
				}
				outcomeCount++
			}
		case number == receiptField && wireType == protowire.BytesType:
			content, size = protowire.ConsumeBytes(value)
			if size >= 0 && visitor.visitReceipt != nil {
				receipt = historypb.MessageReceipt{}
				err = receipt.UnmarshalVTUnsafe(content)
				visitor.visitReceipt(&receipt)
			}
		case number == auditField && wireType == protowire.BytesType:
			content, size = protowire.ConsumeBytes(value)
			visitor.visitAudit(auditCount, content)
			auditCount++
		case number == sequenceField && wireType == protowire.VarintType:
			header.sequence, size = protowire.ConsumeVarint(value)
		case number == timeField && wireType == protowire.VarintType:
			var time uint64
			time, size = protowire.ConsumeVarint(value)
			header.time = int64(time)
		case number == previousHashField && wireType == protowire.Fixed64Type:
			header.previousHash, size = protowire.ConsumeFixed64(value)
		case number == detailsHashField && wireType == protowire.Fixed64Type:
			header.detailsHash, size = protowire.ConsumeFixed64(value)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, value)
		}
		if size < 0 {
			err = protowire.ParseError(size)
			break
		}
		remaining = value[size:]
		if auditCount == 0 {
			summaryBytes = len(encoded) - len(remaining)
		}
	}
	if err != nil {
		return header, 0, newDecodeError(sequence, err)
	}
	return header, summaryBytes, checkSequence(header.sequence, sequence)
}

func checkSequence(actual, expected uint64) error {
	if actual != expected || actual == 0 || actual > hashindex.MaxSequence {
		return fmt.Errorf("%w: history block has sequence %d, expected %d in [1, %d]",
			platform.ErrCorrupt, actual, expected, uint64(hashindex.MaxSequence))
	}
	return nil
}

func newDecodeError(sequence uint64, err error) error {
	return fmt.Errorf("%w: decode history block %d: %w", platform.ErrCorrupt, sequence, err)
}

func verifyBlockHash(sequence uint64, encoded []byte, expectedHash uint64) error {
	header, err := parseBlock(sequence, encoded, blockVisitor{})
	return cmp.Or(err, header.checkHash(expectedHash))
}

func newHashError(sequence, actual, expected uint64) error {
	return fmt.Errorf("%w: history block %d has hash %016x, expected %016x",
		platform.ErrCorrupt, sequence, actual, expected)
}
