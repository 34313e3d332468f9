package handover

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

const (
	// PhaseTimeout is the time by which a group may delay a phase. A shard with so many rows that they need longer at
	// timeoutPerRow gets that time instead, because it cannot be divided.
	PhaseTimeout  = time.Second
	timeoutPerRow = 50 * time.Microsecond
	// bytesPerRow exported bytes count as one row, if that gives more rows than there are listed transactions.
	bytesPerRow = 512
	// If no shard is settled, the source looks again after settlingInterval, for up to settlingTimeout.
	settlingInterval = 20 * time.Millisecond
	settlingTimeout  = PhaseTimeout / 2
)

func (s *State) handleRequest(request *enginepb.HandoverMessage) {
	move, failure := request.Move, s.describeObstacle()
	if failure == "" && len(move.Shards) > 0 {
		failure = s.requireHistoryCopy(request)
	}
	if failure != "" {
		s.sendMessage(0, &enginepb.HandoverMessage{Kind: kindRefusal, MoveNumber: request.MoveNumber, Failure: failure})
		return
	}
	move, isLarge := s.limitMove(move)
	s.beginMove(request.MoveNumber, move)
	if isLarge {
		s.beginPrecopy(move)
	}
	report := s.enterTimedPhase(core.MovePlanned)
	report.Move = move
	for _, group := range s.listOtherGroups() {
		report.Content = nil
		if group == int(move.Target) {
			report.Content = wire.Encode(s.catalog.DescribeCatalog())
		}
		s.sendMessage(group, report)
	}
}

// getRowLimit returns the number of transactions that a move handles in one entry. The least WorkLimit pre-copies every reservation.
func (s *State) getRowLimit() int {
	return targetRowCount * (s.WorkLimit - 1) / (core.DefaultWorkLimit - 1)
}

// limitMove keeps each shard of requested that stays within the row limit with the earlier ones, or else only the first, which is large.
func (s *State) limitMove(requested *enginepb.Move) (move *enginepb.Move, isLarge bool) {
	move, remainingCount := proto.CloneOf(requested), s.getRowLimit()
	move.Shards = nil
	for index, count := range s.rows.CountTransactions(requested.Shards, remainingCount+1) {
		if count <= remainingCount {
			move.Shards, remainingCount = append(move.Shards, requested.Shards[index]), remainingCount-count
		} else if index == 0 {
			move.Shards = []uint32{requested.Shards[0]}
			return move, true
		}
	}
	return move, false
}

func (s *State) enterTimedPhase(phase enginepb.MovePhase) *enginepb.HandoverMessage {
	progress := s.Root.Handover.Progress
	s.setExpiryTime(progress, s.Root.Time+max(PhaseTimeout.Microseconds(), int64(progress.RowCount)*timeoutPerRow.Microseconds()))
	return s.enterPhase(phase)
}

// setExpiryTime takes zero to stop the timer.
func (s *State) setExpiryTime(progress *enginepb.MoveProgress, expiryTime int64) {
	s.timers.Delete(timers.New(progress.ExpiryTime, timers.Handover, 1, 0))
	progress.ExpiryTime = expiryTime
	if expiryTime != 0 {
		s.timers.Insert(timers.New(expiryTime, timers.Handover, 1, 0))
	}
}

// advanceSource is advanceMove in the source.
func (s *State) advanceSource(progress *enginepb.MoveProgress) bool {
	s.sendWithdrawals()
	failure, lateGroups := cmp.Or(progress.Failure, s.describeObstacle()), s.listLateGroups(progress.Phase)
	switch hasExpired := s.Root.Time >= progress.ExpiryTime; {
	case failure != "":
		s.decideMove(progress, failure)
	case len(lateGroups) > 0 && hasExpired:
		s.decideMove(progress, fmt.Sprintf("the groups %v have not answered group %d in time", lateGroups, s.Group))
	case len(lateGroups) > 0, progress.Phase == core.MoveListed && s.rows.HasDeferredSuccessors():
		return false
	case progress.Phase == core.MovePlanned && s.Root.Handover.Precopy.GetRemainingVisitCount() > 0:
		return s.Root.Time >= progress.RetryTime && s.advancePrecopy(progress)
	case progress.Phase == core.MovePlanned:
		progress.RetryTime = 0
		progress.DrainTime = s.Root.Time
		s.rows.EndIntents(progress.Move)
		s.broadcastMessage(s.enterTimedPhase(core.MoveDraining))
	case progress.Phase == core.MoveDraining:
		s.broadcastList(progress)
	case progress.Phase == core.MoveListed:
		s.broadcastMessage(s.enterTimedPhase(core.MoveFrozen))
	case progress.Phase == core.MoveFrozen:
		return s.Root.Time >= progress.RetryTime && s.exportSettledShards(progress)
	default:
		s.decideMove(progress, "")
	}
	return true
}

func (s *State) broadcastList(progress *enginepb.MoveProgress) {
	references, topics := s.rows.ListTransactions(&s.MovingShards)
	progress.RowCount = uint64(len(references))
	s.listTransactions(references)
	report := s.enterTimedPhase(core.MoveListed)
	for _, group := range s.listOtherGroups() {
		report.References, report.Topics = references, nil
		if group == int(progress.Move.Target) {
			report.Topics = topics
		}
		s.sendMessage(group, report)
	}
}

// exportSettledShards reports false if it will try again.
func (s *State) exportSettledShards(progress *enginepb.MoveProgress) bool {
	move, settled := proto.CloneOf(progress.Move), s.MovingShards
	s.rows.RemoveUnsettled(&settled)
	move.Shards = slices.DeleteFunc(move.Shards, func(shard uint32) bool { return !settled.Contains(int(shard)) })
	switch isReady := len(move.Shards) > 0 || move.GroupCount != 0 || move.RemovesSource && !s.rows.HasPrepares(); {
	case isReady:
		s.exportMove(progress, move)
	case s.Root.Time >= progress.ExpiryTime-(PhaseTimeout-settlingTimeout).Microseconds():
		s.decideMove(progress, fmt.Sprintf("group %d has commits, requests with effects, or answers that wait for disk space in the shards %v", s.Group, progress.Move.Shards))
	default:
		progress.RetryTime = s.Root.Time + settlingInterval.Microseconds()
		s.requestEntry(progress.RetryTime)
		return false
	}
	return true
}

func (s *State) exportMove(progress *enginepb.MoveProgress, move *enginepb.Move) {
	byteCount := 0
	exports, err := s.rows.ExportMove(move, func(batch *exportpb.Batch) {
		content := wire.Encode(batch)
		byteCount += len(content) + core.ExportRowBytes*len(batch.Values)
		s.sendMessage(int(move.Target), &enginepb.HandoverMessage{Kind: kindRows, MoveNumber: s.Root.Handover.MoveNumber, Content: content})
	})
	if err != nil {
		s.decideMove(progress, fmt.Sprintf("group %d cannot export the shards %v: %s", s.Group, move.Shards, strconv.QuoteToASCII(err.Error())))
		return
	}
	byteCount += exports[move.Target].SizeVT()
	progress.RowCount = max(progress.RowCount, uint64(byteCount/bytesPerRow))
	s.stageExport(move, exports[s.Group])
	report := s.enterTimedPhase(core.MoveExported)
	for _, group := range s.listOtherGroups() {
		report.Move, report.MoveExport = move, exports[group]
		s.sendMessage(group, report)
	}
}

// decideMove commits the move if failure is empty.
func (s *State) decideMove(progress *enginepb.MoveProgress, failure string) {
	s.setExpiryTime(progress, 0)
	s.applyDecision(&enginepb.HandoverMessage{
		Kind: kindDecision, MoveNumber: s.Root.Handover.MoveNumber, Move: progress.Move, Failure: failure, FirstNumber: progress.FirstNumber,
		Time: s.Root.Time, Pause: s.Root.Time - cmp.Or(progress.DrainTime, s.Root.Time), RowCount: progress.RowCount,
	})
}

// InvalidateExport aborts the move if this group has sent rows that may have changed for the given reason.
func (s *State) InvalidateExport(reason string) {
	if s.GetMovePhase() == core.MoveExported && int(s.GetMove().Source) == s.Group {
		s.Root.Handover.Progress.Failure = reason
	}
}
