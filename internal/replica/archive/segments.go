package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/pb/archivepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// A segment has this layout. The entries are compressed as in the Raft log, and Raft's own are empty.
//
//	header length (4) | checksummed SegmentHeader | for each entry: length (varint) | data
const (
	headerLengthBytes = 4
	// segmentsPerDirectory lets one request list a directory.
	segmentsPerDirectory = 1000
	logDirectory         = "log"
)

// Header is nil for the end of a log without segments.
type Header = archivepb.SegmentHeader

func formatSequence(sequence uint64) string {
	return fmt.Sprintf("%012d/%03d", sequence/segmentsPerDirectory, sequence%segmentsPerDirectory)
}

func (g Group) getSegmentName(sequence uint64) string {
	return g.getName(logDirectory, formatSequence(sequence))
}

// createSegment sets the checksums of header. The segment then needs confirmSegment.
func (g Group) createSegment(header *Header, entries [][]byte) error {
	byteCount := 0
	for _, entry := range entries {
		byteCount += protowire.SizeBytes(len(entry))
	}
	body := make([]byte, 0, byteCount)
	for _, entry := range entries {
		body = protowire.AppendBytes(body, entry)
	}
	header.BodyChecksum = xxh3.Hash(body)
	if len(entries) > 0 {
		header.LastEntryChecksum = xxh3.Hash(entries[len(entries)-1])
	}
	encoded := disk.EncodeChecksummed(objectVersion, wire.Encode(header))
	length := binary.LittleEndian.AppendUint32(nil, uint32(len(encoded)))
	return createObject(g.Store, g.getSegmentName(header.Sequence), slices.Concat(length, encoded, body))
}

func decodeHeader(content io.Reader, sequence uint64) (*Header, error) {
	length, err := io.ReadAll(io.LimitReader(content, headerLengthBytes))
	if err != nil {
		return nil, err
	} else if len(length) < headerLengthBytes {
		return nil, newDamageError("its header is incomplete")
	}
	encoded, err := io.ReadAll(io.LimitReader(content, int64(binary.LittleEndian.Uint32(length))))
	if err == nil {
		encoded, _, err = disk.DecodeChecksummed(encoded, objectVersion)
	}
	header := &Header{}
	if err == nil {
		err = header.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, err
	}
	if header.Sequence != sequence {
		return nil, newDamageError("it has the sequence %d, expected %d", header.Sequence, sequence)
	}
	return header, nil
}

func (g Group) readHeader(sequence uint64) (header *Header, err error) {
	err = readObject(g.Store, g.getSegmentName(sequence), func(content io.Reader) (err error) {
		header, err = decodeHeader(content, sequence)
		return err
	})
	return header, err
}

// readSegment returns the verified entries of a segment.
func (g Group) readSegment(sequence uint64) (header *Header, entries [][]byte, err error) {
	err = readObject(g.Store, g.getSegmentName(sequence), func(content io.Reader) (err error) {
		var buffer bytes.Buffer
		header, err = decodeHeader(content, sequence)
		if err == nil {
			_, err = buffer.ReadFrom(content)
		}
		if err != nil {
			return err
		}
		if checksum := xxh3.Hash(buffer.Bytes()); checksum != header.BodyChecksum {
			return newDamageError("its entries have the checksum %016x, expected %016x", checksum, header.BodyChecksum)
		}
		entries, err = splitItems(buffer.Bytes())
		return err
	})
	return header, entries, err
}

// ReadEntries returns the decompressed entries of a segment, which are none for a seal.
func (g Group) ReadEntries(sequence uint64) (firstIndex uint64, entries [][]byte, err error) {
	header, entries, err := g.readSegment(sequence)
	for position := 0; err == nil && position < len(entries); position++ {
		entries[position], err = consensus.DecodeStoredEntry(header.FirstIndex+uint64(position), entries[position])
	}
	return header.GetFirstIndex(), entries, err
}

// splitItems decodes a series of byte strings, each preceded by its length.
func splitItems(encoded []byte) (items [][]byte, err error) {
	for len(encoded) > 0 {
		item, byteCount := protowire.ConsumeBytes(encoded)
		if byteCount < 0 {
			return nil, protowire.ParseError(byteCount)
		}
		items, encoded = append(items, item), encoded[byteCount:]
	}
	return items, nil
}

// findFirstSequence returns zero if there is no segment.
func (g Group) findFirstSequence() (uint64, error) {
	return findOuterSequence(g.Store, g.getName(logDirectory), false)
}

// findOuterSequence returns the highest or the lowest sequence below root, or zero if there is none.
func findOuterSequence(store platform.ObjectStore, root string, isHighest bool) (uint64, error) {
	directories, err := listNumbers(store, root)
	if err != nil {
		return 0, err
	}
	if isHighest {
		slices.Reverse(directories)
	}
	for _, directory := range directories {
		offsets, err := listNumbers(store, path.Join(root, path.Dir(formatSequence(directory*segmentsPerDirectory))))
		switch {
		case err != nil:
			return 0, err
		case len(offsets) > 0 && isHighest:
			return directory*segmentsPerDirectory + offsets[len(offsets)-1], nil
		case len(offsets) > 0:
			return directory*segmentsPerDirectory + offsets[0], nil
		}
	}
	return 0, nil
}

// ReadTail returns the header of the last segment, and the ID of the cluster that has sealed the log, or "".
func (g Group) ReadTail() (tail *Header, successor string, err error) {
	sequence, err := g.findLastSequence()
	for ; err == nil && sequence > 0; sequence-- {
		tail, err = g.readHeader(sequence)
		if tail.GetSuccessor() == "" {
			return tail, successor, err
		}
		successor = tail.Successor
	}
	return nil, successor, err
}

// searchSegments returns the first sequence up to lastSequence whose header satisfies a monotonic condition, or the next
// one. An unreadable segment counts like its successor, so that damage affects only the callers that need that segment.
func (g Group) searchSegments(firstSequence, lastSequence uint64, condition func(*Header) bool) (sequence uint64, err error) {
	offset := sort.Search(int(lastSequence+1-firstSequence), func(offset int) bool {
		for skippedCount := uint64(0); err == nil && firstSequence+uint64(offset)+skippedCount <= lastSequence; skippedCount++ {
			header, readErr := g.readHeader(firstSequence + uint64(offset) + skippedCount)
			if readErr == nil {
				return condition(header)
			} else if !IsDamage(readErr) {
				err = readErr
			}
		}
		return true
	})
	return firstSequence + uint64(offset), err
}

// IsDamage reports whether err concerns one object, and not the access to the store.
func IsDamage(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, platform.ErrCorrupt)
}
