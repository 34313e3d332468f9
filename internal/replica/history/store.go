// Package history stores a group's outcomes and message receipts as a hash chain of blocks, and finds them
// by transaction ID and message digest.
//
// Apply appends to the history but never reads it, and snapshots do not contain it. After a restart the
// store may be ahead of the state machine. After a snapshot is installed it has a gap, which it backfills
// from its peers; until then it refuses look-ups. Restart and catch-up thus do not depend on its size.
//
// Blocks are split into parts, compressed by package columnar and stored by package pagelog. Package hashindex maps
// IDs and digests to sequences.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
)

// The defaults for the zero values of Config.
const (
	DefaultScrubInterval          = 10 * time.Minute
	DefaultMaxUnflushedEntryCount = 500_000 // With one further write, the entries fit into a table for 2^19.
)

const errorLogInterval = 10 * time.Second

// ErrIncomplete is matched by the error of a query that needs blocks that have not been backfilled yet.
var ErrIncomplete = errors.New("history is incomplete")

// Config is the environment of a Store.
type Config struct {
	Self       platform.NodeID
	Loop       platform.Loop
	Network    platform.Network
	FileSystem platform.FileSystem
	Directory  string
	// Retention is how long results and audits are kept, measured by the latest block or SetRetention.
	// Queries omit them a few seconds later, and their space is freed within a further eighth of the period plus a
	// minute. Open requires a positive value.
	Retention time.Duration
	// ScrubInterval is the delay between the end of a scrub and the start of the next.
	ScrubInterval time.Duration
	// MaxUnflushedEntryCount is the number of IDs and digests that are indexed in memory, at about 32 bytes
	// each, before they are written to disk. It has no effect on results.
	MaxUnflushedEntryCount int
	// MayCommit, unless nil, returns false to delay the commits that the store makes for its maintenance.
	MayCommit func() bool
	// Logger may be nil.
	Logger *slog.Logger
	// OnCorruption is called on the loop, at most once, when stored data is damaged or contradicts the state
	// machine. From then on the store ignores writes and fails queries; the caller must discard Directory.
	OnCorruption func(error)
}

// Store is one replica's history. All methods except Close are called on the loop and do not block. Every
// done callback runs on the loop, once, after the method has returned. If a database must be reopened,
// or a block in memory is damaged, the store calls Loop.Restart.
type Store struct {
	config  Config
	storage *storage
	// err is the permanent failure of the store.
	err         error
	nextLogTime time.Duration
	faults      faults

	// position is the latest block of the state machine.
	position uint64
	// stored is the status after the latest write. known also includes the unwritten blocks of the tail, and tracks no
	// hashes.
	stored storageStatus
	known  rangeSet
	// durablePrefixLength is the number of blocks before the first gap as of the last commit.
	durablePrefixLength uint64
	// These are set by LimitExpiryTime, LimitReceiptExpiryTime and SetRetention.
	maxExpiryTime, maxReceiptExpiryTime, logTime int64
	// logRetention is the retention that is in effect at logTime.
	logRetention time.Duration

	readers     [platform.QueueCount]queueReader
	tail        tail
	writer      writer
	queries     queryQueues
	backfill    backfill
	maintenance maintenance
}

// Open opens or creates the store in config.Directory. It blocks for a time that does not depend on the
// number of blocks, and does not use config.Loop. Background work starts with SetPosition or Append.
func Open(config Config) (*Store, error) {
	if config.Retention <= 0 {
		return nil, fmt.Errorf("open history: Retention is %v, expected a positive duration", config.Retention)
	}
	config.ScrubInterval = cmp.Or(config.ScrubInterval, DefaultScrubInterval)
	config.MaxUnflushedEntryCount = cmp.Or(config.MaxUnflushedEntryCount, DefaultMaxUnflushedEntryCount)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	opened, progress, err := openStorage(config)
	if err != nil {
		return nil, fmt.Errorf("open history in %s: %w", config.Directory, err)
	}
	s := &Store{config: config, storage: opened, stored: opened.getStatus(), known: opened.ranges.copyWithoutHashes()}
	s.maintenance.cursors, s.maxExpiryTime, s.maxReceiptExpiryTime = progress, math.MaxInt64, math.MaxInt64
	s.backfill = backfill{peerSlot: s.getNextPeerSlot(config.Self.Slot), timeout: minResponseTimeout}
	s.position, s.durablePrefixLength = s.known.getLastSequence(), s.known.getPrefixLength()
	return s, nil
}

// SetPosition states that the state machine is at the block with the given sequence and hash. Every block up
// to it that the store lacks is a gap. The position is not stored: call this whenever a snapshot is loaded,
// including a local one after a restart.
func (s *Store) SetPosition(sequence, hash uint64) {
	s.position = sequence
	s.backfill.anchorSequence, s.backfill.anchorHash = sequence, hash
	if s.known.containsBlock(sequence) {
		s.submitRead(platform.QueueHistory, func(blocks blockView) func() {
			err := blocks.verifyHash(sequence, hash)
			return func() { s.handleError("verify position", err) }
		})
	}
	if s.durablePrefixLength < sequence {
		s.scheduleCommit(0)
	}
	s.startMaintenance()
	s.requestBlocks()
}

// Append adds the state machine's next block, encoded with its audits last, and takes ownership of encoded.
// It skips a sequence that the store already has, but compares the last of those: an earlier process may have
// written them from a damaged state.
func (s *Store) Append(sequence uint64, encoded []byte) {
	s.position = sequence
	s.startMaintenance()
	if stored, isFound := s.stored.ranges.findRange(sequence); isFound && stored.Last == sequence {
		s.reportContradiction(verifyBlockHash(sequence, encoded, stored.LastHash))
	}
	// A block below the tail can follow a SetPosition that went back. It is left to the backfill.
	if s.err != nil || s.known.containsBlock(sequence) || sequence < s.tail.lastSequence {
		return
	}
	s.known.addSequence(sequence)
	s.tail.appendBlock(newEncodedBlock(sequence, encoded))
	s.scheduleWrite()
}

// VerifyNotAhead states that the state machine has produced every block with a time before entryTime. A further
// block of that time in the store comes from a damaged state, and Append might never reach it.
func (s *Store) VerifyNotAhead(entryTime int64) {
	if lastSequence := s.stored.ranges.getLastSequence(); lastSequence > s.position && s.stored.latestTime < entryTime {
		s.reportContradiction(fmt.Errorf("%w: the history has %d blocks, but the log has produced %d",
			platform.ErrCorrupt, lastSequence, s.position))
	}
}

// IsComplete reports whether the store has every block up to the position and has not failed.
func (s *Store) IsComplete() bool { return s.err == nil && s.known.getPrefixLength() >= s.position }

// GetBacklogBytes returns the size of the blocks that were appended but not yet written. It is below 1 MiB
// while the disk keeps up; the caller bounds it by admission control.
func (s *Store) GetBacklogBytes() int { return s.tail.unwrittenBytes }

// Close releases the files after the loop has stopped and its jobs have ended. Like a crash, it may lose
// the blocks that were appended after the last Sync.
func (s *Store) Close() error { return s.storage.closeFiles() }

func (s *Store) checkComplete() error {
	if s.err != nil || s.IsComplete() {
		return s.err
	}
	return fmt.Errorf("%w: block %d of %d has not been backfilled",
		ErrIncomplete, s.known.getPrefixLength()+1, s.position)
}

// handleError fails the store if err is permanent, and otherwise logs it unless it is nil.
func (s *Store) handleError(operation string, err error) {
	s.faults.recordResult(operation, err, s.config.Loop.Now())
	if err == nil || s.err != nil {
		return
	}
	if !kv.IsPermanent(err) && !errors.Is(err, platform.ErrDamagedMemory) {
		s.logWarning("history operation failed", "operation", operation, "error", err)
		return
	}
	s.err = fmt.Errorf("history: %s: %w", operation, err)
	s.config.Logger.Error("history store failed", "error", s.err)
	s.failSyncs(s.err)
	if !errors.Is(err, platform.ErrCorrupt) {
		s.config.Loop.Restart(s.err)
	} else if s.config.OnCorruption != nil {
		s.config.OnCorruption(s.err)
	}
}

// logWarning logs at most once per errorLogInterval.
func (s *Store) logWarning(message string, arguments ...any) {
	if now := s.config.Loop.Now(); now >= s.nextLogTime {
		s.nextLogTime = now + errorLogInterval
		s.config.Logger.Warn(message, arguments...)
	}
}
