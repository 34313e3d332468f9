package replica

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/executables"
)

const (
	backupDirectoryName = "checkpoint.tmp"
	// Earlier releases kept their checkpoints under legacyBackupDirectoryName, where an operator may keep backups too.
	legacyBackupDirectoryName = "backup"
	// A checkpoint is deleted once no backup has used it for checkpointIdleTimeout, and at maxCheckpointAge.
	checkpointIdleTimeout = time.Minute
	maxCheckpointAge      = 24 * time.Hour
	// checkpointConfirmationTimeout limits the wait for a peer's state hash.
	checkpointConfirmationTimeout = 5 * time.Second
	// checkpointUseInterval is the time after a request during which another backup should not begin.
	checkpointUseInterval = 10 * time.Second
)

// Checkpoint describes the state of a group at the cut of a backup. Time and Retention are in microseconds.
type Checkpoint struct {
	FormatVersion                   uint32
	Time, Retention                 int64
	StateHash, OpenTransactionCount uint64
	HistorySequence, HistoryHash    uint64
	// Streams is indexed by group.
	Streams                 []StreamPosition
	StateFiles, Executables []CheckpointFile
	ShardMap                *keyspace.ShardMap
}

// StreamPosition counts the chunks of messages to and from one group.
type StreamPosition struct{ LastSent, LastAcknowledged, LastReceived uint64 }

// CheckpointFile has a Path that is relative to the directory of its checkpoint.
type CheckpointFile struct {
	Path string
	Size int64
	// Checksum is the result of snapshot.ComputeChecksum, which a download verifies.
	Checksum uint64
}

// checkpointer writes this replica's checkpoint for a backup. One replica of a group does so, normally a
// follower, so the majority that commits entries has no additional work. A replica has at most one checkpoint.
type checkpointer struct {
	environment
	fileSystem platform.FileSystem
	directory  string
	machine    *stateMachine
	loader     *stateLoader
	divergence *divergenceDetector
	// requestSnapshot lets consensus find out whether a checkpoint that does not load calls for a rebuild.
	requestSnapshot func()

	// current is nil if there is none. lastFailure says why the last one was deleted.
	current     *storedCheckpoint
	lastFailure string
}

// storedCheckpoint is a snapshot directory with hard links to the executables. The history is read from the store,
// whose blocks never change apart from retention.
type storedCheckpoint struct {
	epoch, index uint64
	directory    string
	description  *Checkpoint
	// isWritten is set once no job uses the directory. isConfirmed is set once a peer has had the same hash of the
	// whole state after the cut's entry, which keeps a damaged state out of a backup.
	isWritten, isConfirmed bool
	// inUseUntil is zero until the first request.
	startTime, idleDeadline, inUseUntil time.Duration
}

func (c *storedCheckpoint) isReady() bool { return c.isWritten && c.isConfirmed }

// newCheckpointer deletes the checkpoints that an earlier process has left in the data directory.
func newCheckpointer(
	env environment, fileSystem platform.FileSystem, directory string, machine *stateMachine, loader *stateLoader,
	divergence *divergenceDetector, requestSnapshot func(),
) *checkpointer {
	c := &checkpointer{
		environment: env, fileSystem: fileSystem, directory: directory, machine: machine, loader: loader,
		divergence: divergence, requestSnapshot: requestSnapshot,
		lastFailure: "the node has restarted, or has installed a later snapshot",
	}
	c.logRemoval(fileSystem.RemoveAll(filepath.Join(directory, backupDirectoryName)))
	c.removeLegacyCheckpoints()
	return c
}

func (c *checkpointer) removeLegacyCheckpoints() {
	parent := filepath.Join(c.directory, legacyBackupDirectoryName)
	entries, _ := c.fileSystem.List(parent) // It normally does not exist.
	for _, entry := range entries {
		_, epochErr := strconv.ParseUint(entry.Name, 10, 64)
		hasDump, _ := disk.Exists(c.fileSystem, filepath.Join(parent, entry.Name, memoryFileName))
		if epochErr == nil && hasDump {
			c.logRemoval(c.fileSystem.RemoveAll(filepath.Join(parent, entry.Name)))
		}
	}
}

// findCheckpoint returns the checkpoint of an epoch, and records a use unless isProbe is set.
func (c *checkpointer) findCheckpoint(epoch uint64, isProbe bool) (*storedCheckpoint, *request.Error) {
	current := c.current
	if current == nil || current.epoch != epoch {
		reason := c.lastFailure
		if current != nil {
			reason = "it has the checkpoint of another backup"
		}
		return nil, request.NewError(request.NotFound,
			"node %v has no checkpoint of epoch %d: %s", c.self, epoch, reason)
	}
	if now := c.loop.Now(); !isProbe {
		current.idleDeadline, current.inUseUntil = now+checkpointIdleTimeout, now+checkpointUseInterval
	}
	return current, nil
}

func (c *checkpointer) logRemoval(err error) {
	if err != nil {
		c.logger.Warn("cannot delete a backup checkpoint; the next start tries again", "error", err)
	}
}

// handleCut is called between the entry at index and next, which cuts. A cut that is replayed long after its
// time has no backup waiting for it.
func (c *checkpointer) handleCut(index uint64, next *enginepb.Entry, retentionMicros, groupTime int64) {
	cut := next.BackupCut
	c.discardCheckpoint(fmt.Sprintf("the backup of epoch %d has replaced it", cut.Epoch))
	switch age := time.Duration(groupTime-next.Time) * time.Microsecond; {
	case int(cut.Slot) != c.self.Slot:
		c.lastFailure = fmt.Sprintf("the node in slot %d has the checkpoint of epoch %d", cut.Slot, cut.Epoch)
	case age > checkpointIdleTimeout:
		c.lastFailure = fmt.Sprintf("the cut was %v old when it was applied",
			age.Round(time.Second))
	default:
		now := c.loop.Now()
		c.current = &storedCheckpoint{
			epoch: cut.Epoch, index: index, description: c.machine.describeCheckpoint(),
			startTime: now, idleDeadline: now + checkpointIdleTimeout,
			directory: filepath.Join(c.directory, backupDirectoryName, fmt.Sprint(cut.Epoch)),
		}
		c.current.description.Retention = retentionMicros
		c.logger.Info("writing backup checkpoint", "epoch", cut.Epoch, "index", index)
		c.writeFiles(c.current)
	}
}

// writeFiles lists the files once both the data checkpoint and the memory dump have ended.
func (c *checkpointer) writeFiles(target *storedCheckpoint) {
	finishPart := joinCompletions(2, func(err error) { c.listFiles(target, err) })
	frozen, required := c.machine.state.Freeze(), map[executables.Digest]bool{}
	var digests []executables.Digest
	for _, deployment := range c.machine.getDeployments() {
		// A deployment that was only staged may be stored nowhere.
		digest := executables.Digest(deployment.Digest)
		digests, required[digest] = append(digests, digest), deployment.Activation != 0
	}
	c.machine.data.Checkpoint(filepath.Join(target.directory, checkpointDirectoryName), finishPart)
	c.loop.Submit(platform.QueueSnapshot, func() func() {
		err := c.fileSystem.MakeDirectories(filepath.Join(target.directory, executables.Subdirectory))
		for _, digest := range digests {
			path := executables.GetRelativePath(digest)
			linkErr := c.fileSystem.Link(filepath.Join(c.directory, path), filepath.Join(target.directory, path))
			if required[digest] {
				err = errors.Join(err, linkErr)
			}
		}
		if err == nil {
			err = c.loader.dumpMemory(frozen, target.directory)
		}
		return func() {
			frozen.Release()
			finishPart(err)
		}
	})
}

// listFiles proves that the files load, so that no backup gets a checkpoint that cannot be restored. That follows the checksums,
// so that no damage can pass both.
func (c *checkpointer) listFiles(target *storedCheckpoint, err error) {
	c.loop.Submit(platform.QueueSnapshot, func() func() {
		var files [4][]CheckpointFile
		for i, subdirectory := range [...]string{"", checkpointDirectoryName, rowDirectoryName, executables.Subdirectory} {
			if err == nil {
				files[i], err = listRegularFiles(c.fileSystem, target.directory, subdirectory)
			}
		}
		if errors.Is(err, snapshot.ErrDamagedSegment) {
			c.loader.rows.markIfCorrupt(err)
		} else if err == nil {
			err = c.loader.verifySnapshot(target.directory)
		}
		return func() {
			if errors.Is(err, platform.ErrCorrupt) {
				c.requestSnapshot()
			}
			target.isWritten = true
			target.description.StateFiles, target.description.Executables = slices.Concat(files[:3]...), files[3]
			if c.current != target {
				c.removeFiles(target)
			} else if err != nil {
				c.discardCheckpoint(fmt.Sprintf("it cannot be written: %v", err))
			}
		}
	})
}

func listRegularFiles(
	fileSystem platform.FileSystem, directory, subdirectory string,
) (files []CheckpointFile, err error) {
	entries, err := fileSystem.List(filepath.Join(directory, subdirectory))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.IsDirectory {
			continue
		}
		path := filepath.Join(subdirectory, entry.Name)
		file, err := fileSystem.OpenReadOnly(filepath.Join(directory, path))
		if err != nil {
			return nil, err
		}
		listed := CheckpointFile{Path: path}
		listed.Size, err = file.Size()
		if err == nil {
			listed.Checksum, err = snapshot.ComputeChecksum(path, file, listed.Size)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		files = append(files, listed)
	}
	return files, nil
}

// handleTick confirms the checkpoint, and enforces its time limits.
func (c *checkpointer) handleTick() {
	switch current, now := c.current, c.loop.Now(); {
	case current == nil:
	case c.divergence.isDiverged:
		c.discardCheckpoint("the node's state differs from the majority's")
	case now >= current.idleDeadline:
		c.discardCheckpoint(fmt.Sprintf("it was not used for %v", checkpointIdleTimeout))
	case now-current.startTime >= maxCheckpointAge:
		c.discardCheckpoint(fmt.Sprintf("it has reached the age limit of %v", maxCheckpointAge))
	case current.isConfirmed || c.divergence.isConfirmedAt(current.index+1):
		current.isConfirmed = true
	case now-current.startTime >= checkpointConfirmationTimeout:
		c.discardCheckpoint(
			fmt.Sprintf("no peer has confirmed its state hash within %v", checkpointConfirmationTimeout))
	}
}

// discardCheckpoint deletes the checkpoint, if there is one, as soon as no job writes to it.
func (c *checkpointer) discardCheckpoint(reason string) {
	if discarded := c.current; discarded != nil {
		c.current, c.lastFailure = nil, reason
		c.logger.Info("deleting backup checkpoint", "epoch", discarded.epoch, "reason", reason)
		if discarded.isWritten {
			c.removeFiles(discarded)
		}
	}
}

func (c *checkpointer) removeFiles(discarded *storedCheckpoint) {
	c.loop.Submit(platform.QueueMaintenance, func() func() {
		err := c.fileSystem.RemoveAll(discarded.directory)
		return func() { c.logRemoval(err) }
	})
}
