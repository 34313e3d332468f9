package replica

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/outcomecursor"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

// outcomeBatchBytes is the amount of history behind one batch of the outcome stream.
const outcomeBatchBytes = 2 << 20

// IssuesCheckedCursors reports whether every node that can lead this group understands checked cursors.
func (r *Replica) IssuesCheckedCursors() bool {
	return r.GetFormatVersion() >= formatversion.CheckedCursors
}

// OpenOutcomeStream returns the cursor at which a stream begins, or refuses one that is not in this group's history.
func (r *Replica) OpenOutcomeStream(request *reprisev1.StreamOutcomesRequest, done func(uint64, *reprisev1.Error)) {
	// Without the read index, a deposed leader would refuse the cursors of its successor.
	runAfterReadIndex(r, done, func() {
		lastSequence, lastHash := r.state.GetHistoryPosition()
		switch cursor, sequence := request.Cursor, outcomecursor.GetSequence(request.Cursor); {
		case request.FromLatest:
			done(r.newCursor(lastSequence, lastHash), nil)
		case cursor == 0:
			done(0, nil)
		case sequence > lastSequence:
			done(0, r.newCursorError(cursor, "is beyond the end of"))
		case sequence == 0 || !outcomecursor.IsChecked(cursor) && !r.acceptsPlainCursor(cursor):
			done(0, r.newCursorError(cursor, foreignCursorProblem))
		default:
			r.verifyCursor(cursor, done)
		}
	})
}

const foreignCursorProblem = "is not a position in"

// acceptsPlainCursor reports whether this history can have issued cursor, in a stream or in a backup's manifest.
func (r *Replica) acceptsPlainCursor(cursor uint64) bool {
	return cursor <= r.state.GetLastVersion2HistorySequence() || cursor == r.state.GetRestoration().GetHistorySequence()
}

// verifyCursor compares a checked cursor with its block, and replaces a plain one by the form that the group issues.
func (r *Replica) verifyCursor(cursor uint64, done func(uint64, *reprisev1.Error)) {
	sequence, refusal := outcomecursor.GetSequence(cursor), r.newCursorError(cursor, foreignCursorProblem)
	r.history.ReadBlocks(sequence-1, 0, false, func(blocks []*historypb.Block, err error) {
		if err == nil && len(blocks) == 0 {
			err = fmt.Errorf("the history lacks block %d", sequence)
		}
		if err != nil {
			done(0, r.newUnavailableError(err))
			return
		}
		hash := historyhash.HashBlock(blocks[0])
		if outcomecursor.IsChecked(cursor) && cursor != outcomecursor.NewChecked(sequence, hash) {
			done(0, refusal)
			return
		}
		done(r.newCursor(sequence, hash), nil)
	})
}

func (r *Replica) newCursor(sequence, blockHash uint64) uint64 {
	if !r.IssuesCheckedCursors() {
		return sequence
	}
	return outcomecursor.NewChecked(sequence, blockHash)
}

func (r *Replica) newCursorError(cursor uint64, problem string) *reprisev1.Error {
	advice := "check that it is from this group and cluster, or continue with cursor 0 and skip the known IDs"
	if restoration := r.state.GetRestoration(); restoration != nil {
		backupEnd := "this group's history_sequence in the backup's manifest"
		if restoration.HistorySequence != 0 {
			backupEnd = fmt.Sprint("cursor ", restoration.HistorySequence)
		}
		advice = fmt.Sprintf("if it is from this group of the source cluster, discard the outcomes after backup %s, "+
			"which the restore has undone, and continue with %s", restoration.BackupId, backupEnd)
	}
	return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
		"cursor: %d %s the history of group %d; %s", cursor, problem, r.config.Self.Group, advice)
}

// GetOutcomeCursor returns the plain cursor behind the latest outcome. CheckServing must have succeeded.
func (r *Replica) GetOutcomeCursor() uint64 {
	sequence, _ := r.state.GetHistoryPosition()
	return sequence
}

// ReadOutcomes returns the next blocks of the history behind a plain cursor, or none. ConvertBlocks turns them
// into a batch, on any goroutine.
func (r *Replica) ReadOutcomes(cursor uint64, includeAudit bool, done func([]*historypb.Block, *reprisev1.Error)) {
	if err := r.CheckServing(); err != nil {
		done(nil, err)
		return
	}
	done = holdAnswer(r, done)
	r.history.ReadBlocks(cursor, outcomeBatchBytes, includeAudit, func(blocks []*historypb.Block, err error) {
		if err != nil {
			done(nil, r.newUnavailableError(err))
			return
		}
		if !includeAudit && slices.ContainsFunc(blocks, NeedsAudits) {
			r.ReadOutcomes(cursor, true, done)
			return
		}
		done(blocks, nil)
	})
}

// NeedsAudits reports whether ConvertBlocks needs the audits of block to detect expiry.
func NeedsAudits(block *historypb.Block) bool {
	return slices.ContainsFunc(block.Outcomes, mayBeExpired)
}
