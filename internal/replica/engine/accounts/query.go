package accounts

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// DecodeCounter returns the amount that a stored counter value holds. An absent value is zero.
func DecodeCounter(value []byte) int64 {
	amount, _ := binary.Uvarint(value)
	return int64(amount)
}

// Change is a committed write: a delta for a counter, or a new value for a map entry.
type Change struct {
	Address   []byte
	Timestamp int64
	Delta     int64
	// PreviousAmount is the amount of a counter before the change.
	PreviousAmount int64
	// PreviousValue is the value of a map entry before the change.
	Value, PreviousValue []byte
	// LacksPreviousValue is set once the entry has replaced more than MaxPreviousValueBytes.
	LacksPreviousValue bool
	// WriterID is empty unless the write had no lock. Such changes arrive in any order, and may be repeated.
	WriterID []byte
}

// Compare orders the changes of one address. A map entry has the value of the last one.
func (c *Change) Compare(other *Change) int {
	return cmp.Or(cmp.Compare(c.Timestamp, other.Timestamp), bytes.Compare(c.WriterID, other.WriterID))
}

// ApplyTo returns the stored value that results from applying the change to value.
func (c Change) ApplyTo(value []byte) []byte {
	if keyspace.GetKind(c.Address) != keyspace.Counter {
		return c.Value
	}
	if amount := DecodeCounter(value) + c.Delta; amount != 0 {
		return binary.AppendUvarint(nil, uint64(amount))
	}
	return nil
}

// TentativeAmounts is what open transactions have reserved on a counter key, and what prepared ones add to it.
type TentativeAmounts struct {
	Address                  []byte
	Reserved, PreparedCredit int64
}

// GetLiveByteCount estimates the memory of the accounts in use.
func (t *Table) GetLiveByteCount() int { return len(t.accounts) * int(unsafe.Sizeof(Account{})) }

// GetValue returns the committed value of a counter or map entry, without the reserved amount, or nil.
func (t *Table) GetValue(address []byte) []byte {
	committed := t.readValue(memory.HashKey(address))
	committed.Reserved = 0
	return committed.encodeValue(nil)
}

// GetTentativeAmounts returns those of one counter.
func (t *Table) GetTentativeAmounts(address []byte) TentativeAmounts {
	amounts := TentativeAmounts{Address: address, Reserved: t.readValue(memory.HashKey(address)).Reserved}
	if a := t.findAccount(memory.HashKey(address)); a != nil {
		amounts.PreparedCredit = a.PreparedCredit
	}
	return amounts
}

// GetMaxAmount returns the sum of the amount and the prepared credits of a counter. It is subject to the rules for GetAccount.
func (t *Table) GetMaxAmount(address []byte) int64 {
	key := memory.HashKey(address)
	if a := t.findAccount(key); a != nil {
		return a.Amount + a.PreparedCredit
	}
	return t.readValue(key).Amount
}

// residentScanner is a Data that can list the counters with reservations without reading the disk.
type residentScanner interface {
	ScanResident(part int, visit func(address []byte)) (scannedCount int)
}

// ScanTentativeAddresses returns the addresses with prefix that have a reservation or a prepared credit, from
// firstPart on; see memory.Table.ScanPart. It stops after the part in which it has scanned scanLimit addresses.
func (t *Table) ScanTentativeAddresses(
	prefix []byte, firstPart, scanLimit int,
) (addresses [][]byte, nextPart int) {
	scanner, canScan := t.data.(residentScanner)
	if !canScan {
		return nil, memory.PartCount
	}
	addAddress := func(address []byte) {
		if bytes.HasPrefix(address, prefix) {
			addresses = append(addresses, slices.Clone(address))
		}
	}
	for nextPart = firstPart; nextPart < memory.PartCount && scanLimit > 0; nextPart++ {
		scanLimit -= scanner.ScanResident(nextPart, addAddress)
	}
	for _, a := range t.accounts {
		if part := memory.GetPart(a.Address); a.PreparedCredit != 0 && firstPart <= part && part < nextPart {
			addAddress(a.Address)
		}
	}
	slices.SortFunc(addresses, bytes.Compare)
	return slices.CompactFunc(addresses, bytes.Equal), nextPart
}

// CompareTentative returns an error for each account whose tentative state differs from that in expected, which has
// been derived from the holds and effects.
func (t *Table) CompareTentative(expected *Table) error {
	for _, a := range t.accounts {
		expected.GetAccount(a.Address)
	}
	describe := func(a *Account) string {
		return fmt.Sprintf("reserved=%d, prepared_credit=%d, retain_count=%d and %d prepares with the hash %x",
			a.Reserved, a.PreparedCredit, a.retainCount, a.prepared.count, a.prepared.hash)
	}
	var violations []error
	for _, derived := range expected.accounts {
		actual := t.PeekAccount(derived.Address)
		if actual.Reserved != derived.Reserved || actual.PreparedCredit != derived.PreparedCredit ||
			actual.retainCount != derived.retainCount || actual.prepared.hash != derived.prepared.hash {
			violations = append(violations, fmt.Errorf("%s has %s, expected %s",
				core.DescribeAddress(derived.Address), describe(actual), describe(derived)))
		} else if !actual.hasValidAmounts() {
			violations = append(violations, fmt.Errorf("%s has amount=%d, %s", core.DescribeAddress(derived.Address), actual.Amount, describe(actual)))
		}
	}
	return errors.Join(violations...)
}

// GetCount returns the number of accounts in use.
func (t *Table) GetCount() int { return len(t.accounts) }

// PeekAccount returns the amounts and the prepares at address for reading. It may read the disk.
func (t *Table) PeekAccount(address []byte) *Account {
	key := memory.HashKey(address)
	if a := t.findAccount(key); a != nil {
		return a
	}
	return &Account{accountValue: t.readValue(key)}
}
