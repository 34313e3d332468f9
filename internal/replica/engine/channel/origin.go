package channel

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// The cut of a cancellation is a position in the log of one group, so it orders only what that group has accepted. A message
// therefore keeps its origin when it is copied or moves: that group, and its sequence there.

// getOrigin returns MessageContent.origin, also for a message that has never left this group.
func (s *State) getOrigin(m *StoredMessage) core.Reference {
	if m.Content.Origin != 0 {
		return m.Content.Origin
	}
	return core.NewReference(s.Group, m.getSequence())
}

// addOrigin returns the content for a copy of the publication that has sequence in the group owner.
func addOrigin(content *enginepb.MessageContent, owner int, sequence uint64) *enginepb.MessageContent {
	if content.Origin != 0 {
		return content
	}
	return &enginepb.MessageContent{
		Address: content.Address, Id: content.Id, Sender: content.Sender, Payload: content.Payload, Attributes: content.Attributes,
		HasRecipient: content.HasRecipient, IsFromProgram: content.IsFromProgram, Origin: core.NewReference(owner, sequence),
	}
}

// isLatePublication reports whether the copy m follows the cuts of c, which may be nil.
func isLatePublication(c *enginepb.Cancellation, m *StoredMessage) bool {
	group, sequence := core.SplitReference(m.Content.Origin)
	cut := core.FindCut(c, group)
	return cut != nil && sequence > cut.PublicationSequence
}

// mayPrecedeCut reports whether m may be an early message for t. cut is that of this group.
func (s *State) mayPrecedeCut(t *enginepb.Transaction, m *StoredMessage, cut *enginepb.GroupCut) bool {
	if m.isCopy() {
		return !isLatePublication(t.Cancellation, m)
	}
	group, sequence := core.SplitReference(s.getOrigin(m))
	return group != s.Group || sequence <= cut.Sequence
}
