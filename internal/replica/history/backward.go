package history

import "github.com/gendry-freight/reprise/internal/format/pb/historypb"

// These bound the time for which ReadBlocksBackward occupies a queue.
const (
	maxBackwardBlocks = 256
	maxBackwardBytes  = 256 << 10
)

// ReadBlocksBackward returns the block lastSequence and some that precede it, in descending order, or none if
// lastSequence is 0. A block has its audits only if needsAudits, which runs off the loop, returns true for it.
func (s *Store) ReadBlocksBackward(
	lastSequence uint64, needsAudits func(*historypb.Block) bool, done func([]*historypb.Block, error),
) {
	lastSequence = min(lastSequence, s.position)
	var result []*historypb.Block
	s.startQuery(s.checkComplete(), query{
		runStep: func(blocks blockView) (bool, error) {
			sequence, byteCount := lastSequence, 0
			for ; sequence > 0 && len(result) < maxBackwardBlocks && byteCount < maxBackwardBytes; sequence-- {
				block, err := blocks.copyRetainedBlock(sequence, false)
				if err == nil && needsAudits(block) {
					block, err = blocks.copyRetainedBlock(sequence, true)
				}
				if err != nil {
					return true, err
				}
				result = append(result, block)
				byteCount += block.SizeVT()
			}
			return true, nil
		},
		done: func(err error) {
			if err != nil {
				result = nil
			}
			done(result, err)
		},
	})
}
