package engine

import (
	"io"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The tags of the frequent commands in enginepb.Entry.
const (
	entryStartsTag       = 7*wire.TagStride + wire.BytesTag
	entryMessagesTag     = 9*wire.TagStride + wire.BytesTag
	entryFetchRepliesTag = 12*wire.TagStride + wire.BytesTag
	entryStepsTag        = 13*wire.TagStride + wire.BytesTag
	entryDecisionsTag    = 15*wire.TagStride + wire.BytesTag
)

// clientMessageContentTag is that of the first field of enginepb.Message.
const clientMessageContentTag = 1*wire.TagStride + wire.BytesTag

// commandPrefetchDistance is the number of commands between the prefetch of a struct and its reuse.
const commandPrefetchDistance = 8

// DecodeEntry replaces the content of entry, which then shares memory with encoded. It reuses the structs of the
// frequent commands, so nothing may keep those of the previous content. Apply keeps only a MessageContent.
func DecodeEntry(entry *enginepb.Entry, encoded []byte) (err error) {
	*entry = enginepb.Entry{
		Starts: entry.Starts[:0], FetchReplies: entry.FetchReplies[:0], Messages: entry.Messages[:0],
		Steps: entry.Steps[:0], Decisions: entry.Decisions[:0],
	}
	var contents allocator.Values[enginepb.MessageContent]
	reader := wire.NewReader(encoded)
	for err == nil && reader.Next() {
		switch reader.Tag {
		case entryStartsTag:
			start := appendCommand(&entry.Starts)
			*start = enginepb.Start{Step: clearValue(start.Step)}
			err = start.UnmarshalVTUnsafe(reader.Bytes)
		case entryMessagesTag:
			message := clearValue(appendCommand(&entry.Messages))
			if len(reader.Bytes) > 0 && reader.Bytes[0] == clientMessageContentTag {
				message.Content = contents.New()
			}
			err = message.UnmarshalVTUnsafe(reader.Bytes)
		case entryFetchRepliesTag:
			reply := appendCommand(&entry.FetchReplies)
			*reply = enginepb.FetchReply{Choice: clearValue(reply.Choice)}
			err = reply.UnmarshalVTUnsafe(reader.Bytes)
		case entryStepsTag:
			err = clearValue(appendCommand(&entry.Steps)).UnmarshalVTUnsafe(reader.Bytes)
		case entryDecisionsTag:
			err = clearValue(appendCommand(&entry.Decisions)).UnmarshalVTUnsafe(reader.Bytes)
		default:
			err = entry.UnmarshalVTUnsafe(encoded[reader.Start:reader.End])
		}
	}
	if reader.IsMalformed {
		return io.ErrUnexpectedEOF
	}
	return err
}

// appendCommand extends commands by a struct from its spare capacity, or by a new one.
func appendCommand[T any](commands *[]*T) *T {
	spare := (*commands)[len(*commands):cap(*commands)]
	if len(spare) > commandPrefetchDistance {
		memory.Prefetch(spare[commandPrefetchDistance])
	}
	if len(spare) == 0 || spare[0] == nil {
		*commands = append(*commands, new(T))
	} else {
		*commands = (*commands)[:len(*commands)+1]
	}
	return (*commands)[len(*commands)-1]
}

// clearValue zeroes and returns value, which may be nil.
func clearValue[T any](value *T) *T {
	if value != nil {
		var zero T
		*value = zero
	}
	return value
}
