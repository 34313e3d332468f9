package proposals

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// The durations of an epoch. Each epoch costs every group an upload, so an archive gets up to 40 objects per second and group.
const (
	// awaitedEpochDuration applies if a claim, an abort or a client waits for the epoch's end.
	awaitedEpochDuration = 25 * time.Millisecond
	// busyEpochDuration bounds the acknowledged writes that a disaster loses.
	busyEpochDuration = 200 * time.Millisecond
	idleEpochDuration = idleEntryInterval
)

// ArchiveEpochs divides the log into the epochs of package archive.
type ArchiveEpochs struct {
	proposals *Queue
	// publish makes every further frame carry epoch. If isNew is set, no other group is known to have it.
	publish func(epoch uint64, isNew bool)
	// epoch is zero until the group has an archive.
	epoch        uint64
	startTime    time.Duration
	commandCount int
	isAwaited    bool
	// archivedAbortCount is that of SetArchivedAbortCount, and entryAbortCount the next Entry.archived_abort_count, or zero.
	archivedAbortCount, entryAbortCount int64
	// appliedAbortCount is that of the last AdvanceAborts. endedAbortCount of those aborts precede the present epoch.
	appliedAbortCount, endedAbortCount int64
}

// NewArchiveEpochs continues after lastEpoch, which is that of the last entry or zero.
func NewArchiveEpochs(proposals *Queue, lastEpoch uint64, publish func(epoch uint64, isNew bool)) *ArchiveEpochs {
	e := &ArchiveEpochs{proposals: proposals, publish: publish}
	if lastEpoch != 0 {
		e.beginEpoch(lastEpoch+1, true)
	}
	return e
}

// beginEpoch requests the entry that ends the previous epoch. The first one of a term is short, because the lease needs an upload.
func (e *ArchiveEpochs) beginEpoch(epoch uint64, isNew bool) {
	e.epoch, e.startTime, e.commandCount, e.isAwaited = epoch, e.proposals.loop.Now(), 0, e.epoch == 0
	e.endedAbortCount = e.appliedAbortCount
	e.proposals.requestEntry()
	e.publish(epoch, isNew)
}

// ObserveEpoch must precede the proposal of the content of a frame with that epoch.
func (e *ArchiveEpochs) ObserveEpoch(epoch uint64) {
	if epoch > e.epoch {
		e.beginEpoch(epoch, false)
	}
}

// AwaitEnd shortens the present epoch.
func (e *ArchiveEpochs) AwaitEnd() { e.isAwaited = true }

// SetArchivedAbortCount takes the number of the aborts in the group's own archived log.
func (e *ArchiveEpochs) SetArchivedAbortCount(abortCount int64) { e.archivedAbortCount = abortCount }

// AdvanceAborts takes the number of the first abort that waits for the archive, or math.MaxInt64, and the number of the last
// one. It precedes each EndDueEpoch.
func (e *ArchiveEpochs) AdvanceAborts(abortNumber, appliedAbortCount int64, isArchiveRemoved bool) {
	e.entryAbortCount, e.appliedAbortCount = 0, appliedAbortCount
	if abortNumber == math.MaxInt64 {
		return
	}
	e.isAwaited = e.isAwaited || appliedAbortCount > e.endedAbortCount
	abortCount := e.archivedAbortCount
	if isArchiveRemoved {
		abortCount = math.MaxInt64
	}
	if abortNumber <= abortCount {
		e.entryAbortCount = abortCount
		if e.proposals.IsEmpty() {
			e.proposals.requestEntry()
		}
	}
}

// EndDueEpoch must be called at each tick and before each round of proposals, while the group has an archive.
func (e *ArchiveEpochs) EndDueEpoch() {
	duration := idleEpochDuration
	if e.isAwaited {
		duration = awaitedEpochDuration
	} else if e.commandCount > 1 {
		duration = busyEpochDuration
	}
	// An entry that cannot commit ends no epoch, so further ones would only fill the queue.
	if e.epoch == 0 || e.commandCount > 0 && e.proposals.loop.Now()-e.startTime >= duration {
		e.beginEpoch(e.epoch+1, true)
	}
}

func (e *ArchiveEpochs) fillEntry(entry *enginepb.Entry, commandCount int) {
	entry.ArchiveEpoch, entry.ArchivedAbortCount = e.epoch, e.entryAbortCount
	e.commandCount += commandCount
	e.isAwaited = e.isAwaited || len(entry.FetchClaims) > 0
}
