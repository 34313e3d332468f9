package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// MaxEntryBytes limits the data of one proposal.
	MaxEntryBytes = 8 << 20
	// MaxUnappliedBytes limits the proposals that a leader has accepted and not yet applied.
	MaxUnappliedBytes = 64 << 20
	// MaxPendingReads limits the calls of ReadIndex that have not finished.
	MaxPendingReads = 1 << 18
)

// Defaults for the optional fields of Config.
const (
	DefaultHeartbeatInterval = 100 * time.Millisecond
	DefaultElectionTimeout   = 900 * time.Millisecond
	DefaultDiskStallTimeout  = 2 * time.Second
	DefaultReadTimeout       = 3 * time.Second
)

// Errors of Propose and ReadIndex. After any of them, the proposal is not in the log.
var (
	// ErrNotLeader means that this node is not the leader, or is transferring its leadership.
	ErrNotLeader = errors.New("this node is not the leader")
	// ErrBusy means that MaxUnappliedBytes or MaxPendingReads is reached.
	ErrBusy = errors.New("too many requests are in progress")
	// ErrReadTimeout means that a read index was not confirmed and applied within Config.ReadTimeout.
	ErrReadTimeout = errors.New("the read index was not confirmed and applied in time")
)

// Application is the replicated state machine. Its methods are called on the state stage, and may call any
// method of the Client except Receive, Flush and Close. It calls each done function on the state stage too.
type Application interface {
	// Apply receives every committed entry in order. Data is nil for Raft's own entries. It is never
	// modified or reused, but it may share its allocation with other entries.
	Apply(index, term uint64, data []byte)
	// PrepareSnapshot lets the application select the entry of the next snapshot. It calls done between
	// entries or at the end of Apply. With nil, done calls WriteSnapshot. An error counts as one of WriteSnapshot.
	PrepareSnapshot(done func(error))
	// WriteSnapshot follows PrepareSnapshot, and Apply continues while it is in progress. It calls
	// done once it has written the state as of the last applied entry into directory, which
	// exists and is empty. The Node syncs the files. See snapshot.IsImmutablePath for hard links.
	// An error that matches snapshot.ErrCanceled abandons the snapshot without a fault.
	WriteSnapshot(directory string, done func(error))
	// LoadSnapshot loads and verifies a snapshot in the background and calls done. Unless
	// there is an error or the process ends, the Client later calls either install, which replaces the
	// state, or discard, which frees what was loaded. Until then it starts no other LoadSnapshot or
	// WriteSnapshot, but Apply may continue. The application never modifies directory, which is deleted
	// when a later snapshot exists. An empty directory name means the empty initial state.
	LoadSnapshot(directory string, done func(install, discard func(), err error))
	// ChangeRole is called after Role, Term, LeaderSlot or Serving of the Status has changed, and before
	// any further entry is applied.
	ChangeRole()
	// CanLead returns false to make the node campaign only as a fallback, and transfer its leadership
	// to a peer that can lead.
	CanLead() bool
	// CanVote returns false to keep a learner from requesting promotion.
	CanVote() bool
}

// Config holds the parameters of Open.
type Config struct {
	ClusterID  string
	Self       platform.NodeID
	Stages     platform.Stages
	FileSystem platform.FileSystem
	// Directory is the node's data directory. The subdirectories "consensus" and "damaged" belong to
	// this package, and "data", "history" and "executables" to the application.
	Directory string
	// MarkerPath names a file on MarkerFileSystem that outlives the process and is in no backup.
	MarkerFileSystem platform.FileSystem
	MarkerPath       string
	// BootID changes whenever the machine boots.
	BootID      string
	Application Application
	// SnapshotLogBytes is the log volume that causes a snapshot of a small state.
	SnapshotLogBytes int64

	// The remaining fields are optional.

	Logger *slog.Logger
	// PrepareEntry precedes the Apply of each entry with data. If it returns false, that entry and everything after it
	// wait until a later callback of the state stage calls resume. PrepareEntry is then called again.
	PrepareEntry func(index uint64, data []byte, resume func()) (isReady bool)
	// Preload announces an entry that will probably be applied soon, while NeedsPreload returns true. It may omit and
	// repeat entries. Both are called on the state stage.
	Preload      func(index uint64, data []byte)
	NeedsPreload func() bool
	// ApplyEarly gets an entry of a follower before its commit, once all earlier entries have been passed to it or to
	// Apply, and if MayApplyEarly and PrepareEntry allow it. Apply gets the entry again at its commit, unless a snapshot is
	// installed first. If another entry commits instead, the replica restarts with ErrAppliedEntryReplaced.
	ApplyEarly    func(index, term uint64, data []byte)
	MayApplyEarly func(data []byte) bool
	// ReportEarlyCommit, unless nil, tells that the entries of ApplyEarly up to index have committed. Apply gets them only
	// once this node's own log has stored them. Calls may repeat an index.
	ReportEarlyCommit func(index uint64)
	// ExplainCannotLead, unless nil, returns why Application.CanLead has just returned false, for the log.
	ExplainCannotLead func() error
	// ReportStalledLeader, unless nil, runs on the log stage. It gets true when the node loses its leadership while the state stage
	// is stalled and so cannot learn of that, and false once that stage answers again.
	ReportStalledLeader func(isStalled bool)
	// VerifySnapshot loads what WriteSnapshot has written into directory, and frees it again. It is called in a job on
	// platform.QueueSnapshot. An error keeps the snapshot from replacing the previous one and the log, and matches
	// platform.ErrCorrupt if the files were read.
	VerifySnapshot func(directory string) error
	// HandleDamagedSegment, unless nil, is called in such a job if a segment that WriteSnapshot has linked is damaged. The
	// previous snapshot and the log are kept, so the application can recreate the segment.
	HandleDamagedSegment func(cause error)
	// SyncApplication makes durable what the application has derived from the applied entries and no snapshot contains.
	// It is called on the state stage, before a leader's snapshot replaces the log.
	SyncApplication func(done func(error))
	// HasValidState reports whether a peer may discard its own data in favor of this node's. It is called on the state stage.
	HasValidState func() bool
	// SegmentBytes and DiskBytes are those of wal.Config.
	SegmentBytes, DiskBytes int64
	// HeartbeatInterval is two ticks. All timeouts are counted in ticks, so they stretch when the
	// process is paused or starved of CPU.
	HeartbeatInterval time.Duration
	// ElectionTimeout is the least time without a leader's messages after which a follower campaigns.
	// It adds up to a third at random.
	ElectionTimeout time.Duration
	// DiskStallTimeout is the duration of one log write after which the node leaves Raft.
	DiskStallTimeout time.Duration
	ReadTimeout      time.Duration
}

// heartbeatTicks is Config.HeartbeatInterval in ticks.
const heartbeatTicks = 2

func (c *Config) applyDefaults() {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.HeartbeatInterval = cmp.Or(c.HeartbeatInterval, DefaultHeartbeatInterval)
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, DefaultElectionTimeout)
	c.DiskStallTimeout = cmp.Or(c.DiskStallTimeout, DefaultDiskStallTimeout)
	c.ReadTimeout = cmp.Or(c.ReadTimeout, DefaultReadTimeout)
}

func (c *Config) validateFields() error {
	switch {
	case c.SnapshotLogBytes <= 0:
		return fmt.Errorf("SnapshotLogBytes is %d, expected a positive number", c.SnapshotLogBytes)
	case c.HeartbeatInterval < time.Millisecond:
		return fmt.Errorf("HeartbeatInterval is %v, expected at least 1ms", c.HeartbeatInterval)
	case min(c.ElectionTimeout, c.DiskStallTimeout, c.ReadTimeout) < 4*c.HeartbeatInterval:
		return fmt.Errorf("ElectionTimeout %v, DiskStallTimeout %v and ReadTimeout %v must be at least 4 times HeartbeatInterval %v",
			c.ElectionTimeout, c.DiskStallTimeout, c.ReadTimeout, c.HeartbeatInterval)
	}
	return c.validateIdentity()
}

// validateIdentity checks the fields that MarkDiskCurrent also needs.
func (c *Config) validateIdentity() error {
	if c.MarkerFileSystem == nil || c.MarkerPath == "" || c.BootID == "" {
		return fmt.Errorf("MarkerFileSystem, MarkerPath %q and BootID %q must all be set", c.MarkerPath, c.BootID)
	}
	return validateNode(c.ClusterID, c.Self)
}

func validateNode(clusterID string, self platform.NodeID) error {
	if clusterID == "" {
		return errors.New("the cluster ID is empty")
	}
	if self.Group < 0 || self.Slot < 0 || self.Slot >= platform.GroupSize {
		return fmt.Errorf("node %s is invalid: expected a group from 0 and a slot from 0 to %d", self, platform.GroupSize-1)
	}
	return nil
}

func (c *Config) getTickInterval() time.Duration { return c.HeartbeatInterval / heartbeatTicks }

func (c *Config) countTicks(duration time.Duration) int { return int(duration / c.getTickInterval()) }
