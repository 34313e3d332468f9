package engine

import "github.com/gendry-freight/reprise/internal/format/pb/enginepb"

// DecodeEntry replaces the content of entry, which then shares memory with encoded. It reuses the structs of the
// frequent commands, so nothing may keep those of the previous content. Apply keeps only a MessageContent.
func DecodeEntry(entry *enginepb.Entry, encoded []byte) error {
	for _, start := range entry.Starts {
		*start = enginepb.Start{Step: clearValue(start.Step)}
	}
	for _, reply := range entry.FetchReplies {
		*reply = enginepb.FetchReply{Choice: clearValue(reply.Choice)}
	}
	*entry = enginepb.Entry{
		Starts: entry.Starts[:0], FetchReplies: entry.FetchReplies[:0], Messages: clearValues(entry.Messages),
		Steps: clearValues(entry.Steps), Decisions: clearValues(entry.Decisions),
	}
	return entry.UnmarshalVTUnsafe(encoded)
}

// clearValue zeroes and returns value, which may be nil.
func clearValue[T any](value *T) *T {
	if value != nil {
		var zero T
		*value = zero
	}
	return value
}

// clearValues returns an empty list whose spare capacity points to zero values, which the generated decoder uses.
func clearValues[T any](values []*T) []*T {
	for _, value := range values {
		clearValue(value)
	}
	return values[:0]
}
