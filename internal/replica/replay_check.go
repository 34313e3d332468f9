package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
)

const (
	confirmedStateVersion = 2
	// The file has two records, which are overwritten alternately, so that a torn write leaves the earlier one. Each is
	// a confirmedState in little-endian order inside disk.EncodeChecksummed, at the start of its own disk block.
	confirmedStateRecordCount = 2
	confirmedStateBlockBytes  = 4 << 10
	recentHashCount           = attestation.MaxConfirmationAge
)

// indexedHash is the attested state hash after the log entry at Index.
type indexedHash struct{ Index, Hash uint64 }

// confirmedState is one record of the file. DurableBlockCount is history.Store.GetDurablePrefixLength.
type confirmedState struct {
	State             indexedHash
	DurableBlockCount uint64
	// Sequence counts the records that have been written.
	Sequence uint64
	Hashes   storedHashes
}

func (s confirmedState) encodeRecord() []byte {
	payload, _ := binary.Append(nil, binary.LittleEndian, s) // It fails only for a type without a fixed size.
	return disk.EncodeChecksummed(confirmedStateVersion, payload)
}

// replayCheck verifies that a restart replays the log to the state that the group had before. The comparison with the
// peers cannot, because a defect can make all of them replay it differently in the same way.
//
// It stores the latest state hash that a peer has had too. That hash includes a chain over all earlier entries. One
// that no peer has confirmed may come from damaged memory, which a restart is meant to repair.
//
// Those hashes come from the logged confirmations. With the storedHashes, they cover every output of the group.
type replayCheck struct {
	environment
	fileSystem platform.FileSystem
	path       string
	// file is nil or open. Only the job of startWrite uses it.
	file platform.File

	// expected is what an earlier process has stored. It is zero once the replica has reached its index.
	expected indexedHash
	latest   indexedHash
	// recentHashes is indexed by Index modulo its length.
	recentHashes [recentHashCount]entryHash
	// confirmed is the latest hash that a peer has had too, and stored the latest one in the file.
	confirmed, stored indexedHash
	durableBlockCount uint64
	// sequence is that of the record that holds stored.
	sequence  uint64
	isWriting bool

	// hashes ends with the elements of unwrittenHashes, for which no write has begun.
	hashes          storedHashes
	unwrittenHashes []entryHash
	// contradicted is the last element of hashes that the replay has not reproduced, or zero.
	contradicted entryHash
	// reportHashes is called after each write with new hashes. It gets none if the write has failed.
	reportHashes func(stored []entryHash)
}

// openReplayCheck blocks. It ignores a damaged or unreadable record, which only makes the check cover less of the log.
func openReplayCheck(env environment, fileSystem platform.FileSystem, directory string, reportHashes func([]entryHash)) (*replayCheck, error) {
	c := &replayCheck{
		environment: env, fileSystem: fileSystem, path: filepath.Join(directory, consensus.ApplicationFilePath),
		hashes: storedHashes{IsIncomplete: true}, reportHashes: reportHashes,
	}
	content, err := disk.ReadFile(fileSystem, c.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(platform.ClassifyReadError(err), platform.ErrUnreadable) {
		return nil, err
	}
	recordBytes := len(confirmedState{}.encodeRecord())
	for record := range confirmedStateRecordCount {
		encoded := content[min(record*confirmedStateBlockBytes, len(content)):]
		var decoded confirmedState
		payload, _, err := disk.DecodeChecksummed(encoded[:min(recordBytes, len(encoded))], confirmedStateVersion)
		if err == nil {
			_, err = binary.Decode(payload, binary.LittleEndian, &decoded)
		}
		if err == nil && decoded.Sequence > c.sequence {
			c.stored, c.sequence, c.hashes = decoded.State, decoded.Sequence, decoded.Hashes
			c.durableBlockCount = decoded.DurableBlockCount
		}
	}
	c.expected, c.confirmed = c.stored, c.stored
	return c, nil
}

// checkHistory returns an error if the history that was just opened has lost blocks. The replica must not go on as a
// voter then, because it may have been one of their three copies.
func (c *replayCheck) checkHistory(durableBlockCount uint64) error {
	if durableBlockCount < c.durableBlockCount {
		return fmt.Errorf("%w: the history has %d blocks, but %d were durable",
			platform.ErrCorrupt, durableBlockCount, c.durableBlockCount)
	}
	return nil
}

// isPending reports whether the state may still turn out to differ. Nothing durable may be derived from it until then.
func (c *replayCheck) isPending() bool { return c.awaitsConfirmedHash() || c.isContradicted() }

// awaitsConfirmedHash reports whether the replica has yet to reproduce a hash that a peer has had too.
func (c *replayCheck) awaitsConfirmedHash() bool { return c.expected.Index != 0 }

// isContradicted reports whether the replay differs from a stored hash that no peer has confirmed. Either this process
// or the earlier one is wrong, and a logged confirmation or the peers' stored hashes tell which.
func (c *replayCheck) isContradicted() bool { return c.contradicted.Index != 0 }

// handleSnapshot is called when the state is replaced by that after the entry at index, which a peer has confirmed.
func (c *replayCheck) handleSnapshot(index uint64) {
	clear(c.recentHashes[:])
	if index >= c.expected.Index {
		c.expected = indexedHash{}
	}
	c.contradicted = entryHash{}
}

// checkEntry takes the attested state hash after each entry.
func (c *replayCheck) checkEntry(own entryHash) error {
	index, hash := own.Index, own.Hash
	c.latest = indexedHash{index, hash}
	c.recentHashes[index%recentHashCount] = own
	for _, earlier := range c.hashes.listHashes() {
		if own.contradicts(earlier) {
			c.contradicted = earlier
		}
	}
	if !c.awaitsConfirmedHash() || index < c.expected.Index {
		return nil
	}
	if c.expected != c.latest {
		return newReplayError(fmt.Errorf("the state hash at log index %d is %016x, but it was %016x at index %d",
			index, hash, c.expected.Hash, c.expected.Index))
	}
	c.expected = indexedHash{}
	return nil
}

// checkLoggedHash takes a logged confirmation. The error matches platform.ErrIrreproducibleState if an
// earlier process has had the logged hash. After any error, isPending is true.
func (c *replayCheck) checkLoggedHash(logged indexedHash) error {
	c.deleteCoveredHashes(logged.Index)
	own := c.recentHashes[logged.Index%recentHashCount]
	if own.Index != logged.Index {
		return nil // The entry precedes the snapshot, or is so old that its confirmation releases no output.
	}
	if own.Hash == logged.Hash {
		if logged.Index >= c.contradicted.Index {
			c.contradicted = entryHash{}
		}
		if logged.Index > c.confirmed.Index {
			c.confirmed = logged
		}
		return nil
	}
	err := fmt.Errorf("the state hash at log index %d is %016x, but the majority's is %016x according to the log",
		own.Index, own.Hash, logged.Hash)
	if c.awaitsConfirmedHash() {
		return newReplayError(err)
	}
	c.expected = logged
	return fmt.Errorf("%w; if a majority reports this, start the release that wrote the log, and see docs/recovery.md", err)
}

func newReplayError(difference error) error {
	return fmt.Errorf("%w: the replay of the log differs from its first application (%v); "+
		"start the release that wrote the log, and see docs/recovery.md", platform.ErrIrreproducibleState, difference)
}

// handleTick stores the confirmed hash. After an error the next tick tries again.
func (c *replayCheck) handleTick(durableBlockCount uint64) {
	c.durableBlockCount = durableBlockCount
	if c.confirmed != c.stored {
		c.startWrite()
	}
}

func (c *replayCheck) newRecord() confirmedState {
	return confirmedState{State: c.confirmed, DurableBlockCount: c.durableBlockCount, Sequence: c.sequence + 1, Hashes: c.hashes}
}

// startWrite has no effect during another write.
func (c *replayCheck) startWrite() {
	if c.isWriting {
		return
	}
	record, added := c.newRecord(), c.unwrittenHashes
	c.isWriting, c.unwrittenHashes = true, nil
	c.loop.Submit(platform.QueueConfirmedState, func() func() {
		err := c.writeRecord(record)
		return func() {
			c.isWriting = false
			if err == nil {
				c.stored, c.sequence = record.State, record.Sequence
			}
			if len(c.unwrittenHashes) > 0 {
				c.startWrite()
			}
			if len(added) > 0 && err == nil {
				c.reportHashes(added)
			} else if len(added) > 0 {
				c.reportHashes(nil)
			}
		}
	})
}

// storeLastHash is called after the loop and its jobs have stopped.
func (c *replayCheck) storeLastHash() (err error) {
	if c.confirmed != c.stored {
		err = c.writeRecord(c.newRecord())
	}
	return errors.Join(err, c.closeFile())
}

func (c *replayCheck) writeRecord(record confirmedState) (err error) {
	isOpening := c.file == nil
	if isOpening {
		c.file, err = c.fileSystem.Open(c.path)
		if errors.Is(err, fs.ErrNotExist) {
			c.file, err = c.fileSystem.Create(c.path)
		}
		if err != nil {
			c.file = nil
			return err
		}
	}
	_, err = c.file.WriteAt(record.encodeRecord(), int64(record.Sequence%confirmedStateRecordCount*confirmedStateBlockBytes))
	err = errors.Join(err, c.file.Sync())
	// The attempt or the process that has created the file may not have synced its name.
	if isOpening {
		err = errors.Join(err, c.fileSystem.SyncDirectory(filepath.Dir(c.path)))
	}
	if err != nil {
		return errors.Join(err, c.closeFile())
	}
	return nil
}

func (c *replayCheck) closeFile() error {
	if c.file == nil {
		return nil
	}
	file := c.file
	c.file = nil
	return file.Close()
}
