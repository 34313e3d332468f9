package engine

import (
	"io"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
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
			*start = enginepb.Start{Step: tables.ClearValue(start.Step)}
			err = start.UnmarshalVTUnsafe(reader.Bytes)
		case entryMessagesTag:
			message := tables.ClearValue(appendCommand(&entry.Messages))
			if len(reader.Bytes) > 0 && reader.Bytes[0] == clientMessageContentTag {
				message.Content = contents.New()
			}
			err = message.UnmarshalVTUnsafe(reader.Bytes)
		case entryFetchRepliesTag:
			reply := appendCommand(&entry.FetchReplies)
			*reply = enginepb.FetchReply{Choice: tables.ClearValue(reply.Choice)}
			err = reply.UnmarshalVTUnsafe(reader.Bytes)
		case entryStepsTag:
			err = tables.ClearValue(appendCommand(&entry.Steps)).UnmarshalVTUnsafe(reader.Bytes)
		case entryDecisionsTag:
			decision := appendCommand(&entry.Decisions)
			*decision = enginepb.Decision{IntentGroups: decision.IntentGroups[:0], IntentIds: decision.IntentIds[:0], IntentSequences: decision.IntentSequences[:0]}
			err = decision.UnmarshalVTUnsafe(reader.Bytes)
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

// addressPath leads from a field of an encoded message to the addresses in it. Without children, the field is one.
type addressPath struct {
	fieldNumber uint64
	children    []addressPath
}

// The paths to the addresses of each message. TestAppendAddressesMatchesTheSchema ties them to the schema.
var (
	operationAddresses = []addressPath{{fieldNumber: 4}}
	effectAddresses    = []addressPath{{fieldNumber: 2}}
	// programpb.Step has operations, and a completion with effects.
	progressAddresses = []addressPath{{1, operationAddresses}, {4, []addressPath{{4, effectAddresses}}}}
	// enginepb.ChunkContent has messages, each with an operation or effects.
	chunkContentAddresses = []addressPath{{2, []addressPath{{3, operationAddresses}, {5, effectAddresses}}}}
	// enginepb.Step has a programpb.Step as its progress.
	stepAddresses = []addressPath{{4, progressAddresses}}
	// enginepb.Entry has starts with their first steps, chunks with a content, steps, and requests for intents.
	entryAddresses = []addressPath{
		{7, []addressPath{{6, stepAddresses}}},
		{11, []addressPath{{3, chunkContentAddresses}}},
		{13, stepAddresses},
		{42, []addressPath{{fieldNumber: 3}}},
	}
)

// AppendAddresses appends the counters and map entries that an encoded log entry names in an operation, an effect or a request
// for intents, and that belong to this group. Apply needs no other value from the disk; see Table. The result shares memory
// with encodedEntry and may have duplicates. It depends on no state except the shard map.
func (s *State) AppendAddresses(addresses [][]byte, encodedEntry []byte) [][]byte {
	return s.appendAddressesAt(addresses, encodedEntry, entryAddresses)
}

func (s *State) appendAddressesAt(addresses [][]byte, encoded []byte, paths []addressPath) [][]byte {
	if paths == nil {
		kind := keyspace.GetKind(encoded)
		if (kind == keyspace.Counter || kind == keyspace.Map) && s.mayOwnAddress(encoded) {
			return append(addresses, encoded)
		}
		return addresses
	}
	reader := wire.NewReader(encoded)
	for reader.Next() {
		for _, path := range paths {
			if reader.Tag == path.fieldNumber*wire.TagStride+wire.BytesTag {
				addresses = s.appendAddressesAt(addresses, reader.Bytes, path.children)
			}
		}
	}
	return addresses
}
