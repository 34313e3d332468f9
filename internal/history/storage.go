package history

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/gendry-freight/reprise/internal/disk"
	"github.com/gendry-freight/reprise/internal/history/hashindex"
	"github.com/gendry-freight/reprise/internal/kv"
	"github.com/gendry-freight/reprise/internal/platform"
)

// formatVersion covers the manifest, the database's keys and the index's files.
const formatVersion = 1

// The keys of the database. Integers are big-endian.
//
//	expiryPrefix | time (8) | sequence (8)    all receipts that remain in this block have expired at time
//	blockPrefix | sequence (8) | summaryPart  the block without its audits
//	blockPrefix | sequence (8) | auditPart    its audits
//
// New blocks have the highest keys and nothing else is written with them, so flushed tables do not overlap.
const (
	expiryPrefix = 1
	blockPrefix  = 2
	summaryPart  = 0
	auditPart    = 1
)

// manifest is the only record of what the store has after a restart. It is written after the database and
// the index have been made durable, so every block in Ranges is stored and indexed. Blocks that the database
// has beyond it are unreachable until they are written again.
type manifest struct {
	Ranges rangeSet            `json:"ranges"`
	Runs   []hashindex.RunInfo `json:"runs"`
	// LatestTime is the highest time of a block.
	LatestTime int64 `json:"latest_time"`
	cursors
}

// cursors is the progress of maintenance. Repeating a step is harmless.
type cursors struct {
	// RetentionSequence is the last block that was reduced to tombstones.
	RetentionSequence uint64 `json:"retention_sequence"`
	// ScrubSequence is the last block that the current scrub has verified.
	ScrubSequence uint64 `json:"scrub_sequence"`
}

// storage is the blocking layer under a Store. Jobs of any queue read blocks and use the index; the
// methods that write and the fields below are confined to platform.QueueHistory.
type storage struct {
	fileSystem   platform.FileSystem
	manifestPath string
	database     kv.Database
	index        *hashindex.Index

	maxUnflushedEntryCount int
	ranges                 rangeSet
	latestTime             int64
	entryBuffer            []hashindex.Entry
}

// encodedBlock is an encoded historypb.Block. It is immutable.
type encodedBlock struct {
	sequence uint64
	encoded  []byte
}

func newBlockKey(sequence uint64, part byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 10), blockPrefix), sequence), part)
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
	if s.database, err = config.Engine.Open(filepath.Join(config.Directory, "blocks"), kv.ProfileSequential); err != nil {
		return nil, cursors{}, err
	}
	if s.index, err = hashindex.Open(config.FileSystem, filepath.Join(config.Directory, "index"), stored.Runs); err != nil {
		return nil, cursors{}, errors.Join(err, s.database.Close())
	}
	// This detects a database that is missing or older than the manifest.
	for _, r := range s.ranges {
		if err := s.verifyHash(r.Last, r.LastHash); err != nil {
			return nil, cursors{}, errors.Join(err, s.closeFiles())
		}
	}
	return s, stored.cursors, nil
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
	mutations := make([]kv.Mutation, 0, 2*len(blocks))
	for _, unparsed := range blocks {
		if ranges.containsBlock(unparsed.sequence) {
			continue
		}
		block, err := parseBlock(unparsed.sequence, unparsed.encoded, &s.entryBuffer)
		if err != nil {
			return err
		}
		if err := ranges.addBlock(block.sequence, block.previousHash, block.hash); err != nil {
			return err
		}
		latestTime = max(latestTime, block.time)
		mutations = append(mutations, kv.Mutation{Key: newBlockKey(block.sequence, summaryPart), Value: block.summary})
		if len(block.audits) > 0 {
			mutations = append(mutations, kv.Mutation{Key: newBlockKey(block.sequence, auditPart), Value: block.audits})
		}
	}
	if len(mutations) == 0 {
		return nil
	}
	// A query reads the block of every match, so the database comes first.
	if err := s.database.Write(mutations); err != nil {
		return err
	}
	s.index.Add(s.entryBuffer)
	s.ranges, s.latestTime = ranges, latestTime
	return nil
}

func (s *storage) isIndexFull() bool { return s.index.GetUnflushedCount() >= s.maxUnflushedEntryCount }

// commitManifest makes every written block durable. The writes behind progress must have completed.
func (s *storage) commitManifest(progress cursors) error {
	if err := s.database.Flush(); err != nil {
		return err
	}
	return s.index.Commit(func(runs []hashindex.RunInfo) error {
		payload, err := json.Marshal(manifest{Ranges: s.ranges, Runs: runs, LatestTime: s.latestTime, cursors: progress})
		if err != nil {
			return err
		}
		return disk.WriteChecksummedFile(s.fileSystem, s.manifestPath, formatVersion, payload)
	})
}

// readBlock returns the encoding of a block that has been written.
func (s *storage) readBlock(sequence uint64, includeAudit bool) ([]byte, error) {
	summary, err := s.database.Get(newBlockKey(sequence, summaryPart))
	if err == nil && summary == nil {
		err = fmt.Errorf("%w: history block %d is missing", platform.ErrCorrupt, sequence)
	}
	if err != nil || !includeAudit {
		return summary, err
	}
	audits, err := s.database.Get(newBlockKey(sequence, auditPart))
	return append(summary, audits...), err
}

func (s *storage) readParsedBlock(sequence uint64, includeAudit bool) (parsedBlock, error) {
	encoded, err := s.readBlock(sequence, includeAudit)
	if err != nil {
		return parsedBlock{}, err
	}
	return parseBlock(sequence, encoded, nil)
}

func (s *storage) verifyHash(sequence, expectedHash uint64) error {
	block, err := s.readParsedBlock(sequence, false)
	if err == nil && block.hash != expectedHash {
		return newHashError(sequence, block.hash, expectedHash)
	}
	return err
}

func (s *storage) closeFiles() error { return errors.Join(s.index.Close(), s.database.Close()) }
