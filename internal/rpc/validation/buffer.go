package validation

import (
	"cmp"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/limits"
)

// MaxMessagePageSize limits a page of ListMessages and a call of DeleteMessages.
const MaxMessagePageSize = 1000

// CheckMessageFilter checks the filter, which may be nil, and the size of a page.
func CheckMessageFilter(filter *reprisev1.MessageFilter, pageSize uint32, groupCount int) *reprisev1.Error {
	if filter.GetChannel() != "" && filter.GetTopic() != "" {
		return NewError("filter.topic", "must be empty if filter.channel is not")
	}
	return cmp.Or(
		CheckGroup(filter.GetGroup(), groupCount),
		checkCount("page_size", int(pageSize), "messages", MaxMessagePageSize),
		checkText("filter.channel", filter.GetChannel(), limits.MaxNameBytes),
		checkText("filter.topic", filter.GetTopic(), limits.MaxNameBytes),
		checkCount("filter.key_prefix", len(filter.GetKeyPrefix()), "parts", limits.MaxKeyParts),
	)
}

// CheckMessageDeletion checks the group and the number of messages.
func CheckMessageDeletion(request *reprisev1.DeleteMessagesRequest, groupCount int) *reprisev1.Error {
	return cmp.Or(CheckGroup(request.Group, groupCount), checkCount("sequences", len(request.Sequences), "items", MaxMessagePageSize))
}
