package engine

import "github.com/gendry-freight/reprise/internal/replica/deduplication"

// hashedBytesPerWork is the size of an input whose canonical form counts as one item of the work budget.
const hashedBytesPerWork = 256

// getStartDigest returns Outcome.start_digest. A transaction that began under format version 3 has none from the leader.
func (s *State) getStartDigest(t *Transaction) uint64 {
	if t.StartDigest != 0 {
		return t.StartDigest
	}
	s.usedWork += len(t.Input) / hashedBytesPerWork
	return deduplication.HashStart(t.Program, t.Input)
}
