package version2

import (
	"cmp"
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
)

// checkOwnership returns an error if entry names an ID, a key or a group that contradicts the topology. A log of
// version 2 does not record the number of groups, so this is the only evidence for a directory without a snapshot.
func (s *State) checkOwnership(entry *version2pb.Entry) (err error) {
	for _, start := range entry.Starts {
		err = cmp.Or(err, s.shardMap.CheckHome(start.Id, s.group))
	}
	for _, id := range entry.Cancellations {
		err = cmp.Or(err, s.shardMap.CheckHome(id, s.group))
	}
	for _, message := range entry.Messages {
		err = cmp.Or(err, s.shardMap.CheckOwner(message.Content.GetAddress(), s.group))
	}
	for _, acknowledgment := range entry.Acknowledgments {
		err = cmp.Or(err, s.checkGroupExists(acknowledgment.Group))
	}
	for _, chunk := range entry.Chunks {
		err = cmp.Or(err, s.checkGroupExists(chunk.Group))
		for message := range decodeChunkMessages(chunk) {
			err = cmp.Or(err, s.checkGroupMessage(int(chunk.Group), message))
		}
	}
	return err
}

func (s *State) checkGroupExists(group uint32) error {
	if int(group) >= s.shardMap.GetGroupCount() {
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
			if owner := s.getEffectOwner(&message.effects[i]); owner != s.group {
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
