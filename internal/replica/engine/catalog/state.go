// Package catalog has a group's deployments, their routes and the replicated configuration. All of it is in the root record, and
// belongs to no shard.
//
// Invariants:
//   - A deployment counts exactly its open transactions and reserved starts, and its held transactions.
//   - A deployment with a route or an open transaction is never removed.
//   - A name is routed to the most recently activated deployment that declares it.
package catalog

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// State is this role's part of the state of a group.
type State struct {
	*core.Shared

	// All fields are derived. activations is the result of listActivations.
	routes      map[route]uint32
	activations []*enginepb.Activation
	starts      startIndex
}

// Config has what the role uses.
type Config struct {
	Shared *core.Shared
}

// NewState returns the initial state.
func NewState(config Config) *State { return &State{Shared: config.Shared} }

// CheckInvariants compares the counts of the deployments with the open transactions and the reserved starts.
func (s *State) CheckInvariants(c *core.Checker, transactions []*enginepb.Transaction, reservedCounts map[uint32]uint64) {
	expected, openCounts, heldCounts := &State{}, map[uint32]uint64{}, map[uint32]uint64{}
	for _, t := range transactions {
		expected.IndexStart(t, 1)
		openCounts[t.Deployment]++
		if t.Phase == enginepb.Phase_PHASE_HELD {
			heldCounts[t.Deployment]++
		}
	}
	for _, d := range s.Root.Deployments {
		openCount := openCounts[d.Number] + reservedCounts[d.Number]
		c.Require(d.OpenTransactionCount == openCount && d.HeldTransactionCount == heldCounts[d.Number],
			"deployment %d counts %d open and %d held transactions, expected %d and %d",
			d.Number, d.OpenTransactionCount, d.HeldTransactionCount, openCount, heldCounts[d.Number])
	}
	c.RequireEqual("catalog.startDays", &s.starts.days.rows, &expected.starts.days.rows)
	c.RequireEqual("catalog.startMinutes", &s.starts.minutes.rows, &expected.starts.minutes.rows)
	c.RequireEqual("catalog.defaultRetentions", &s.starts.defaultRetentions.rows, &expected.starts.defaultRetentions.rows)
	c.RequireEqual("catalog.otherRetentions", &s.starts.otherRetentions.rows, &expected.starts.otherRetentions.rows)
}
