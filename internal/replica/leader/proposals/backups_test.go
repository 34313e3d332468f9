package proposals

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

func TestEachEpochIsCutOnce(t *testing.T) {
	const appliedEpoch = 1
	m := NewBackupManager(nil, appliedEpoch, func() int { return 0 })
	for _, step := range []struct{ observed, expected uint64 }{{1, 0}, {3, 3}, {3, 0}, {2, 0}, {4, 4}} {
		entry := &enginepb.Entry{}
		m.ObserveEpoch(step.observed)
		m.addCut(entry)
		if entry.BackupCut.GetEpoch() != step.expected || entry.FullAudit != (step.expected != 0) {
			t.Errorf("after epoch %d the entry is %v, expected the cut %d", step.observed, entry, step.expected)
		}
	}
}
