package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A key is quarantined if an earlier release may have destroyed its value. Its owner returns every reservation, read and
// lock, and the home repeats the request with its whole remaining timeout until an operator has set the value. Credits do
// not depend on the value, and continue.
//
// A transaction is quarantined if it may have read such a value. It is held, claims no request, and outlasts its deadline
// until an operator releases it. Only an import begins a quarantine.
//
// State.quarantinedKeys maps an address to its number and its amount at the import, as two words. State.quarantineIndex
// holds (0, number, 0) for each quarantined key and transaction, and State.quarantinedAddresses maps a key's number to its
// address. The numbers come from Root.sequence.

const (
	kindQuarantined = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_QUARANTINED

	// timerQuarantinedRequest repeats a request of the transaction with the subject's number.
	timerQuarantinedRequest timerKind = 41
	quarantineRetryInterval           = time.Second

	quarantineDiagnostic = "a read of a value that an earlier release may have damaged; see 'reprise quarantine --help'"
)

// ErrNotQuarantined is matched by an error of CheckRelease.
var ErrNotQuarantined = errors.New("is not quarantined")

// IsKeyQuarantined reports whether the value at address must not be read.
func (s *State) IsKeyQuarantined(address []byte) bool {
	_, _, exists := s.findQuarantinedKey(address)
	return exists
}

// DescribeQuarantinedKey explains why a read of address fails or waits.
func DescribeQuarantinedKey(address []byte) string {
	name, keyParts := keyspace.SplitAddress(address)
	return fmt.Sprintf("%s%q is quarantined, because an earlier release may have destroyed its value; see 'reprise quarantine list'", name, keyParts)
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

// GetQuarantineCounts returns the numbers of quarantined keys and transactions.
func (s *State) GetQuarantineCounts() (keyCount, transactionCount int) {
	return s.quarantinedKeys.GetCount(), s.quarantineIndex.GetCount() - s.quarantinedKeys.GetCount()
}

func (s *State) quarantineKey(address []byte, amount int64) {
	var key numberKey
	number, _, exists := s.findQuarantinedKey(address)
	if !exists {
		number = s.takeSequence()
	}
	s.quarantinedKeys.Put(address, appendWord(appendWord(nil, number), amount))
	s.quarantinedAddresses.Put(key.encodeKey(number), address)
	s.quarantineIndex.Insert(memory.Item{Rank: number})
}

func (s *State) removeFromQuarantine(number uint64) {
	s.quarantineIndex.Delete(memory.Item{Rank: number})
}

func (t *Transaction) isQuarantined() bool { return t.Ending.GetIsQuarantined() }

// returnQuarantinedRequest replaces handleRequest for a quarantined key.
func (s *State) returnQuarantinedRequest(p *participation, requested request, timeout dueTime) {
	message := s.newGroupMessage(kindQuarantined, p.number)
	message.request = &requested
	if timeout.time != 0 {
		message.timeout = max(1, s.getDelay(timeout))
	}
	s.sendMessage(p.home, message)
}

func (s *State) handleQuarantined(message *groupMessage) {
	requested := message.request
	if t, pending := s.expireOrModifyPending(message.transaction, requested.id); pending != nil {
		s.addQuarantinedRequest(t, &enginepb.QuarantinedRequest{
			Operation: requested.id, Address: bytes.Clone(requested.address), Amount: requested.amount,
			IsExclusive: requested.exclusive, Timeout: message.timeout,
		})
		s.scheduleReview(t)
	}
}

func (s *State) addQuarantinedRequest(t *Transaction, returned *enginepb.QuarantinedRequest) {
	index, _ := t.searchQuarantinedRequests(returned.Operation)
	t.QuarantinedRequests = slices.Insert(t.QuarantinedRequests, index, returned)
	s.timers.Insert(newTimer(s.root.Time+quarantineRetryInterval.Microseconds(), timerQuarantinedRequest, returned.Operation, t.Number))
}

func (t *Transaction) searchQuarantinedRequests(operationID uint32) (index int, exists bool) {
	return slices.BinarySearchFunc(t.QuarantinedRequests, operationID,
		func(returned *enginepb.QuarantinedRequest, id uint32) int { return cmp.Compare(returned.Operation, id) })
}

func (t *Transaction) awaitsQuarantinedKey(pending *enginepb.PendingOperation) bool {
	_, exists := t.searchQuarantinedRequests(pending.Id)
	return exists
}

func (s *State) repeatQuarantinedRequest(number uint64, operationID uint32) {
	t, pending := s.expireOrModifyPending(number, operationID)
	if t == nil {
		return
	}
	index, _ := t.searchQuarantinedRequests(operationID)
	returned := t.QuarantinedRequests[index]
	t.QuarantinedRequests = slices.Delete(t.QuarantinedRequests, index, index+1)
	if pending == nil {
		return
	}
	if returned.Timeout != 0 {
		timeout := s.newDueTime(returned.Timeout)
		pending.TimeoutTime, pending.MonotonicTimeoutTime = timeout.time, timeout.monotonicTime
	}
	pending.Groups = pending.Groups[:0]
	s.sendRequest(t, pending, s.getOwner(returned.Address), &request{
		id: operationID, kind: pending.Kind, address: returned.Address, amount: returned.Amount, exclusive: returned.IsExclusive,
	}, nil)
	s.scheduleDeadlockProbe(t, firstProbeInterval)
}

// CheckRelease returns the reason why release is void, or nil. It may read the disk.
func (s *State) CheckRelease(release *enginepb.QuarantineRelease) error {
	if id := release.TransactionId; id != "" {
		if number, isOpen := s.FindTransactionNumber(id); !isOpen || !containsItem(&s.quarantineIndex, memory.Item{Rank: number}) {
			return fmt.Errorf("transaction %q %w", id, ErrNotQuarantined)
		}
		return nil
	}
	address := release.Address
	_, initialAmount, exists := s.findQuarantinedKey(address)
	if !exists {
		return fmt.Errorf("%s %w", describeAddress(address), ErrNotQuarantined)
	}
	if release.KeepsValue {
		return nil
	}
	if _, isLocked := s.locks.Get(address); isLocked {
		return fmt.Errorf("a transaction has read %s and holds its lock; terminate it first", describeAddress(address))
	}
	key := memory.HashKey(address)
	a := cmp.Or(s.accounts.findAccount(key), &account{accountValue: s.accounts.readValue(key)})
	if delta := release.Amount - initialAmount; delta < a.reserved-a.amount {
		return fmt.Errorf("%s needs an amount of at least %d for its reservations and later debits",
			describeAddress(address), initialAmount-(a.amount-a.reserved))
	} else if delta > math.MaxInt64-a.amount-a.preparedCredit {
		return fmt.Errorf("%s would exceed the limit of %d with its later credits", describeAddress(address), int64(math.MaxInt64))
	}
	return nil
}

func (s *State) applyRelease(release *enginepb.QuarantineRelease) {
	switch {
	case s.CheckRelease(release) != nil:
	case release.TransactionId != "":
		s.releaseQuarantinedTransaction(s.expireOrModifyByID(release.TransactionId))
	default:
		s.releaseQuarantinedKey(release)
	}
}

func (s *State) releaseQuarantinedKey(release *enginepb.QuarantineRelease) {
	var key numberKey
	number, initialAmount, _ := s.findQuarantinedKey(release.Address)
	s.quarantinedKeys.Delete(release.Address)
	s.quarantinedAddresses.Delete(key.encodeKey(number))
	s.removeFromQuarantine(number)
	if release.KeepsValue {
		return
	}
	// No read has sampled the key, so none needs a Change.
	if a := s.accounts.getAccount(release.Address); keyspace.GetKind(release.Address) == keyspace.Counter {
		a.amount += release.Amount - initialAmount
	} else {
		a.value = bytes.Clone(release.Value)
	}
}

func (s *State) releaseQuarantinedTransaction(t *Transaction) {
	s.removeFromQuarantine(t.Number)
	s.resumeHeldTransaction(t)
	s.scheduleReview(t)
	if t.IsRunnable() {
		s.reportRunnable(t)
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
	entry, exists := s.quarantineIndex.SeekKey(0, cursor)
	for ; exists; entry, exists = s.quarantineIndex.SeekKey(0, entry.Rank+1) {
		if len(items) == maxCount {
			return items, entry.Rank
		}
		var key numberKey
		address, isKey := s.quarantinedAddresses.Get(key.encodeKey(entry.Rank))
		item := QuarantinedItem{Address: bytes.Clone(address)}
		switch {
		case !isKey:
			item.TransactionID = strings.Clone(s.getTransactionID(entry.Rank))
		case keyspace.GetKind(address) == keyspace.Counter:
			_, item.Amount, _ = s.findQuarantinedKey(address)
		default:
			item.Value = s.GetValue(address)
		}
		items = append(items, item)
	}
	return items, 0
}
