package accounts

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// One step can name thousands of large map entries, and lock, await or overwrite them. The account of a map entry is therefore
// unloaded, and leaves its value in the data store, if the entry has no budget to load it, or if the accounts in use have too many
// large values. LoadValue and SetValue may then read the disk.

const (
	// A value of up to maxSmallValueBytes is covered by the command that names it.
	maxSmallValueBytes = 1 << 10
	// maxRetainedValueBytes bounds the other values that accounts keep between entries.
	maxRetainedValueBytes = 16 << 20
	// MaxPreviousValueBytes bounds the values that SetValue copies from the data store in one entry.
	MaxPreviousValueBytes = 16 << 20
)

// readAccount fills the new account a from the data store.
func (t *Table) readAccount(a *Account, address memory.HashedKey) {
	isMapEntry := keyspace.GetKind(address.Bytes) != keyspace.Counter
	a.accountValue, a.stored, a.isUnloaded = accountValue{}, accountValue{}, isMapEntry && !t.Loads.HasBudget()
	if !a.isUnloaded {
		a.stored = t.readValue(address)
		a.accountValue = a.stored
		t.Loads.Charge(a.getLargeValueBytes())
	}
}

// getLargeValueBytes returns zero for a small value.
func (a *Account) getLargeValueBytes() int {
	if len(a.value) <= maxSmallValueBytes {
		return 0
	}
	return len(a.value)
}

// MustDeferLoad reports whether the entry lacks the budget for LoadValue on the account at address.
func (t *Table) MustDeferLoad(address []byte) bool {
	return !t.Loads.HasBudget() && t.GetAccount(address).isUnloaded
}

// LoadValue returns the value of a result of GetAccount, which is nil for a counter. Its bytes are immutable.
func (t *Table) LoadValue(a *Account) []byte {
	if a.isUnloaded {
		a.value = bytes.Clone(t.data.ViewHashed(a.getKey()))
		a.stored.value, a.isUnloaded = a.value, false
		t.Loads.Charge(len(a.value))
	}
	return a.value
}

// SetValue replaces the value of a map entry, and keeps value. previous is nil unless hasPrevious is set.
func (t *Table) SetValue(a *Account, value []byte) (previous []byte, hasPrevious bool) {
	if !a.isUnloaded {
		previous, a.value = a.value, value
		return previous, true
	}
	stored := t.data.ViewHashed(a.getKey())
	t.Loads.Charge(len(stored))
	t.previousValueBytes += len(stored)
	hasPrevious = t.previousValueBytes <= MaxPreviousValueBytes
	if hasPrevious {
		previous = bytes.Clone(stored)
	}
	if !bytes.Equal(stored, value) {
		t.data.Replace(a.getKey(), stored, value)
	}
	a.value, a.stored.value, a.isUnloaded = value, value, false
	return previous, hasPrevious
}

// retainValue is called at the end of an entry for an account that stays in use, once the data store has its value.
func (t *Table) retainValue(a *Account) {
	if t.retainedValueBytes+a.getLargeValueBytes() > maxRetainedValueBytes {
		a.value, a.stored.value, a.isUnloaded = nil, nil, true
	}
	t.retainedValueBytes += a.getLargeValueBytes()
}
