package version2

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The tags of the fields of version2pb.GroupMessage.
const (
	messageKindTag        = 1*wire.TagStride + wire.VarintTag
	messageTransactionTag = 2*wire.TagStride + wire.VarintTag
	messageOperationTag   = 3*wire.TagStride + wire.BytesTag
	messageOperationIDTag = 4*wire.TagStride + wire.VarintTag
	messageEffectsTag     = 5*wire.TagStride + wire.BytesTag
	messageTimestampTag   = 6*wire.TagStride + wire.VarintTag
	messageChoiceTag      = 7*wire.TagStride + wire.BytesTag
	messageFailureTag     = 8*wire.TagStride + wire.BytesTag
	messageTopicTag       = 9*wire.TagStride + wire.BytesTag
)

// The kinds of group messages.
const (
	kindRequest     = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_REQUEST
	kindRelease     = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_RELEASE
	kindPrepare     = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_PREPARE
	kindCommit      = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_COMMIT
	kindAbort       = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_ABORT
	kindAnswer      = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_ANSWER
	kindPrepared    = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_PREPARED
	kindAborted     = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_ABORTED
	kindSubscribe   = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_SUBSCRIBE
	kindUnsubscribe = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_UNSUBSCRIBE
	kindPublication = version2pb.GroupMessageKind_GROUP_MESSAGE_KIND_PUBLICATION
)

// groupMessage is a view of an version2pb.GroupMessage. A handler copies the request and the effects if it keeps
// them, and keeps no choice.
type groupMessage struct {
	kind        version2pb.GroupMessageKind
	operationID uint32
	transaction uint64
	timestamp   int64
	request     *request
	effects     []effect
	choice      *programpb.Choice
	failure     *version2pb.Failure
	topic       *version2pb.TopicMessage
}

func newGroupMessage(kind version2pb.GroupMessageKind, transaction uint64) *groupMessage {
	return &groupMessage{kind: kind, transaction: transaction}
}

func (m *groupMessage) appendField(buffer []byte, tag uint64) []byte {
	buffer, offset := wire.BeginField(buffer, tag)
	buffer = wire.AppendNumber(buffer, messageKindTag, uint64(m.kind))
	buffer = wire.AppendNumber(buffer, messageTransactionTag, m.transaction)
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
	return wire.EndField(buffer, offset)
}

// decodeFields fills a zero message from what appendField wrote.
func (m *groupMessage) decodeFields(encoded []byte) {
	reader := wire.NewReader(encoded)
	for reader.Next() {
		switch reader.Tag {
		case messageKindTag:
			m.kind = version2pb.GroupMessageKind(reader.Number)
		case messageTransactionTag:
			m.transaction = reader.Number
		case messageOperationTag:
			m.request = new(decodeRequest(reader.Bytes))
		case messageOperationIDTag:
			m.operationID = uint32(reader.Number)
		case messageEffectsTag:
			m.effects = appendEffect(m.effects, reader.Bytes)
		case messageTimestampTag:
			m.timestamp = int64(reader.Number)
		case messageChoiceTag:
			m.choice = &programpb.Choice{}
			decodeMessage(reader.Bytes, m.choice)
		case messageFailureTag:
			m.failure = &version2pb.Failure{}
			decodeMessage(reader.Bytes, m.failure)
		case messageTopicTag:
			m.topic = &version2pb.TopicMessage{}
			decodeMessage(reader.Bytes, m.topic)
		}
	}
	requireWellFormed(!reader.IsMalformed)
}
