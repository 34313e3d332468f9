package engine

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// GetShardMap returns the map by which the state assigns IDs and keys to groups.
func (s *State) GetShardMap() *keyspace.ShardMap { return s.shared.ShardMap }

// IsShardMapReplicated reports whether an entry has made the map part of the state. Until then it comes from the
// replica's topology alone.
func (s *State) IsShardMapReplicated() bool { return s.shared.Root.ShardMap != nil }

// EncodeShardMap returns the map in the form that entries and snapshots have.
func (s *State) EncodeShardMap() *enginepb.ShardMap { return s.shared.EncodeShardMap() }

// adoptChangedShardMap follows the loading of the root. The topology has only the initial map, so it cannot contradict a later one.
func (s *State) adoptChangedShardMap() error {
	s.handover.BuildIndexes()
	s.handover.HidePrecopiedTransactions()
	if s.shared.Root.ShardMap.GetEpoch() <= s.shared.ShardMap.GetEpoch() {
		return nil
	}
	shardMap, err := keyspace.DecodeShardMap(s.shared.Root.ShardMap)
	if err == nil {
		s.shared.SetShardMap(shardMap)
		s.exchange.UpdateStreams()
	}
	return err
}

// checkShardMap returns an error unless stored is nil or the state's map.
func (s *State) checkShardMap(stored *enginepb.ShardMap) error {
	if stored == nil || proto.Equal(stored, s.EncodeShardMap()) {
		return nil
	}
	return fmt.Errorf("the data has a shard map of %d groups (epoch %d), but the topology has one of %v",
		stored.GroupCount, stored.Epoch, s.shared.ShardMap)
}

// applyShardMap stores the entry's map, and voids the commands that belong to another group. It returns false if
// the entry was written under another map, which makes each of its commands meaningless here.
func (s *State) applyShardMap(entry *enginepb.Entry) bool {
	s.result.OwnershipError = s.checkShardMap(entry.ShardMap)
	if s.result.OwnershipError != nil {
		return false
	}
	if entry.ShardMap != nil {
		s.shared.Root.ShardMap = s.EncodeShardMap()
	}
	s.removeForeignCommands(entry)
	return true
}

// recordViolation keeps the entry's first error, and reports whether err voids its command.
func (s *State) recordViolation(err error) bool {
	if err != nil && s.result.OwnershipError == nil {
		s.result.OwnershipError = err
	}
	return err != nil
}

func (s *State) removeForeignCommands(entry *enginepb.Entry) {
	entry.Chunks = slices.DeleteFunc(entry.Chunks, func(chunk *enginepb.Chunk) bool {
		return s.recordViolation(s.checkGroupExists(chunk.Group))
	})
	entry.Acknowledgments = slices.DeleteFunc(entry.Acknowledgments, func(a *enginepb.Acknowledgment) bool {
		return s.recordViolation(s.checkGroupExists(a.Group))
	})
	if s.HasSeenMove() {
		s.removeFrozenWrites(entry)
		return
	}
	entry.Starts = slices.DeleteFunc(entry.Starts, func(start *enginepb.Start) bool {
		return s.recordViolation(s.shared.ShardMap.CheckHome(start.Id, s.shared.Group))
	})
	entry.Messages = slices.DeleteFunc(entry.Messages, func(message *enginepb.Message) bool {
		return s.recordViolation(s.shared.ShardMap.CheckOwner(message.Content.GetAddress(), s.shared.Group))
	})
	// A cancellation stays, because each one has a status in the result. It finds no open transaction.
	for _, id := range slices.Concat(entry.Cancellations, entry.Terminations) {
		s.recordViolation(s.shared.ShardMap.CheckHome(id, s.shared.Group))
	}
}

func (s *State) checkGroupExists(group uint32) error {
	if int(group) >= s.shared.GroupCount {
		return fmt.Errorf("group %d is not in the shard map of %v", group, s.shared.ShardMap)
	}
	return nil
}

// isObsoleteSubscription reports whether message changes a subscription of a removed group. The removal has ended all of them,
// and that group does not learn of later moves.
func (s *State) isObsoleteSubscription(source int, message *exchange.Message) bool {
	return (message.Kind == exchange.KindSubscribe || message.Kind == exchange.KindUnsubscribe) && s.shared.ShardMap.IsRemoved(source)
}

// checkGroupMessage returns an error if a message from source names a key or an ID of the wrong group. The other kinds
// of messages refer only to state that these have created.
func (s *State) checkGroupMessage(source int, message *exchange.Message) (err error) {
	if s.isObsoleteSubscription(source, message) {
		return nil
	}
	switch message.Kind {
	case exchange.KindRequest:
		if message.Request.Kind != progress.OperationSelect {
			return s.shared.ShardMap.CheckOwner(message.Request.Address, s.shared.Group)
		}
		for c := range message.Request.VisitCases {
			err = cmp.Or(err, s.shared.ShardMap.CheckOwner(c.Address, s.shared.Group))
		}
	case exchange.KindPrepare, exchange.KindDirectCommit:
		for i := range message.Effects {
			if owner := message.Effects[i].GetOwner(s.shared.ShardMap); owner != s.shared.Group {
				return fmt.Errorf("an effect from group %d belongs to group %d, not %d, under the shard map of %v",
					source, owner, s.shared.Group, s.shared.ShardMap)
			}
		}
	case exchange.KindSubscribe, exchange.KindUnsubscribe:
		return s.shared.ShardMap.CheckOwner(message.Topic.Content.Address, s.shared.Group)
	case exchange.KindPublication:
		return s.shared.ShardMap.CheckOwner(message.Topic.Content.Address, source)
	}
	return err
}

// CheckOwnership returns the Result.OwnershipError that Apply would report, without applying entry, which it may
// modify. The answer depends only on the group and its shard map. The call invalidates the last Result.
func (s *State) CheckOwnership(entry *enginepb.Entry) error {
	s.result.OwnershipError = s.checkShardMap(entry.ShardMap)
	s.removeForeignCommands(entry)
	for _, chunk := range entry.Chunks {
		for reader := wire.NewReader(chunk.Content); reader.Next(); {
			if reader.Tag == exchange.ChunkMessagesTag {
				var message exchange.Message
				message.DecodeFields(reader.Bytes, s.exchange)
				s.recordViolation(s.checkGroupMessage(int(chunk.Group), &message))
				s.exchange.ResetMessages()
			}
		}
	}
	return s.result.OwnershipError
}
