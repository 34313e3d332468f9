package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

func (s *State) importRestorations(rows []*exportpb.Restoration) {
	for _, row := range rows {
		s.root.Restoration = &enginepb.Restoration{
			BackupId: row.BackupId, BackupTime: row.BackupTime, HistorySequence: row.HistorySequence,
			IsPaused: row.IsPaused, HoldsTimers: row.HoldsTimers, ResumptionTime: row.ResumptionTime,
			Predecessors: s.ListRestorations(),
		}
	}
}
