package version2

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Apply executes an encoded log entry, which the state retains and the caller must not modify. It returns the
// entry's encoded history block and its sequence. block is nil if the entry adds nothing to the history.
//
// An error leaves the state unchanged. It matches platform.ErrCorrupt or keyspace.ErrShardMapMismatch.
func (s *State) Apply(encoded []byte) (sequence uint64, block []byte, err error) {
	entry := &version2pb.Entry{}
	if err := entry.UnmarshalVTUnsafe(encoded); err != nil {
		return 0, nil, fmt.Errorf("%w: the entry does not decode: %w", platform.ErrCorrupt, err)
	}
	if !s.isGroupCountVerified {
		if err := s.checkOwnership(entry); err != nil {
			return 0, nil, fmt.Errorf("%w: %w", keyspace.ErrShardMapMismatch, err)
		}
	}
	s.block = &historypb.Block{}
	s.applyCommands(entry)
	s.endEntry()
	block = s.sealBlock()
	return s.root.HistorySequence, block, nil
}

func (s *State) applyCommands(entry *version2pb.Entry) {
	if entry.FormatVersion == FormatVersion {
		s.root.FormatVersion = FormatVersion
	}
	s.applyBackupCommands(entry)
	s.randomSeed = entry.RandomSeed
	s.root.Time = max(s.root.Time, entry.Time)
	s.advanceMonotonicTime(entry)
	s.root.Clock = max(s.root.Clock, s.root.Time, entry.MinimumClock)

	applyEach(s, entry.DeploymentChanges, s.changeDeployment)
	if entry.Exclusion != nil {
		s.setExclusion(entry.Exclusion)
	}
	applyEach(s, entry.Acknowledgments, s.trimOutbox)
	s.applyStarts(entry.Starts)
	applyEach(s, entry.ResolvedScheduledStarts, s.removeScheduledStart)
	s.applyMessages(entry.Messages)
	applyEach(s, entry.Cancellations, s.cancelTransaction)
	applyEach(s, entry.Chunks, s.receiveChunk)
	applyEach(s, entry.FetchReplies, s.recordFetchReply)
	s.applySteps(entry.Steps)
	applyEach(s, entry.Migrations, s.migrateTransaction)
	applyEach(s, entry.FetchClaims, s.applyFetchClaim)
	s.applyVerdicts(entry.Verdicts)
	s.continueWakeUps(int(entry.WakeBudget))
	s.fireTimers(int(entry.TimerBudget))
}

func applyEach[T any](s *State, commands []T, apply func(T)) {
	for _, command := range commands {
		apply(command)
		s.drainLocalQueue()
	}
}

func (s *State) endEntry() {
	s.forgetEndedIDs()
	if len(s.transactions.records)+len(s.participations.records)+len(s.messages.records) > maxDecodedRecordCount {
		s.flushRecords()
	}
	for group := range s.outgoing {
		s.sealChunk(group)
	}
}

// sealBlock adds the entry's block to the hash chain and returns its encoding, unless the block is empty.
func (s *State) sealBlock() []byte {
	block := s.block
	if len(block.Outcomes)+len(block.Messages) == 0 {
		return nil
	}
	s.root.HistorySequence++
	block.Sequence, block.Time, block.PreviousHash = s.root.HistorySequence, s.root.Time, s.root.HistoryHash
	block.DetailsHash = historyhash.HashDetails(block)
	s.root.HistoryHash = historyhash.HashBlock(block)
	return wire.Encode(block)
}

// scheduleStart keeps a start until the leader has admitted it: only the leader can look up its ID.
func (s *State) scheduleStart(start *version2pb.Start) {
	var key numberKey
	s.scheduledStarts.Put(key.encodeKey(s.takeSequence()), s.encodeMessage(start))
}

func (s *State) removeScheduledStart(sequence uint64) {
	var key numberKey
	s.scheduledStarts.Delete(key.encodeKey(sequence))
}
