package participant

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// IsKeyQuarantined reports whether the value at address must not be read.
func (s *State) IsKeyQuarantined(address []byte) bool {
	_, _, exists := s.findQuarantinedKey(address)
	return exists
}

func (s *State) findQuarantinedKey(address []byte) (number uint64, amount int64, exists bool) {
	if s.quarantinedKeys.GetCount() == 0 {
		return 0, 0, false
	}
	stored, exists := s.quarantinedKeys.Get(address)
	if !exists {
		return 0, 0, false
	}
	return binary.LittleEndian.Uint64(stored), int64(binary.LittleEndian.Uint64(stored[8:])), true
}

// FindQuarantinedKey returns a copy of the least quarantined address that begins with prefix, or nil.
func (s *State) FindQuarantinedKey(prefix []byte) (least []byte) {
	s.quarantinedKeys.Scan(func(address, _ []byte) {
		if bytes.HasPrefix(address, prefix) && (least == nil || bytes.Compare(address, least) < 0) {
			least = bytes.Clone(address)
		}
	})
	return least
}

// GetQuarantinedKeyCount returns the number of quarantined keys.
func (s *State) GetQuarantinedKeyCount() int { return s.quarantinedKeys.GetCount() }

func (s *State) quarantineKey(address []byte, amount int64) {
	number, _, exists := s.findQuarantinedKey(address)
	if !exists {
		number = s.TakeSequence()
	}
	s.quarantinedKeys.Put(address, tables.AppendWord(tables.AppendWord(nil, number), amount))
	s.quarantinedByShard.Update(tables.Insert, address)
	s.quarantinedAddresses.Put(number, address)
	s.quarantinedNumbers.Insert(number)
}

// returnQuarantinedRequest replaces HandleRequest for a quarantined key.
func (s *State) returnQuarantinedRequest(p *holds.Participation, requested progress.Request, timeout core.DueTime) {
	message := s.exchange.NewMessage(exchange.KindQuarantined, p.Number)
	message.Request = &requested
	if timeout.Time != 0 {
		message.Timeout = max(1, s.GetDelay(timeout))
	}
	s.exchange.SendMessage(p.Home, message)
}

// CheckReleasedValue returns the reason why a quarantined key cannot get the value of release, or nil.
func (s *State) CheckReleasedValue(release *enginepb.QuarantineRelease) error {
	address := release.Address
	if s.lock.IsLocked(address) {
		return fmt.Errorf("a transaction has read %s and holds its lock; terminate it first", core.DescribeAddress(address))
	}
	_, initialAmount, _ := s.findQuarantinedKey(address)
	a := s.accounts.PeekAccount(address)
	if delta := release.Amount - initialAmount; delta < a.Reserved-a.Amount {
		return fmt.Errorf("%s needs an amount of at least %d for its reservations and later debits",
			core.DescribeAddress(address), initialAmount-(a.Amount-a.Reserved))
	} else if delta > math.MaxInt64-a.Amount-a.PreparedCredit {
		return fmt.Errorf("%s would exceed the limit of %d with its later credits", core.DescribeAddress(address), int64(math.MaxInt64))
	}
	return nil
}

// ReleaseQuarantinedKey ends the quarantine of a key, and sets its value.
func (s *State) ReleaseQuarantinedKey(release *enginepb.QuarantineRelease) {
	number, initialAmount, _ := s.findQuarantinedKey(release.Address)
	s.quarantinedKeys.Delete(release.Address)
	s.quarantinedByShard.Update(tables.Delete, release.Address)
	s.quarantinedAddresses.Delete(number)
	s.quarantinedNumbers.Delete(number)
	if release.KeepsValue {
		return
	}
	// No read has sampled the key, so none needs a Change.
	if a := s.accounts.GetAccount(release.Address); keyspace.GetKind(release.Address) == keyspace.Counter {
		a.Amount += release.Amount - initialAmount
	} else {
		s.accounts.SetValue(a, bytes.Clone(release.Value))
	}
}

// SeekQuarantinedKey returns a copy of the key with the least number from minNumber on, or math.MaxUint64.
func (s *State) SeekQuarantinedKey(minNumber uint64) (address []byte, initialAmount int64, number uint64) {
	number, exists := s.quarantinedNumbers.Seek(minNumber)
	if !exists {
		return nil, 0, math.MaxUint64
	}
	address, _ = s.quarantinedAddresses.Get(number)
	_, initialAmount, _ = s.findQuarantinedKey(address)
	return bytes.Clone(address), initialAmount, number
}
