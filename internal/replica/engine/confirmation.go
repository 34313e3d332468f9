package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

// requireAllConfirmations is part of a lossy restore.
func (s *State) requireAllConfirmations() {
	s.restoration.ResetEarlyConfirmations()
	s.home.RequireConfirmations()
	for _, id := range s.children.ListReservedIDs() {
		s.restoration.RequireConfirmation(id)
	}
}

// requireStartConfirmations precedes the starts of an entry. A child is unconfirmed only if a restore has found its ID reserved.
func (s *State) requireStartConfirmations(starts []*enginepb.Start) {
	if len(starts) == 0 || !s.restoration.StartsNeedConfirmation() {
		return
	}
	for _, start := range starts {
		isVoid := s.shared.Root.Handover != nil && !s.shared.ServesShard(keyspace.GetTransactionShard(start.Id))
		if _, isOpen := s.home.FindTransactionNumber(start.Id); !isOpen && !isVoid && !s.children.IsScheduled(start.Id) {
			s.restoration.RequireConfirmation(start.Id)
		}
	}
}

// adoptConfirmations takes a batch of a move. No move begins before the resumption, so one that arrives then had committed at the cut of a backup,
// and the restore has seen its rows in no group.
func (s *State) adoptConfirmations(batch *exportpb.Batch) {
	if !s.restoration.StartsNeedConfirmation() {
		applyEach(s, batch.ConfirmationItems, s.restoration.ImportConfirmation)
		return
	}
	for _, row := range batch.Transactions {
		s.restoration.RequireConfirmation(row.Id)
	}
	for _, row := range batch.ScheduledStarts {
		if row.Deployment != 0 {
			s.restoration.RequireConfirmation(row.Id)
		}
	}
}

func (s *State) forgetReleasedID(id string) {
	if !s.restoration.IsUnconfirmed(id) {
		return
	}
	if _, isOpen := s.home.FindTransactionNumber(id); !isOpen {
		s.restoration.ForgetID(id)
	}
}

// ConfirmationStatus describes a transaction ID in a restored group.
type ConfirmationStatus struct {
	IsUnconfirmed, HasSourceAborted bool
	// MayHaveDescendants is false if the transaction is open, and has committed no stage.
	MayHaveDescendants bool
}

// GetConfirmationStatus decodes no row.
func (s *State) GetConfirmationStatus(id string) ConfirmationStatus {
	number, isOpen := s.home.FindTransactionNumber(id)
	return ConfirmationStatus{s.restoration.IsUnconfirmed(id), s.restoration.HasSourceAborted(id), !isOpen || s.home.HasContinued(number)}
}

// GetConfirmationCounts is [restoration.State.GetConfirmationCounts].
func (s *State) GetConfirmationCounts() (unconfirmedCount, earlyCount int) {
	return s.restoration.GetConfirmationCounts()
}

// A page of ListUnconfirmedIDs ends with the shard that reaches either limit.
const (
	minUnconfirmedPageSize       = 2048
	maxUnconfirmedPageShardCount = 16
)

// ListUnconfirmedIDs returns a page of the open ones from firstShard on. nextShard is zero after the last page.
func (s *State) ListUnconfirmedIDs(firstShard int) (ids []string, nextShard int) {
	for visitedCount := 0; ; visitedCount++ {
		shard, exists := s.restoration.SeekUnconfirmedShard(firstShard)
		if !exists {
			return ids, 0
		} else if len(ids) >= minUnconfirmedPageSize || visitedCount == maxUnconfirmedPageShardCount {
			return ids, shard
		}
		ids, firstShard = append(ids, slices.DeleteFunc(s.home.ListUnconfirmedIDs(shard), func(id string) bool {
			_, isVisible := s.FindVisibleTransactionNumber(id)
			return !isVisible
		})...), shard+1
	}
}
