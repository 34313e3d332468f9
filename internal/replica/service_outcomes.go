package replica

import (
	"fmt"
	"slices"
	"weak"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/outcomecursor"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// outcomeBatchBytes is the amount of history behind one batch of the outcome stream.
const outcomeBatchBytes = 2 << 20

// OutcomeService serves the group's outcome stream.
type OutcomeService struct {
	environment
	leadership *leadership
	machine    *stateMachine
	history    *history.Store
	watchers   watcherSet
	// confirmedSequence is a history position that a confirmation to confirmedLeader has covered. No later block has a
	// time below confirmedTime.
	confirmedSequence uint64
	confirmedTime     int64
	confirmedLeader   weak.Pointer[leader.Leader]
}

func newOutcomeService(
	env environment, leadership *leadership, machine *stateMachine, store *history.Store, watchers watcherSet,
) *OutcomeService {
	return &OutcomeService{environment: env, leadership: leadership, machine: machine, history: store, watchers: watchers}
}

// WatchOutcome calls notify once, when this leader ends a transaction with the given id or stops leading.
// cancel removes the watch, and is called on the loop.
func (s *OutcomeService) WatchOutcome(id string, notify func()) (cancel func()) {
	return s.watchers.addWatcher(id, notify)
}

// SubscribeBlocks is leader.Leader.SubscribeBlocks. done may run on the scheduling stage.
func (s *OutcomeService) SubscribeBlocks(subscriber leader.BlockSubscriber, done func(lastSequence uint64, err *request.Error)) {
	if err := s.leadership.checkServing(); err != nil {
		done(0, err)
		return
	}
	s.leadership.leader.SubscribeBlocks(subscriber, func(lastSequence uint64) { done(lastSequence, nil) })
}

// OpenOutcomeStream returns the position at which a stream begins, or refuses a cursor that is not in this group's history.
func (s *OutcomeService) OpenOutcomeStream(cursor uint64, fromLatest bool, done func(outcomecursor.Position, *request.Error)) {
	// Without the read index, a deposed leader would refuse the cursors of its successor.
	runAfterReadIndex(s.leadership, done, func() {
		lastSequence, lastHash := s.machine.state.GetHistoryPosition()
		switch sequence := outcomecursor.GetSequence(cursor); {
		case fromLatest:
			done(outcomecursor.Position{BlockCursor: outcomecursor.NewChecked(lastSequence, lastHash)}, nil)
		case cursor == 0:
			done(outcomecursor.Position{}, nil)
		case sequence > lastSequence:
			done(outcomecursor.Position{}, s.newCursorError(cursor, "is beyond the end of"))
		case !outcomecursor.IsChecked(cursor) && !s.acceptsPlainCursor(cursor):
			done(outcomecursor.Position{}, s.newCursorError(cursor, foreignCursorProblem))
		default:
			cursorCheck{s, cursor, lastSequence, s.newCursorError(cursor, foreignCursorProblem), done}.findPosition(sequence)
		}
	})
}

const foreignCursorProblem = "is not a position in"

// acceptsPlainCursor reports whether this history can have issued cursor, in a stream or in a backup's manifest.
func (s *OutcomeService) acceptsPlainCursor(cursor uint64) bool {
	return cursor <= s.machine.state.GetLastVersion2HistorySequence() ||
		slices.ContainsFunc(s.machine.state.ListRestorations(), func(restoration *enginepb.Restoration) bool {
			return cursor == restoration.HistorySequence
		})
}

// cursorCheck finds the position of a cursor in the history.
type cursorCheck struct {
	service              *OutcomeService
	cursor, lastSequence uint64
	refusal              *request.Error
	done                 func(outcomecursor.Position, *request.Error)
}

// findPosition compares the cursor with the end of the block with the given sequence.
func (c cursorCheck) findPosition(sequence uint64) {
	if sequence == 0 {
		c.verifyOffset(0)
		return
	}
	c.readBlock(sequence, false, func(block *historypb.Block) {
		switch blockCursor := outcomecursor.NewChecked(sequence, historyhash.HashBlock(block)); {
		case c.cursor == blockCursor || !outcomecursor.IsChecked(c.cursor):
			c.done(outcomecursor.Position{BlockCursor: blockCursor}, nil)
		case c.cursor < blockCursor:
			c.findPosition(sequence - 1)
		default:
			c.verifyOffset(blockCursor)
		}
	})
}

// verifyOffset accepts a cursor at the end of a part of the block that follows blockCursor.
func (c cursorCheck) verifyOffset(blockCursor uint64) {
	position, sequence := outcomecursor.NewPosition(blockCursor, c.cursor), outcomecursor.GetSequence(blockCursor)+1
	refusal := c.refusal
	if sequence > c.lastSequence {
		c.done(position, refusal)
		return
	}
	c.readBlock(sequence, true, func(block *historypb.Block) {
		// The expiry of a block removes its audits and results, and so the sizes of its parts.
		isValid := len(block.Audits) == 0 && position.Offset < len(block.Outcomes)
		for _, includeAudit := range []bool{false, true} {
			isValid = isValid || slices.Contains(outcomecursor.ListPartOffsets(block, includeAudit), position.Offset)
		}
		if isValid {
			refusal = nil
		}
		c.done(position, refusal)
	})
}

func (c cursorCheck) readBlock(sequence uint64, includeAudit bool, handleBlock func(*historypb.Block)) {
	c.service.history.ReadBlocks(sequence-1, 0, includeAudit, func(blocks []*historypb.Block, err error) {
		if err == nil && len(blocks) == 0 {
			err = fmt.Errorf("the history lacks block %d", sequence)
		}
		if err != nil {
			c.done(outcomecursor.Position{}, c.service.leadership.newUnavailableError(err))
			return
		}
		handleBlock(blocks[0])
	})
}

func (s *OutcomeService) newCursorError(cursor uint64, problem string) *request.Error {
	advice := "check that it is from this group and cluster, or continue with cursor 0 and skip the known IDs"
	// A cursor does not tell which restore has undone it. The advice for the first one skips no outcome.
	restorations := s.machine.state.ListRestorations()
	for index, restoration := range restorations {
		backupEnd := "this group's history_sequence in the backup's manifest"
		if restoration.HistorySequence != 0 {
			backupEnd = fmt.Sprint("cursor ", restoration.HistorySequence)
		}
		if index == 0 {
			advice = fmt.Sprintf("if it is from this group of the source cluster, discard the outcomes after backup "+
				"%s, which the restore has undone, and continue with %s", restoration.BackupId, backupEnd)
		} else if restoration.HistorySequence < outcomecursor.GetSequence(cursor) {
			advice += fmt.Sprintf("; if it was issued after the restore of backup %s, backup %s and %s suffice",
				restorations[index-1].BackupId, restoration.BackupId, backupEnd)
		}
	}
	return request.NewError(request.FailedPrecondition,
		"cursor: %d %s the history of group %d; %s", cursor, problem, s.self.Group, advice)
}

// GetOutcomeCursor returns the plain cursor behind the latest outcome. The replica must serve.
func (s *OutcomeService) GetOutcomeCursor() uint64 {
	sequence, _ := s.machine.state.GetHistoryPosition()
	return sequence
}

// ReadOutcomes returns the next blocks of the history behind a plain cursor, or none. Any goroutine may keep them.
func (s *OutcomeService) ReadOutcomes(
	cursor uint64, includeAudit bool, done func([]*historypb.Block, *request.Error),
) {
	if err := s.leadership.checkServing(); err != nil {
		done(nil, err)
		return
	}
	if cursor == s.GetOutcomeCursor() {
		done(nil, nil) // A stream that is current asks once per entry, and needs neither a job nor a confirmation.
		return
	}
	l := s.leadership
	serving, holdBlocks := l.leader, holdAnswer(l, request.NotLeader, done)
	s.history.ReadBlocks(cursor, outcomeBatchBytes, includeAudit, func(blocks []*historypb.Block, err error) {
		if s.confirmedLeader.Value() == serving && cursor < s.confirmedSequence {
			blocks = blocks[:min(uint64(len(blocks)), s.confirmedSequence-cursor)]
		}
		switch {
		case err != nil:
			holdBlocks(nil, l.newUnavailableError(err))
		case !includeAudit && slices.ContainsFunc(blocks, NeedsAudits):
			s.ReadOutcomes(cursor, true, done)
		case l.leader != serving:
			holdBlocks(blocks, nil)
		case s.confirmedLeader.Value() == serving && !slices.ContainsFunc(blocks, s.needsConfirmation):
			// A round of replication for each batch would limit a stream to less than the group's rate of commits.
			done(blocks, nil)
		default:
			s.confirmPosition()
			holdBlocks(blocks, nil)
		}
	})
}

// GetWatermark returns a lower bound for the times of the blocks behind a plain cursor, or zero. It does not wait: the
// bound is that of the last confirmation, and each call requests one for a later call.
func (s *OutcomeService) GetWatermark(cursor uint64) int64 {
	if s.leadership.isServing() {
		s.confirmPosition()
	}
	if cursor < s.confirmedSequence {
		return 0
	}
	return s.confirmedTime
}

// confirmPosition records the present end of the history and the log time, once a peer has confirmed them.
func (s *OutcomeService) confirmPosition() {
	serving, lastSequence, logTime := s.leadership.leader, s.GetOutcomeCursor(), s.machine.state.GetTime()
	serving.AwaitConfirmation(func(isConfirmed bool) {
		if isConfirmed && s.leadership.leader == serving {
			s.confirmedSequence, s.confirmedTime, s.confirmedLeader = lastSequence, logTime, weak.Make(serving)
		}
	})
}

// needsConfirmation also holds for an expired block, because its expiry follows from the present state.
func (s *OutcomeService) needsConfirmation(block *historypb.Block) bool {
	return block.Sequence > s.confirmedSequence || len(block.Audits) == 0 && NeedsAudits(block)
}

// NeedsAudits reports whether the audits of block are needed to detect expiry.
func NeedsAudits(block *historypb.Block) bool {
	return slices.ContainsFunc(block.Outcomes, MayBeExpired)
}
