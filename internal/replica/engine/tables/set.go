// Package tables has the typed containers of the engine's roles, on top of those of package memory.
//
// A role keeps its tables private, and adds them to a [Registry], which hashes them and lists them for snapshots.
package tables

import (
	"bufio"
	"fmt"
	"math"
	"reflect"
	"unsafe"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// Set is an ordered set of rows. R is a uint64, or a struct of up to three of them, whose order is that of the set. The
// first field is the row's key, and the second its rank. The zero value is empty.
type Set[R comparable] struct{ items memory.Set }

// encodeRow and decodeRow reinterpret memory, because a method of R would be an indirect call. Registry checks R.
func encodeRow[R comparable](row R) (item memory.Item) {
	*(*R)(unsafe.Pointer(&item)) = row
	return item
}

func decodeRow[R comparable](item memory.Item, exists bool) (R, bool) {
	return *(*R)(unsafe.Pointer(&item)), exists
}

// requireRowType panics unless R has the layout of a prefix of memory.Item.
func requireRowType[R comparable]() {
	rowType := reflect.TypeFor[R]()
	isValid := rowType.Kind() == reflect.Struct && rowType.NumField() <= 3
	for i := 0; isValid && i < rowType.NumField(); i++ {
		isValid = rowType.Field(i).Type.Kind() == reflect.Uint64
	}
	if !isValid && rowType.Kind() != reflect.Uint64 {
		panic(fmt.Sprintf("tables: the row type is %v, expected a uint64 or a struct of up to three", rowType))
	}
}

func (*Set[R]) requireRowType() { requireRowType[R]() }

// Insert adds row if it is absent.
func (s *Set[R]) Insert(row R) { s.items.Insert(encodeRow(row)) }

// Delete removes row if it is present.
func (s *Set[R]) Delete(row R) { s.items.Delete(encodeRow(row)) }

// Update is Insert or Delete.
func (s *Set[R]) Update(action Action, row R) {
	if action == Insert {
		s.Insert(row)
	} else {
		s.Delete(row)
	}
}

// Action lets one function both add and remove the rows that are derived from a record.
type Action bool

// The values of Action.
const (
	Insert Action = true
	Delete Action = false
)

// Clear removes all rows.
func (s *Set[R]) Clear() { s.items = memory.Set{} }

// Contains reports whether row is present.
func (s *Set[R]) Contains(row R) bool {
	found, exists := s.Seek(row)
	return exists && found == row
}

// Seek returns the first row that is not less than pivot.
func (s *Set[R]) Seek(pivot R) (R, bool) { return decodeRow[R](s.items.Seek(encodeRow(pivot))) }

// SeekBefore returns the last row that is less than pivot.
func (s *Set[R]) SeekBefore(pivot R) (R, bool) {
	return decodeRow[R](s.items.SeekBefore(encodeRow(pivot)))
}

// SeekKey returns the first row with the given key and a rank of at least minRank.
func (s *Set[R]) SeekKey(key, minRank uint64) (R, bool) {
	return decodeRow[R](s.items.SeekKey(key, minRank))
}

// HasKey reports whether a row has the given key.
func (s *Set[R]) HasKey(key uint64) bool {
	if s.GetCount() == 0 {
		return false
	}
	_, exists := s.items.SeekKey(key, 0)
	return exists
}

// HasSeveralRanks reports whether two rows with the given key have different ranks.
func (s *Set[R]) HasSeveralRanks(key uint64) bool {
	firstRank := s.GetFirstRank(key)
	if firstRank == math.MaxUint64 {
		return false
	}
	_, exists := s.items.SeekKey(key, firstRank+1)
	return exists
}

// GetFirstRank returns the lowest rank among the rows with the given key, or math.MaxUint64.
func (s *Set[R]) GetFirstRank(key uint64) uint64 {
	if s.GetCount() > 0 {
		if first, exists := s.items.SeekKey(key, 0); exists {
			return first.Rank
		}
	}
	return math.MaxUint64
}

// Scan is an iterator over the rows in order. yield must not modify the set.
func (s *Set[R]) Scan(yield func(R) bool) { s.items.Scan(adaptYield(yield)) }

func adaptYield[R comparable](yield func(R) bool) func(memory.Item) bool {
	return func(item memory.Item) bool {
		row, _ := decodeRow[R](item, true)
		return yield(row)
	}
}

// GetCount returns the number of rows.
func (s *Set[R]) GetCount() int { return s.items.GetCount() }

// GetHash implements memory.Container.
func (s *Set[R]) GetHash() uint64 { return s.items.GetHash() }

// FreezeContent implements memory.Container.
func (s *Set[R]) FreezeContent() memory.View { return s.items.FreezeContent() }

// Load implements memory.Container.
func (s *Set[R]) Load(reader *bufio.Reader) error { return s.items.Load(reader) }

// Multimap is a memory.Multimap, which documents the methods, for the rows of a Set.
type Multimap[R comparable] struct{ memory.Multimap }

func (*Multimap[R]) requireRowType() { requireRowType[R]() }

// Update inserts or deletes row.
func (m *Multimap[R]) Update(action Action, row R) {
	if action == Insert {
		m.Insert(row)
	} else {
		m.Delete(row)
	}
}

// Insert adds row if it is absent.
func (m *Multimap[R]) Insert(row R) { m.Multimap.Insert(encodeRow(row)) }

// Delete removes row if it is present.
func (m *Multimap[R]) Delete(row R) { m.Multimap.Delete(encodeRow(row)) }

// InsertAndGetFirst is Insert that returns the least row of the key.
func (m *Multimap[R]) InsertAndGetFirst(row R) R {
	first, _ := decodeRow[R](m.Multimap.InsertAndGetFirst(encodeRow(row)), true)
	return first
}

// GetFirst returns the least row of key, and the number of its rows.
func (m *Multimap[R]) GetFirst(key uint64) (first R, count int) {
	item, count := m.Multimap.GetFirst(key)
	first, _ = decodeRow[R](item, true)
	return first, count
}

// Seek returns the first row that has the key of pivot and is not less than it.
func (m *Multimap[R]) Seek(pivot R) (R, bool) { return decodeRow[R](m.Multimap.Seek(encodeRow(pivot))) }

// SeekBefore returns the last row that has the key of pivot and is less than it.
func (m *Multimap[R]) SeekBefore(pivot R) (R, bool) {
	return decodeRow[R](m.Multimap.SeekBefore(encodeRow(pivot)))
}

// SeekKey returns the first row with the given key and a rank of at least minRank.
func (m *Multimap[R]) SeekKey(key, minRank uint64) (R, bool) {
	return decodeRow[R](m.Multimap.SeekKey(key, minRank))
}

// ScanTails is an iterator over the rows that are not the least of their key.
func (m *Multimap[R]) ScanTails(yield func(R) bool) { m.Multimap.ScanTails(adaptYield(yield)) }
