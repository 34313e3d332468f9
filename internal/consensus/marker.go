package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const markerVersion = 1

// markerKind says what a marker states about the disk.
type markerKind uint8

const (
	// markerAbsent states nothing.
	markerAbsent markerKind = iota
	// markerCurrent states that a disk with this ID, term, vote and entry holds all that was acknowledged.
	markerCurrent
	// markerSetByOperator is markerCurrent, and adds the operator's statement that the disk was never rolled back.
	markerSetByOperator
	// markerStale states that the disk is known to be old.
	markerStale
)

// markerRecord is the content of a marker. It has a fixed size, so one write replaces it.
type markerRecord struct {
	Kind                markerKind
	RaftID, Term, Vote  uint64
	LastTerm, LastIndex uint64
}

func buildMarkerRecord(kind markerKind, raftID uint64, state hardState, last logPosition) markerRecord {
	if kind == markerAbsent || kind == markerStale {
		return markerRecord{Kind: kind}
	}
	return markerRecord{Kind: kind, RaftID: raftID, Term: state.term, Vote: state.vote, LastTerm: last.term, LastIndex: last.index}
}

// marker is a file outside the data directory that records how far the disk has got. It lets a
// restarted process tell its own disk from an older copy. It is never synced: it counts only during
// the boot that wrote it.
//
// Invariant: while the stored kind is markerCurrent or markerSetByOperator, the node has acknowledged
// nothing beyond the stored record.
//
// File layout, inside disk.EncodeChecksummed: scope, then markerRecord in little-endian order.
type marker struct {
	fileSystem platform.FileSystem
	path       string
	// scope is a hash of the boot ID, the cluster ID and the node. A marker of another scope is absent.
	scope [sha256.Size]byte
	// file is nil until the first write.
	file   platform.File
	stored markerRecord
	// isUncertain means that a write failed, so the file may differ from stored.
	isUncertain bool
}

// readMarker treats a damaged marker, and one that a newer release wrote, as absent. That is always
// safe, provided that the file is overwritten before the node acknowledges anything.
func readMarker(config *Config) (*marker, error) {
	m := &marker{fileSystem: config.MarkerFileSystem, path: config.MarkerPath}
	m.scope = sha256.Sum256(fmt.Appendf(nil, "%q %q %s", config.BootID, config.ClusterID, config.Self))
	payload, _, err := disk.ReadChecksummedFile(m.fileSystem, m.path, markerVersion)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, platform.ErrCorrupt) || errors.Is(err, platform.ErrUnsupportedFormat):
		m.isUncertain = true
	case err != nil:
		return nil, fmt.Errorf("read marker: %w", err)
	case len(payload) == len(m.scope)+binary.Size(m.stored) && [sha256.Size]byte(payload) == m.scope:
		_, err = binary.Decode(payload[len(m.scope):], binary.LittleEndian, &m.stored)
		if m.stored.Kind > markerStale {
			m.stored, m.isUncertain = markerRecord{}, true
		}
		return m, err
	}
	return m, nil
}

func (m *marker) writeRecord(record markerRecord) error {
	if record == m.stored && !m.isUncertain {
		return nil
	}
	payload := append(append(make([]byte, 0, 128), m.scope[:]...), byte(record.Kind))
	for _, field := range [...]uint64{record.RaftID, record.Term, record.Vote, record.LastTerm, record.LastIndex} {
		payload = binary.LittleEndian.AppendUint64(payload, field)
	}
	data := disk.EncodeChecksummed(markerVersion, payload)
	var err error
	if m.file == nil {
		err = m.replaceFile(data)
	} else {
		_, err = m.file.WriteAt(data, 0)
	}
	m.isUncertain = err != nil
	if m.isUncertain {
		return fmt.Errorf("write marker: %w", err)
	}
	m.stored = record
	return nil
}

// replaceFile gives the file its size without a moment in which a crash would lose the marker.
func (m *marker) replaceFile(data []byte) error {
	if err := m.fileSystem.MakeDirectories(path.Dir(m.path)); err != nil {
		return err
	}
	if err := disk.WriteFileAtomically(m.fileSystem, m.path, data); err != nil {
		return err
	}
	file, err := m.fileSystem.Open(m.path)
	if err == nil {
		m.file = file
	}
	return err
}

// lowerPosition makes the marker name an entry that survives a truncation of the log. Otherwise a
// crash right after the truncation would make the disk look old.
func (m *marker) lowerPosition(surviving logPosition) error {
	if m.stored.LastIndex <= surviving.index {
		return nil
	}
	record := m.stored
	record.LastTerm, record.LastIndex = surviving.term, surviving.index
	return m.writeRecord(record)
}

func (m *marker) closeFile() error {
	if m.file == nil {
		return nil
	}
	return m.file.Close()
}
