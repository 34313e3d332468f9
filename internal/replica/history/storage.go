package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/replica/history/hashindex"
)

// formatVersion covers the manifest, the databases' keys and the index's files.
const formatVersion = 1

// The keys of the three databases. Integers are big-endian.
//
//	summaries:  blockPrefix | sequence (8)              a block without its audits
//	audits:     blockPrefix | sequence (8)              its audits
//	tombstones: blockPrefix | sequence (8)              what remains of a block after the retention period
//	tombstones: expiryPrefix | time (8) | sequence (8)  the receipts that remain in that block expire by time
//
// Blocks enter each database in key order and leave the first two as a prefix, so that flushed tables do not
// overlap and need no compaction.
const (
	expiryPrefix = 1
	blockPrefix  = 2
)

// noAudits is stored for a block without audits, so that lost audits are detected. It is no valid encoding.
var noAudits = []byte{0}

// manifest is the only record of what the store has after a restart. It is written after the databases and
// the index have been made durable, so every block in Ranges is stored and indexed. Blocks that the databases
// have beyond it are unreachable until they are written again.
type manifest struct {
	Ranges rangeSet            `json:"ranges"`
	Runs   []hashindex.RunInfo `json:"runs"`
	// LatestTime is the highest time of a block.
	LatestTime int64 `json:"latest_time"`
	cursors
}

// cursors is the progress of maintenance. Repeating a step is harmless.
type cursors struct {
	// RetentionSequence is the last block that was copied to the tombstones.
	RetentionSequence uint64 `json:"retention_sequence"`
	// ScrubSequence is the last block that the current scrub has verified.
	ScrubSequence uint64 `json:"scrub_sequence"`
}

// storage is the blocking layer under a Store. Jobs of any queue read blocks and use the index; the
// methods that write and the fields below are confined to platform.QueueHistory.
type storage struct {
	fileSystem   platform.FileSystem
	manifestPath string
	summaries    kv.Database
	audits       kv.Database
	tombstones   kv.Database
	index        *hashindex.Index

	maxUnflushedEntryCount int
	ranges                 rangeSet
	latestTime             int64
	// droppedSequence is the last block that is known to be absent from summaries and audits.
	droppedSequence uint64
	entryBuffer     []hashindex.Entry
}

// encodedBlock is an encoded historypb.Block. It is immutable.
type encodedBlock struct {
	sequence uint64
	encoded  []byte
	checksum uint64
}

func newEncodedBlock(sequence uint64, encoded []byte) encodedBlock {
	return encodedBlock{sequence, encoded, xxh3.Hash(encoded)}
}

// verifyChecksum precedes every use of encoded. No state hash covers a block in memory.
func (b encodedBlock) verifyChecksum() error {
	if xxh3.Hash(b.encoded) != b.checksum {
		return fmt.Errorf("%w: history block %d does not match its checksum", platform.ErrDamagedMemory, b.sequence)
	}
	return nil
}

func newBlockKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), blockPrefix), sequence)
}

func openStorage(config Config) (*storage, cursors, error) {
	s := &storage{
		fileSystem:             config.FileSystem,
		manifestPath:           filepath.Join(config.Directory, "manifest"),
		maxUnflushedEntryCount: config.MaxUnflushedEntryCount,
	}
	stored, err := s.readManifest()
	if err != nil {
		return nil, cursors{}, err
	}
	s.ranges, s.latestTime = stored.Ranges, stored.LatestTime
	if err := s.openFiles(config, stored.Runs); err != nil {
		return nil, cursors{}, errors.Join(err, s.closeFiles())
	}
	return s, stored.cursors, nil
}

func (s *storage) openFiles(config Config, runs []hashindex.RunInfo) (err error) {
	s.summaries, err = config.Engine.Open(filepath.Join(config.Directory, "summaries"), kv.ProfileSequential)
	if err != nil {
		return err
	}
	s.audits, err = config.Engine.Open(filepath.Join(config.Directory, "audits"), kv.ProfileSequential)
	if err != nil {
		return err
	}
	s.tombstones, err = config.Engine.Open(filepath.Join(config.Directory, "tombstones"), kv.ProfileSequential)
	if err != nil {
		return err
	}
	s.index, err = hashindex.Open(config.FileSystem, filepath.Join(config.Directory, "index"), runs)
	if err != nil {
		return err
	}
	// This detects a database that is missing or older than the manifest.
	for _, r := range s.ranges {
		if err := s.verifyHash(r.Last, r.LastHash); err != nil {
			return err
		}
	}
	return nil
}

func (s *storage) readManifest() (stored manifest, err error) {
	directory := filepath.Dir(s.manifestPath)
	if err := disk.MakeDirectoriesDurably(s.fileSystem, directory); err != nil {
		return stored, err
	}
	// A process may have crashed after renaming the manifest. A power loss must not restore the previous one
	// once the runs that only it references have been removed.
	if err := s.fileSystem.SyncDirectory(directory); err != nil {
		return stored, err
	}
	payload, _, err := disk.ReadChecksummedFile(s.fileSystem, s.manifestPath, formatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	}
	if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(payload, &stored); err != nil {
		return stored, fmt.Errorf("%w: decode %s: %w", platform.ErrCorrupt, s.manifestPath, err)
	}
	return stored, nil
}

// writeBlocks stores and indexes the blocks that are not in s.ranges: all of them or, after an error, none.
func (s *storage) writeBlocks(blocks []encodedBlock) error {
	ranges, latestTime := slices.Clone(s.ranges), s.latestTime
	s.entryBuffer = s.entryBuffer[:0]
	summaries, audits := make([]kv.Mutation, 0, len(blocks)), make([]kv.Mutation, 0, len(blocks))
	for _, unparsed := range blocks {
		if ranges.containsBlock(unparsed.sequence) {
			continue
		}
		if err := unparsed.verifyChecksum(); err != nil {
			return err
		}
		block, err := parseBlock(unparsed.sequence, unparsed.encoded, &s.entryBuffer)
		if err != nil {
			return err
		}
		if err := ranges.addBlock(block.sequence, block.previousHash, block.hash); err != nil {
			return err
		}
		latestTime = max(latestTime, block.time)
		key := newBlockKey(block.sequence)
		summaries = append(summaries, kv.Mutation{Key: key, Value: block.summary})
		if len(block.audits) == 0 {
			block.audits = noAudits
		}
		audits = append(audits, kv.Mutation{Key: key, Value: block.audits})
	}
	if len(summaries) == 0 {
		return nil
	}
	// A query reads the block of every match, so the databases come first.
	if err := cmp.Or(s.audits.Write(audits), s.summaries.Write(summaries)); err != nil {
		return err
	}
	s.index.Add(s.entryBuffer)
	s.ranges, s.latestTime = ranges, latestTime
	return nil
}

func (s *storage) isIndexFull() bool { return s.index.GetUnflushedCount() >= s.maxUnflushedEntryCount }

// commitManifest makes every written block durable, and then drops the blocks whose tombstones are durable.
// The writes behind progress must have completed.
func (s *storage) commitManifest(progress cursors) error {
	if err := cmp.Or(s.summaries.Flush(), s.audits.Flush(), s.tombstones.Flush()); err != nil {
		return err
	}
	err := s.index.Commit(func(runs []hashindex.RunInfo) error {
		payload, err := json.Marshal(manifest{Ranges: s.ranges, Runs: runs, LatestTime: s.latestTime, cursors: progress})
		if err != nil {
			return err
		}
		return disk.WriteChecksummedFile(s.fileSystem, s.manifestPath, formatVersion, payload)
	})
	if err != nil || progress.RetentionSequence <= s.droppedSequence {
		return err
	}
	start, end := newBlockKey(0), newBlockKey(progress.RetentionSequence+1)
	if err := cmp.Or(s.audits.DropRange(start, end), s.summaries.DropRange(start, end)); err != nil {
		return err
	}
	s.droppedSequence = progress.RetentionSequence
	return nil
}

// readBlock returns the encoding of a block that has been written.
func (s *storage) readBlock(sequence uint64, includeAudit bool) ([]byte, error) {
	key := newBlockKey(sequence)
	summary, err := s.summaries.Get(key)
	audits := noAudits
	if err == nil && includeAudit {
		audits, err = s.audits.Get(key)
	}
	switch {
	case err != nil:
		return nil, err
	case summary != nil && bytes.Equal(audits, noAudits):
		return summary, nil
	case summary != nil && audits != nil:
		return append(summary, audits...), nil
	}
	// The tombstones are written before either part is dropped.
	summary, err = s.tombstones.Get(key)
	if err == nil && summary == nil {
		err = fmt.Errorf("%w: history block %d is missing", platform.ErrCorrupt, sequence)
	}
	return summary, err
}

func (s *storage) readParsedBlock(sequence uint64) (parsedBlock, error) {
	encoded, err := s.readBlock(sequence, true)
	if err != nil {
		return parsedBlock{}, err
	}
	return parseBlock(sequence, encoded, nil)
}

func (s *storage) verifyHash(sequence, expectedHash uint64) error {
	encoded, err := s.readBlock(sequence, true)
	if err != nil {
		return err
	}
	return verifyBlockHash(sequence, encoded, expectedHash)
}

// closeFiles closes whatever openFiles has opened.
func (s *storage) closeFiles() (err error) {
	if s.index != nil {
		err = s.index.Close()
	}
	for _, database := range []kv.Database{s.summaries, s.audits, s.tombstones} {
		if database != nil {
			err = errors.Join(err, database.Close())
		}
	}
	return err
}
