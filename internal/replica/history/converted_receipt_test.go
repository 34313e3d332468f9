package history

import "testing"

func TestReceiptWithoutContentDigestHasItsTimes(t *testing.T) {
	g := newGroup(t, 1)
	g.addBlocks(2)
	block := g.addBlock(3)
	g.addBlocks(2)
	r, stored := g.startSyncedReplica(0), block.Messages[0]
	expected := Receipt{Exists: true, AcceptTime: block.Time, ExpiryTime: stored.ExpiryTime}
	// After the restart, the block is read from a page.
	for range 2 {
		receipts, err := waitForResult(r, func(done func([]Receipt, error)) {
			r.store.Lookup(nil, [][16]byte{[16]byte(stored.Digest)}, 0, func(_ []bool, receipts []Receipt, err error) {
				done(receipts, err)
			})
		})
		if err != nil || receipts[0] != expected {
			t.Errorf("the receipts are %+v with the error %v, expected %+v", receipts, err, expected)
		}
		r.restartAt(g.getLastSequence())
	}
}
