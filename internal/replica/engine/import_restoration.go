package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

func (s *State) importRestorations(rows []*exportpb.Restoration) {
	for _, row := range rows {
		s.root.Restoration = &enginepb.Restoration{
			BackupId: row.BackupId, BackupTime: row.BackupTime, HistorySequence: row.HistorySequence, Predecessors: s.ListRestorations(),
		}
		if restoration := s.root.Restoration; row.OriginClusterId != nil {
			restoration.ResumptionTime, restoration.OriginClusterId = row.ResumptionTime, *row.OriginClusterId
			for _, held := range row.HeldEndpoints {
				restoration.HeldEndpoints = append(restoration.HeldEndpoints, &enginepb.HeldEndpoint{Name: held.Name, BackupTime: held.BackupTime})
			}
		} else if !row.HoldsTimers {
			s.root.Restoration.ResumptionTime = row.BackupTime // The timers of format versions 2 to 4 never lag once they run.
		}
	}
	if len(rows) > 0 && rows[len(rows)-1].HoldsTimers {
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

func (s *State) importRestoreItem(row *exportpb.RestoreItem) {
	s.listRestoreSets()[row.Kind].Insert(memory.Item{Key: row.HighHash, Rank: row.LowHash, Value: row.BodyHash})
}
