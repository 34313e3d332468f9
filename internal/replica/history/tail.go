package history

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

// maxWrittenTailBytes is how much of the written blocks stays in memory for the outcome stream.
const maxWrittenTailBytes = 4 << 20

// tail holds the latest appended blocks in ascending order, possibly with gaps. Jobs read slices of blocks,
// so no element is ever overwritten.
type tail struct {
	blocks []encodedBlock
	// lastSequence belongs to the latest block, even if that was dropped. It never decreases.
	lastSequence uint64
	// writtenCount is the length of the prefix of blocks that has been written.
	writtenCount   int
	writtenBytes   int
	unwrittenBytes int
	// droppedBytes is the size of the dropped blocks that the array of blocks still references.
	droppedBytes int
}

func (t *tail) getUnwritten() []encodedBlock { return t.blocks[t.writtenCount:] }

func (t *tail) appendBlock(block encodedBlock) {
	t.blocks, t.lastSequence = append(t.blocks, block), block.sequence
	t.unwrittenBytes += len(block.encoded)
}

// markWritten records that the first count unwritten blocks have been written.
func (t *tail) markWritten(count int) {
	for _, block := range t.getUnwritten()[:count] {
		t.writtenBytes += len(block.encoded)
		t.unwrittenBytes -= len(block.encoded)
	}
	t.writtenCount += count
	t.dropWritten(0)
}

// dropWritten drops written blocks up to lastSequence, and beyond while they exceed maxWrittenTailBytes.
func (t *tail) dropWritten(lastSequence uint64) {
	for t.writtenCount > 0 && (t.blocks[0].sequence <= lastSequence || t.writtenBytes > maxWrittenTailBytes) {
		t.writtenBytes -= len(t.blocks[0].encoded)
		t.droppedBytes += len(t.blocks[0].encoded)
		t.blocks = t.blocks[1:]
		t.writtenCount--
	}
	if t.droppedBytes > (t.writtenBytes+t.unwrittenBytes)/2 {
		t.blocks, t.droppedBytes = append([]encodedBlock(nil), t.blocks...), 0
	}
}

// blockView lets a job read every block that was known when the view was created.
type blockView struct {
	storage      *storage
	tailBlocks   []encodedBlock
	writtenCount int
	// lastSequence is the highest known sequence. The index may already contain later blocks.
	lastSequence uint64
}

func (s *Store) newView() blockView {
	return blockView{storage: s.storage, tailBlocks: s.tail.blocks, writtenCount: s.tail.writtenCount, lastSequence: s.known.getLastSequence()}
}

// readBlock returns an encoded block, which must not be modified.
func (v blockView) readBlock(sequence uint64, includeAudit bool) ([]byte, error) {
	index, isFound := slices.BinarySearchFunc(v.tailBlocks, sequence, func(block encodedBlock, sequence uint64) int {
		return cmp.Compare(block.sequence, sequence)
	})
	if !isFound {
		return v.storage.readBlock(sequence, includeAudit)
	}
	found := v.tailBlocks[index]
	if err := found.verifyChecksum(); err != nil {
		return nil, err
	}
	if includeAudit {
		return found.encoded, nil
	}
	block, err := visitBlock(sequence, found.encoded, blockVisitor{})
	return block.summary, err
}

// copyBlock returns a decoded block and its encoded size. The block shares no memory with the tail, so it may be kept
// beyond the verification of the checksum.
func (v blockView) copyBlock(sequence uint64, includeAudit bool) (block *historypb.Block, byteCount int, err error) {
	encoded, err := v.readBlock(sequence, includeAudit)
	if err == nil {
		block, err = decodeBlock(sequence, slices.Clone(encoded))
	}
	return block, len(encoded), err
}
