package version2

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
)

// canMigrate reports whether the transaction's program has not ended.
func (t *openTransaction) canMigrate() bool {
	return !t.deleted && (t.Phase == phaseRunning || t.Phase == phaseHeld)
}

func extendCancellationHash(hash uint64, operationIDs []uint32) uint64 {
	for _, id := range operationIDs {
		var buffer [4]byte
		hash = xxh3.HashSeed(binary.LittleEndian.AppendUint32(buffer[:0], id), hash)
	}
	return hash
}

func (s *State) migrateTransaction(migration *version2pb.Migration) {
	t, target := s.findUndecided(migration.Transaction), s.getDeployment(migration.Target)
	if t == nil || target == nil || !t.canMigrate() || t.Deployment != migration.Source ||
		t.hashRecord() != migration.RecordHash {
		return
	}
	source := s.getDeployment(t.Deployment)
	if t.isHeld() {
		source.HeldTransactionCount--
		t.Phase, t.Ending, t.Runnable = phaseRunning, nil, true
	}
	source.OpenTransactionCount--
	target.OpenTransactionCount++
	t.Deployment, t.CancellationDisabled = target.Number, t.CancellationDisabled || migration.CancellationDisabled
	t.Runnable = t.Runnable || migration.NeedsStep
}
