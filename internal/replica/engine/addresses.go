package engine

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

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
	// enginepb.Entry has starts with their first steps, chunks with a content, and steps.
	entryAddresses = []addressPath{
		{7, []addressPath{{6, stepAddresses}}},
		{11, []addressPath{{3, chunkContentAddresses}}},
		{13, stepAddresses},
	}
)

// AppendAddresses appends the counters and map entries that an encoded log entry names in an operation or an effect,
// and that belong to this group. Apply needs no other value from the disk; see accountTable. The result shares memory
// with encodedEntry and may have duplicates. It depends on no state except the shard map.
func (s *State) AppendAddresses(addresses [][]byte, encodedEntry []byte) [][]byte {
	return s.appendAddressesAt(addresses, encodedEntry, entryAddresses)
}

func (s *State) appendAddressesAt(addresses [][]byte, encoded []byte, paths []addressPath) [][]byte {
	if paths == nil {
		kind := keyspace.GetKind(encoded)
		if (kind == keyspace.Counter || kind == keyspace.Map) && s.getOwner(encoded) == s.group {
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
