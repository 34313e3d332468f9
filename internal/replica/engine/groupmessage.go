package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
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
	messageProbeTag          = 10*wire.TagStride + wire.BytesTag
	messageRecipientTag      = 11*wire.TagStride + wire.BytesTag
	messageStartTimeTag      = 13*wire.TagStride + wire.VarintTag
	messageMonotonicTimeTag  = 20*wire.TagStride + wire.VarintTag
	messageTimeoutTag        = 21*wire.TagStride + wire.VarintTag
	messageTimeToDeadlineTag = 22*wire.TagStride + wire.VarintTag
	messageSequenceTag       = 14*wire.TagStride + wire.VarintTag
	messageCheckTag          = 80*wire.TagStride + wire.BytesTag
)

// The kinds of group messages.
const (
	kindRequest     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_REQUEST
	kindRelease     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_RELEASE
	kindPrepare     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PREPARE
	kindCommit      = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_COMMIT
	kindAbort       = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_ABORT
	kindAnswer      = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_ANSWER
	kindPrepared    = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PREPARED
	kindAborted     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_ABORTED
	kindSubscribe   = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_SUBSCRIBE
	kindUnsubscribe = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_UNSUBSCRIBE
	kindPublication = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PUBLICATION

	kindExpire          = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_EXPIRE
	kindExpired         = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_EXPIRED
	kindStart           = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_START
	kindStarted         = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_STARTED
	kindUpdateWait      = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_UPDATE_WAIT
	kindReturnRequest   = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_RETURN_REQUEST
	kindProbeLock       = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PROBE_LOCK
	kindProbeHolder     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PROBE_HOLDER
	kindDeadlock        = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_DEADLOCK
	kindQueryRecipient  = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_QUERY_RECIPIENT
	kindReportRecipient = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_REPORT_RECIPIENT
	kindReject          = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_REJECT

	kindQueryWaitDepth = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_QUERY_WAIT_DEPTH
	kindWaitDepth      = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_WAIT_DEPTH
	kindHolderDepth    = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_HOLDER_DEPTH
	kindConfirmReceipt = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_CONFIRM_RECEIPT

	kindConfirmGrant = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_CONFIRM_GRANT
	kindCheckCycle   = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_CHECK_CYCLE
	kindResume       = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_RESUME
)

// groupMessage is a view of an enginepb.GroupMessage. A handler copies the request and the effects if it keeps
// them, and keeps no choice.
type groupMessage struct {
	kind        enginepb.GroupMessageKind
	operationID uint32
	transaction uint64
	timestamp   int64
	startTime   int64
	sequence    uint64
	check       *enginepb.WaitCheck
	request     *request
	effects     []effect
	choice      *programpb.Choice
	failure     *enginepb.Failure
	topic       *enginepb.TopicMessage
	probe       *enginepb.DeadlockProbe
	recipient   *enginepb.RecipientQuery

	monotonicTime, timeout, timeToDeadline int64
}

func (m *groupMessage) appendField(buffer []byte, tag uint64) []byte {
	buffer, offset := wire.BeginField(buffer, tag)
	buffer = wire.AppendNumber(wire.AppendNumber(buffer, messageKindTag, uint64(m.kind)), messageTransactionTag,
		m.transaction)
	if m.request != nil {
		buffer = m.request.appendField(buffer, messageOperationTag)
	}
	buffer = wire.AppendNumber(buffer, messageOperationIDTag, uint64(m.operationID))
	for i := range m.effects {
		buffer = wire.AppendBytes(buffer, messageEffectsTag, m.effects[i].encoded)
	}
	buffer = wire.AppendNumber(buffer, messageTimestampTag, uint64(m.timestamp))
	if m.choice != nil {
		buffer = wire.AppendField(buffer, messageChoiceTag/wire.TagStride, m.choice)
	}
	if m.failure != nil {
		buffer = wire.AppendField(buffer, messageFailureTag/wire.TagStride, m.failure)
	}
	if m.topic != nil {
		buffer = wire.AppendField(buffer, messageTopicTag/wire.TagStride, m.topic)
	}
	if m.probe != nil {
		buffer = wire.AppendField(buffer, messageProbeTag/wire.TagStride, m.probe)
	}
	if m.recipient != nil {
		buffer = wire.AppendField(buffer, messageRecipientTag/wire.TagStride, m.recipient)
	}
	buffer = wire.AppendNumber(buffer, messageStartTimeTag, uint64(m.startTime))
	buffer = wire.AppendNumber(buffer, messageSequenceTag, m.sequence)
	buffer = wire.AppendRareNumber(buffer, messageMonotonicTimeTag, uint64(m.monotonicTime))
	buffer = wire.AppendRareNumber(buffer, messageTimeoutTag, uint64(m.timeout))
	buffer = wire.AppendRareNumber(buffer, messageTimeToDeadlineTag, uint64(m.timeToDeadline))
	if m.check != nil {
		buffer = wire.AppendField(buffer, messageCheckTag/wire.TagStride, m.check)
	}
	return wire.EndField(buffer, offset)
}

// decodeFields fills a zero message from what appendField wrote. Its parts live in memory until its reset.
func (m *groupMessage) decodeFields(encoded []byte, memory *scratch) {
	reader, firstEffect := wire.NewReader(encoded), len(memory.effects)
	for reader.Next() {
		switch reader.Tag {
		case messageKindTag:
			m.kind = enginepb.GroupMessageKind(reader.Number)
		case messageTransactionTag:
			m.transaction = reader.Number
		case messageOperationTag:
			m.request = memory.requests.allocateElement()
			*m.request = decodeRequest(reader.Bytes)
		case messageOperationIDTag:
			m.operationID = uint32(reader.Number)
		case messageEffectsTag:
			memory.effects = appendEffect(memory.effects, reader.Bytes)
			m.effects = memory.effects[firstEffect:]
		case messageTimestampTag:
			m.timestamp = int64(reader.Number)
		case messageSequenceTag:
			m.sequence = reader.Number
		case messageCheckTag:
			m.check = &enginepb.WaitCheck{}
			decodeMessage(reader.Bytes, m.check)
		case messageChoiceTag:
			m.choice = memory.choices.allocateElement()
			decodeMessage(reader.Bytes, m.choice)
		case messageFailureTag:
			m.failure = &enginepb.Failure{}
			decodeMessage(reader.Bytes, m.failure)
		case messageTopicTag:
			m.topic = &enginepb.TopicMessage{}
			decodeMessage(reader.Bytes, m.topic)
		case messageProbeTag:
			m.probe = &enginepb.DeadlockProbe{}
			decodeMessage(reader.Bytes, m.probe)
		case messageRecipientTag:
			m.recipient = &enginepb.RecipientQuery{}
			decodeMessage(reader.Bytes, m.recipient)
		case messageMonotonicTimeTag:
			m.monotonicTime = int64(reader.Number)
		case messageTimeoutTag:
			m.timeout = int64(reader.Number)
		case messageTimeToDeadlineTag:
			m.timeToDeadline = int64(reader.Number)
		case messageStartTimeTag:
			m.startTime = int64(reader.Number)
		}
	}
	requireWellFormed(!reader.IsMalformed)
}

// encodeStored returns the form of m for a table of the state.
func (m *groupMessage) encodeStored() []byte { return m.appendField(nil, chunkMessagesTag) }

// decodeStoredGroupMessage reverses encodeStored. The result is valid until the end of the command.
func (s *State) decodeStoredGroupMessage(encoded []byte) *groupMessage {
	field, message := wire.NewReader(encoded), s.scratch.groupMessages.allocateElement()
	requireWellFormed(field.Next())
	message.decodeFields(field.Bytes, &s.scratch)
	return message
}
