package accounts

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// maxIdlePreparedCapacity bounds the memory that an empty preparedQueue keeps.
const maxIdlePreparedCapacity = 16

// preparedQueue lists the transactions that are prepared on one account, by ascending timestamp. They end in nearly
// that order, so a removal only marks its item, and the marked ones are dropped once they are the majority.
type preparedQueue struct {
	items []preparedItem
	// firstIndex is that of the first item that is not removed, and count the number of such items.
	firstIndex, count int
	// hash is the sum of the hashes of the items.
	hash uint64
	// indexesByHome is nil, or has the indexes of the items of each home. FindBlockingPrepare derives it on demand.
	indexesByHome [][]int
}

func (q *preparedQueue) addToHomeIndex(index int) {
	home, _ := core.SplitReference(q.items[index].transaction)
	for len(q.indexesByHome) <= home {
		q.indexesByHome = append(q.indexesByHome, nil)
	}
	q.indexesByHome[home] = append(q.indexesByHome[home], index)
}

type preparedItem struct {
	timestamp   int64
	transaction uint64
	// hash is zero in a removed item.
	hash uint64
}

func (item *preparedItem) computeHash() uint64 {
	var buffer [16]byte
	binary.LittleEndian.PutUint64(buffer[0:], uint64(item.timestamp))
	binary.LittleEndian.PutUint64(buffer[8:], item.transaction)
	return xxh3.Hash(buffer[:]) | 1
}

func (item preparedItem) isRemoved() bool { return item.hash == 0 }

// AddPrepared records the prepare of a transaction reference at timestamp, which is the highest so far. A repeated
// call has no effect.
func (a *Account) AddPrepared(timestamp int64, transaction uint64) {
	q := &a.prepared
	if q.count > 0 {
		last := q.items[len(q.items)-1]
		if last.timestamp == timestamp && last.transaction == transaction && !last.isRemoved() {
			return
		} else if last.timestamp >= timestamp {
			panic(fmt.Sprintf("engine: a prepare on %s at %d follows one at %d",
				core.DescribeAddress(a.Address), timestamp, last.timestamp))
		}
	}
	item := preparedItem{timestamp: timestamp, transaction: transaction}
	item.hash = item.computeHash()
	q.items = append(q.items, item)
	q.count++
	q.hash += item.hash
	if q.indexesByHome != nil {
		q.addToHomeIndex(len(q.items) - 1)
	}
}

// RemovePrepared removes the prepare at timestamp, if there is one.
func (a *Account) RemovePrepared(timestamp int64) {
	q := &a.prepared
	// The search is exponential, because the item is usually among the first.
	remaining, length := q.items[q.firstIndex:], 1
	for length < len(remaining) && remaining[length-1].timestamp < timestamp {
		length *= 2
	}
	remaining = remaining[length/2 : min(length, len(remaining))]
	index, exists := slices.BinarySearchFunc(remaining, timestamp, func(item preparedItem, timestamp int64) int {
		return cmp.Compare(item.timestamp, timestamp)
	})
	if !exists || remaining[index].isRemoved() {
		return
	}
	q.count--
	q.hash -= remaining[index].hash
	remaining[index].hash = 0
	switch {
	case q.count == 0 && cap(q.items) > maxIdlePreparedCapacity:
		q.items, q.firstIndex, q.indexesByHome = nil, 0, nil
	case 2*q.count < len(q.items):
		q.items, q.firstIndex, q.indexesByHome = slices.DeleteFunc(q.items, preparedItem.isRemoved), 0, nil
	default:
		for q.items[q.firstIndex].isRemoved() {
			q.firstIndex++
		}
	}
}

// GetPreparedCount returns the number of transactions that are prepared on a.
func (a *Account) GetPreparedCount() int { return a.prepared.count }

// findPrepared returns the reference of the earliest prepared transaction, if it is at or below timestamp.
func (a *Account) findPrepared(timestamp int64) (transaction uint64, exists bool) {
	if a.prepared.count == 0 {
		return 0, false
	}
	first := &a.prepared.items[a.prepared.firstIndex]
	a.verifyPrepared(first)
	return first.transaction, first.timestamp <= timestamp
}

// commitPredicate is State.MayCommitBy.
type commitPredicate func(home int, timestamp int64) bool

// FindBlockingPrepare is findPrepared for the homes that satisfy MayCommitBy.
func (a *Account) FindBlockingPrepare(timestamp int64, mayCommitBy commitPredicate) (transaction uint64, exists bool) {
	transaction, exists = a.findPrepared(timestamp)
	if home, _ := core.SplitReference(transaction); !exists || mayCommitBy(home, timestamp) {
		return transaction, exists
	}
	q := &a.prepared
	if q.indexesByHome == nil {
		for index := range q.items {
			if !q.items[index].isRemoved() {
				a.verifyPrepared(&q.items[index])
				q.addToHomeIndex(index)
			}
		}
	}
	for home, indexes := range q.indexesByHome {
		for len(indexes) > 0 && q.items[indexes[0]].isRemoved() {
			indexes = indexes[1:]
		}
		q.indexesByHome[home] = indexes
		if len(indexes) > 0 && mayCommitBy(home, timestamp) {
			first := &q.items[indexes[0]]
			a.verifyPrepared(first)
			if first.timestamp <= timestamp {
				return first.transaction, true
			}
		}
	}
	return 0, false
}

func (a *Account) verifyPrepared(item *preparedItem) {
	if item.hash != item.computeHash() {
		panic(fmt.Errorf("%w: a prepare on the account at address %q does not match its checksum",
			platform.ErrDamagedMemory, a.Address))
	}
}

// FindPrepared is account.FindBlockingPrepare for any address. It does not use the data store.
func (t *Table) FindPrepared(
	address []byte, timestamp int64, mayCommitBy commitPredicate,
) (transaction uint64, exists bool) {
	if a := t.findAccount(memory.HashKey(address)); a != nil {
		return a.FindBlockingPrepare(timestamp, mayCommitBy)
	}
	return 0, false
}

// FindAnyPrepared is findPrepared for all addresses. Which transaction it returns must not affect replicated state.
func (t *Table) FindAnyPrepared(timestamp int64, mayCommitBy commitPredicate) (transaction uint64, exists bool) {
	for _, a := range t.accounts {
		if transaction, exists := a.FindBlockingPrepare(timestamp, mayCommitBy); exists {
			return transaction, true
		}
	}
	return 0, false
}
