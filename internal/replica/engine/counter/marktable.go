package counter

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/flatmap"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// maxMarkBlockLength bounds the marks that an insertion or a deletion moves.
const maxMarkBlockLength = 64

// markTable holds the marks of undecided.go. Every commit inserts and deletes a mark for each of its counters, and
// either takes one look-up in a hash table. The zero value is empty.
type markTable struct {
	// counters is keyed by address, and has only counters with marks. A key shares memory with counterMarks.address.
	counters flatmap.Map[string, counterMarks]
	freeList []*counterMarks
	// hash covers each mark and the sum of each counter. It does not depend on the order of writes.
	hash      uint64
	markCount int
	// generation counts the calls of FreezeContent. A counter of an earlier generation is immutable.
	generation uint64
}

// undecidedMark has the amount that the outcome of one transaction can make available. sequence is not zero.
type undecidedMark struct{ sequence, amount uint64 }

// counterMarks holds the marks of one counter.
type counterMarks struct {
	// blocks has the marks in the order of their sequences. Only a sole block can be empty. The division into blocks
	// differs between replicas, and must not affect a result.
	blocks [][]undecidedMark
	// sumHigh and sumLow are the words of the sum of the amounts.
	sumHigh, sumLow uint64
	// addressHash is equal on all replicas.
	addressHash uint64
	address     []byte
	generation  uint64
	// The initial storage suffices for the usual counter, which has one mark.
	blockStorage   [1][]undecidedMark
	markStorage    [2]undecidedMark
	addressStorage [64]byte
}

// getMarkKey returns the arguments for markTable.counters. key shares memory with address.
func getMarkKey(address []byte) (hash uint64, key string) {
	return memory.HashKey(address).Hash, unsafe.String(unsafe.SliceData(address), len(address))
}

// findCounter returns nil if address has no marks. The result is valid until the next write to t.
func (t *markTable) findCounter(address []byte) *counterMarks {
	return t.counters.Get(getMarkKey(address))
}

func (t *markTable) ensureCounter(address []byte) *counterMarks {
	hash, key := getMarkKey(address)
	if c := t.counters.Get(hash, key); c != nil {
		return t.makeWritable(hash, c)
	}
	return t.addCounter(hash, address)
}

func (t *markTable) addCounter(hash uint64, address []byte) (c *counterMarks) {
	if lastIndex := len(t.freeList) - 1; lastIndex >= 0 {
		c, t.freeList = t.freeList[lastIndex], t.freeList[:lastIndex]
	} else {
		c = &counterMarks{}
		c.address, c.blocks = c.addressStorage[:0], append(c.blockStorage[:0], c.markStorage[:0])
	}
	c.address, c.addressHash, c.generation = append(c.address[:0], address...), xxh3.Hash(address), t.generation
	t.counters.Put(hash, unsafe.String(unsafe.SliceData(c.address), len(c.address)), c)
	return c
}

// makeWritable replaces c by a copy if a frozen view may read it.
func (t *markTable) makeWritable(hash uint64, c *counterMarks) *counterMarks {
	if c.generation == t.generation {
		return c
	}
	t.counters.Delete(getMarkKey(c.address))
	copied := t.addCounter(hash, c.address)
	copied.sumHigh, copied.sumLow, copied.blocks[0] = c.sumHigh, c.sumLow, append(copied.blocks[0], c.blocks[0]...)
	for _, block := range c.blocks[1:] {
		copied.blocks = append(copied.blocks, slices.Clone(block))
	}
	return copied
}

// addAmount creates or increases the mark with sequence on address. Its amount saturates at math.MaxInt64.
func (t *markTable) addAmount(address []byte, sequence uint64, amount int64) {
	c := t.ensureCounter(address)
	blockIndex, index, exists := c.findPosition(sequence)
	mark := undecidedMark{sequence: sequence}
	if exists {
		mark = c.blocks[blockIndex][index]
		t.subtractFromTotals(c, mark)
	}
	mark.amount = min(mark.amount+uint64(amount), math.MaxInt64)
	t.addToTotals(c, mark)
	if exists {
		c.blocks[blockIndex][index] = mark
		return
	}
	if block := c.blocks[blockIndex]; len(block) == maxMarkBlockLength {
		const halfLength = maxMarkBlockLength / 2
		upperHalf := append(make([]undecidedMark, 0, maxMarkBlockLength), block[halfLength:]...)
		c.blocks = slices.Replace(c.blocks, blockIndex, blockIndex+1, block[:halfLength], upperHalf)
		if index > halfLength {
			blockIndex, index = blockIndex+1, index-halfLength
		}
	}
	c.blocks[blockIndex] = slices.Insert(c.blocks[blockIndex], index, mark)
}

// deleteMark removes the mark with sequence on address, if there is one.
func (t *markTable) deleteMark(address []byte, sequence uint64) {
	hash, key := getMarkKey(address)
	c := t.counters.Get(hash, key)
	if c == nil {
		return
	}
	blockIndex, index, exists := c.findPosition(sequence)
	if !exists {
		return
	}
	c = t.makeWritable(hash, c)
	block := c.blocks[blockIndex]
	t.subtractFromTotals(c, block[index])
	c.blocks[blockIndex] = append(block[:index], block[index+1:]...)
	switch {
	case len(block) > 1:
	case len(c.blocks) > 1:
		c.blocks = slices.Delete(c.blocks, blockIndex, blockIndex+1)
	default:
		t.counters.Delete(hash, key)
		if len(t.freeList) < accounts.MaxFreeAccounts {
			t.freeList = append(t.freeList, c)
		}
	}
}

func (t *markTable) addToTotals(c *counterMarks, mark undecidedMark) {
	t.hash -= c.hashSum()
	sumLow, carry := bits.Add64(c.sumLow, mark.amount, 0)
	c.sumHigh, c.sumLow = c.sumHigh+carry, sumLow
	t.hash += c.hashSum() + hashWords(c.addressHash, mark.sequence, mark.amount)
	t.markCount++
}

func (t *markTable) subtractFromTotals(c *counterMarks, mark undecidedMark) {
	t.hash -= c.hashSum() + hashWords(c.addressHash, mark.sequence, mark.amount)
	sumLow, borrow := bits.Sub64(c.sumLow, mark.amount, 0)
	c.sumHigh, c.sumLow = c.sumHigh-borrow, sumLow
	t.hash += c.hashSum()
	t.markCount--
}

// hashSum lets the state hash reveal a damaged sum at its next change.
func (c *counterMarks) hashSum() uint64 {
	if c.sumHigh|c.sumLow == 0 {
		return 0
	}
	return hashWords(^c.addressHash, c.sumHigh, c.sumLow)
}

func hashWords(first, second, third uint64) uint64 {
	var buffer [24]byte
	return xxh3.Hash(tables.AppendWord(tables.AppendWord(tables.AppendWord(buffer[:0], first), second), third))
}

// findPosition returns the position of the mark with sequence, or that at which it is to be inserted.
func (c *counterMarks) findPosition(sequence uint64) (blockIndex, index int, exists bool) {
	// Most deletions are at the start, and most insertions at the end.
	if first := c.blocks[0]; len(first) == 0 || first[0].sequence == sequence {
		return 0, 0, len(first) > 0
	}
	end := len(c.blocks) - 1
	if c.blocks[end][0].sequence <= sequence {
		blockIndex = end
	}
	for blockIndex < end {
		if middle := (blockIndex + end + 1) / 2; c.blocks[middle][0].sequence <= sequence {
			blockIndex = middle
		} else {
			end = middle - 1
		}
	}
	block := c.blocks[blockIndex]
	if block[len(block)-1].sequence < sequence {
		return blockIndex, len(block), false
	}
	for block[index].sequence < sequence {
		index++
	}
	return blockIndex, index, block[index].sequence == sequence
}

// getSum returns the sum of the amounts, or math.MaxInt64 if that is less.
func (c *counterMarks) getSum() int64 {
	if c.sumHigh != 0 {
		return math.MaxInt64
	}
	return int64(min(c.sumLow, math.MaxInt64))
}

func (c *counterMarks) getFirstSequence() uint64 { return c.blocks[0][0].sequence }

// visitMarks yields the marks in the order of their sequences.
func (c *counterMarks) visitMarks(yield func(undecidedMark) bool) {
	for _, block := range c.blocks {
		for _, mark := range block {
			if !yield(mark) {
				return
			}
		}
	}
}

// GetCount returns the number of marks.
func (t *markTable) GetCount() int { return t.markCount }

// GetHash implements memory.Container.
func (t *markTable) GetHash() uint64 { return t.hash }

// The dump of a markTable is framed like that of an Table. An address begins a counter, and a sequence ends one
// of its marks.
const (
	markAddressTag  = 1*wire.TagStride + wire.BytesTag
	markAmountTag   = 2*wire.TagStride + wire.VarintTag
	markSequenceTag = 3*wire.TagStride + wire.VarintTag
)

// FreezeContent implements memory.Container. It copies one pointer for each counter, and reads none of them.
func (t *markTable) FreezeContent() memory.View {
	t.generation++
	return slices.AppendSeq(make(markView, 0, t.counters.Len()), t.counters.VisitValues)
}

// markView has counters that no longer change.
type markView []*counterMarks

// Dump sorts the counters, because the order of the hash table differs between processes.
func (v markView) Dump(writer *bufio.Writer) error {
	var encoded []byte
	for _, c := range slices.SortedFunc(slices.Values(v), func(a, b *counterMarks) int { return bytes.Compare(a.address, b.address) }) {
		encoded = wire.AppendBytes(encoded, markAddressTag, c.address)
		for mark := range c.visitMarks {
			encoded = wire.AppendNumber(wire.AppendNumber(encoded, markAmountTag, mark.amount), markSequenceTag, mark.sequence)
		}
	}
	return tables.BytesView(encoded).Dump(writer)
}

func (markView) Release() {}

// Load implements memory.Container.
func (t *markTable) Load(reader *bufio.Reader) error {
	var byteCount int64
	if err := binary.Read(reader, binary.LittleEndian, &byteCount); err != nil {
		return err
	}
	encoded, err := io.ReadAll(io.LimitReader(reader, byteCount))
	if err != nil {
		return err
	}
	if int64(len(encoded)) != byteCount || !t.decodeMarks(encoded) {
		return fmt.Errorf("%w: the %d bytes of the marks of undecided transactions do not decode",
			memory.ErrMalformed, byteCount)
	}
	return nil
}

func (t *markTable) decodeMarks(encoded []byte) (isWellFormed bool) {
	var address []byte
	var amount uint64
	reader := wire.NewReader(encoded)
	for reader.Next() {
		switch {
		case reader.Tag == markAddressTag:
			address = reader.Bytes
		case reader.Tag == markAmountTag && reader.Number <= math.MaxInt64:
			amount = reader.Number
		case reader.Tag == markSequenceTag && len(address) > 0:
			t.addAmount(address, reader.Number, int64(amount))
			amount = 0
		default:
			return false
		}
	}
	return !reader.IsMalformed
}
