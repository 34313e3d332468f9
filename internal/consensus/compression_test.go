package consensus

import (
	"bytes"
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/platform"
)

func TestEntriesOfBothLogVersionsYieldTheirData(t *testing.T) {
	expected := bytes.Repeat([]byte{8, 2}, 1000)
	compressed := new(entryCompressor).compressData(expected)
	if len(compressed) > len(expected)/10 {
		t.Errorf("%d repetitive bytes are stored as %d", len(expected), len(compressed))
	}
	for _, stored := range [][]byte{expected, compressed} {
		if actual, err := decompressEntry(&raftpb.Entry{Data: stored}); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("an entry of %d bytes yields %d bytes and error %v", len(stored), len(actual), err)
		}
	}
}

func TestTruncatedOrOversizedEntryIsCorrupt(t *testing.T) {
	truncated := new(entryCompressor).compressData(make([]byte, 1000))[:4]
	oversized := new(entryCompressor).compressData(make([]byte, MaxEntryBytes+1))
	for _, stored := range [][]byte{truncated, oversized} {
		if _, err := decompressEntry(&raftpb.Entry{Data: stored}); !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("an entry of %d bytes gives error %v, expected ErrCorrupt", len(stored), err)
		}
	}
}
