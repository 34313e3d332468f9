package allocator

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestValuesAreZeroAndDistinct(t *testing.T) {
	var allocator Values[int]
	for index := range 3*valueBlockLength + 1 {
		value := allocator.New()
		if *value != 0 {
			t.Fatalf("value %d is %d, expected 0", index, *value)
		}
		*value = 1
	}
}

func TestBuffersNeverOverlap(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random, lengths := rand.New(source), []int{0, 1, 127, maxSharedBytes - 1, maxSharedBytes, maxSharedBytes + 1, byteBlockLength + 1}
	var allocator Bytes
	var buffers, model [][]byte
	for index := range 2000 {
		content := make([]byte, lengths[random.IntN(len(lengths))])
		_, _ = source.Read(content)
		if index%3 == 2 {
			content = buffers[index-1]
		}
		buffers, model = append(buffers, allocator.Clone(content)), append(model, bytes.Clone(content))
		// An append must not reach the next buffer of the block.
		grownIndex := max(0, index-1)
		buffers[grownIndex], model[grownIndex] = append(buffers[grownIndex], 1), append(model[grownIndex], 1)
	}
	for index := range buffers {
		if !bytes.Equal(buffers[index], model[index]) {
			t.Fatalf("buffer %d of %d bytes has changed", index, len(model[index]))
		}
	}
}
