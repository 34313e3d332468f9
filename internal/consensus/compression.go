package consensus

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/consensus/wal"
	"github.com/gendry-freight/reprise/internal/platform"
)

// entryCompressor runs once per proposal, on the leader, so messages and all five logs hold the small form
// (journal/log-compression.md):
//
//	wal.CompressedPrefix (1) | S2 block
type entryCompressor struct{ buffer []byte }

// compressData returns the stored form of data, which is valid until the next call.
func (c *entryCompressor) compressData(data []byte) []byte {
	c.buffer = append(slices.Grow(c.buffer[:0], 1+s2.MaxEncodedLen(len(data))), wal.CompressedPrefix)
	return c.buffer[:1+len(s2.Encode(c.buffer[1:cap(c.buffer)], data))]
}

// decompressEntry returns the data that was proposed, or nil for one of Raft's own entries.
func decompressEntry(stored *raftpb.Entry) ([]byte, error) {
	if stored.GetType() != raftpb.EntryNormal || len(stored.Data) == 0 {
		return nil, nil
	}
	if !wal.IsCompressed(stored) {
		return stored.Data, nil
	}
	block := stored.Data[1:]
	if length, err := s2.DecodedLen(block); err == nil && length > MaxEntryBytes {
		return nil, fmt.Errorf("%w: log entry %d has %d bytes, the limit is %d",
			platform.ErrCorrupt, stored.GetIndex(), length, MaxEntryBytes)
	}
	data, err := s2.Decode(nil, block)
	if err != nil {
		return nil, fmt.Errorf("%w: log entry %d does not decompress: %w", platform.ErrCorrupt, stored.GetIndex(), err)
	}
	return data, nil
}
