package engine

import (
	"errors"
	"fmt"
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// ErrNotQuarantined is matched by an error of CheckRelease.
var ErrNotQuarantined = errors.New("is not quarantined")

// GetQuarantinedCount returns the number of quarantined transactions.
func (s *State) GetQuarantinedCount() int { return s.home.GetQuarantinedTransactionCount() }

// CheckRelease returns the reason why release is void, or nil.
func (s *State) CheckRelease(release *enginepb.QuarantineRelease) error {
	switch id := release.TransactionId; {
	case s.home.IsIDFrozen(id):
		return errors.New("its shard is moving; repeat the call")
	case !s.home.IsTransactionQuarantined(id):
		return fmt.Errorf("transaction %q %w", id, ErrNotQuarantined)
	case s.home.IsRevokingPrepares(id):
		return errors.New("another group has not yet undone its prepare; repeat the call")
	}
	return nil
}

func (s *State) applyRelease(release *enginepb.QuarantineRelease) {
	if s.CheckRelease(release) == nil {
		s.home.ReleaseQuarantinedTransaction(release.TransactionId)
	}
}

// ListQuarantine returns the IDs of up to maxCount transactions from cursor on. nextCursor is zero at the end. It may read the disk.
func (s *State) ListQuarantine(cursor uint64, maxCount int) (ids []string, nextCursor uint64) {
	for {
		id, number := s.home.SeekQuarantinedTransaction(cursor)
		if number == math.MaxUint64 {
			return ids, 0
		} else if len(ids) == maxCount {
			return ids, number
		}
		ids, cursor = append(ids, id), number+1
	}
}
