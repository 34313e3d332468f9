package version2

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/tidwall/btree"
)

// table maps byte strings to byte strings. A stored value is never modified.
type table struct {
	values map[string][]byte
}

func (t *table) getValue(key []byte) (value []byte, exists bool) {
	value, exists = t.values[string(key)]
	return value, exists
}

// putValue copies key and value.
func (t *table) putValue(key, value []byte) {
	t.values[string(key)] = slices.Clone(value)
}

func (t *table) deleteKey(key []byte) { delete(t.values, string(key)) }

func (t *table) resetElements(count uint64) { t.values = make(map[string][]byte, count) }

func (t *table) loadElement(key, value []byte) {
	t.values[unsafe.String(unsafe.SliceData(key), len(key))] = value
}

// setItem is an element of an orderedSet. Items are ordered by Key, then Rank, then Value.
type setItem struct {
	Key, Rank, Value uint64
}

func isLess(a, b setItem) bool {
	if a.Key != b.Key {
		return a.Key < b.Key
	}
	if a.Rank != b.Rank {
		return a.Rank < b.Rank
	}
	return a.Value < b.Value
}

// orderedIndex is an orderedSet or a multimap.
type orderedIndex interface {
	insertItem(setItem)
	deleteItem(setItem)
	// seekKey returns the first item with the given key and a rank of at least minimumRank.
	seekKey(key, minimumRank uint64) (setItem, bool)
}

// visitKey iterates over the items of index that have key, from minimumRank on. The caller may modify index meanwhile.
func visitKey(index orderedIndex, key, minimumRank uint64) iter.Seq[setItem] {
	return func(yield func(setItem) bool) {
		item, exists := index.seekKey(key, minimumRank)
		for exists && yield(item) {
			item, exists = index.seekKey(key, item.Rank+1)
		}
	}
}

// orderedSet is an ordered set of items. The zero value is empty.
type orderedSet struct {
	tree *btree.BTreeG[setItem]
}

func (s *orderedSet) getTree() *btree.BTreeG[setItem] {
	if s.tree == nil {
		s.tree = btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
	}
	return s.tree
}

func (s *orderedSet) insertItem(item setItem) { s.getTree().Set(item) }

func (s *orderedSet) deleteItem(item setItem) { s.getTree().Delete(item) }

// seekItem returns the first item that is not less than pivot.
func (s *orderedSet) seekItem(pivot setItem) (first setItem, exists bool) {
	s.getTree().Ascend(pivot, func(item setItem) bool {
		first, exists = item, true
		return false
	})
	return first, exists
}

func (s *orderedSet) seekKey(key, minimumRank uint64) (setItem, bool) {
	item, exists := s.seekItem(setItem{Key: key, Rank: minimumRank})
	return item, exists && item.Key == key
}
