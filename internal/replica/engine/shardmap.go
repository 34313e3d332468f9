package engine

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// GetShardMap returns the map by which the state assigns IDs and keys to groups.
func (s *State) GetShardMap() *keyspace.ShardMap { return s.shardMap }

// IsShardMapReplicated reports whether an entry has made the map part of the state. Until then it comes from the
// replica's topology alone.
func (s *State) IsShardMapReplicated() bool { return s.root.ShardMap != nil }

// EncodeShardMap returns the map in the form that entries and snapshots have.
func (s *State) EncodeShardMap() *enginepb.ShardMap {
	m := s.shardMap
	return &enginepb.ShardMap{Epoch: m.GetEpoch(), GroupCount: uint32(m.GetGroupCount()), Groups: m.EncodeGroups()}
}

func (s *State) getOwner(address []byte) int { return s.shardMap.GetOwner(address) }

func (s *State) getHome(id string) int { return s.shardMap.GetHome(id) }

// checkShardMap returns an error unless stored is nil or the state's map.
func (s *State) checkShardMap(stored *enginepb.ShardMap) error {
	if stored == nil || proto.Equal(stored, s.EncodeShardMap()) {
		return nil
	}
	return fmt.Errorf("the data has a shard map of %d groups (epoch %d), but the topology has one of %v",
		stored.GroupCount, stored.Epoch, s.shardMap)
}

// applyShardMap stores the entry's map, and voids the commands that belong to another group. It returns false if
// the entry was written under another map, which makes each of its commands meaningless here.
func (s *State) applyShardMap(entry *enginepb.Entry) bool {
	s.result.OwnershipError = s.checkShardMap(entry.ShardMap)
	if s.result.OwnershipError != nil {
		return false
	}
	if entry.ShardMap != nil {
		s.root.ShardMap = s.EncodeShardMap()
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
	entry.Starts = slices.DeleteFunc(entry.Starts, func(start *enginepb.Start) bool {
		return s.recordViolation(s.shardMap.CheckHome(start.Id, s.group))
	})
	entry.Messages = slices.DeleteFunc(entry.Messages, func(message *enginepb.Message) bool {
		return s.recordViolation(s.shardMap.CheckOwner(message.Content.GetAddress(), s.group))
	})
	entry.Chunks = slices.DeleteFunc(entry.Chunks, func(chunk *enginepb.Chunk) bool {
		return s.recordViolation(s.checkGroupExists(chunk.Group))
	})
	entry.Acknowledgments = slices.DeleteFunc(entry.Acknowledgments, func(a *enginepb.Acknowledgment) bool {
		return s.recordViolation(s.checkGroupExists(a.Group))
	})
	// A cancellation stays, because each one has a status in the result. It finds no open transaction.
	for _, id := range slices.Concat(entry.Cancellations, entry.Terminations) {
		s.recordViolation(s.shardMap.CheckHome(id, s.group))
	}
}

func (s *State) checkGroupExists(group uint32) error {
	if int(group) >= s.groupCount {
		return fmt.Errorf("group %d is not in the shard map of %v", group, s.shardMap)
	}
	return nil
}

// checkGroupMessage returns an error if a message from source names a key or an ID of the wrong group. The other kinds
// of messages refer only to state that these have created.
func (s *State) checkGroupMessage(source int, message *groupMessage) (err error) {
	switch message.kind {
	case kindRequest:
		if message.request.kind != operationSelect {
			return s.shardMap.CheckOwner(message.request.address, s.group)
		}
		for c := range message.request.visitCases {
			err = cmp.Or(err, s.shardMap.CheckOwner(c.address, s.group))
		}
	case kindPrepare:
		for i := range message.effects {
			if owner := message.effects[i].getOwner(s.shardMap); owner != s.group {
				return fmt.Errorf("an effect from group %d belongs to group %d, not %d, under the shard map of %v",
					source, owner, s.group, s.shardMap)
			}
		}
	case kindSubscribe, kindUnsubscribe:
		return s.shardMap.CheckOwner(message.topic.Content.Address, s.group)
	case kindPublication:
		return s.shardMap.CheckOwner(message.topic.Content.Address, source)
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
			if reader.Tag == chunkMessagesTag {
				var message groupMessage
				message.decodeFields(reader.Bytes, &s.scratch)
				s.recordViolation(s.checkGroupMessage(int(chunk.Group), &message))
				s.scratch.resetMessages()
			}
		}
	}
	return s.result.OwnershipError
}
