package restoration

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// ExportRestorations returns the rows of all restores, oldest first.
func (s *State) ExportRestorations() (rows []*exportpb.Restoration) {
	for _, r := range s.getRestorations() {
		row := &exportpb.Restoration{
			BackupId: r.BackupId, BackupTime: r.BackupTime, TimerLead: r.TimerLead, CutTime: r.CutTime, HistorySequence: r.HistorySequence,
			ResumptionTime: r.ResumptionTime, OriginClusterId: r.OriginClusterId, IsExact: r.IsExact,
		}
		for _, held := range r.HeldEndpoints {
			row.HeldEndpoints = append(row.HeldEndpoints, &exportpb.HeldEndpoint{Name: held.Name, BackupTime: held.BackupTime, IsReconciled: held.IsReconciled})
		}
		rows = append(rows, row)
	}
	return rows
}

// listRestoreSets is indexed by exportpb.RestoreItem.Kind.
func (s *State) listRestoreSets() [4]*tables.Set[hashedText] {
	return [...]*tables.Set[hashedText]{&s.sourceRequests, &s.orphans, &s.heldIDs, &s.sourceAborts}
}

// ExportRestoreItems adds the source requests, orphans, held IDs and the source's aborts.
func (s *State) ExportRestoreItems(e *core.Exporter) {
	for kind, set := range s.listRestoreSets() {
		set.Scan(func(item hashedText) bool {
			row := &exportpb.RestoreItem{Kind: uint32(kind), HighHash: item.highHash, LowHash: item.lowHash, BodyHash: item.bodyHash}
			core.AddRow(e, &e.Batch.RestoreItems, row, 0)
			return true
		})
	}
}

// ImportRestorations adds the rows of ExportRestorations.
func (s *State) ImportRestorations(rows []*exportpb.Restoration) {
	for _, row := range rows {
		restoration := &enginepb.Restoration{
			BackupId: row.BackupId, BackupTime: row.BackupTime, HistorySequence: row.HistorySequence, Predecessors: s.ListRestorations(),
			IsExact: row.IsExact, CutTime: cmp.Or(row.CutTime, row.BackupTime), TimerLead: row.TimerLead,
			ResumptionTime: row.ResumptionTime, OriginClusterId: row.OriginClusterId,
		}
		for _, held := range row.HeldEndpoints {
			restoration.HeldEndpoints = append(restoration.HeldEndpoints,
				&enginepb.HeldEndpoint{Name: held.Name, BackupTime: held.BackupTime, IsReconciled: held.IsReconciled})
		}
		s.Root.Restoration = restoration
	}
}

// ImportRestoreItem adds a row of ExportRestoreItems.
func (s *State) ImportRestoreItem(row *exportpb.RestoreItem) {
	s.listRestoreSets()[row.Kind].Insert(hashedText{highHash: row.HighHash, lowHash: row.LowHash, bodyHash: row.BodyHash})
}

// AdoptRestorations gives a group that was added after a restore the rows of ExportRestorations from another group.
func (s *State) AdoptRestorations(rows []*exportpb.Restoration) {
	if s.Root.Restoration == nil {
		for _, row := range rows {
			row.HistorySequence = 0
		}
		s.ImportRestorations(rows)
	}
}
