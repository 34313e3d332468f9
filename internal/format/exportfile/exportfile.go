// Package exportfile reads and writes the rows of a group's state as a stream of exportpb.Batch messages.
//
// A file is a sequence of frames: length (4 bytes) | CRC-32C of the content (4 bytes) | content, in little-endian order.
// An empty frame ends it, so that a truncated file is detected.
package exportfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

const (
	frameHeaderBytes = 8
	readAheadCount   = 4
	// maxPreallocatedBytes limits what a damaged length can allocate.
	maxPreallocatedBytes = 16 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ErrMalformed is matched by the error of ReadBatches for a damaged or truncated file.
var ErrMalformed = errors.New("the export is malformed")

// WriteBatches writes a file with the batches that produce passes to add. add keeps no reference to its argument.
func WriteBatches(destination io.Writer, produce func(add func(*exportpb.Batch) error) error) error {
	frame := make([]byte, frameHeaderBytes)
	err := produce(func(batch *exportpb.Batch) error {
		frame = wire.Append(frame[:frameHeaderBytes], batch)
		content := frame[frameHeaderBytes:]
		if len(content) == 0 {
			return nil
		}
		binary.LittleEndian.PutUint32(frame, uint32(len(content)))
		binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(content, checksumTable))
		_, err := destination.Write(frame)
		return err
	})
	if err == nil {
		_, err = destination.Write(make([]byte, frameHeaderBytes))
	}
	return err
}

// ReadBatches passes each batch of a file to visit, which may keep it. Another goroutine decodes the following batches
// meanwhile. After an error of visit, it may still read a few frames.
func ReadBatches(source io.Reader, visit func(*exportpb.Batch) error) error {
	batches, stopped := make(chan *exportpb.Batch, readAheadCount), make(chan struct{})
	defer close(stopped)
	var decodeErr error
	go func() {
		defer close(batches)
		decodeErr = decodeBatches(source, func(batch *exportpb.Batch) error {
			select {
			case batches <- batch:
				return nil
			case <-stopped:
				return io.ErrClosedPipe
			}
		})
	}()
	for batch := range batches {
		if err := visit(batch); err != nil {
			return err
		}
	}
	return decodeErr
}

// BindSource returns ReadBatches with its first argument.
func BindSource(source io.Reader) func(visit func(*exportpb.Batch) error) error {
	return func(visit func(*exportpb.Batch) error) error { return ReadBatches(source, visit) }
}

func decodeBatches(source io.Reader, visit func(*exportpb.Batch) error) error {
	for index := 0; ; index++ {
		content, err := readFrame(source)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = fmt.Errorf("%w: it is truncated", ErrMalformed)
		}
		if err != nil {
			return fmt.Errorf("read batch %d: %w", index, err)
		}
		if len(content) == 0 && index > 0 {
			return nil
		}
		batch := &exportpb.Batch{}
		if err := batch.UnmarshalVTUnsafe(content); err != nil {
			return fmt.Errorf("%w: batch %d: %w", ErrMalformed, index, err)
		}
		if hasHeader := batch.Header != nil; hasHeader != (index == 0) {
			return fmt.Errorf("%w: batch %d has header=%t, expected a header in exactly the first", ErrMalformed, index, hasHeader)
		}
		if err := visit(batch); err != nil {
			return err
		}
	}
}

func readFrame(source io.Reader) ([]byte, error) {
	var header struct{ Length, Checksum uint32 }
	if err := binary.Read(source, binary.LittleEndian, &header); err != nil {
		return nil, err
	}
	var content bytes.Buffer
	content.Grow(int(min(header.Length, maxPreallocatedBytes)) + bytes.MinRead)
	if _, err := io.CopyN(&content, source, int64(header.Length)); err != nil {
		return nil, err
	}
	if checksum := crc32.Checksum(content.Bytes(), checksumTable); checksum != header.Checksum {
		return nil, fmt.Errorf("%w: the checksum is %08x, expected %08x", ErrMalformed, checksum, header.Checksum)
	}
	return content.Bytes(), nil
}
