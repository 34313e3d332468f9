package history

// The rate of the scrub, per tickInterval. It verifies 50 million outcomes in about 90 minutes.
const (
	blockScrubBytesPerTick = 2 << 20
	indexScrubBytesPerTick = 256 << 10
	// blockReadCostBytes is added to the size of each block for the fixed cost of reading it.
	blockReadCostBytes = 1 << 10
)

// scrubBlocks reads the blocks of ranges that follow afterSequence, which verifies their checksums,
// and checks their hash chain. It returns the last sequence that it verified, or 0 at the end of ranges.
func scrubBlocks(blocks blockView, ranges rangeSet, afterSequence uint64) (uint64, error) {
	remainingBytes := blockScrubBytesPerTick
	for _, r := range ranges[ranges.searchRange(afterSequence+1):] {
		previousHash := r.PreviousHash
		if afterSequence >= r.First {
			previous, _, err := blocks.verifyBlock(afterSequence)
			if err != nil {
				return 0, err
			}
			previousHash = previous.hash
		}
		for sequence := max(r.First, afterSequence+1); sequence <= r.Last; sequence++ {
			block, readBytes, err := blocks.verifyBlock(sequence)
			if err != nil {
				return 0, err
			}
			if block.previousHash != previousHash {
				return 0, newHashError(sequence-1, previousHash, block.previousHash)
			}
			if sequence == r.Last && block.hash != r.LastHash {
				return 0, newHashError(sequence, block.hash, r.LastHash)
			}
			previousHash = block.hash
			remainingBytes -= blockReadCostBytes + readBytes
			if remainingBytes <= 0 {
				return sequence, nil
			}
		}
	}
	return 0, nil
}
