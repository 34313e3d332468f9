package history

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

// blockReader reads one block. The argument of a visit function is valid only during that call. All other results
// share no memory with the store, so they may be kept beyond the verification of its checksums.
type blockReader interface {
	// visitIDs visits the transaction IDs in order, until visit returns false.
	visitIDs(visit func(index int, id []byte) bool) error
	visitReceipts(visit func(*historypb.MessageReceipt)) error
	readTime() (int64, error)
	// readEntries calls store for each of indexes, which are distinct indexes of outcomes in ascending order.
	readEntries(indexes []int, includeAudit bool, store func(index int, entry Entry)) error
	copyBlock(includeAudit bool) (*historypb.Block, error)
	// verifyBlock verifies the checksums of everything that is stored for the block, and computes its hash.
	verifyBlock() (header blockHeader, readBytes int, err error)
}

// queueReader is the memory that the jobs of one queue reuse.
type queueReader struct {
	pages    *pageReader
	searcher *searcher
}

// blockView lets a job read every block that was known when the view was created.
type blockView struct {
	queueReader
	storage      *storage
	expiry       expiry
	tailBlocks   []encodedBlock
	writtenCount int
	// lastSequence is the highest known sequence. The index may already contain later blocks.
	lastSequence uint64
	// resultCutoff is the result of Store.getResultCutoff.
	resultCutoff int64
}

// submitRead runs job on queue with a view of the present blocks.
func (s *Store) submitRead(queue platform.Queue, job func(blockView) (completion func())) {
	if s.readers[queue].pages == nil {
		s.readers[queue] = queueReader{pages: s.storage.newPageReader(), searcher: &searcher{}}
	}
	blocks := blockView{
		queueReader: s.readers[queue], storage: s.storage, expiry: s.maintenance.cursors.expiry,
		tailBlocks: s.tail.blocks, writtenCount: s.tail.writtenCount, lastSequence: s.known.getLastSequence(),
		resultCutoff: s.getResultCutoff(),
	}
	s.config.Loop.Submit(queue, func() func() {
		defer blocks.pages.forgetPages()
		return job(blocks)
	})
}

// openBlock returns a reader that is valid until the next call.
func (v blockView) openBlock(sequence uint64) (blockReader, error) {
	index, isInTail := slices.BinarySearchFunc(v.tailBlocks, sequence, func(block encodedBlock, sequence uint64) int {
		return cmp.Compare(block.sequence, sequence)
	})
	if isInTail {
		return marshaledBlock{sequence, v.tailBlocks[index].encoded}, v.tailBlocks[index].verifyChecksum()
	}
	return pagedBlock{pages: v.pages, sequence: sequence, expiry: v.expiry}, nil
}

func (v blockView) copyBlock(sequence uint64, includeAudit bool) (*historypb.Block, error) {
	block, err := v.openBlock(sequence)
	if err != nil {
		return nil, err
	}
	return block.copyBlock(includeAudit)
}

// copyRetainedBlock is copyBlock for a query. It applies resultCutoff.
func (v blockView) copyRetainedBlock(sequence uint64, includeAudit bool) (*historypb.Block, error) {
	block, err := v.copyBlock(sequence, includeAudit)
	if err == nil && block.Time <= v.resultCutoff {
		block.Audits = nil
		for _, outcome := range slices.Concat(block.Outcomes, block.Copies) {
			removeDetails(outcome)
		}
	}
	return block, err
}

// encodeBlock returns a block with its audits, in the encoding of Append.
func (v blockView) encodeBlock(sequence uint64) ([]byte, error) {
	block, err := v.copyBlock(sequence, true)
	if err != nil {
		return nil, err
	}
	audits := &historypb.Block{Audits: block.Audits}
	encoded := make([]byte, 0, block.SizeVT())
	block.Audits = nil
	return wire.Append(wire.Append(encoded, block), audits), nil
}

func (v blockView) verifyBlock(sequence uint64) (header blockHeader, readBytes int, err error) {
	block, err := v.openBlock(sequence)
	if err != nil {
		return header, 0, err
	}
	return block.verifyBlock()
}

func (v blockView) verifyHash(sequence, expectedHash uint64) error {
	header, _, err := v.verifyBlock(sequence)
	return cmp.Or(err, header.checkHash(expectedHash))
}
