// Package children is the role of a child transaction's home group in the commit of its parent.
//
// A parent commits only if each transaction that it starts will start, or exists with the same program and input. Only the leader
// can tell, from the history and from user code. So the child's home withholds PREPARED until the log has a StartCheck for each start.
//
// Invariants:
//   - An accepted start reserves its ID and its deployment until the parent aborts or the child is open.
//   - A committed start stays scheduled until the leader has logged it.
package children

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// State is this role's part of the state of a group.
type State struct {
	*core.Shared
	catalog      *catalog.State
	report       *StartReport
	onIDReleased func(id string)

	// parents is keyed by reference, preparedStarts and scheduledStarts by sequence, and reservedIDs by transaction ID.
	parents         tables.Map[*enginepb.PreparedParent]
	preparedStarts  tables.Map[*enginepb.PreparedStart]
	scheduledStarts tables.Map[*enginepb.Start]
	reservedIDs     tables.Map[*enginepb.IDReservation]
	// These let a new leader find its work in order.
	uncheckedSequences, scheduledSequences tables.Set[uint64]
	// scheduledByShard is derived, and has the sequences of scheduledStarts.
	scheduledByShard tables.ShardIndex
}

// Config has what the role uses.
type Config struct {
	Shared  *core.Shared
	Catalog *catalog.State
	Report  *StartReport
	// OnIDReleased is called when an ID is no longer reserved.
	OnIDReleased func(id string)
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{Shared: config.Shared, catalog: config.Catalog, report: config.Report, onIDReleased: config.OnIDReleased}
	registry.AddStored("children.parents", &s.parents)
	registry.AddStored("children.preparedStarts", &s.preparedStarts)
	registry.AddStored("children.scheduledStarts", &s.scheduledStarts)
	registry.AddStored("children.reservedIDs", &s.reservedIDs)
	registry.AddStored("children.uncheckedSequences", &s.uncheckedSequences)
	registry.AddStored("children.scheduledSequences", &s.scheduledSequences)
	return s
}

// StartReport lists the starts of child transactions for which an entry needs the leader.
type StartReport struct {
	// ScheduledStarts lists the sequences of new starts that committed transactions requested.
	ScheduledStarts []uint64
	// StartChecks lists the sequences of the starts that wait for a StartCheck before their parents can commit.
	StartChecks []uint64
}

// GetLeaderWorkCount counts the scheduled and the unchecked starts.
func (s *State) GetLeaderWorkCount() int {
	return s.scheduledSequences.GetCount() + s.uncheckedSequences.GetCount()
}

// CountReservedStarts returns, by deployment, the part of OpenTransactionCount that reserveID has added.
func (s *State) CountReservedStarts() map[uint32]uint64 {
	counts := map[uint32]uint64{}
	for _, key := range s.preparedStarts.ListKeys() {
		prepared := &enginepb.PreparedStart{}
		s.preparedStarts.Read(key, prepared)
		counts[prepared.Deployment]++
	}
	for _, sequence := range s.ListScheduledStarts() {
		counts[s.GetScheduledStart(sequence).Deployment]++
	}
	delete(counts, 0)
	return counts
}
