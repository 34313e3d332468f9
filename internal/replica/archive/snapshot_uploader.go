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
	// minSnapshotsPerRetention lets the retention delete the segments of an idle group.
	minSnapshotsPerRetention = 4
	// A verification follows the previous one after maxVerificationInterval, or after a multiple of its duration if that is longer.
	maxVerificationInterval = 10 * time.Second
	verificationPauseFactor = 10
)

var errStopped = errors.New("the replica no longer leads, or uses another archive")

// snapshotUploader uploads each snapshot of a leader, verifies that a restore finds its objects intact, and applies the retention. It runs
// one such task at a time.
type snapshotUploader struct {
	Config
	isStopped, isBusy, wasLastTaskRetention bool
	files                                   fileUploader
	scrubber                                scrubber
	// archivedIndex is that of the last local snapshot that needs no upload.
	archivedIndex uint64
	// historySequence is a block up to which the history is archived.
	historySequence uint64
	// lastSequence is the log's last segment when a snapshot was last uploaded or requested, or zero.
	lastSequence uint64
	// failure is that of the last upload.
	failure                                                   error
	retryDelay, retryTime, nextRequestTime, lastRetentionTime time.Duration

	// loss names an object that a new snapshot must replace. peerLoss concerns the log of checkedGroup.
	loss, peerLoss, executableLoss error
	checkedGroup                   int
	nextVerificationTime           time.Duration
}

// logStatus is what the Archiver knows of the archived logs.
type logStatus struct {
	// sequence is that of the last segment, or zero after a failure.
	sequence uint64
	failure  error
	// cut is the group's point in the cut, or nil.
	latest, cut   *Point
	storedIndexes []uint64
}

func (u *snapshotUploader) handleTick(log logStatus) {
	now, local := u.Loop.Now(), u.Host.GetSnapshot()
	retention, resultRetention := u.Host.GetRetentions()
	retentionInterval := max(retention/retentionRunCount, minRetryDelay)
	isUploadDue := now >= u.retryTime && local.Point.GetIndex() > u.archivedIndex
	// A new leader of a full store learns no cut from its uploads.
	isStoreFailing := u.failure != nil || log.failure != nil && !errors.Is(log.failure, errNeedsSnapshot)
	isRetentionDue := (log.cut != nil || isStoreFailing) && (u.lastRetentionTime == 0 || now-u.lastRetentionTime >= retentionInterval)
	if now >= max(u.retryTime, u.nextRequestTime) && !isUploadDue && !u.isBusy {
		isOld := local.Point != nil && log.latest.Time-local.Point.Time >= retention.Microseconds()/minSnapshotsPerRetention
		u.requestDueSnapshot(log.sequence, errors.Is(log.failure, errNeedsSnapshot) || u.loss != nil || isOld)
	}
	// The last two tasks alternate if both are due: the retention frees a full store, but can delete only up to an uploaded snapshot.
	switch {
	case u.isBusy:
	case log.sequence != 0 && now >= u.nextVerificationTime:
		u.verifyObjects(log, retentionInterval)
	case isUploadDue && (!isRetentionDue || u.wasLastTaskRetention):
		u.isBusy, u.lastSequence, u.wasLastTaskRetention = true, log.sequence, false
		u.uploadSnapshot(local, resultRetention, func(err error) { u.finishUpload(local.Point.Index, err) })
	case isRetentionDue:
		u.isBusy, u.lastRetentionTime, u.wasLastTaskRetention = true, now, true
		u.applyRetention(log.cut, log.latest.Time-(retention+min(retention, retentionMargin)).Microseconds(), resultRetention, func(err error) {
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
		if u.loss != nil {
			u.nextVerificationTime = 0
		}
	} else {
		u.retryDelay = min(max(2*u.retryDelay, minRetryDelay), maxRetryDelay)
		u.Logger.Warn("cannot upload a snapshot to the archive; retrying", "index", index, "error", err)
	}
	if errors.Is(err, errLocalFile) {
		u.Host.VerifySnapshot()
	}
	// An attempt that has stored a file is continued soon, but counts towards the alarm.
	u.retryTime = u.Loop.Now() + minRetryDelay
	if !u.files.hasProgress {
		u.retryTime = u.Loop.Now() + max(u.retryDelay, minRetryDelay)
	}
}

// verifyObjects also uploads missing executables, and checks the log of one other group.
func (u *snapshotUploader) verifyObjects(log logStatus, retentionInterval time.Duration) {
	interval := min(retentionInterval, maxVerificationInterval)
	if u.peerLoss == nil {
		u.checkedGroup = (u.checkedGroup + 1) % max(1, len(log.storedIndexes))
	}
	peer, required, startTime := u.Group.GetGroup(u.checkedGroup), u.Host.ListExecutables(), u.Loop.Now()
	var storedIndex uint64
	if peer.Number != u.Group.Number && peer.Number < len(log.storedIndexes) && HasGroup(log.latest, peer.Number) {
		storedIndex = log.storedIndexes[peer.Number]
	}
	u.isBusy = true
	u.Loop.Submit(platform.QueueArchiveSnapshot, func() func() {
		var peerErr, executableLoss error
		if storedIndex != 0 {
			peerErr = peer.checkSharedStore(storedIndex)
		}
		objects, err := u.Group.checkLatestObjects(log.sequence)
		for _, executable := range required {
			objects = append(objects, u.Group.newExecutableObject(executable))
			if missing := checkObject(u.Group.Store, u.Group.getExecutableName(executable.Digest)); IsDamage(missing) {
				if err := u.Group.ensureExecutable(u.FileSystem, executable); err != nil {
					executableLoss = fmt.Errorf("a restore would fail: %w: %w", missing, err)
				}
			}
		}
		if err == nil {
			err = u.scrubber.scrubObjects(u.Group.Store, objects, startTime, retentionInterval)
		}
		return func() {
			now := u.Loop.Now()
			u.isBusy, u.nextVerificationTime, u.executableLoss = false, now+max(interval, verificationPauseFactor*(now-startTime)), executableLoss
			if IsDamage(err) && u.loss == nil {
				u.Logger.Warn("the archive has lost or damaged an object, which a new snapshot replaces; no rule of the store may expire objects", "error", err)
			}
			if err == nil || IsDamage(err) {
				u.loss = err
			}
			if peerErr == nil || IsDamage(peerErr) {
				u.peerLoss = peerErr
			}
		}
	})
}

func (u *snapshotUploader) findFault() error {
	switch {
	case u.loss != nil:
		return fmt.Errorf("a restore would fail until the next snapshot is archived: %w", errors.Join(u.loss, u.failure))
	case u.retryDelay >= maxRetryDelay:
		return fmt.Errorf("no snapshot can be archived, so a restore would replay a long log: %w", u.failure)
	}
	return cmp.Or(u.peerLoss, u.executableLoss)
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
	request := uploadRequest{local: local, nonce: u.Loop.Random().Uint64(), isRetry: u.failure != nil, isRepair: u.loss != nil}
	historySequence := u.historySequence
	var next *Snapshot
	var gaps []historyPart
	u.runStep(done, func() error {
		previous, uploaded, err := u.files.uploadFiles(u.Group, u.FileSystem, request)
		next, gaps = uploaded, []historyPart{{max(previous.GetPoint().GetHistorySequence(), historySequence) + 1, local.Point.HistorySequence, local.Point.Time}}
		if err == nil && request.isRepair {
			gaps, err = u.Group.listHistoryGaps(historyPart{1, local.Point.HistorySequence, local.Point.Time})
		}
		return err
	}, func() {
		if next == nil {
			done(nil)
			return
		}
		next.ResultRetention, next.InitialGroupCount = resultRetention.Microseconds(), uint32(u.InitialGroupCount)
		u.uploadHistoryGaps(gaps, done, func() {
			u.runStep(done, func() error { return u.Group.createSnapshot(next) }, func() {
				u.Logger.Info("archived snapshot", "index", local.Point.Index, "number", next.Number)
				u.files = fileUploader{}
				done(nil)
			})
		})
	})
}

func (u *snapshotUploader) uploadHistoryGaps(gaps []historyPart, done func(error), next func()) {
	if len(gaps) == 0 {
		next()
		return
	}
	u.uploadHistory(gaps[0], done, func() { u.uploadHistoryGaps(gaps[1:], done, next) })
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
// Without cut, it reads the group's point in the cut from the store.
func (u *snapshotUploader) applyRetention(cut *Point, expiryTime int64, resultRetention time.Duration, done func(error)) {
	var expired []historyPart
	u.runStep(done, func() (err error) {
		if cut == nil {
			cut, err = u.Group.readCutPoint()
		}
		if err == nil {
			err = u.Group.deleteObsoleteObjects(cut.GetIndex(), expiryTime)
		}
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
