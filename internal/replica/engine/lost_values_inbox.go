package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// isRepeatedMessage reports whether the state shows that message from source has been applied. It is called for a chunk
// with MayRepeat, whose sender may repeat the end of its stream under higher numbers; see outboxReplay. It reads only
// replicated state, so the result does not depend on the snapshot that a replica has loaded.
//
// Any other repeated message is equivalent to a delayed one. A REQUEST without a hold was a read, is followed by its
// RELEASE or ABORT, or was refused (see CopyChunkContent), and its home ignores the second ANSWER. The sender erases a
// PREPARE and all earlier messages before it sends the COMMIT, so no repeated message leads to one.
func (s *State) isRepeatedMessage(source int, message *groupMessage) bool {
	switch message.kind {
	case kindRequest, kindPrepare, kindCommit:
		p := s.findParticipation(newReference(source, message.transaction))
		isPrepared := p != nil && p.prepareTimestamp != 0
		if message.kind == kindCommit {
			return !isPrepared
		}
		return isPrepared || message.kind == kindRequest && p.findHold(message.request.id) != nil
	case kindPrepared, kindAborted:
		t := s.transactions.findRecord(message.transaction)
		return t != nil && t.Ending != nil && !slices.Contains(t.Ending.Awaited, uint32(source))
	case kindSubscribe, kindUnsubscribe:
		var list enginepb.Subscribers
		loadRecord(&s.subscribers, message.topic.Content.Address, &list)
		return slices.ContainsFunc(list.Subscribers, func(subscriber *enginepb.Subscriber) bool {
			return int(subscriber.Group) == source &&
				(message.kind == kindSubscribe || subscriber.Generation > message.topic.Generation)
		})
	}
	return false
}
