package history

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
