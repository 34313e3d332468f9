package history

import "testing"

func TestReadBlocksLimitsOutcomeCount(t *testing.T) {
	g := newGroup(t, 1)
	for range 6 {
		g.addBlock(300)
	}
	r := g.startSyncedReplica(0)
	var sequence uint64
	for _, expectedSequence := range []uint64{4, 6} {
		blocks, err := r.readBlocks(sequence, 1<<30, false)
		g.checkError(err)
		sequence += uint64(len(blocks))
		if sequence != expectedSequence {
			t.Fatalf("ReadBlocks ended at sequence %d, expected %d", sequence, expectedSequence)
		}
	}
}
