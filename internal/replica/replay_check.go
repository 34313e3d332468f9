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
	confirmedStateVersion = 1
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
	_                 uint64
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
// Those hashes come from the logged confirmations, which cover every output of the group.
type replayCheck struct {
	environment
	fileSystem platform.FileSystem
	path       string

	// expected is what an earlier process has stored. It is zero once the replica has reached its index.
	expected indexedHash
	latest   indexedHash
	// recentHashes is indexed by Index modulo its length.
	recentHashes [recentHashCount]indexedHash
	// confirmed is the latest hash that a peer has had too, and stored the latest one in the file.
	confirmed, stored indexedHash
	durableBlockCount uint64
	// nextRecord is the record that does not hold stored.
	nextRecord int
	isWriting  bool
}

// openReplayCheck blocks. It ignores a damaged or unreadable record, which only makes the check cover less of the log.
func openReplayCheck(env environment, fileSystem platform.FileSystem, directory string) (*replayCheck, error) {
	c := &replayCheck{
		environment: env, fileSystem: fileSystem, path: filepath.Join(directory, consensus.ApplicationFilePath),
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
		if err == nil && decoded.State.Index > c.stored.Index {
			c.stored, c.nextRecord = decoded.State, (record+1)%confirmedStateRecordCount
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
func (c *replayCheck) isPending() bool { return c.expected.Index != 0 }

// handleSnapshot is called when the state is replaced by that after the entry at index, which a peer has confirmed.
func (c *replayCheck) handleSnapshot(index uint64) {
	clear(c.recentHashes[:])
	if index >= c.expected.Index {
		c.expected = indexedHash{}
	}
}

// checkEntry takes the attested state hash after each entry.
func (c *replayCheck) checkEntry(index, hash uint64) error {
	c.latest = indexedHash{index, hash}
	c.recentHashes[index%recentHashCount] = c.latest
	if !c.isPending() || index < c.expected.Index {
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
	own := c.recentHashes[logged.Index%recentHashCount]
	if own.Index != logged.Index {
		return nil // The entry precedes the snapshot, or is so old that its confirmation releases no output.
	}
	if own == logged {
		if logged.Index > c.confirmed.Index {
			c.confirmed = logged
		}
		return nil
	}
	err := fmt.Errorf("the state hash at log index %d is %016x, but the majority's is %016x according to the log",
		own.Index, own.Hash, logged.Hash)
	if c.isPending() {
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
	if c.isWriting || c.confirmed == c.stored {
		return
	}
	c.isWriting = true
	confirmed, record := confirmedState{State: c.confirmed, DurableBlockCount: durableBlockCount}, c.nextRecord
	c.loop.Submit(platform.QueueMaintenance, func() func() {
		err := c.writeRecord(record, confirmed)
		return func() {
			c.isWriting = false
			if err == nil {
				c.stored, c.nextRecord = confirmed.State, (record+1)%confirmedStateRecordCount
			}
		}
	})
}

// storeLastHash is called after the loop and its jobs have stopped.
func (c *replayCheck) storeLastHash() error {
	if c.confirmed == c.stored {
		return nil
	}
	return c.writeRecord(c.nextRecord, confirmedState{State: c.confirmed, DurableBlockCount: c.durableBlockCount})
}

func (c *replayCheck) writeRecord(record int, confirmed confirmedState) error {
	file, err := c.fileSystem.Open(c.path)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		file, err = c.fileSystem.Create(c.path)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(confirmed.encodeRecord(), int64(record*confirmedStateBlockBytes))
	err = errors.Join(err, file.Sync(), file.Close())
	if isNew {
		err = errors.Join(err, c.fileSystem.SyncDirectory(filepath.Dir(c.path)))
	}
	return err
}
