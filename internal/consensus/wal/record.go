package wal

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// A record holds one Append. It starts at a sector boundary, so no synced sector is modified, and
// fills the payloads of consecutive sectors. Integers are little-endian.
//
//	record: length of the record (4) | term (8) | vote (8) | commit (8) | first index (8) | entries
//	entry:  term (8) | type (1) | length of the data (4) | data
const (
	recordHeaderBytes = 36
	entryHeaderBytes  = 13
)

// CompressedPrefix is the first byte of the data that only a log of version 2 may hold. The proposals of version 1 are
// protobuf messages, whose first byte is never zero.
const CompressedPrefix = 0

// IsCompressed reports whether entry is a proposal that starts with CompressedPrefix.
func IsCompressed(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 && entry.Data[0] == CompressedPrefix
}

// hardState is raftpb.HardState as a value.
type hardState struct{ term, vote, commit uint64 }

// record is a decoded record. Its locations have no segment, and offsets relative to the record.
type record struct {
	hardState  hardState
	firstIndex uint64
	locations  []location
}

func computeRecordBytes(entries []*raftpb.Entry) int64 {
	length := int64(recordHeaderBytes)
	for _, entry := range entries {
		length += entryHeaderBytes + int64(len(entry.GetData()))
	}
	return length
}

// appendRecord appends a record to sectors and pads it to a sector boundary.
func appendRecord(sectors []byte, state hardState, entries []*raftpb.Entry) []byte {
	var firstIndex uint64
	if len(entries) > 0 {
		firstIndex = entries[0].GetIndex()
	}
	length := computeRecordBytes(entries)
	end := int64(len(sectors)) + countSectors(length)*sectorBytes
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, recordHeaderBytes), uint32(length))
	sectors = appendPayload(sectors, appendUint64s(header, state.term, state.vote, state.commit, firstIndex))
	for _, entry := range entries {
		header = append(appendUint64s(header[:0], entry.GetTerm()), byte(entry.GetType()))
		header = binary.LittleEndian.AppendUint32(header, uint32(len(entry.GetData())))
		sectors = appendPayload(appendPayload(sectors, header), entry.GetData())
	}
	return padBuffer(sectors, end)
}

// getRecordBytes returns the length of the record whose first payload is given.
func getRecordBytes(payload []byte) int64 { return int64(binary.LittleEndian.Uint32(payload)) }

// decodeFields reads a record of exactly len(data) bytes, reusing r.locations.
func (r *record) decodeFields(data []byte) error {
	if len(data) < recordHeaderBytes {
		return fmt.Errorf("record has %d bytes, its header needs %d", len(data), recordHeaderBytes)
	}
	readUint64s(data[4:], &r.hardState.term, &r.hardState.vote, &r.hardState.commit, &r.firstIndex)
	r.locations = r.locations[:0]
	for offset := int64(recordHeaderBytes); offset < int64(len(data)); {
		entry := location{offset: uint32(offset)}
		if offset+entryHeaderBytes <= int64(len(data)) {
			entry.term, _, entry.dataBytes = decodeEntryHeader(data[offset:])
		}
		offset = entry.getEndOffset()
		if offset > int64(len(data)) {
			return fmt.Errorf("entry ends at byte %d of a record of %d bytes", offset, len(data))
		}
		r.locations = append(r.locations, entry)
	}
	return nil
}

func decodeEntryHeader(data []byte) (term uint64, entryType raftpb.EntryType, dataBytes uint32) {
	return binary.LittleEndian.Uint64(data), raftpb.EntryType(data[8]), binary.LittleEndian.Uint32(data[9:])
}

// decodeEntry reads an entry of exactly len(data) bytes. The result refers to data.
func decodeEntry(data []byte, index uint64) *raftpb.Entry {
	term, entryType, _ := decodeEntryHeader(data)
	entry := &raftpb.Entry{Index: &index, Term: &term}
	if entryType != raftpb.EntryNormal {
		entry.Type = entryType.Enum()
	}
	if len(data) > entryHeaderBytes {
		entry.Data = data[entryHeaderBytes:len(data):len(data)]
	}
	return entry
}

func appendUint64s(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	return data
}

func readUint64s(data []byte, values ...*uint64) {
	for i, value := range values {
		*value = binary.LittleEndian.Uint64(data[8*i:])
	}
}
