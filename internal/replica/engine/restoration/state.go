// Package restoration has what a restored group knows about its source cluster.
//
// The source ran on after its backup, and nothing in the backup tells what it sent. So a restored group infers nothing: it holds
// every endpoint with effects and stops its timers until the operator's RestoreUpdates end that, and its transactions wait for
// their clients' Confirmations. Only an archive can prove that the source sent and aborted nothing more. Such an exact restore
// holds no endpoint, and needs no confirmation.
//
// Invariants:
//   - Restoration.held_endpoints is sorted by name.
//   - The orphans and held IDs are in every group and for good, so a shard can move without them. So are the source's aborts,
//     except that an operator can delete one in its transaction's home, and so in each later one.
//   - Each unconfirmed ID is open or reserved in this group.
package restoration

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// State is this role's part of the state of a group.
type State struct {
	*core.Shared
	catalog *catalog.State

	// sourceRequests has the source's requests with an answer in the backup or from the operator, and lets a release be repeated.
	sourceRequests tables.Set[hashedText]
	// orphans has the reassigned and the dismissed requests.
	orphans tables.Set[hashedText]
	// heldIDs has transaction IDs, without a bodyHash.
	heldIDs tables.Set[hashedText]
	// sourceAborts has transaction IDs, with the rest of each SourceAbort in the bodyHash.
	sourceAborts tables.Set[hashedText]
	// earlyConfirmations has the IDs that were confirmed while they were not open.
	unconfirmedIDs, earlyConfirmations tables.Set[hashedID]
}

// hashedText has the 128-bit hash of an idempotency key or a transaction ID.
type hashedText struct{ highHash, lowHash, bodyHash uint64 }

// Config has what the role uses.
type Config struct {
	Shared  *core.Shared
	Catalog *catalog.State
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{Shared: config.Shared, catalog: config.Catalog}
	registry.AddStored("restoration.sourceRequests", &s.sourceRequests)
	registry.AddStored("restoration.orphans", &s.orphans)
	registry.AddStored("restoration.heldIDs", &s.heldIDs)
	registry.AddStored("restoration.sourceAborts", &s.sourceAborts)
	registry.AddStored("restoration.unconfirmedIDs", &s.unconfirmedIDs)
	registry.AddStored("restoration.earlyConfirmations", &s.earlyConfirmations)
	return s
}

// getRestorations returns all restores, oldest first. The caller must not modify them.
func (s *State) getRestorations() []*enginepb.Restoration {
	if latest := s.Root.Restoration; latest != nil {
		return append(slices.Clip(latest.Predecessors), latest)
	}
	return nil
}

// ListRestorations returns the restores from which the group descends, oldest first, without their holds.
func (s *State) ListRestorations() []*enginepb.Restoration {
	latest := proto.CloneOf(s.Root.Restoration)
	if latest == nil {
		return nil
	}
	restorations := append(latest.Predecessors, latest)
	latest.Predecessors, latest.HeldEndpoints, latest.OriginClusterId = nil, nil, ""
	return restorations
}

// GetRestoration returns nil unless the group was restored from a backup. The caller must not modify it.
func (s *State) GetRestoration() *enginepb.Restoration { return s.Root.Restoration }
