package engine

import (
	"errors"
	"fmt"
	"math"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// ErrNotQuarantined is matched by an error of CheckRelease.
var ErrNotQuarantined = errors.New("is not quarantined")

// DescribeQuarantinedKey explains why a read of address fails or waits.
func DescribeQuarantinedKey(address []byte) string {
	name, keyParts := keyspace.SplitAddress(address)
	return fmt.Sprintf("%s%q is quarantined, because an earlier release may have destroyed its value; see 'reprise quarantine list'", name, keyParts)
}

// GetQuarantineCounts returns the numbers of quarantined keys and transactions.
func (s *State) GetQuarantineCounts() (keyCount, transactionCount int) {
	return s.participant.GetQuarantinedKeyCount(), s.home.GetQuarantinedTransactionCount()
}

// CheckRelease returns the reason why release is void, or nil. It may read the disk.
func (s *State) CheckRelease(release *enginepb.QuarantineRelease) error {
	switch id := release.TransactionId; {
	case id != "" && s.home.IsIDFrozen(id), id == "" && s.HasSeenMove() && !s.shared.ServesShard(keyspace.GetShard(release.Address)):
		return errors.New("its shard is moving; repeat the call")
	case id != "" && !s.home.IsTransactionQuarantined(id):
		return fmt.Errorf("transaction %q %w", id, ErrNotQuarantined)
	case id != "" && s.home.IsRevokingPrepares(id):
		return errors.New("another group has not yet undone its prepare; repeat the call")
	case id == "" && !s.participant.IsKeyQuarantined(release.Address):
		return fmt.Errorf("%s %w", core.DescribeAddress(release.Address), ErrNotQuarantined)
	case id == "" && !release.KeepsValue:
		return s.participant.CheckReleasedValue(release)
	}
	return nil
}

func (s *State) applyRelease(release *enginepb.QuarantineRelease) {
	switch {
	case s.CheckRelease(release) != nil:
	case release.TransactionId != "":
		s.home.ReleaseQuarantinedTransaction(release.TransactionId)
	default:
		s.participant.ReleaseQuarantinedKey(release)
	}
}

// QuarantinedItem has either an Address, with the unproven Amount at the import or the unproven Value, or a TransactionID.
type QuarantinedItem struct {
	Address, Value []byte
	Amount         int64
	TransactionID  string
}

// ListQuarantine returns copies of up to maxCount items from cursor on. nextCursor is zero at the end. It may read the disk.
func (s *State) ListQuarantine(cursor uint64, maxCount int) (items []QuarantinedItem, nextCursor uint64) {
	for ; ; cursor++ {
		id, transactionNumber := s.home.SeekQuarantinedTransaction(cursor)
		address, amount, keyNumber := s.participant.SeekQuarantinedKey(cursor)
		cursor = min(transactionNumber, keyNumber)
		switch {
		case cursor == math.MaxUint64:
			return items, 0
		case len(items) == maxCount:
			return items, cursor
		case cursor == transactionNumber:
			items = append(items, QuarantinedItem{TransactionID: id})
		case keyspace.GetKind(address) == keyspace.Counter:
			items = append(items, QuarantinedItem{Address: address, Amount: amount})
		default:
			items = append(items, QuarantinedItem{Address: address, Value: s.GetValue(address)})
		}
	}
}
