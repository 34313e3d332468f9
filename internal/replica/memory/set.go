package memory

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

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
	// root is nil until the first insertion. Only the root can be empty.
	root  *setNode
	count int
	hash  uint64
	// generation is that of the nodes that no view shares.
	generation uint64
}

// Insert adds item if it is absent.
func (s *Set) Insert(item Item) {
	if s.root == nil {
		s.root = &setNode{generation: s.generation}
	}
	isAdded, sibling := ownNode(&s.root, s.generation).insertItem(item, true)
	if sibling != nil {
		s.root = &setNode{generation: s.generation, count: 2, children: &[setNodeCapacity]*setNode{s.root, sibling}}
		s.root.items[1] = sibling.items[0]
	}
	if isAdded {
		s.count, s.hash = s.count+1, s.hash+item.getHash()
	}
}

// Delete removes item if it is present.
func (s *Set) Delete(item Item) {
	if s.count == 0 || !ownNode(&s.root, s.generation).deleteItem(item) {
		return
	}
	s.count, s.hash = s.count-1, s.hash-item.getHash()
	for s.root.children != nil && s.root.count == 1 {
		s.root = s.root.children[0]
	}
}

// Seek returns the first item that is not less than pivot.
func (s *Set) Seek(pivot Item) (first Item, exists bool) {
	if s.count == 0 {
		return Item{}, false
	}
	return s.root.seekItem(pivot)
}

// SeekBefore returns the last item that is less than pivot.
func (s *Set) SeekBefore(pivot Item) (last Item, exists bool) {
	if s.count == 0 {
		return Item{}, false
	}
	return s.root.seekItemBefore(pivot)
}

// SeekKey returns the first item with the given key and a rank of at least minimumRank.
func (s *Set) SeekKey(key, minimumRank uint64) (Item, bool) {
	item, exists := s.Seek(Item{Key: key, Rank: minimumRank})
	return item, exists && item.Key == key
}

// GetLast returns the highest item, or the zero Item for an empty set.
func (s *Set) GetLast() Item {
	if s.count == 0 {
		return Item{}
	}
	node := s.root
	for node.children != nil {
		node = node.children[node.count-1]
	}
	return node.items[node.count-1]
}

// Scan calls visit for each item in order until it returns false. visit must not modify the set.
func (s *Set) Scan(visit func(Item) bool) { s.root.scanItems(visit) }

// GetCount returns the number of items.
func (s *Set) GetCount() int { return s.count }

// GetHash returns a hash of the content that does not depend on the order of writes.
func (s *Set) GetHash() uint64 { return s.hash }

// FreezeContent implements Container.
func (s *Set) FreezeContent() View {
	s.generation++
	return setView{s.root, s.count}
}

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
			previousCount := s.count
			s.Insert(item)
			if s.count == previousCount {
				return fmt.Errorf("%w: the item %v occurs twice", ErrMalformed, item)
			}
		}
	}
	return err
}

type setView struct {
	root  *setNode
	count int
}

func (v setView) Dump(writer *bufio.Writer) error {
	_, err := writer.Write(binary.AppendUvarint(nil, uint64(v.count)))
	var buffer [itemBytes]byte
	v.root.scanItems(func(item Item) bool {
		_, err = writer.Write(item.encodeInto(&buffer))
		return err == nil
	})
	return err
}

func (setView) Release() {}
