package archive

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// An upload takes two round trips to the store, and the first of one segment overlaps the second of its predecessor:
//
//  1. Creation: the segment, beside the checks that the predecessor exists and that no restore has begun a seal.
//  2. Confirmation: the receipt, beside the checks of listConfirmationChecks.
//
// Each round handles the segments in order, so the log has no gap, and only its last maxUnconfirmedCount segments can lack a receipt.
// Nothing relies on a segment until all requests of both rounds have succeeded.
const (
	maxUnconfirmedCount = 2
	// After a creation within maxFastCreationDuration, the receipt follows the checks. That costs little, and covers a directory whose
	// mount has just changed: its receipt in a witness would stop the log for good.
	maxFastCreationDuration = 50 * time.Millisecond
	// maxSearchDuration bounds uploadPipeline.searchDuration.
	maxSearchDuration = 3 * time.Second

	creationCheckQueue     = platform.QueueArchiveCheck
	confirmationCheckQueue = creationCheckQueue + 2
)

// uploadPipeline is the state of an Archiver's uploads.
type uploadPipeline struct {
	isCreating, isConfirming bool
	// last is the segment that the next one follows, or nil if the end of the log must be searched. It became known at lastTime.
	last                        *Header
	lastTime, nextSealCheckTime time.Duration
	// unconfirmed has the created segments without a receipt, in order.
	unconfirmed []createdSegment
	// failureCount tells a creation whether a confirmation has failed since its start.
	failureCount int
	// searchDuration is that of the last creation that has searched the end of the log.
	searchDuration time.Duration
}

type createdSegment struct {
	header *Header
	// The creation began at startTime and startWallTime.
	startTime     time.Duration
	startWallTime time.Time
	isFast        bool
}

// runConcurrently runs each of requests in its own queue from firstQueue on, and then passes the first error in their order to done.
func (a *Archiver) runConcurrently(firstQueue platform.Queue, requests []func() error, done func(error)) {
	errs, remainingCount := make([]error, len(requests)), len(requests)
	if remainingCount == 0 {
		done(nil)
	}
	for position, request := range requests {
		a.Loop.Submit(firstQueue+platform.Queue(position), func() func() {
			err := request()
			return func() {
				errs[position], remainingCount = err, remainingCount-1
				if remainingCount == 0 && !a.isStopped {
					done(cmp.Or(errs...))
				}
			}
		})
	}
}

func (a *Archiver) continueUploads() {
	if a.failure == nil && a.Host.IsLeading() {
		a.startUpload(a.ended)
	}
}

// startUpload begins the creation of a segment that ends at the last of points, unless the pipeline is full.
func (a *Archiver) startUpload(points []*Point) {
	u, now := &a.uploads, a.Loop.Now()
	// Retention may have freed the sequence after an older segment.
	if len(u.unconfirmed) == 0 && now-u.lastTime >= LeaseDuration {
		u.last = nil
	}
	isFull := len(u.unconfirmed) >= maxUnconfirmedCount || len(u.unconfirmed) > 0 && u.last == nil
	if a.isStopped || u.isCreating || isFull || getLast(points).GetIndex() <= u.last.GetLastIndex() {
		return
	}
	request := appendRequest{
		tail: u.last, archivedIndex: a.archivedIndex, points: slices.Clone(points), executables: a.Host.ListExecutables(),
		bypassesCut: a.cut.getStallDuration(now) >= bypassDelay, storedIndexes: slices.Clone(a.cut.storedIndexes),
		uploadTime: max(a.Host.EstimateTime(), getLast(points).Time),
	}
	var checks []func() error
	if request.tail != nil {
		checks = append(checks, func() error {
			return markLostLog(checkObject(a.Group.Store, a.Group.getSegmentName(request.tail.Sequence)))
		})
		if now >= u.nextSealCheckTime {
			checks, u.nextSealCheckTime = append(checks, a.Group.checkSealMark), now+sealCheckInterval
		}
	}
	u.isCreating = true
	segment, failureCount := createdSegment{startTime: now, startWallTime: a.Loop.WallTime()}, u.failureCount
	var isCreated bool
	var creationErr, checkErr error
	remainingCount := 2
	finishPart := func() {
		remainingCount--
		if remainingCount > 0 {
			return
		}
		u.isCreating, segment.isFast = false, a.Loop.Now()-now < maxFastCreationDuration
		if request.tail == nil {
			u.searchDuration = min(a.Loop.Now()-now, maxSearchDuration)
		}
		if failureCount == u.failureCount {
			a.finishCreation(segment, isCreated, cmp.Or(checkErr, creationErr))
		}
	}
	a.runConcurrently(platform.QueueArchiveLog, []func() error{func() (err error) {
		segment.header, isCreated, err = a.writer.appendSegment(request)
		return err
	}}, func(err error) { creationErr = err; finishPart() })
	a.runConcurrently(creationCheckQueue, checks, func(err error) { checkErr = err; finishPart() })
}

// finishCreation takes the result of appendSegment. A segment that it has only found has its receipt.
func (a *Archiver) finishCreation(segment createdSegment, isCreated bool, err error) {
	u := &a.uploads
	if err != nil {
		a.handleUploadFailure(err)
		return
	}
	u.last, u.lastTime = segment.header, a.Loop.Now()
	if isCreated {
		u.unconfirmed = append(u.unconfirmed, segment)
		a.startConfirmation()
		a.continueUploads()
	} else {
		a.handleStoredSegment(segment.header)
	}
}

func (a *Archiver) startConfirmation() {
	u := &a.uploads
	if u.isConfirming || len(u.unconfirmed) == 0 {
		return
	}
	u.isConfirming = true
	segment := u.unconfirmed[0]
	checks, receipt := a.Group.listConfirmationChecks(segment.header), []func() error{func() error { return a.Group.createReceipt(segment.header) }}
	if !segment.isFast {
		checks, receipt = append(checks, receipt...), nil
	}
	a.runConcurrently(confirmationCheckQueue, checks, func(err error) {
		if err != nil {
			a.finishConfirmation(segment, err)
		} else {
			a.runConcurrently(confirmationCheckQueue, receipt, func(err error) { a.finishConfirmation(segment, err) })
		}
	})
}

func (a *Archiver) finishConfirmation(segment createdSegment, err error) {
	u := &a.uploads
	u.isConfirming = false
	if err != nil {
		u.unconfirmed, u.failureCount = nil, u.failureCount+1
		a.handleUploadFailure(err)
		return
	}
	u.unconfirmed = slices.Delete(u.unconfirmed, 0, 1)
	if errors.Is(a.failure, errLostLog) && u.last == nil {
		u.unconfirmed = nil // The creation of a successor has found that loss since.
		return
	}
	a.Lease.SetExpiryTime(segment.startTime+LeaseDuration, segment.startWallTime.Add(LeaseDuration))
	a.startConfirmation()
	a.handleStoredSegment(segment.header)
}

// handleStoredSegment takes the last segment with a receipt.
func (a *Archiver) handleStoredSegment(tail *Header) {
	if a.uploads.last != nil {
		a.failure = nil
	}
	a.tail = tail
	a.ObserveArchivedIndex(tail.LastIndex)
	a.Host.AnnouncePoints(tail.Points)
	a.ReceivePoints(a.Group.Number, tail.Points)
	a.continueUploads()
}

func (a *Archiver) handleUploadFailure(err error) {
	isLost := errors.Is(err, errLostLog)
	if isLost {
		a.Lease.SetExpiryTime(0, time.Time{}) // The lost part may have the released claims.
	}
	if a.failure == nil && !errors.Is(err, errNeedsSnapshot) || isLost && !errors.Is(a.failure, errLostLog) {
		a.Logger.Warn("cannot upload the log to the archive; retrying", "error", err)
	}
	a.failure, a.tail, a.uploads.last = err, nil, nil
	if errors.Is(err, ErrSealed) || errors.Is(err, ErrLostState) {
		a.Stop()
		a.Host.Halt(err)
	}
}
