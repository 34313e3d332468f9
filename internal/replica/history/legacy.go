package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
)

// The databases of legacyFormatVersion. A block's key is legacyBlockPrefix followed by its big-endian sequence.
const (
	legacySummaries  = iota // Blocks without their audits.
	legacyAudits            // Their audits, or legacyNoAudits.
	legacyTombstones        // What remains of blocks after the retention period.
	legacyDatabaseCount

	legacyBlockPrefix = 2
)

var (
	legacyDirectoryNames = [legacyDatabaseCount]string{"summaries", "audits", "tombstones"}
	legacyNoAudits       = []byte{0}
)

// legacyDatabases has the blocks of legacyFormatVersion that have not been converted to pages yet. Any job may call
// readBlock. The other methods are confined to platform.QueueHistory, which reads the fields without the mutex.
type legacyDatabases struct {
	fileSystem platform.FileSystem
	directory  string

	// mutex is held throughout a read, so that no block is deleted during it.
	mutex     sync.RWMutex
	ranges    rangeSet
	databases []kv.Database
	// droppedSequence is the last block that is known to be absent from the databases.
	droppedSequence uint64
}

// openLegacyDatabases removes the databases if ranges is empty.
func openLegacyDatabases(config Config, ranges rangeSet) (*legacyDatabases, error) {
	l := &legacyDatabases{fileSystem: config.FileSystem, directory: config.Directory, ranges: ranges}
	if len(ranges) == 0 {
		return l, l.removeDirectories()
	}
	for _, name := range legacyDirectoryNames {
		database, err := config.Engine.Open(filepath.Join(config.Directory, name))
		if err != nil {
			return nil, errors.Join(err, l.closeDatabases())
		}
		l.databases = append(l.databases, database)
	}
	return l, nil
}

func newLegacyKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{legacyBlockPrefix}, sequence)
}

// readBlock returns an encoded historypb.Block, or nil if sequence is not in l.ranges.
func (l *legacyDatabases) readBlock(sequence uint64, includeAudit bool) ([]byte, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if !l.ranges.containsBlock(sequence) {
		return nil, nil
	}
	key := newLegacyKey(sequence)
	summary, err := l.databases[legacySummaries].Get(key)
	audits := legacyNoAudits
	if err == nil && includeAudit {
		audits, err = l.databases[legacyAudits].Get(key)
	}
	switch {
	case err != nil:
		return nil, err
	case summary != nil && bytes.Equal(audits, legacyNoAudits):
		return summary, nil
	case summary != nil && audits != nil:
		return append(summary, audits...), nil
	}
	// Retention wrote the tombstones before it dropped either part.
	summary, err = l.databases[legacyTombstones].Get(key)
	if err == nil && summary == nil {
		err = fmt.Errorf("%w: history block %d is missing", platform.ErrCorrupt, sequence)
	}
	return summary, err
}

// readFirstBlocks returns the lowest consecutive blocks, up to the first that brings their size to maxBytes.
func (l *legacyDatabases) readFirstBlocks(maxBytes int) (blocks []encodedBlock, err error) {
	for sequence := l.ranges[0].First; sequence <= l.ranges[0].Last && maxBytes > 0; sequence++ {
		encoded, err := l.readBlock(sequence, true)
		if err != nil {
			return nil, err
		}
		blocks, maxBytes = append(blocks, newEncodedBlock(sequence, encoded)), maxBytes-len(encoded)
	}
	return blocks, nil
}

// markConverted makes readBlock ignore the blockCount blocks that readFirstBlocks has returned.
func (l *legacyDatabases) markConverted(blockCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ranges[0].First += uint64(blockCount)
	if l.ranges[0].First > l.ranges[0].Last {
		l.ranges = l.ranges[1:]
	}
}

// dropConverted frees the space of the converted blocks. A manifest with l.ranges must be durable.
func (l *legacyDatabases) dropConverted() error {
	if len(l.databases) == 0 {
		return nil
	}
	if len(l.ranges) == 0 {
		return cmp.Or(l.closeDatabases(), l.removeDirectories())
	}
	firstSequence := l.ranges[0].First
	if firstSequence <= l.droppedSequence+1 {
		return nil
	}
	for _, database := range l.databases {
		if err := database.DropRange(newLegacyKey(0), newLegacyKey(firstSequence)); err != nil {
			return err
		}
	}
	l.droppedSequence = firstSequence - 1
	return nil
}

func (l *legacyDatabases) removeDirectories() (err error) {
	for _, name := range legacyDirectoryNames {
		err = errors.Join(err, l.fileSystem.RemoveAll(filepath.Join(l.directory, name)))
	}
	return err
}

func (l *legacyDatabases) closeDatabases() (err error) {
	for _, database := range l.databases {
		err = errors.Join(err, database.Close())
	}
	l.databases = nil
	return err
}

// BeginConversion starts to convert the legacy databases without waiting for a new block.
func (s *Store) BeginConversion() {
	if s.err != nil || s.stored.isUpgraded || !s.mayCommit() {
		return
	}
	s.config.Loop.Submit(platform.QueueHistory, func() func() {
		s.storage.isUpgraded = true
		status := s.storage.getStatus()
		return func() { s.stored = status }
	})
}

// IsConverted reports whether the next Sync leaves no file of legacyFormatVersion.
func (s *Store) IsConverted() bool { return s.stored.isUpgraded && s.stored.firstLegacySequence == 0 }
