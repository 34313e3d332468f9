package restoration

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

// DeriveConfirmations follows the import of a batch of format version 6, which has no confirmations. If its last lossy restore is unfinished,
// every transaction that the source may have run is unconfirmed. Otherwise only those are whose requests that version holds, or would hold
// because the source has run beyond their deadlines.
func (s *State) DeriveConfirmations(header *exportpb.Header, batch *exportpb.Batch) {
	latest := s.Root.Restoration
	if !slices.ContainsFunc(s.getRestorations(), func(r *enginepb.Restoration) bool { return !r.IsExact }) {
		return
	}
	isUnfinished := s.StartsNeedConfirmation() || slices.ContainsFunc(s.Root.Configuration.GetEndpoints(),
		func(endpoint *enginepb.EndpointDeclaration) bool { return s.IsEndpointHeld(endpoint.Name) })
	stopTime := header.Restorations[len(header.Restorations)-1].SourceStopTime
	for _, row := range batch.Transactions {
		// A follow-up can start at any time.
		mayHaveRun := latest.ResumptionTime == 0 || cmp.Or(row.AncestorStartTime, row.StartTime) < latest.ResumptionTime
		deadline := min(row.Deadline, cmp.Or(row.EarliestDeadline, row.Deadline), cmp.Or(row.MissedDeadline, row.Deadline))
		isHeld := slices.ContainsFunc(row.Pending, func(pending *exportpb.PendingOperation) bool { return pending.Fetch.GetHold().GetIsFromRestore() })
		if mayHaveRun && (isUnfinished || isHeld) || max(row.StartTime, deadline) <= stopTime {
			s.RequireConfirmation(row.Id)
		}
	}
	for _, row := range batch.ScheduledStarts {
		if isUnfinished && row.Deployment != 0 {
			s.RequireConfirmation(row.Id)
		}
	}
}
