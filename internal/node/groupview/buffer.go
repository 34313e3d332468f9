package groupview

import (
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// MatchesMessageFilter accepts a nil filter.
func MatchesMessageFilter(message engine.BufferedMessage, filter *reprisev1.MessageFilter) bool {
	if filter == nil {
		return true
	}
	content := message.Content
	kind := keyspace.GetKind(content.Address)
	name, keyParts := keyspace.SplitAddress(content.Address)
	return (filter.Channel == "" || (kind == keyspace.Channel && name == filter.Channel)) &&
		(filter.Topic == "" || (kind == keyspace.Topic && name == filter.Topic)) &&
		slices.Equal(filter.KeyPrefix, keyParts[:min(len(keyParts), len(filter.KeyPrefix))]) &&
		(filter.Sender == "" || content.Sender == filter.Sender) && (filter.Id == "" || content.Id == filter.Id) &&
		(filter.AcceptedBeforeMicros == 0 || message.AcceptTime != 0 && message.AcceptTime < filter.AcceptedBeforeMicros)
}

// DescribeBufferedMessage returns the API form of a message of group.
func DescribeBufferedMessage(group int, message engine.BufferedMessage) *reprisev1.BufferedMessage {
	content := message.Content
	return &reprisev1.BufferedMessage{
		Group: uint32(group), Sequence: message.Sequence, Key: newObjectKey(content.Address, content.Sender, content.Attributes),
		Id: content.Id, Payload: apipayload.New(content.Payload), SizeBytes: uint32(content.SizeVT()),
		AcceptTimeMicros: message.AcceptTime, ExpiryTimeMicros: message.ExpiryTime,
		Retention: engine.DescribeRetention(message.Retention),
	}
}
