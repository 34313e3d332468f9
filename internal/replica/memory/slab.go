// Package memory provides the containers of the replicated state. They hold no pointers per record,
// so millions of records cost the garbage collector almost nothing; they maintain a hash of their
// content; and they can be frozen cheaply for a snapshot while writes continue.
package memory

import (
	"bufio"
	"encoding/binary"
	"iter"
	"math/bits"
)

const (
	chunkBytes = 64 << 10
	// Slot sizes are multiples of sizeClassBytes up to maxSmallSlotBytes. Each further doubling has
	// 1<<largeClassBits sizes.
	sizeClassBytes    = 8
	maxSmallSlotBytes = 4 << 10
	largeClassBits    = 3
	// maxSlotBytes is the largest record that shares a chunk with others.
	maxSlotBytes = 64 << 10
	// minChunkSlots takes precedence over chunkBytes.
	minChunkSlots  = 16
	classCount     = maxSmallSlotBytes/sizeClassBytes + maxSlotBytes/largeUnitBytes + 1
	largeUnitBytes = maxSmallSlotBytes >> largeClassBits
	slotBits       = 12
)

// handle locates a record: the chunk's index above slotBits, and the slot below.
type handle uint32

func (h handle) getPosition() (chunkIndex, slot int) {
	return int(h >> slotBits), int(h & (1<<slotBits - 1))
}

// chunk is an array of equal slots.
type chunk struct {
	bytes    []byte
	slotSize int
	// used marks the slots that cannot be allocated. live is the subset that holds a current record;
	// the others have been retired and may still be read.
	used, live []uint64
	freeCount  int
	// searchStart is at or below the first word of used that has a free slot.
	searchStart int
	// listed is set while the chunk is in its size class's list of chunks with free slots.
	listed bool
}

func (c *chunk) getSlot(slot int) []byte { return c.bytes[slot*c.slotSize : (slot+1)*c.slotSize] }

// slab allocates records that are immutable between allocation and reclamation.
type slab struct {
	chunks []chunk
	// unusedChunks are indexes of chunks without memory.
	unusedChunks []int
	// openChunks lists chunks with free slots by size class. It may also name chunks that have since
	// been released; findChunk skips those.
	openChunks [classCount][]int
	// retired is a queue, of which reclaimedCount elements have been removed.
	retired        []handle
	reclaimedCount int
	byteCount      int
}

func (s *slab) getChunk(h handle) *chunk { return &s.chunks[h>>slotBits] }

func (s *slab) getRecord(h handle) []byte {
	chunkIndex, slot := h.getPosition()
	return s.chunks[chunkIndex].getSlot(slot)
}

func (s *slab) allocateRecord(size int) (handle, []byte) {
	chunkIndex := s.findChunk(size)
	c := &s.chunks[chunkIndex]
	for c.used[c.searchStart] == ^uint64(0) {
		c.searchStart++
	}
	word := c.searchStart
	bit := bits.TrailingZeros64(^c.used[word])
	c.used[word] |= 1 << bit
	c.live[word] |= 1 << bit
	c.freeCount--
	slot := word*64 + bit
	return handle(chunkIndex<<slotBits | slot), c.getSlot(slot)[:size]
}

func getSizeClass(size int) (class, slotSize int) {
	if size > maxSmallSlotBytes {
		shift := bits.Len(uint(size-1)) - 1 - largeClassBits
		slotSize = ((size-1)>>shift + 1) << shift
		return maxSmallSlotBytes/sizeClassBytes + slotSize/largeUnitBytes, slotSize
	}
	class = (max(size, chunkBytes>>slotBits) + sizeClassBytes - 1) / sizeClassBytes
	return class, class * sizeClassBytes
}

// findChunk returns a chunk with a free slot of at least size bytes.
func (s *slab) findChunk(size int) int {
	if size > maxSlotBytes {
		return s.addChunk(size, 1)
	}
	class, slotSize := getSizeClass(size)
	open := &s.openChunks[class]
	for len(*open) > 0 {
		chunkIndex := (*open)[len(*open)-1]
		if c := &s.chunks[chunkIndex]; c.slotSize == slotSize {
			if c.freeCount > 0 {
				return chunkIndex
			}
			c.listed = false
		}
		*open = (*open)[:len(*open)-1]
	}
	// The first chunks are small, so that a table with few records stays small.
	chunkIndex := s.addChunk(slotSize, min(max(minChunkSlots, chunkBytes/slotSize), max(4, s.byteCount/4/slotSize)))
	s.chunks[chunkIndex].listed = true
	*open = append(*open, chunkIndex)
	return chunkIndex
}

func (s *slab) addChunk(slotSize, slotCount int) int {
	wordCount := (slotCount + 63) / 64
	bitmaps := make([]uint64, 2*wordCount)
	added := chunk{
		bytes:     make([]byte, slotSize*slotCount),
		slotSize:  slotSize,
		used:      bitmaps[:wordCount],
		live:      bitmaps[wordCount:],
		freeCount: slotCount,
	}
	s.byteCount += len(added.bytes)
	if count := len(s.unusedChunks); count > 0 {
		chunkIndex := s.unusedChunks[count-1]
		s.unusedChunks = s.unusedChunks[:count-1]
		s.chunks[chunkIndex] = added
		return chunkIndex
	}
	if len(s.chunks) == 1<<(32-slotBits) {
		panic("memory: a table has exhausted its chunk handles")
	}
	s.chunks = append(s.chunks, added)
	return len(s.chunks) - 1
}

// retireRecord ends a record's life. Its bytes stay unchanged until the next reclaimSlots.
func (s *slab) retireRecord(h handle) {
	chunkIndex, slot := h.getPosition()
	s.chunks[chunkIndex].live[slot/64] &^= 1 << (slot % 64)
	s.retired = append(s.retired, h)
}

// reclaimSlots frees the first maxCount retired slots, and the chunks that become empty.
func (s *slab) reclaimSlots(maxCount int) {
	count := min(len(s.retired), maxCount)
	for _, h := range s.retired[:count] {
		chunkIndex, slot := h.getPosition()
		c := &s.chunks[chunkIndex]
		c.used[slot/64] &^= 1 << (slot % 64)
		c.searchStart = min(c.searchStart, slot/64)
		c.freeCount++
		if c.slotSize > maxSlotBytes {
			s.releaseChunk(chunkIndex)
			continue
		}
		class, _ := getSizeClass(c.slotSize)
		open := &s.openChunks[class]
		if !c.listed {
			c.listed = true
			*open = append(*open, chunkIndex)
		}
		// A few empty chunks are kept, because short-lived records would allocate them again at once.
		if c.freeCount*c.slotSize == len(c.bytes) && len(*open)*max(chunkBytes, len(c.bytes)) > 16*chunkBytes {
			s.releaseChunk(chunkIndex)
		}
	}
	s.reclaimedCount += count
	if count < len(s.retired) {
		s.retired = s.retired[count:]
	} else {
		s.retired = s.retired[:0]
	}
}

func (s *slab) releaseChunk(chunkIndex int) {
	s.byteCount -= len(s.chunks[chunkIndex].bytes)
	s.chunks[chunkIndex] = chunk{}
	s.unusedChunks = append(s.unusedChunks, chunkIndex)
}

// copyLiveChunks returns the chunks with private copies of their live bitmaps.
func (s *slab) copyLiveChunks() []chunk {
	wordCount := 0
	for i := range s.chunks {
		wordCount += len(s.chunks[i].live)
	}
	words := make([]uint64, 0, wordCount)
	copies := make([]chunk, 0, len(s.chunks))
	for i := range s.chunks {
		c := &s.chunks[i]
		words = append(words, c.live...)
		copies = append(copies, chunk{bytes: c.bytes, slotSize: c.slotSize, live: words[len(words)-len(c.live):]})
	}
	return copies
}

func visitLiveSlots(chunks []chunk) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range chunks {
			c := &chunks[i]
			for wordIndex, word := range c.live {
				for ; word != 0; word &= word - 1 {
					if !yield(c.getSlot(wordIndex*64 + bits.TrailingZeros64(word))) {
						return
					}
				}
			}
		}
	}
}

// slabView is the View of a container whose records are in a slab.
type slabView struct {
	release func()
	chunks  []chunk
	count   int
	// verifyRecord returns the bytes of a slot that belong in a dump, or nil if they are damaged.
	verifyRecord func(slot []byte) []byte
}

func (v *slabView) Dump(writer *bufio.Writer) error {
	_, err := writer.Write(binary.AppendUvarint(nil, uint64(v.count)))
	for slot := range visitLiveSlots(v.chunks) {
		if err != nil {
			break
		}
		record := v.verifyRecord(slot)
		if record == nil {
			return newDamageError(slot)
		}
		_, err = writer.Write(record)
	}
	return err
}

func (v *slabView) Release() { v.release() }
