package history

import (
	"math"
	"testing"
	"time"
)

func TestExpiryLimitKeepsAReceiptUntilItIsRaised(t *testing.T) {
	g := newGroup(t, 1)
	g.retention = time.Minute
	receipt := g.addBlock(1).Messages[0]
	backupTime := g.time
	receipt.ExpiryTime = backupTime + 1
	r := g.startSyncedReplica(0)
	for _, limit := range []int64{backupTime, math.MaxInt64} {
		r.store.LimitExpiryTime(limit)
		for range 20 { // Each Sync adds a run, so the index merges.
			r.advanceBlockTime(24)
			g.checkError(r.syncStore())
		}
		exists, err := r.lookUpKeys(nil, [][16]byte{[16]byte(receipt.Digest)}, backupTime)
		if err != nil || exists[0] != (limit == backupTime) {
			t.Fatalf("with the limit %d and the backup time %d, Lookup returns %v, %v", limit, backupTime, exists, err)
		}
	}
}
