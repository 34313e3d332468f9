package engine

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/compute"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const dumpBufferBytes = 256 << 10

// dumpHeader starts a dump, in little-endian order. The encoded root and the containers follow as one
// compressed stream, so that any release can read the version.
type dumpHeader struct {
	FormatVersion uint32
	// InvertedVersion tells a damaged version from a newer one.
	InvertedVersion                  uint32
	Fingerprint, InvertedFingerprint uint32
	RootBytes                        uint32
	// StateHash covers the data store too, so a dump is accepted only with its own checkpoint.
	StateHash uint64
	// StoredHash is the result of hashStoredState.
	StoredHash uint64
}

// Snapshot is the frozen memory of a State.
type Snapshot struct {
	stateHash, storedHash uint64
	cells                 *memory.CellStore
	root                  []byte
	views                 []memory.View
}

// Freeze returns the present state without the data store, which the caller checkpoints at the same
// entry. Apply may continue while the snapshot is written.
func (s *State) Freeze() *Snapshot {
	snapshot := &Snapshot{stateHash: s.GetHash(), storedHash: s.hashStoredState(), cells: s.cells, root: wire.Encode(s.shared.Root)}
	for _, container := range s.registry.ListStored() {
		snapshot.views = append(snapshot.views, container.FreezeContent())
	}
	return snapshot
}

// GetHash returns the state hash of the snapshot.
func (s *Snapshot) GetHash() uint64 { return s.stateHash }

// Dump writes the snapshot. It may run on any goroutine.
func (s *Snapshot) Dump(destination io.Writer) error {
	compressor := disk.NewCompressingWriter(destination)
	writer := bufio.NewWriterSize(compressor, dumpBufferBytes)
	fingerprint := formatversion.GetFingerprint()
	err := binary.Write(destination, binary.LittleEndian,
		dumpHeader{formatversion.Latest, ^uint32(formatversion.Latest), fingerprint, ^fingerprint, uint32(len(s.root)), s.stateHash, s.storedHash})
	if err == nil {
		_, err = writer.Write(s.root)
	}
	for _, view := range s.views {
		if err == nil {
			err = view.Dump(writer)
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(writer.Flush(), compressor.Close())
}

// LinkSegments durably adds the segments to which the dump refers to directory. It may run on any goroutine, and requires a cell store.
func (s *Snapshot) LinkSegments(directory string) error {
	var names []string
	for _, view := range s.views {
		if fileView, hasFiles := view.(memory.FileView); hasFiles {
			names = append(names, fileView.ListFileNames()...)
		}
	}
	return s.cells.GetFiles().LinkTo(names, directory)
}

// Release must be called on the State's goroutine after Dump and LinkSegments have returned.
func (s *Snapshot) Release() {
	for _, view := range s.views {
		view.Release()
	}
}

// Load fills a new State, whose data store is attached, from a dump, and verifies the state hash.
func (s *State) Load(source io.Reader) error { return s.Verify(source, math.MaxInt) }

// Verify is Load, unless more than maxDiskCount records are on disk. It then verifies all but the derived indexes, for which
// it would need as much memory as a running replica, and leaves s unusable.
func (s *State) Verify(source io.Reader, maxDiskCount int) (err error) {
	defer memory.RecoverReadFailure(&err)
	err = s.loadDump(source, maxDiskCount)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, memory.ErrMalformed) {
		return fmt.Errorf("%w: reading the memory dump: %w", platform.ErrCorrupt, err)
	}
	return err
}

// hashStoredState is GetHash without the derived indexes.
func (s *State) hashStoredState() uint64 {
	buffer := tables.AppendWord(wire.Encode(s.shared.Root), s.shared.Data.GetHash())
	for _, container := range s.registry.ListStored() {
		buffer = tables.AppendWord(buffer, container.GetHash())
	}
	return xxh3.Hash(buffer)
}

func (s *State) loadDump(source io.Reader, maxDiskCount int) error {
	var header dumpHeader
	if err := binary.Read(source, binary.LittleEndian, &header); err != nil {
		return err
	}
	if header.InvertedVersion != ^header.FormatVersion {
		return fmt.Errorf("%w: the format version %#x does not match its inverse %#x", memory.ErrMalformed,
			header.FormatVersion, header.InvertedVersion)
	}
	if header.FormatVersion == formatversion.Latest && header.InvertedFingerprint != ^header.Fingerprint {
		return fmt.Errorf("%w: the schema fingerprint %#x does not match its inverse %#x", memory.ErrMalformed,
			header.Fingerprint, header.InvertedFingerprint)
	}
	if err := formatversion.CheckSchema(header.FormatVersion, header.Fingerprint); err != nil {
		return fmt.Errorf("reading the memory dump: %w", err)
	}
	err := compute.ParseWhileReading(disk.NewDecompressingReader(source), dumpBufferBytes, func(content io.Reader) error {
		return s.loadContainers(bufio.NewReaderSize(content, 2*dumpBufferBytes), header.RootBytes)
	})
	if err != nil {
		return err
	}
	if storedHash := s.hashStoredState(); storedHash != header.StoredHash {
		return fmt.Errorf("%w: the snapshot's rows and data have the state hash %016x, but were written with %016x",
			platform.ErrCorrupt, storedHash, header.StoredHash)
	}
	if diskCount, _ := s.cells.GetDiskUsage(); diskCount > maxDiskCount {
		return nil
	}
	s.channel.ReserveWaiters(s.home.GetStoredTransactionCount())
	s.home.BuildIndexes()
	s.participant.BuildIndexes()
	if stateHash := s.GetHash(); stateHash != header.StateHash {
		return fmt.Errorf("%w: the snapshot's memory and data have the state hash %016x, but were written with %016x",
			platform.ErrCorrupt, stateHash, header.StateHash)
	}
	if err := s.adoptChangedShardMap(); err != nil {
		return fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	}
	if len(s.shared.Root.Streams) != s.shared.GroupCount {
		return fmt.Errorf("%w: the snapshot is from a cluster of %d groups, but the topology has %d",
			platform.ErrUnsupportedFormat, len(s.shared.Root.Streams), s.shared.GroupCount)
	}
	if err := s.checkShardMap(s.shared.Root.ShardMap); err != nil {
		return fmt.Errorf("%w: %w", platform.ErrUnsupportedFormat, err)
	}
	s.catalog.BuildRoutes()
	return nil
}

func (s *State) loadContainers(reader *bufio.Reader, rootBytes uint32) error {
	// The buffer grows with the input, because rootBytes may be damaged.
	var root bytes.Buffer
	if _, err := io.CopyN(&root, reader, int64(rootBytes)); err != nil {
		return err
	}
	s.shared.Root.Reset()
	if err := s.shared.Root.UnmarshalVT(root.Bytes()); err != nil {
		return fmt.Errorf("%w: %w", memory.ErrMalformed, err)
	}
	for _, container := range s.registry.ListStored() {
		if err := container.Load(reader); err != nil {
			return err
		}
	}
	return nil
}
