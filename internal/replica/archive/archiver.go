package archive

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
)

const (
	// LeaseDuration is for how long after the start of an upload its leader may send requests with effects.
	LeaseDuration = 10 * time.Second
	// bypassDelay is how long a stored point stays outside the cut before further ones release their claims themselves.
	// One failed group would otherwise stop the payments of all.
	bypassDelay = 5 * time.Second
	// pollDelay is how long it stays outside before the leader reads the points of silent groups from the store.
	pollDelay = 300 * time.Millisecond
	// A replica that does not lead uploads once the archived log has stood still for followerDelay, plus slotDelay for each
	// slot before its own. So the survivors of a group archive all that they know to be committed. A replica that has had to
	// search the end of the log adds that duration, so that it does not keep taking the sequence that a new leader has just found.
	followerDelay = 2 * time.Second
	slotDelay     = 200 * time.Millisecond
	// MaxLag is the lag at which the archive counts as failed.
	MaxLag = 10 * time.Second
	// detachTimeout is how long a leader tries to mark an archive as abandoned before it continues without the mark. It exceeds
	// maxGroupSilence, by which a restore then knows that the archive is outdated.
	detachTimeout = 5 * time.Minute
)

// Host is the replica around an Archiver. Its methods are called on the loop.
type Host interface {
	IsLeading() bool
	// EstimateTime returns the time of the group's clocks in microseconds. That of this node may be wrong.
	EstimateTime() int64
	// ListExecutables returns those that the applied state needs.
	ListExecutables() []Executable
	// GetSnapshot returns the latest snapshot. Its Point is nil if there is none.
	GetSnapshot() LocalSnapshot
	RequestSnapshot()
	// VerifySnapshot is called if a file of the latest snapshot seems damaged.
	VerifySnapshot()
	// ExportHistory is history.Store.ExportBlocks.
	ExportHistory(firstSequence, lastSequence uint64, done func(data []byte, nextSequence uint64, err error))
	// GetRetentions returns for how long the archive keeps the log, and the cluster keeps results.
	GetRetentions() (archive, results time.Duration)
	// AnnouncePoints passes stored points to ReceivePoints at the leaders of the other groups. It may lose them.
	AnnouncePoints([]*Point)
	// HandleRelease takes the last entry in the cut, and the last one whose claims may be sent.
	HandleRelease(cutIndex, releasedIndex uint64)
	// Halt takes an error that matches ErrSealed or ErrLostState.
	Halt(error)
}

// Config holds the dependencies of an Archiver.
type Config struct {
	Group             Group
	URL               string
	Slot              int
	InitialGroupCount int
	// RequiresPlan is set if the replica knows this archive already. A store with neither its log nor its plan is then another one.
	RequiresPlan bool
	Host         Host
	Loop         platform.Loop
	Logger       *slog.Logger
	FileSystem   platform.FileSystem
	ReadLog      LogReader
	// Lease is renewed by each upload.
	Lease *platform.Lease
}

// Archiver is one replica's part in archiving its group. It is confined to the loop.
type Archiver struct {
	Config
	writer    *logWriter
	snapshots snapshotUploader
	cut       cutTracker
	isStopped bool

	// latest follows the last committed entry. ended has the unarchived ends of epochs before it.
	latest *Point
	ended  []*Point
	// tail is the last segment with a receipt, unless the last attempt has failed.
	tail    *Header
	uploads uploadPipeline
	// archivedIndex is the last entry that any replica has seen in the archive. It last grew at progressTime.
	archivedIndex uint64
	progressTime  time.Duration
	// termStartTime is the log time at which this replica began to lead, or zero.
	termStartTime int64

	isPolling bool
	// failure is that of the last upload. The next one waits for a tick.
	failure error
	detach  detachment
}

// detachment is the progress of RequestDetachment.
type detachment struct {
	isMarking, isMarked bool
	// The calls have continued from startTime to lastRequestTime.
	startTime, lastRequestTime time.Duration
}

// NewArchiver does not access the store.
func NewArchiver(config Config) *Archiver {
	return &Archiver{
		Config: config, cut: cutTracker{self: config.Group.Number}, progressTime: config.Loop.Now(), snapshots: snapshotUploader{Config: config},
		writer: &logWriter{
			Group: config.Group, url: config.URL, requiresPlan: config.RequiresPlan, fileSystem: config.FileSystem, readLog: config.ReadLog,
			storedExecutables: map[executables.Digest]bool{},
		},
	}
}

// Stop ends all effects on the Host and the Lease.
func (a *Archiver) Stop() {
	a.isStopped, a.snapshots.isStopped = true, true
	a.Lease.SetExpiryTime(0, time.Time{})
}

// HandleCommit takes the point after each committed entry with commands. Its LastClaimIndex is zero unless that entry has a claim.
func (a *Archiver) HandleCommit(point *Point) {
	previous := a.latest
	a.latest = point
	if previous == nil {
		point.LastClaimIndex = point.Index
		return
	}
	point.LastClaimIndex = max(point.LastClaimIndex, previous.LastClaimIndex)
	if point.Epoch != previous.Epoch && previous.Index > a.archivedIndex {
		a.ended = limitPoints(append(a.ended, previous))
		a.continueUploads()
	}
}

// HandleSnapshot is called when a snapshot has replaced the state, so that entries were skipped.
func (a *Archiver) HandleSnapshot() { a.latest = nil }

// GetLatestPoint returns the last argument of HandleCommit, or nil.
func (a *Archiver) GetLatestPoint() *Point { return a.latest }

// GetArchivedIndex returns the entry up to which the local log is no longer needed.
func (a *Archiver) GetArchivedIndex() uint64 { return a.archivedIndex }

// ObserveArchivedIndex takes the GetArchivedIndex of any replica of the group.
func (a *Archiver) ObserveArchivedIndex(index uint64) {
	if index > a.archivedIndex {
		a.archivedIndex, a.progressTime = index, a.Loop.Now()
		a.ended = slices.DeleteFunc(a.ended, func(point *Point) bool { return point.Index <= index })
	}
}

// ReceivePoints takes stored points of group.
func (a *Archiver) ReceivePoints(group int, points []*Point) {
	if !a.isStopped && a.Host.IsLeading() {
		a.cut.addPoints(group, points, a.Loop.Now())
		cutIndex := a.cut.own.GetIndex()
		a.Host.HandleRelease(cutIndex, max(cutIndex, a.tail.GetBypassedPoint().GetIndex()))
	}
}

// HandleTick must be called several times per second.
func (a *Archiver) HandleTick() {
	if a.isStopped || a.latest == nil {
		return
	}
	if a.Host.IsLeading() {
		a.termStartTime = cmp.Or(a.termStartTime, a.latest.Time)
		a.startUpload(a.ended)
		a.pollSilentGroups()
		// A store without this group's log may be another one, which must get no snapshot and lose no object.
		if errors.Is(a.failure, errLostLog) {
			a.snapshots.archivedIndex, a.snapshots.historySequence = 0, 0
		} else if a.tail != nil || a.failure != nil {
			a.snapshots.handleTick(logStatus{a.tail.GetSequence(), a.failure, a.latest, a.cut.own, a.cut.storedIndexes})
		}
		return
	}
	a.termStartTime, a.cut = 0, cutTracker{self: a.cut.self}
	if a.latest.Index > a.archivedIndex && a.Loop.Now()-a.progressTime >= followerDelay+time.Duration(a.Slot)*slotDelay+a.uploads.searchDuration {
		a.startUpload(append(slices.Clip(a.ended), a.latest))
	}
}

func (a *Archiver) pollSilentGroups() {
	now := a.Loop.Now()
	groups := a.cut.listSilentGroups(a.latest, now-pollDelay)
	if a.isPolling || a.cut.getStallDuration(now) < pollDelay || len(groups) == 0 {
		return
	}
	a.isPolling = true
	a.Loop.Submit(platform.QueueArchiveRead, func() func() {
		tails := make([]*Header, len(groups))
		for position, group := range groups {
			tails[position], _, _ = a.Group.GetGroup(group).readConfirmedTail() // The next tick tries again.
		}
		return func() {
			a.isPolling = false
			for position, group := range groups {
				a.ReceivePoints(group, tails[position].GetPoints())
			}
		}
	})
}

// GetArchivedAbortCount returns the AbortCount of the last point that this group's own log has stored with a receipt, or zero.
func (a *Archiver) GetArchivedAbortCount() int64 { return a.tail.GetLastPoint().GetAbortCount() }

// GetCutTime returns the time of this group's point in the cut, or zero if that is unknown. Only a leader knows it.
func (a *Archiver) GetCutTime() int64 { return a.cut.own.GetTime() }

// GetLag returns how far a leader's log is ahead of the cut. Until that is known, it counts from the start of the term.
func (a *Archiver) GetLag() time.Duration {
	if startTime := cmp.Or(a.GetCutTime(), a.termStartTime); startTime != 0 {
		return time.Duration(max(0, a.latest.GetTime()-startTime)) * time.Microsecond
	}
	return 0
}

// IsCutOff reports whether this replica has long failed to upload while another one succeeds.
func (a *Archiver) IsCutOff() bool {
	return a.GetLag() >= MaxLag && !a.Lease.IsValid() && a.Loop.Now()-a.progressTime < 2*followerDelay+maxSearchDuration && a.archivedIndex > a.tail.GetLastIndex()
}

// FindFault returns the cause of a leader's alarm, or nil.
func (a *Archiver) FindFault() error {
	switch lag := a.GetLag().Round(time.Second); {
	case errors.Is(a.failure, errLostLog):
		return fmt.Errorf("requests with effects and aborts wait, because %w", a.failure)
	case a.cut.getStallDuration(a.Loop.Now()) >= bypassDelay && a.Lease.IsValid():
		return fmt.Errorf("the archive lacks the latest log of another group, so a restore would lose %v and hold the requests with effects", lag)
	case lag < MaxLag:
		return a.snapshots.findFault()
	case a.failure != nil:
		return fmt.Errorf("the archive lags by %v, and requests with effects and aborts wait: %w", lag, cmp.Or(a.snapshots.failure, a.failure))
	default:
		return fmt.Errorf("the archive lags by %v, and requests with effects and aborts wait: uploads are slow", lag)
	}
}

// RequestDetachment reports whether the group may stop using the archive. A leader repeats the call until then.
func (a *Archiver) RequestDetachment() (mayDetach bool) {
	detach, now := &a.detach, a.Loop.Now()
	if detach.lastRequestTime == 0 || now-detach.lastRequestTime > MaxLag {
		detach.startTime = now
	}
	detach.lastRequestTime = now
	if !detach.isMarking && !detach.isMarked {
		detach.isMarking = true
		archivedIndex := a.archivedIndex
		a.Loop.Submit(platform.QueueArchiveRead, func() func() {
			err := a.Group.markAbandoned()
			// A restore that has sealed the log before the mark may have missed it. A shorter log may be that of another store.
			tail, successor, tailErr := a.Group.readConfirmedTail()
			isSameStore := tailErr == nil && tail.GetLastIndex() >= archivedIndex
			hasMark, _ := a.Group.isAbandoned() // The store may have been mounted since the creation.
			return func() {
				detach.isMarking, detach.isMarked = false, err == nil && isSameStore && hasMark && successor == ""
			}
		})
	}
	return detach.isMarked || now-max(detach.startTime, a.progressTime) >= detachTimeout
}
