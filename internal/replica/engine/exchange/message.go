package exchange

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// The tags of the fields of enginepb.GroupMessage.
const (
	messageKindTag           = 1*wire.TagStride + wire.VarintTag
	messageTransactionTag    = 2*wire.TagStride + wire.VarintTag
	messageOperationTag      = 3*wire.TagStride + wire.BytesTag
	messageOperationIDTag    = 4*wire.TagStride + wire.VarintTag
	messageEffectsTag        = 5*wire.TagStride + wire.BytesTag
	messageTimestampTag      = 6*wire.TagStride + wire.VarintTag
	messageChoiceTag         = 7*wire.TagStride + wire.BytesTag
	messageFailureTag        = 8*wire.TagStride + wire.BytesTag
	messageTopicTag          = 9*wire.TagStride + wire.BytesTag
	messageRecipientTag      = 11*wire.TagStride + wire.BytesTag
	messageStartTimeTag      = 13*wire.TagStride + wire.VarintTag
	messageMonotonicTimeTag  = 20*wire.TagStride + wire.VarintTag
	messageTimeoutTag        = 21*wire.TagStride + wire.VarintTag
	messageTimeToDeadlineTag = 22*wire.TagStride + wire.VarintTag
	messageCursorsTag        = 23*wire.TagStride + wire.BytesTag
	messagePriorityTag       = 24*wire.TagStride + wire.VarintTag
	messageSequenceTag       = 14*wire.TagStride + wire.VarintTag
	messageIntentFloorTag    = 15*wire.TagStride + wire.VarintTag
	messageHandoverTag       = 100*wire.TagStride + wire.BytesTag
	messageCheckTag          = 80*wire.TagStride + wire.BytesTag
)

// The kinds of group messages.
const (
	KindRequest     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_REQUEST
	KindRelease     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_RELEASE
	KindPrepare     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PREPARE
	KindCommit      = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_COMMIT
	KindAbort       = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_ABORT
	KindAnswer      = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_ANSWER
	KindPrepared    = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PREPARED
	KindAborted     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_ABORTED
	KindSubscribe   = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_SUBSCRIBE
	KindUnsubscribe = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_UNSUBSCRIBE
	KindPublication = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PUBLICATION

	KindDirectCommit = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_DIRECT_COMMIT
	KindIntentFloor  = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_INTENT_FLOOR

	KindExpire          = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_EXPIRE
	KindExpired         = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_EXPIRED
	KindStart           = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_START
	KindStarted         = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_STARTED
	KindUpdateWait      = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_UPDATE_WAIT
	KindReturnRequest   = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_RETURN_REQUEST
	KindQueryRecipient  = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_QUERY_RECIPIENT
	KindReportRecipient = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_REPORT_RECIPIENT
	KindQueryCursors    = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_QUERY_CURSORS
	KindReportCursors   = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_REPORT_CURSORS
	KindReject          = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_REJECT

	KindConfirmReceipt = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_CONFIRM_RECEIPT

	KindConfirmGrant = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_CONFIRM_GRANT
	KindCheck        = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_CHECK
	KindChecked      = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_CHECKED
	KindUnprepare    = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_UNPREPARE
	KindUnprepared   = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_UNPREPARED
	KindHandover     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_HANDOVER
	KindResume       = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_RESUME
)

// Message is a view of an enginepb.GroupMessage. A handler copies the request and the effects if it keeps
// them, and keeps no choice.
type Message struct {
	Kind        enginepb.GroupMessageKind
	OperationID uint32
	Priority    uint32
	Transaction uint64
	Timestamp   int64
	StartTime   int64
	Sequence    uint64
	IntentFloor uint64
	Check       *enginepb.WaitCheck
	Request     *progress.Request
	Effects     []progress.Effect
	Choice      *programpb.Choice
	Failure     *enginepb.Failure
	Topic       *enginepb.TopicMessage
	Recipient   *enginepb.RecipientQuery
	Cursors     *enginepb.CursorQuery
	Handover    *enginepb.HandoverMessage

	MonotonicTime, Timeout, TimeToDeadline int64
}

func (m *Message) appendField(buffer []byte, tag uint64) []byte {
	buffer, offset := wire.BeginField(buffer, tag)
	buffer = wire.AppendNumber(wire.AppendNumber(buffer, messageKindTag, uint64(m.Kind)), messageTransactionTag,
		m.Transaction)
	if m.Request != nil {
		buffer = m.Request.AppendField(buffer, messageOperationTag)
	}
	buffer = wire.AppendNumber(buffer, messageOperationIDTag, uint64(m.OperationID))
	for i := range m.Effects {
		buffer = wire.AppendBytes(buffer, messageEffectsTag, m.Effects[i].Encoded)
	}
	buffer = wire.AppendNumber(buffer, messageTimestampTag, uint64(m.Timestamp))
	if m.Choice != nil {
		buffer = wire.AppendField(buffer, messageChoiceTag/wire.TagStride, m.Choice)
	}
	if m.Failure != nil {
		buffer = wire.AppendField(buffer, messageFailureTag/wire.TagStride, m.Failure)
	}
	if m.Topic != nil {
		buffer = wire.AppendField(buffer, messageTopicTag/wire.TagStride, m.Topic)
	}
	if m.Recipient != nil {
		buffer = wire.AppendField(buffer, messageRecipientTag/wire.TagStride, m.Recipient)
	}
	buffer = wire.AppendNumber(buffer, messageStartTimeTag, uint64(m.StartTime))
	buffer = wire.AppendNumber(buffer, messageSequenceTag, m.Sequence)
	buffer = wire.AppendNumber(buffer, messageIntentFloorTag, m.IntentFloor)
	buffer = wire.AppendRareNumber(buffer, messageMonotonicTimeTag, uint64(m.MonotonicTime))
	buffer = wire.AppendRareNumber(buffer, messageTimeoutTag, uint64(m.Timeout))
	buffer = wire.AppendRareNumber(buffer, messageTimeToDeadlineTag, uint64(m.TimeToDeadline))
	if m.Cursors != nil {
		buffer = wire.AppendField(buffer, messageCursorsTag/wire.TagStride, m.Cursors)
	}
	buffer = wire.AppendRareNumber(buffer, messagePriorityTag, uint64(m.Priority))
	if m.Check != nil {
		buffer = wire.AppendField(buffer, messageCheckTag/wire.TagStride, m.Check)
	}
	if m.Handover != nil {
		buffer = wire.AppendField(buffer, messageHandoverTag/wire.TagStride, m.Handover)
	}
	return wire.EndField(buffer, offset)
}

// DecodeFields fills a zero message from what appendField wrote. Its parts are valid until s.ResetMessages.
func (m *Message) DecodeFields(encoded []byte, s *State) {
	reader, firstEffect := wire.NewReader(encoded), len(s.effects)
	for reader.Next() {
		switch reader.Tag {
		case messageKindTag:
			m.Kind = enginepb.GroupMessageKind(reader.Number)
		case messageTransactionTag:
			m.Transaction = reader.Number
		case messageOperationTag:
			m.Request = s.requests.AllocateElement()
			*m.Request = progress.DecodeRequest(reader.Bytes)
		case messageOperationIDTag:
			m.OperationID = uint32(reader.Number)
		case messageEffectsTag:
			s.effects = progress.AppendEffect(s.effects, reader.Bytes)
			m.Effects = s.effects[firstEffect:]
		case messageTimestampTag:
			m.Timestamp = int64(reader.Number)
		case messageSequenceTag:
			m.Sequence = reader.Number
		case messageIntentFloorTag:
			m.IntentFloor = reader.Number
		case messageCheckTag:
			m.Check = &enginepb.WaitCheck{}
			tables.DecodeMessage(reader.Bytes, m.Check)
		case messageHandoverTag:
			m.Handover = &enginepb.HandoverMessage{}
			tables.DecodeMessage(reader.Bytes, m.Handover)
		case messageChoiceTag:
			m.Choice = s.NewChoice()
			tables.DecodeMessage(reader.Bytes, m.Choice)
		case messageFailureTag:
			m.Failure = &enginepb.Failure{}
			tables.DecodeMessage(reader.Bytes, m.Failure)
		case messageTopicTag:
			m.Topic = &enginepb.TopicMessage{}
			tables.DecodeMessage(reader.Bytes, m.Topic)
		case messageRecipientTag:
			m.Recipient = &enginepb.RecipientQuery{}
			tables.DecodeMessage(reader.Bytes, m.Recipient)
		case messageCursorsTag:
			m.Cursors = &enginepb.CursorQuery{}
			tables.DecodeMessage(reader.Bytes, m.Cursors)
		case messageMonotonicTimeTag:
			m.MonotonicTime = int64(reader.Number)
		case messageTimeoutTag:
			m.Timeout = int64(reader.Number)
		case messageTimeToDeadlineTag:
			m.TimeToDeadline = int64(reader.Number)
		case messagePriorityTag:
			m.Priority = uint32(reader.Number)
		case messageStartTimeTag:
			m.StartTime = int64(reader.Number)
		}
	}
	tables.RequireWellFormed(!reader.IsMalformed)
}

// EncodeStored returns the form of m for a table of the state.
func (m *Message) EncodeStored() []byte { return m.appendField(nil, ChunkMessagesTag) }

// DecodeStoredMessage reverses EncodeStored. The result is valid until the end of the command.
func (s *State) DecodeStoredMessage(encoded []byte) *Message {
	field, message := wire.NewReader(encoded), s.messages.AllocateElement()
	tables.RequireWellFormed(field.Next())
	message.DecodeFields(field.Bytes, s)
	return message
}

// NewMessage returns a message that is valid until ResetMessages.
func (s *State) NewMessage(kind enginepb.GroupMessageKind, transaction uint64) *Message {
	message := s.messages.AllocateElement()
	message.Kind, message.Transaction = kind, transaction
	return message
}

// ResetMessages invalidates the messages and choices. Reusing their memory soon keeps it in the processor's cache.
func (s *State) ResetMessages() {
	s.messages.ReleaseElements()
	s.requests.ReleaseElements()
	s.ReleaseChoices()
	s.effects = s.effects[:0]
}

// IsAnswerOrPublication relies on the kind being the first field of an encoded group message.
func IsAnswerOrPublication(encoded []byte) bool {
	first := wire.NewReader(encoded)
	return first.Next() && first.Tag == messageKindTag &&
		(first.Number == uint64(KindAnswer) || first.Number == uint64(KindPublication))
}
