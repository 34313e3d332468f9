package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

func (s *State) exportRestorations() (rows []*exportpb.Restoration) {
	latest := s.root.Restoration
	if latest == nil {
		return nil
	}
	for _, r := range append(slices.Clip(latest.Predecessors), latest) {
		row := &exportpb.Restoration{
			BackupId: r.BackupId, BackupTime: r.BackupTime, HistorySequence: r.HistorySequence,
			ResumptionTime: r.ResumptionTime, OriginClusterId: new(r.OriginClusterId),
		}
		for _, held := range r.HeldEndpoints {
			row.HeldEndpoints = append(row.HeldEndpoints, &exportpb.HeldEndpoint{Name: held.Name, BackupTime: held.BackupTime})
		}
		rows = append(rows, row)
	}
	return rows
}

// listRestoreSets is indexed by exportpb.RestoreItem.Kind.
func (s *State) listRestoreSets() [3]*memory.Set {
	return [...]*memory.Set{&s.sourceRequests, &s.orphans, &s.heldIDs}
}

func (e *exporter) addRestoreItems() {
	for kind, set := range e.state.listRestoreSets() {
		set.Scan(func(item memory.Item) bool {
			row := &exportpb.RestoreItem{Kind: uint32(kind), HighHash: item.Key, LowHash: item.Rank, BodyHash: item.Value}
			addRow(e, &e.batch.RestoreItems, row, 0)
			return true
		})
	}
}
