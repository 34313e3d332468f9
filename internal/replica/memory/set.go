package memory

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"
)

const itemBytes = 24

// Item is an element of a Set. Items are ordered by Key, then Rank, then Value.
type Item struct {
	Key, Rank, Value uint64
}

func isLess(a, b Item) bool {
	if a.Key != b.Key {
		return a.Key < b.Key
	}
	if a.Rank != b.Rank {
		return a.Rank < b.Rank
	}
	return a.Value < b.Value
}

func (item Item) encodeInto(buffer *[itemBytes]byte) []byte {
	binary.LittleEndian.PutUint64(buffer[0:], item.Key)
	binary.LittleEndian.PutUint64(buffer[8:], item.Rank)
	binary.LittleEndian.PutUint64(buffer[16:], item.Value)
	return buffer[:]
}

func (item Item) getHash() uint64 {
	var buffer [itemBytes]byte
	return xxh3.Hash(item.encodeInto(&buffer))
}

// Set is an ordered set of items. The zero value is empty.
type Set struct {
	tree *btree.BTreeG[Item]
	hash uint64
	// The hints speed up insertions and deletions near the previous one, as of timers with equal durations.
	insertHint, deleteHint btree.PathHint
}

func (s *Set) getTree() *btree.BTreeG[Item] {
	if s.tree == nil {
		s.tree = btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
	}
	return s.tree
}

// Insert adds item if it is absent.
func (s *Set) Insert(item Item) {
	if _, existed := s.getTree().SetHint(item, &s.insertHint); !existed {
		s.hash += item.getHash()
	}
}

// Delete removes item if it is present.
func (s *Set) Delete(item Item) {
	if _, existed := s.getTree().DeleteHint(item, &s.deleteHint); existed {
		s.hash -= item.getHash()
	}
}

// Seek returns the first item that is not less than pivot.
func (s *Set) Seek(pivot Item) (first Item, exists bool) {
	s.getTree().Ascend(pivot, func(item Item) bool {
		first, exists = item, true
		return false
	})
	return first, exists
}

// SeekBefore returns the last item that is less than pivot.
func (s *Set) SeekBefore(pivot Item) (last Item, exists bool) {
	s.getTree().Descend(pivot, func(item Item) bool {
		last, exists = item, item != pivot
		return !exists
	})
	return last, exists
}

// SeekKey returns the first item with the given key and a rank of at least minimumRank.
func (s *Set) SeekKey(key, minimumRank uint64) (Item, bool) {
	item, exists := s.Seek(Item{Key: key, Rank: minimumRank})
	return item, exists && item.Key == key
}

// GetLast returns the highest item, or the zero Item for an empty set.
func (s *Set) GetLast() Item {
	last, _ := s.getTree().Max()
	return last
}

// Scan calls visit for each item in order until it returns false. visit must not modify the set.
func (s *Set) Scan(visit func(Item) bool) { s.getTree().Scan(visit) }

// GetCount returns the number of items.
func (s *Set) GetCount() int { return s.getTree().Len() }

// GetHash returns a hash of the content that does not depend on the order of writes.
func (s *Set) GetHash() uint64 { return s.hash }

// FreezeContent implements Container.
func (s *Set) FreezeContent() View { return setView{s.getTree().Copy()} }

// Load implements Container.
func (s *Set) Load(reader *bufio.Reader) error {
	count, err := readUvarint(reader)
	var buffer [itemBytes]byte
	for ; err == nil && count > 0; count-- {
		_, err = io.ReadFull(reader, buffer[:])
		if err == nil {
			item := Item{
				Key:   binary.LittleEndian.Uint64(buffer[0:]),
				Rank:  binary.LittleEndian.Uint64(buffer[8:]),
				Value: binary.LittleEndian.Uint64(buffer[16:]),
			}
			if _, existed := s.getTree().Load(item); existed {
				return fmt.Errorf("%w: the item %v occurs twice", ErrMalformed, item)
			}
			s.hash += xxh3.Hash(buffer[:])
		}
	}
	return err
}

type setView struct{ tree *btree.BTreeG[Item] }

func (v setView) Dump(writer *bufio.Writer) error {
	_, err := writer.Write(binary.AppendUvarint(nil, uint64(v.tree.Len())))
	var buffer [itemBytes]byte
	v.tree.Scan(func(item Item) bool {
		_, err = writer.Write(item.encodeInto(&buffer))
		return err == nil
	})
	return err
}

func (setView) Release() {}
