package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

func (s *State) importRestorations(rows []*exportpb.Restoration) {
	for _, row := range rows {
		s.root.Restoration = &enginepb.Restoration{
			BackupId: row.BackupId, BackupTime: row.BackupTime, HistorySequence: row.HistorySequence, Predecessors: s.ListRestorations(),
		}
		if !row.HoldsTimers {
			s.root.Restoration.ResumptionTime = row.BackupTime // The timers of format versions 2 to 4 never lag once they run.
		}
	}
	if s.AreTimersStopped() {
		s.holdNewEndpoints(nil, s.root.Configuration)
	}
}

// importRestoreHolds treats a restore of format version 2 to 4 as unfinished while a transaction is open that its source
// may have run. The policies of those versions have no equivalent, so the operator must release each endpoint.
func (s *State) importRestoreHolds(t *Transaction, row *exportpb.Transaction) {
	if s.root.Restoration == nil || !row.MayHaveRunInSource {
		return
	}
	s.holdNewEndpoints(nil, s.root.Configuration)
	for _, pending := range t.Pending {
		if IsFetch(pending) {
			s.holdSourceRequest(t, pending)
		}
	}
}
