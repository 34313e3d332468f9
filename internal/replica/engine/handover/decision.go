package handover

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

// applyDecision is called once for each move of which this group learns.
func (s *State) applyDecision(decision *enginepb.HandoverMessage) {
	state, previousGroupCount := s.Root.Handover, s.ShardMap.GetGroupCount()
	state.MoveNumber = decision.MoveNumber
	var commit *Commit
	if decision.Failure == "" {
		commit = s.takeCommit(decision)
		s.SetShardMap(s.newShardMap(decision))
		s.Root.ShardMap = s.EncodeShardMap()
		s.exchange.UpdateStreams()
		state.MayExceedShares = s.ShardMap.GetGroupCount() > previousGroupCount
	}
	s.forwardDecision(decision, previousGroupCount)
	s.decidePrecopy(commit)
	if commit != nil {
		if int(commit.Move.Source) == s.Group && len(commit.Move.Shards) > 0 {
			s.removeCopiedShards(keyspace.NewShardSet(commit.Move.Shards...).ListShards())
		}
		s.rows.CommitMove(commit)
	}
	for key := range state.Progress.GetBatchCount() + 1 {
		s.staged.Delete(exportKey + key)
	}
	state.Progress = nil
	s.BuildIndexes()
	s.rows.ResumeTransactions(commit)
	s.recordResult(decision)
}

// forwardDecision precedes every other message that follows from decision.
func (s *State) forwardDecision(decision *enginepb.HandoverMessage, previousGroupCount int) {
	for _, group := range s.listOtherGroups() {
		decision.ShardMap = nil
		if group >= previousGroupCount {
			decision.ShardMap = s.Root.ShardMap
		}
		s.sendMessage(group, decision)
	}
}

func (s *State) newShardMap(decision *enginepb.HandoverMessage) *keyspace.ShardMap {
	encoded, move := decision.ShardMap, decision.Move
	if encoded == nil {
		encoded = s.EncodeShardMap()
		encoded.Epoch, encoded.GroupCount = encoded.Epoch+1, max(encoded.GroupCount, move.GroupCount)
		for _, shard := range move.Shards {
			binary.LittleEndian.PutUint16(encoded.Groups[2*shard:], uint16(move.Target))
		}
		if move.RemovesSource {
			encoded.RemovedGroups = append(encoded.RemovedGroups, move.Source)
		}
	}
	shardMap, err := keyspace.DecodeShardMap(encoded)
	if err != nil {
		panic("engine: a move has produced no valid shard map: " + err.Error())
	}
	return shardMap
}

// takeCommit precedes the change of the map, and prepares the target for its rows.
func (s *State) takeCommit(decision *enginepb.HandoverMessage) *Commit {
	commit := &Commit{Move: proto.CloneOf(decision.Move), Export: readStaged[enginepb.MoveExport](s, exportKey), FirstNumber: decision.FirstNumber}
	if !s.receivesShards(commit.Move) {
		return commit
	}
	for index := range s.Root.Handover.Progress.BatchCount {
		commit.Batches = append(commit.Batches, readStaged[exportpb.Batch](s, exportKey+1+index))
	}
	for _, shard := range commit.Move.Shards {
		// The source has all that this group knows of the shard, which spares a move back the copy.
		s.raiseCopiedSequence(commit.Move.Source, int(shard), s.Root.HistorySequence)
	}
	// The chunk of the decision has raised the clock.
	s.Root.Time = max(s.Root.Time, decision.Time)
	s.Root.PublicationSequence = max(s.Root.PublicationSequence, commit.Export.PublicationSequence)
	s.catalog.AdoptCatalog(commit.Batches[0].Header)
	return commit
}
