package replica

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
)

const (
	backupDirectoryName = "backup"
	// A checkpoint is deleted once no backup has used it for checkpointIdleTimeout, and at maxCheckpointAge.
	checkpointIdleTimeout = time.Minute
	maxCheckpointAge      = 24 * time.Hour
	// checkpointConfirmationTimeout limits the wait for a peer's state hash.
	checkpointConfirmationTimeout = 5 * time.Second
	// checkpointUseInterval is the time after a request during which another backup should not begin.
	checkpointUseInterval = 10 * time.Second
	// maxBackupStatusAge keeps a follower that has just failed from being selected.
	maxBackupStatusAge = 2 * statusInterval
)

// checkpointer writes this replica's checkpoint for a backup. One replica of a group does so, normally a
// follower, so the majority that commits entries has no additional work. A replica has at most one checkpoint.
type checkpointer struct {
	*Replica
	// current is nil if there is none. lastFailure says why the last one was deleted.
	current     *checkpoint
	lastFailure string
}

// checkpoint is a snapshot directory with hard links to the executables. The history is read from the store,
// whose blocks never change apart from retention.
type checkpoint struct {
	epoch, index uint64
	directory    string
	description  *reprisev1.Checkpoint
	// isWritten is set once no job uses the directory. isConfirmed is set once a peer has had the same hash of the
	// whole state after the cut's entry, which keeps a damaged state out of a backup.
	isWritten, isConfirmed bool
	// inUseUntil is zero until the first request.
	startTime, idleDeadline, inUseUntil time.Duration
}

func (c *checkpoint) isReady() bool { return c.isWritten && c.isConfirmed }

// attachReplica deletes what an earlier process has left behind.
func (c *checkpointer) attachReplica(r *Replica) {
	c.Replica, c.lastFailure = r, "the node has restarted, or has installed a later snapshot"
	c.logRemoval(r.config.FileSystem.RemoveAll(filepath.Join(r.config.Directory, backupDirectoryName)))
}

func (c *checkpointer) logRemoval(err error) {
	if err != nil {
		c.config.Logger.Warn("cannot delete a backup checkpoint; the next start tries again", "error", err)
	}
}

// selectSlot returns a random follower that can serve a backup, or else this replica.
func (c *checkpointer) selectSlot() int {
	storedDeployments := c.listStoredDeployments()
	for _, slot := range c.config.Loop.Random().Perm(platform.GroupSize) {
		peer := &c.monitor.members[slot]
		if peer.status.GetVoter() && hasCompleteHistory(peer.status) && c.config.Loop.Now()-peer.receiveTime <= maxBackupStatusAge &&
			slices.Equal(peer.status.StoredDeployments, storedDeployments) {
			return slot
		}
	}
	return c.config.Self.Slot
}

// handleCut is called between the entry at index and next, which cuts. A cut that is replayed long after its
// time has no backup waiting for it.
func (c *checkpointer) handleCut(index uint64, next *enginepb.Entry) {
	cut := next.BackupCut
	c.discardCheckpoint(fmt.Sprintf("the backup of epoch %d has replaced it", cut.Epoch))
	switch age := c.config.Loop.WallTime().Sub(time.UnixMicro(next.Time)); {
	case int(cut.Slot) != c.config.Self.Slot:
		c.lastFailure = fmt.Sprintf("the node in slot %d has the checkpoint of epoch %d", cut.Slot, cut.Epoch)
	case age > checkpointIdleTimeout:
		c.lastFailure = fmt.Sprintf("by the node's clock, the cut was %v old when it was applied", age.Round(time.Second))
	default:
		now := c.config.Loop.Now()
		c.current = &checkpoint{
			epoch: cut.Epoch, index: index, description: c.describeState(), startTime: now, idleDeadline: now + checkpointIdleTimeout,
			directory: filepath.Join(c.config.Directory, backupDirectoryName, fmt.Sprint(cut.Epoch)),
		}
		c.config.Logger.Info("writing backup checkpoint", "epoch", cut.Epoch, "index", index)
		c.writeFiles(c.current)
	}
}

func (r *Replica) describeState() *reprisev1.Checkpoint {
	state := r.state
	description := &reprisev1.Checkpoint{
		FormatVersion: state.GetFormatVersion(), TimeMicros: state.GetTime(), StateHash: state.GetHash(),
		OpenTransactionCount: uint64(state.GetUsage().OpenTransactionCount), RetentionMicros: r.GetConfiguration().GetRetention(),
	}
	description.HistorySequence, description.HistoryHash = state.GetHistoryPosition()
	for group := range r.config.GroupCount {
		stream := state.GetStream(group)
		description.Streams = append(description.Streams,
			&reprisev1.StreamPosition{LastSent: stream.LastSent, LastAcknowledged: stream.LastAcknowledged, LastReceived: stream.LastReceived})
	}
	return description
}

// writeFiles lists the files once both the data checkpoint and the memory dump have ended.
func (c *checkpointer) writeFiles(target *checkpoint) {
	var failure error
	remainingCount := 2
	finishPart := func(err error) {
		failure = errors.Join(failure, err)
		remainingCount--
		if remainingCount == 0 {
			c.listFiles(target, failure)
		}
	}
	frozen, required := c.state.Freeze(), map[executables.Digest]bool{}
	var digests []executables.Digest
	for _, deployment := range c.getDeployments() {
		// A deployment that was only staged may be stored nowhere.
		digest := executables.Digest(deployment.Digest)
		digests, required[digest] = append(digests, digest), deployment.Activation != 0
	}
	c.data.Checkpoint(filepath.Join(target.directory, checkpointDirectoryName), finishPart)
	c.config.Loop.Submit(platform.QueueSnapshot, func() func() {
		err := c.config.FileSystem.MakeDirectories(filepath.Join(target.directory, executables.Subdirectory))
		for _, digest := range digests {
			path := executables.GetRelativePath(digest)
			if linkErr := c.config.FileSystem.Link(filepath.Join(c.config.Directory, path), filepath.Join(target.directory, path)); required[digest] {
				err = errors.Join(err, linkErr)
			}
		}
		if err == nil {
			err = c.dumpMemory(frozen, filepath.Join(target.directory, memoryFileName))
		}
		return func() {
			frozen.Release()
			finishPart(err)
		}
	})
}

func (c *checkpointer) listFiles(target *checkpoint, err error) {
	c.config.Loop.Submit(platform.QueueMaintenance, func() func() {
		var files [3][]*reprisev1.CheckpointFile
		for i, subdirectory := range [...]string{"", checkpointDirectoryName, executables.Subdirectory} {
			if err == nil {
				files[i], err = listRegularFiles(c.config.FileSystem, target.directory, subdirectory)
			}
		}
		return func() {
			target.isWritten = true
			target.description.StateFiles, target.description.Executables = append(files[0], files[1]...), files[2]
			if c.current != target {
				c.removeFiles(target)
			} else if err != nil {
				c.discardCheckpoint(fmt.Sprintf("it cannot be written: %v", err))
			}
		}
	})
}

func listRegularFiles(fileSystem platform.FileSystem, directory, subdirectory string) (files []*reprisev1.CheckpointFile, err error) {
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
		size, err := file.Size()
		err = errors.Join(err, file.Close())
		if err != nil {
			return nil, err
		}
		files = append(files, &reprisev1.CheckpointFile{Path: path, Size: size})
	}
	return files, nil
}

// handleTick confirms the checkpoint, and enforces its time limits.
func (c *checkpointer) handleTick() {
	switch current, now := c.current, c.config.Loop.Now(); {
	case current == nil:
	case c.monitor.isDiverged:
		c.discardCheckpoint("the node's state differs from the majority's")
	case now >= current.idleDeadline:
		c.discardCheckpoint(fmt.Sprintf("it was not used for %v", checkpointIdleTimeout))
	case now-current.startTime >= maxCheckpointAge:
		c.discardCheckpoint(fmt.Sprintf("it has reached the age limit of %v", maxCheckpointAge))
	case current.isConfirmed || c.monitor.isConfirmedAt(current.index+1):
		current.isConfirmed = true
	case now-current.startTime >= checkpointConfirmationTimeout:
		c.discardCheckpoint(fmt.Sprintf("no peer has confirmed its state hash within %v", checkpointConfirmationTimeout))
	}
}

// discardCheckpoint deletes the checkpoint, if there is one, as soon as no job writes to it.
func (c *checkpointer) discardCheckpoint(reason string) {
	if discarded := c.current; discarded != nil {
		c.current, c.lastFailure = nil, reason
		c.config.Logger.Info("deleting backup checkpoint", "epoch", discarded.epoch, "reason", reason)
		if discarded.isWritten {
			c.removeFiles(discarded)
		}
	}
}

func (c *checkpointer) removeFiles(discarded *checkpoint) {
	c.config.Loop.Submit(platform.QueueMaintenance, func() func() {
		err := c.config.FileSystem.RemoveAll(discarded.directory)
		return func() { c.logRemoval(err) }
	})
}
