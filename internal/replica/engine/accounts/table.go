package accounts

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	// MaxFreeAccounts bounds the memory that a burst leaves behind, which each garbage collection scans.
	MaxFreeAccounts = 2048
	// accountBatchSize is the number of accounts that EndEntry prefetches together.
	accountBatchSize = 32
)

// Table holds the counters and map entries that are in use: those of the present entry, and those that are
// retained or prepared. Apply reaches the data store only through it.
//
// Apply must not read the disk, except as values.go describes, so it may call GetAccount only for an address that
//   - the entry names, as defined by AppendAddresses, because the replica loads those before Apply;
//   - has a reservation, because the data store keeps those in memory (HasReservations); or
//   - is retained or prepared, because this table then has its value.
//
// The retained and prepared accounts are replicated state: they are in the state hash and in snapshots.
type Table struct {
	// Loads may be nil.
	Loads *tables.LoadMeter
	data  cachedData
	// previousValueBytes is the size of the stored values that SetValue has replaced in this entry.
	previousValueBytes int
	// retainedValueBytes is the size of the large values of the accounts that are not in touched.
	retainedValueBytes int
	// byHash maps the hash of an address to a list of accounts, linked by nextWithHash.
	byHash memory.PointerMap[Account]
	// accounts lists all accounts. Its order must not affect a result.
	accounts []*Account
	// touched lists the accounts that GetAccount has returned in this entry.
	touched, freeList []*Account
	// hash is the sum of the checksums of the accounts, as of the last EndEntry.
	hash              uint64
	prefetchAddresses []memory.HashedKey
	prefetches        memory.PrefetchQueue
	// The buffers hold the encodings of one counter.
	previousBuffer, currentBuffer [2 * binary.MaxVarintLen64]byte
}

// Account is a counter or a map entry. For a counter, 0 <= reserved <= amount <= math.MaxInt64 - PreparedCredit.
type Account struct {
	accountValue
	PreparedCredit int64
	retainCount    int64
	isTouched      bool
	isUnloaded     bool
	// checksum covers the account between entries. It is zero in the entry that has read it from the data store.
	checksum     uint64
	addressHash  uint64
	nextWithHash *Account
	// Address points into addressStorage if that is large enough.
	Address        []byte
	addressStorage [40]byte
	// stored is what the data store has.
	stored    accountValue
	prepared  preparedQueue
	listIndex int
}

// accountValue is the part of an account that the data store holds. A counter is stored as the uvarints of amount and
// reserved, without trailing zeros.
type accountValue struct {
	Amount, Reserved int64
	// value is that of a map entry. Its bytes are immutable.
	value []byte
}

// HasReservations reports whether a stored value is that of a counter with a reserved amount.
func HasReservations(address, stored []byte) bool {
	if keyspace.GetKind(address) != keyspace.Counter {
		return false
	}
	_, amountLength := binary.Uvarint(stored)
	return amountLength < len(stored)
}

// decodeAccountValue retains none of the memory of stored.
func decodeAccountValue(address, stored []byte) (value accountValue, isWellFormed bool) {
	if keyspace.GetKind(address) != keyspace.Counter {
		return accountValue{value: bytes.Clone(stored)}, true
	}
	amount, amountLength := binary.Uvarint(stored)
	reserved, reservedLength := binary.Uvarint(stored[max(amountLength, 0):])
	return accountValue{Amount: int64(amount), Reserved: int64(reserved)}, amountLength+reservedLength == len(stored)
}

// CheckStoredValue returns an error that matches platform.ErrDamagedMemory if address is that of a counter, and stored
// is truncated or has trailing bytes.
func CheckStoredValue(address, stored []byte) error {
	if _, isWellFormed := decodeAccountValue(address, stored); !isWellFormed {
		return fmt.Errorf("%w: the %d stored bytes of %s are not a counter",
			platform.ErrDamagedMemory, len(stored), core.DescribeAddress(address))
	}
	return nil
}

// encodeValue returns the stored form, for which a counter uses the empty buffer.
func (v *accountValue) encodeValue(buffer []byte) []byte {
	switch {
	case v.Reserved != 0:
		return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(v.Amount)), uint64(v.Reserved))
	case v.Amount != 0:
		return binary.AppendUvarint(buffer, uint64(v.Amount))
	default:
		return v.value
	}
}

// Retain keeps the account in memory for a later entry that does not name it, until the matching release.
func (a *Account) Retain() { a.retainCount++ }

// Release ends one Retain.
func (a *Account) Release() { a.retainCount-- }

func (a *Account) isInUse() bool { return a.retainCount > 0 || a.prepared.count > 0 }

func (a *Account) hasValidAmounts() bool {
	return 0 <= a.Reserved && a.Reserved <= a.Amount && 0 <= a.PreparedCredit && a.PreparedCredit <= math.MaxInt64-a.Amount
}

func (a *Account) isModified() bool {
	return a.Amount != a.stored.Amount || a.Reserved != a.stored.Reserved || !bytes.Equal(a.value, a.stored.value)
}

func (a *Account) getKey() memory.HashedKey {
	return memory.HashedKey{Bytes: a.Address, Hash: a.addressHash}
}

// computeChecksum returns an odd number.
func (a *Account) computeChecksum() uint64 {
	var buffer [40]byte
	binary.LittleEndian.PutUint64(buffer[0:], uint64(a.Amount))
	binary.LittleEndian.PutUint64(buffer[8:], uint64(a.Reserved))
	binary.LittleEndian.PutUint64(buffer[16:], uint64(a.PreparedCredit))
	binary.LittleEndian.PutUint64(buffer[24:], uint64(a.retainCount))
	binary.LittleEndian.PutUint64(buffer[32:], a.prepared.hash)
	seed := xxh3.Hash(buffer[:])
	if a.isUnloaded {
		seed++
	}
	if len(a.value) > 0 {
		seed = xxh3.HashSeed(a.value, seed)
	}
	return xxh3.HashSeed(a.Address, seed) | 1
}

// verifyChecksum panics with platform.ErrDamagedMemory if the account has changed since the last EndEntry.
func (a *Account) verifyChecksum() {
	if a.computeChecksum() != a.checksum || a.isModified() {
		panic(fmt.Errorf("%w: the account at address %q does not match its checksum",
			platform.ErrDamagedMemory, a.Address))
	}
}

// AttachData sets the data store. With nil, all committed values are absent.
func (t *Table) AttachData(data core.Data) {
	cached, isCached := data.(cachedData)
	if !isCached {
		cached = plainData{data}
	}
	t.data = cached
}

// GetAccount returns the account at address for reading and writing. It is valid until EndEntry.
func (t *Table) GetAccount(address []byte) *Account {
	key := memory.HashKey(address)
	a := t.findAccount(key)
	if a == nil {
		a = t.addAccount(key)
		t.readAccount(a, key)
	} else if !a.isTouched {
		t.retainedValueBytes -= a.getLargeValueBytes()
	}
	if !a.isTouched {
		// The checksum is replicated and cannot cover addressHash, which is therefore renewed.
		a.isTouched, a.addressHash = true, key.Hash
		t.touched = append(t.touched, a)
	}
	return a
}

// findAccount returns an account of this table for reading, or nil.
func (t *Table) findAccount(address memory.HashedKey) *Account {
	for a := t.byHash.Get(address.Hash); a != nil; a = a.nextWithHash {
		if !a.isTouched {
			memory.PrefetchSlice(a.prepared.items[a.prepared.firstIndex:])
			a.verifyChecksum()
		}
		if bytes.Equal(a.Address, address.Bytes) {
			return a
		}
	}
	return nil
}

// readValue panics with the error of CheckStoredValue.
func (t *Table) readValue(address memory.HashedKey) accountValue {
	stored := t.data.ViewHashed(address)
	value, isWellFormed := decodeAccountValue(address.Bytes, stored)
	if !isWellFormed {
		panic(CheckStoredValue(address.Bytes, stored))
	}
	return value
}

func (t *Table) addAccount(address memory.HashedKey) (a *Account) {
	if count := len(t.freeList); count > 0 {
		a, t.freeList = t.freeList[count-1], t.freeList[:count-1]
	} else {
		a = &Account{}
		a.Address = a.addressStorage[:0]
	}
	a.Address, a.addressHash = append(a.Address[:0], address.Bytes...), address.Hash
	a.listIndex, t.accounts = len(t.accounts), append(t.accounts, a)
	if first := t.byHash.Get(a.addressHash); first != nil {
		a.nextWithHash, first.nextWithHash = first.nextWithHash, a
	} else {
		t.byHash.Insert(a.addressHash, a)
	}
	return a
}

func (t *Table) unlinkAccount(a *Account) {
	if previous := t.byHash.Get(a.addressHash); previous != a {
		for previous.nextWithHash != a {
			previous = previous.nextWithHash
		}
		previous.nextWithHash = a.nextWithHash
	} else {
		t.byHash.Delete(a.addressHash)
		if a.nextWithHash != nil {
			t.byHash.Insert(a.addressHash, a.nextWithHash)
		}
	}
	a.nextWithHash = nil
}

func (t *Table) removeAccount(a *Account) {
	t.unlinkAccount(a)
	lastIndex := len(t.accounts) - 1
	last := t.accounts[lastIndex]
	t.accounts[a.listIndex], last.listIndex = last, a.listIndex
	t.accounts[lastIndex], t.accounts = nil, t.accounts[:lastIndex]
	if len(t.freeList) < MaxFreeAccounts {
		a.value, a.stored.value, a.PreparedCredit, a.retainCount, a.checksum, a.isUnloaded = nil, nil, 0, 0, 0, false
		t.freeList = append(t.freeList, a)
	}
}

// EndEntry checks, writes and hashes each account that the entry has used, once.
func (t *Table) EndEntry() {
	queue := &t.prefetches
	// The rest of a large entry has displaced the accounts and their stored values from the processor's cache.
	for batch := range slices.Chunk(t.touched, accountBatchSize) {
		for _, a := range batch {
			queue.Add(memory.GetRegion(a))
		}
		queue.Flush()
		for _, a := range batch {
			queue.Add(t.byHash.GetRegion(a.addressHash))
			if a.isModified() {
				t.prefetchAddresses = append(t.prefetchAddresses, a.getKey())
			}
		}
		queue.Flush()
		t.prefetchStored(t.prefetchAddresses)
		for _, a := range batch {
			t.writeAccount(a)
		}
	}
	clear(t.touched)
	t.touched, t.previousValueBytes = t.touched[:0], 0
}

func (t *Table) writeAccount(a *Account) {
	t.AssertValid(a)
	if a.isModified() {
		t.data.Replace(a.getKey(), a.stored.encodeValue(t.previousBuffer[:0]), a.encodeValue(t.currentBuffer[:0]))
		a.stored = a.accountValue
	}
	a.isTouched = false
	t.hash -= a.checksum
	if a.isInUse() {
		t.retainValue(a)
		a.checksum = a.computeChecksum()
		t.hash += a.checksum
	} else {
		t.removeAccount(a)
	}
}

// AssertValid panics if the account violates its invariants. After a failed read of the data store that is no defect:
// the values are arbitrary, and the replica discards its state.
func (t *Table) AssertValid(a *Account) {
	isValid := a.hasValidAmounts() && a.retainCount >= 0 && (a.PreparedCredit == 0 || a.isInUse())
	if !isValid && t.data.Err() == nil {
		panic(fmt.Sprintf("engine: %s has amount=%d, reserved=%d, prepared_credit=%d and retain_count=%d",
			core.DescribeAddress(a.Address), a.Amount, a.Reserved, a.PreparedCredit, a.retainCount))
	}
}

// AddPrefetch announces a call of GetAccount soon after the next prefetch.
func (t *Table) AddPrefetch(address []byte) {
	key := memory.HashKey(address)
	t.prefetches.Add(t.byHash.GetRegion(key.Hash))
	t.prefetchAddresses = append(t.prefetchAddresses, key)
}

// GetAnnouncedAddresses returns the arguments of AddPrefetch since the last Prefetch, which invalidates the result.
func (t *Table) GetAnnouncedAddresses() []memory.HashedKey { return t.prefetchAddresses }

// Prefetch loads the announced accounts, or else their stored values, into the processor's cache.
func (t *Table) Prefetch() {
	queue := &t.prefetches
	queue.Flush()
	absent := t.prefetchAddresses[:0]
	for _, key := range t.prefetchAddresses {
		if a := t.byHash.Get(key.Hash); a != nil {
			queue.Add(memory.GetRegion(a))
		} else {
			absent = append(absent, key)
		}
	}
	for _, unused := range t.freeList[max(0, len(t.freeList)-len(absent)):] {
		queue.Add(memory.GetRegion(unused))
	}
	queue.Flush()
	t.prefetchStored(absent)
}

// prefetchStored prefetches a part of prefetchAddresses from the data store, and empties that list.
func (t *Table) prefetchStored(addresses []memory.HashedKey) {
	t.data.Prefetch(addresses)
	clear(t.prefetchAddresses)
	t.prefetchAddresses = t.prefetchAddresses[:0]
}

// cachedData is a Data with a cache in front of a disk. *datastore.Store implements it, and documents the methods.
type cachedData interface {
	ViewHashed(address memory.HashedKey) []byte
	Replace(address memory.HashedKey, previous, value []byte)
	Prefetch(addresses []memory.HashedKey)
	Err() error
}

// plainData adapts a Data that is entirely in memory, or is nil.
type plainData struct{ data core.Data }

func (d plainData) ViewHashed(address memory.HashedKey) []byte {
	if d.data == nil {
		return nil
	}
	return d.data.Get(address.Bytes)
}

func (d plainData) Replace(address memory.HashedKey, _, value []byte) {
	d.data.Put(address.Bytes, value)
}

func (plainData) Prefetch([]memory.HashedKey) {}

func (plainData) Err() error { return nil }
