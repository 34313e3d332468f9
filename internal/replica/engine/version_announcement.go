package engine

// A group learns that another has format version 4 from any message with a start time. One that only continues earlier
// subscriptions would send none, so both sides announce their raise. An announcement is a RELEASE for no transaction,
// which version 3 ignores. The receiver answers it, because the sender may have ignored the receiver's announcement.
const (
	announcementTransaction = 0
	// These are the operation IDs of an announcement and of its answer.
	announcementRequest, announcementAnswer = 1, 2
)

func (s *State) announceVersion4() {
	if s.subscriptions.GetCount() == 0 && s.subscribers.GetCount() == 0 {
		return
	}
	for group := range s.root.Streams {
		if group != s.group {
			s.sendAnnouncement(group, announcementRequest)
		}
	}
}

func (s *State) sendAnnouncement(group int, operationID uint32) {
	message := s.newGroupMessage(kindRelease, announcementTransaction)
	message.operationID, message.startTime = operationID, s.getStartTime()
	s.sendMessage(group, message)
}

// recordSourceVersion gets each message from the group source.
func (s *State) recordSourceVersion(source int, message *groupMessage) {
	if message.startTime == 0 || !s.HasVersion4() {
		return
	}
	s.root.Streams[source].HasVersion4 = true
	if message.kind == kindRelease && message.transaction == announcementTransaction && message.operationID == announcementRequest {
		s.sendAnnouncement(source, announcementAnswer)
	}
}
