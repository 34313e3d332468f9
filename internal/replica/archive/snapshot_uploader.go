package archive

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// maxSegmentsPerSnapshot bounds the objects that a restore reads if a low load causes few snapshots.
	maxSegmentsPerSnapshot  = 4096
	snapshotRequestInterval = 5 * time.Second
	// The delay after a failure doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = time.Second
	maxRetryDelay = 16 * time.Second
	// retentionRunCount is the number of runs per period of retention.
	retentionRunCount = 32
	// retentionMargin covers the difference between the times of a cut's points, and the delay with which results expire.
	retentionMargin = time.Minute
)

var errStopped = errors.New("the replica no longer leads, or uses another archive")

// snapshotUploader uploads each snapshot of a leader, and applies the retention. It runs one such task at a time.
type snapshotUploader struct {
	Config
	isStopped, isBusy, wasLastTaskRetention bool
	// archivedIndex is that of the last local snapshot that needs no upload.
	archivedIndex uint64
	// historySequence is a block up to which the history is archived.
	historySequence uint64
	// lastSequence is the log's last segment when a snapshot was last uploaded or requested, or zero.
	lastSequence uint64
	// failure is that of the last upload.
	failure                                                   error
	retryDelay, retryTime, nextRequestTime, lastRetentionTime time.Duration
}

// handleTick takes the last segment or zero, the group's point in the cut or nil, and the log time.
func (u *snapshotUploader) handleTick(sequence uint64, cut *Point, logTime int64, needsSnapshot bool) {
	now, local := u.Loop.Now(), u.Host.GetSnapshot()
	retention, resultRetention := u.Host.GetRetentions()
	isUploadDue := now >= u.retryTime && local.Point.GetIndex() > u.archivedIndex
	isRetentionDue := cut != nil && (u.lastRetentionTime == 0 || now-u.lastRetentionTime >= max(retention/retentionRunCount, minRetryDelay))
	if now >= max(u.retryTime, u.nextRequestTime) && !isUploadDue && !u.isBusy {
		u.requestDueSnapshot(sequence, needsSnapshot)
	}
	// The tasks alternate if both are due: the retention frees a full store, but can delete only up to an uploaded snapshot.
	switch {
	case u.isBusy:
	case isUploadDue && (!isRetentionDue || u.wasLastTaskRetention):
		u.isBusy, u.lastSequence, u.wasLastTaskRetention = true, sequence, false
		u.uploadSnapshot(local, resultRetention, func(err error) { u.finishUpload(local.Point.Index, err) })
	case isRetentionDue:
		u.isBusy, u.lastRetentionTime, u.wasLastTaskRetention = true, now, true
		u.applyRetention(cut.Index, logTime-(retention+min(retention, retentionMargin)).Microseconds(), resultRetention, func(err error) {
			u.isBusy = false
			if errors.Is(err, errRetentionIncomplete) {
				u.lastRetentionTime = 0
			} else if err != nil && !errors.Is(err, errStopped) {
				u.Logger.Warn("cannot apply the archive's retention", "error", err)
			}
		})
	}
}

func (u *snapshotUploader) requestDueSnapshot(sequence uint64, needsSnapshot bool) {
	u.lastSequence = cmp.Or(u.lastSequence, sequence)
	if needsSnapshot || sequence >= u.lastSequence+maxSegmentsPerSnapshot {
		u.lastSequence, u.nextRequestTime = sequence, u.Loop.Now()+snapshotRequestInterval
		u.Host.RequestSnapshot()
	}
}

func (u *snapshotUploader) finishUpload(index uint64, err error) {
	u.isBusy, u.failure = false, err
	if err == nil {
		u.archivedIndex, u.retryDelay, u.nextRequestTime = index, 0, u.Loop.Now()+snapshotRequestInterval
	} else {
		u.retryDelay = min(max(2*u.retryDelay, minRetryDelay), maxRetryDelay)
		u.Logger.Warn("cannot upload a snapshot to the archive; retrying", "index", index, "error", err)
	}
	u.retryTime = u.Loop.Now() + max(u.retryDelay, minRetryDelay)
}

func (u *snapshotUploader) findFault() error {
	if u.retryDelay < maxRetryDelay {
		return nil
	}
	return fmt.Errorf("no snapshot can be archived, so a restore would replay a long log: %w", u.failure)
}

// runStep runs job off the loop. It then calls next, or done if the task must end.
func (u *snapshotUploader) runStep(done func(error), job func() error, next func()) {
	u.Loop.Submit(platform.QueueArchiveSnapshot, func() func() {
		err := job()
		return func() {
			switch {
			case err != nil:
				done(err)
			case u.isStopped || !u.Host.IsLeading():
				done(errStopped)
			default:
				next()
			}
		}
	})
}

func (u *snapshotUploader) uploadSnapshot(local LocalSnapshot, resultRetention time.Duration, done func(error)) {
	var previous, next *Snapshot
	nonce := u.Loop.Random().Uint64()
	u.runStep(done, func() (err error) {
		previous, next, err = u.Group.uploadFiles(u.FileSystem, local, nonce)
		return err
	}, func() {
		if next == nil {
			done(nil)
			return
		}
		next.ResultRetention, next.InitialGroupCount = resultRetention.Microseconds(), uint32(u.InitialGroupCount)
		firstSequence := max(previous.GetPoint().GetHistorySequence(), u.historySequence) + 1
		u.uploadHistory(historyPart{firstSequence, local.Point.HistorySequence, local.Point.Time}, done, func() {
			u.runStep(done, func() error { return u.Group.createSnapshot(next) }, func() {
				u.Logger.Info("archived snapshot", "index", local.Point.Index, "number", next.Number)
				done(nil)
			})
		})
	})
}

// uploadHistory stores the blocks of whole in parts. It then calls next, or done if the task must end.
func (u *snapshotUploader) uploadHistory(whole historyPart, done func(error), next func()) {
	if whole.firstSequence > whole.lastSequence {
		next()
		return
	}
	var blocks []byte
	var addBlocks func([]byte, uint64, error)
	addBlocks = func(data []byte, nextSequence uint64, err error) {
		if err != nil {
			done(err)
			return
		}
		part := historyPart{whole.firstSequence, nextSequence - 1, whole.time}
		isComplete := nextSequence > whole.lastSequence || len(blocks)+len(data) >= historyPartBytes
		u.runStep(done, func() error {
			blocks = append(blocks, data...)
			if !isComplete {
				return nil
			}
			return u.Group.createHistoryPart(part, blocks)
		}, func() {
			if !isComplete {
				u.Host.ExportHistory(nextSequence, whole.lastSequence, addBlocks)
				return
			}
			u.historySequence, whole.firstSequence = max(u.historySequence, part.lastSequence), nextSequence
			u.uploadHistory(whole, done, next)
		})
	}
	u.Host.ExportHistory(whole.firstSequence, whole.lastSequence, addBlocks)
}

// applyRetention deletes what no restore to expiryTime or later needs. Every restore needs all blocks of the history, because
// they keep IDs from being used again. So old parts are replaced by what the replica still has of them.
func (u *snapshotUploader) applyRetention(cutIndex uint64, expiryTime int64, resultRetention time.Duration, done func(error)) {
	var expired []historyPart
	u.runStep(done, func() (err error) {
		err = u.Group.deleteObsoleteObjects(cutIndex, expiryTime)
		if err == nil {
			expired, err = u.Group.listExpiredHistory(expiryTime - resultRetention.Microseconds())
		}
		return err
	}, func() {
		if len(expired) == 0 {
			done(nil)
			return
		}
		replacement := historyPart{firstSequence: expired[0].firstSequence}
		for _, part := range expired {
			replacement.lastSequence = max(replacement.lastSequence, part.lastSequence)
		}
		u.uploadHistory(replacement, done, func() {
			u.runStep(done, func() (err error) {
				for _, part := range expired {
					err = errors.Join(err, u.Group.Store.Delete(u.Group.getHistoryName(part)))
				}
				return err
			}, func() { done(nil) })
		})
	})
}
