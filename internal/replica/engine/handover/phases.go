package handover

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// This file has the part of every group, and source.go what the source adds.

func (s *State) beginMove(number uint64, move *enginepb.Move) *enginepb.MoveProgress {
	progress := &enginepb.MoveProgress{Move: proto.CloneOf(move), ReportedPhases: make([]enginepb.MovePhase, s.GroupCount)}
	s.Root.Handover.MoveNumber, s.Root.Handover.Progress = number, progress
	s.BuildIndexes()
	return progress
}

// enterPhase returns the report of phase.
func (s *State) enterPhase(phase enginepb.MovePhase) *enginepb.HandoverMessage {
	progress := s.Root.Handover.Progress
	progress.Phase, progress.ReportedPhases[s.Group] = phase, phase
	return &enginepb.HandoverMessage{Kind: kindPhase, MoveNumber: s.Root.Handover.MoveNumber, Phase: phase}
}

func (s *State) listOtherGroups() []int {
	return slices.DeleteFunc(s.ShardMap.ListGroups(), func(group int) bool { return group == s.Group })
}

func (s *State) broadcastMessage(message *enginepb.HandoverMessage) {
	for _, group := range s.listOtherGroups() {
		s.sendMessage(group, message)
	}
}

// listLateGroups returns the groups that have not reported phase.
func (s *State) listLateGroups(phase enginepb.MovePhase) []int {
	return slices.DeleteFunc(s.listOtherGroups(), func(group int) bool { return s.Root.Handover.Progress.ReportedPhases[group] >= phase })
}

func (s *State) receivesShards(move *enginepb.Move) bool {
	return int(move.Target) == s.Group && len(move.Shards) > 0
}

func (s *State) handleReport(sender int, report *enginepb.HandoverMessage) {
	// Only the source's PLANNED can be the first message of an undecided move.
	if report.MoveNumber > s.Root.Handover.MoveNumber {
		s.beginMove(report.MoveNumber, report.Move)
		reply := s.enterPhase(core.MovePlanned)
		reply.Failure = s.describeObstacle()
		if reply.Failure == "" && s.receivesShards(report.Move) {
			reply.Failure = s.checkCatalog(sender, decodeCopy[exportpb.Header](report.Content))
		}
		s.sendMessage(sender, reply)
	}
	progress := s.findProgress(report)
	if progress == nil {
		return
	}
	progress.ReportedPhases[sender] = report.Phase
	progress.Failure, progress.FirstNumber = cmp.Or(progress.Failure, strings.Clone(report.Failure)), max(progress.FirstNumber, report.FirstNumber)
	s.listTransactions(report.References)
	for _, topic := range report.Topics {
		s.rows.Subscribe(topic)
	}
	if report.MoveExport != nil {
		s.stageExport(report.Move, report.MoveExport)
	}
}

func (s *State) listTransactions(references []core.Reference) {
	for _, transaction := range references {
		s.exchange.ListTransaction(transaction)
	}
}

// stageExport takes the move with only the shards that were settled.
func (s *State) stageExport(move *enginepb.Move, export *enginepb.MoveExport) {
	s.Root.Handover.Progress.Move = proto.CloneOf(move)
	s.BuildIndexes()
	s.staged.Put(exportKey, wire.Encode(export))
}

// advanceMove reports whether this group has entered another phase, or has decided the move.
func (s *State) advanceMove() bool {
	progress := s.Root.Handover.Progress
	source := int(progress.Move.Source)
	if source == s.Group {
		return s.advanceSource(progress)
	}
	switch phase, isSourceAhead := progress.Phase, progress.ReportedPhases[source] > progress.Phase; {
	case phase == core.MovePlanned && isSourceAhead:
		s.rows.EndIntents(progress.Move)
		s.sendMessage(source, s.enterPhase(core.MoveDraining))
	case phase == core.MoveDraining && isSourceAhead:
		s.broadcastMessage(s.enterPhase(core.MoveListed))
	case phase == core.MoveListed && len(s.listLateGroups(core.MoveListed)) == 0 && !s.rows.HasDeferredSuccessors():
		s.broadcastMessage(s.enterPhase(core.MoveFrozen))
	case phase == core.MoveFrozen && isSourceAhead && len(s.listLateGroups(core.MoveFrozen)) == 0:
		s.sendMessage(source, s.castVote(progress))
	default:
		return false
	}
	return true
}

// castVote promises that this group can apply the commit, unless the result has a failure.
func (s *State) castVote(progress *enginepb.MoveProgress) *enginepb.HandoverMessage {
	vote, export := s.enterPhase(core.MoveExported), readStaged[enginepb.MoveExport](s, exportKey)
	if slices.ContainsFunc(export.MovedHolds, func(moved *enginepb.MovedHolds) bool { return !s.rows.IsFrozen(moved.Transaction) }) ||
		!s.arePrecopiedTransactionsFrozen() {
		vote.Failure = fmt.Sprintf("a transaction of group %d with a hold in the shards is ending", s.Group)
	} else if s.receivesShards(progress.Move) {
		vote.Failure = s.checkCatalog(int(progress.Move.Source), readStaged[exportpb.Batch](s, exportKey+1).Header)
		vote.FirstNumber = s.TakeSequence()
		s.Root.Sequence += uint64(len(export.Transactions))
	}
	return vote
}

// describeObstacle returns "" if this group may take part in a move.
func (s *State) describeObstacle() string {
	switch {
	case s.IsQuiesced():
		return fmt.Sprintf("group %d is paused for an upgrade", s.Group)
	case s.AreTimersStopped() || s.GetTimerLag() > 0 || len(s.Root.Restoration.GetHeldEndpoints()) > 0:
		return fmt.Sprintf("group %d has not finished its restore: an endpoint is held, or its timers lag", s.Group)
	case s.Root.Handover.MayExceedShares:
		return fmt.Sprintf("group %d waits until its requests in flight are within its smaller share of max_concurrency", s.Group)
	case s.Root.Handover.Precopy.GetIsDecided():
		return fmt.Sprintf("group %d has yet to apply the last move to %d transactions", s.Group, s.precopies.references.GetCount())
	}
	return ""
}

// checkCatalog returns "" if a majority of this group stores each deployment of the source. Otherwise the leader copies them.
func (s *State) checkCatalog(sourceGroup int, source *exportpb.Header) (failure string) {
	state := s.Root.Handover
	state.RequiredDigests, state.DeploymentSource = nil, uint32(sourceGroup)
	var digests [][]byte
	for _, row := range source.Deployments {
		digests = append(digests, row.Digest)
		own := s.catalog.GetDeployment(s.catalog.FindDeployment(row.Digest))
		isReported := slices.ContainsFunc(state.StoredDigests, func(digest []byte) bool { return bytes.Equal(digest, row.Digest) })
		if own == nil || own.Activation == 0 && own.OpenTransactionCount == 0 && !isReported {
			failure = fmt.Sprintf("group %d is copying the deployment %.6x", s.Group, row.Digest)
		}
	}
	if failure != "" {
		state.RequiredDigests, state.StoredDigests = digests, nil
	}
	return failure
}

// ApplyUpdate applies the leader's report.
func (s *State) ApplyUpdate(update *enginepb.HandoverUpdate) {
	switch state := s.Root.Handover; {
	case len(update.StoredDigests) > 0:
		state.RequiredDigests, state.StoredDigests = nil, proto.CloneOf(update).StoredDigests
	case update.ShareGroupCount != 0:
		state.MayExceedShares = state.MayExceedShares && int(update.ShareGroupCount) != s.ShardMap.GetGroupCount()
	default:
		s.applyHistoryUpdate(update)
	}
}

// decodeCopy returns a message that shares no memory with encoded.
func decodeCopy[T any, P interface {
	*T
	wire.Message
}](encoded []byte) P {
	message := P(new(T))
	tables.DecodeMessage(bytes.Clone(encoded), message)
	return message
}

func readStaged[T any, P interface {
	*T
	wire.Message
}](s *State, key uint64) P {
	encoded, _ := s.staged.Get(key)
	return decodeCopy[T, P](encoded)
}
