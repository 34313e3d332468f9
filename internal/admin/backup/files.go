package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const (
	compressedSuffix = ".zst"
	historyName      = "history"
	readBufferBytes  = 256 << 10
	maxBlockBytes    = 1 << 30
	// maxWindowBytes bounds the decoder's memory. writeFile uses a window of 4 MiB.
	maxWindowBytes = 32 << 20
)

// File is a file of a backup. It is stored under Name and compressedSuffix, compressed with Zstandard.
type File struct {
	// Name is relative to the group's directory, or for an executable to the backup's.
	Name string `json:"name"`
	// Bytes is the size of the content. StoredBytes and SHA256 describe the compressed file.
	Bytes       int64  `json:"bytes"`
	StoredBytes int64  `json:"stored_bytes"`
	SHA256      string `json:"sha256"`
}

// SumStoredBytes returns the size of files on the disk.
func SumStoredBytes(files []File) (storedBytes int64) {
	for _, file := range files {
		storedBytes += file.StoredBytes
	}
	return storedBytes
}

func checkName(name string) error {
	if !filepath.IsLocal(name) {
		return fmt.Errorf("the file name %q leaves its directory", name)
	}
	return nil
}

// byteCounter is a writer that only counts.
type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// writeFile durably stores what produce writes.
func writeFile(directory, name string, produce func(io.Writer) error) (File, error) {
	path := filepath.Join(directory, name+compressedSuffix)
	if err := checkName(name); err != nil {
		return File{}, err
	}
	if err := disk.MakeDirectoriesDurably(disk.OS{}, filepath.Dir(path)); err != nil {
		return File{}, err
	}
	var contentBytes, storedBytes byteCounter
	hasher := sha256.New()
	err := disk.StreamFileAtomically(disk.OS{}, path, func(output io.Writer) error {
		encoder, err := zstd.NewWriter(io.MultiWriter(output, hasher, &storedBytes), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		if err != nil {
			return err
		}
		return cmp.Or(produce(io.MultiWriter(encoder, &contentBytes)), encoder.Close())
	})
	if err != nil {
		return File{}, err
	}
	return File{Name: name, Bytes: int64(contentBytes), StoredBytes: int64(storedBytes), SHA256: hex.EncodeToString(hasher.Sum(nil))}, nil
}

// Read verifies the file's size and checksum, and only then passes its content to consume, which reads all of it.
// progress receives the stored bytes as consume advances, and its error ends the read.
func (f File) Read(directory string, progress io.Writer, consume func(io.Reader) error) error {
	path := filepath.Join(directory, f.Name+compressedSuffix)
	stored, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("a file of the backup cannot be read: %w", err)
	}
	defer stored.Close()
	hasher := sha256.New()
	storedBytes, err := io.Copy(hasher, stored)
	switch checksum := hex.EncodeToString(hasher.Sum(nil)); {
	case err != nil:
		return err
	case storedBytes != f.StoredBytes:
		return fmt.Errorf("%s is damaged: it has %d bytes, expected %d", path, storedBytes, f.StoredBytes)
	case checksum != f.SHA256:
		return fmt.Errorf("%s is damaged: its SHA-256 is %s, expected %s", path, checksum, f.SHA256)
	}
	decoder, err := zstd.NewReader(io.TeeReader(io.NewSectionReader(stored, 0, storedBytes), progress), zstd.WithDecoderMaxWindow(maxWindowBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	content := &io.LimitedReader{R: decoder, N: f.Bytes + 1}
	if err := consume(content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if readBytes := f.Bytes + 1 - content.N; readBytes != f.Bytes {
		return fmt.Errorf("%s is damaged: %d bytes of content were read, expected %d", path, readBytes, f.Bytes)
	}
	return nil
}

// ReadHistory passes each block of a group's history to visit, which may keep it. It fails unless the blocks
// form the hash chain that ends in the cut.
func (c Cut) ReadHistory(source io.Reader, visit func(encoded []byte) error) error {
	reader := bufio.NewReaderSize(source, readBufferBytes)
	var hash uint64
	for sequence := uint64(1); sequence <= c.HistorySequence; sequence++ {
		encoded, block, err := readBlock(reader)
		switch {
		case err != nil:
			return fmt.Errorf("history block %d of %d: %w", sequence, c.HistorySequence, err)
		case block.Sequence != sequence || block.PreviousHash != hash:
			return fmt.Errorf("history block %d with previous hash %016x is in the position of block %d with %016x", block.Sequence, block.PreviousHash, sequence, hash)
		case len(block.Audits) > 0 && (len(block.Audits) != len(block.Outcomes)+len(block.Copies) || historyhash.HashDetails(block) != block.DetailsHash):
			return fmt.Errorf("the records in history block %d do not have the hash %016x", sequence, block.DetailsHash)
		}
		hash = historyhash.HashBlock(block)
		if err := visit(encoded); err != nil {
			return err
		}
	}
	if _, err := reader.ReadByte(); err != io.EOF {
		return cmp.Or(err, fmt.Errorf("the history continues after block %d", c.HistorySequence))
	}
	if formatHash(hash) != c.HistoryHash {
		return fmt.Errorf("the history has the hash %s, expected %s", formatHash(hash), c.HistoryHash)
	}
	return nil
}

func readBlock(reader *bufio.Reader) ([]byte, *historypb.Block, error) {
	length, err := binary.ReadUvarint(reader)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil || length > maxBlockBytes {
		return nil, nil, cmp.Or(err, fmt.Errorf("it has %d bytes; the limit is %d", length, maxBlockBytes))
	}
	// The buffer grows with the data, because length may be damaged.
	encoded, block := bytes.NewBuffer(make([]byte, 0, min(length, readBufferBytes)+bytes.MinRead)), &historypb.Block{}
	if _, err := io.CopyN(encoded, reader, int64(length)); errors.Is(err, io.EOF) {
		return nil, nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, nil, err
	}
	return encoded.Bytes(), block, block.UnmarshalVTUnsafe(encoded.Bytes())
}
