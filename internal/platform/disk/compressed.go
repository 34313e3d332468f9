package disk

import (
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/gendry-freight/reprise/internal/platform"
)

// compressedBlockBytes lets a block and its compressed form stay in a core's cache.
const compressedBlockBytes = 256 << 10

// NewCompressingWriter returns a writer of an S2 stream, which starts no goroutine. Its Close writes the last block,
// and does not close destination.
func NewCompressingWriter(destination io.Writer) io.WriteCloser {
	return s2.NewWriter(destination, s2.WriterConcurrency(1), s2.WriterBlockSize(compressedBlockBytes))
}

// NewDecompressingReader reverses NewCompressingWriter. Damage gives an error that matches platform.ErrCorrupt, except
// that a stream which is cut off between two blocks just ends.
func NewDecompressingReader(source io.Reader) io.Reader {
	return decompressingReader{s2.NewReader(source, s2.ReaderMaxBlockSize(compressedBlockBytes))}
}

type decompressingReader struct{ stream *s2.Reader }

func (r decompressingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.stream.Read(buffer)
	for _, damage := range [...]error{s2.ErrCorrupt, s2.ErrCRC, s2.ErrTooLarge, s2.ErrUnsupported} {
		if errors.Is(err, damage) {
			return byteCount, fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
		}
	}
	return byteCount, err
}
