package history

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/history/pagelog"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func newSampleBlock() *historypb.Block {
	return &historypb.Block{
		Sequence: 7, Time: 1_800_000_000_000_000, PreviousHash: 99, DetailsHash: 3,
		Outcomes: []*historypb.Outcome{{Id: "a", Timestamp: 5, Result: []byte("r")}, {Id: "b", ErrorCode: "deadline", ErrorMessage: "m"}},
		Messages: []*historypb.MessageReceipt{{Digest: make([]byte, 16), ExpiryTime: 9}},
		Audits:   [][]byte{[]byte("first"), []byte("second")},
	}
}

func TestHashCoversExactlyWhatRetentionKeeps(t *testing.T) {
	original := historyhash.HashBlock(newSampleBlock())
	for name, changeBlock := range map[string]func(*historypb.Block){
		"sequence":      func(b *historypb.Block) { b.Sequence++ },
		"time":          func(b *historypb.Block) { b.Time++ },
		"previous hash": func(b *historypb.Block) { b.PreviousHash++ },
		"details hash":  func(b *historypb.Block) { b.DetailsHash++ },
		"ID":            func(b *historypb.Block) { b.Outcomes[0].Id = "c" },
		"error code":    func(b *historypb.Block) { b.Outcomes[1].ErrorCode = "cancelled" },
		"timestamp":     func(b *historypb.Block) { b.Outcomes[0].Timestamp++ },
		"field border":  func(b *historypb.Block) { b.Outcomes[1].Id, b.Outcomes[1].ErrorCode = "bd", "eadline" },
		"order":         func(b *historypb.Block) { b.Outcomes[0], b.Outcomes[1] = b.Outcomes[1], b.Outcomes[0] },
	} {
		block := newSampleBlock()
		changeBlock(block)
		if historyhash.HashBlock(block) == original {
			t.Errorf("the hash does not cover the %s", name)
		}
	}
	block := newSampleBlock()
	block.Audits, block.Messages, block.Outcomes[0].Result, block.Outcomes[1].ErrorMessage = nil, nil, nil, ""
	if historyhash.HashBlock(block) != original {
		t.Error("the hash covers a field that retention removes")
	}
}

func TestParseBlockAgreesWithDecodedBlock(t *testing.T) {
	block := newSampleBlock()
	encoded, _ := block.MarshalVT()
	var builder pageBuilder
	header, err := builder.addBlock(block.Sequence, encoded)
	if err != nil || header.hash != historyhash.HashBlock(block) || header.time != block.Time || len(builder.entries) != 3 {
		t.Fatalf("addBlock returned %+v with %d entries and error %v", header, len(builder.entries), err)
	}
	_, summaryBytes, err := visitBlock(block.Sequence, encoded, blockVisitor{})
	if err != nil || !bytes.Equal(encoded[summaryBytes:], encodeProto(&historypb.Block{Audits: block.Audits})) {
		t.Fatalf("the audit part is %q with error %v", encoded[summaryBytes:], err)
	}
}

func FuzzParseBlock(f *testing.F) {
	sample := encodeProto(newSampleBlock())
	for length := range len(sample) + 1 {
		f.Add(sample[:length])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var builder pageBuilder
		_, buildError := builder.addBlock(7, encoded)
		builder.finishPage()
		summary, copyError := marshaledBlock{7, encoded}.copyBlock(false)
		for _, err := range []error{buildError, copyError} {
			if err != nil && !errors.Is(err, platform.ErrCorrupt) {
				t.Fatalf("%v does not match ErrCorrupt", err)
			}
		}
		// Apply writes only the canonical encoding, with one audit per outcome.
		block := &historypb.Block{}
		err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, block)
		hasValidAudits := len(block.Audits) == 0 || len(block.Audits) == len(block.Outcomes)
		if err != nil || block.Sequence != 7 || !hasValidAudits || !bytes.Equal(encodeProto(block), encoded) {
			return
		}
		testkit.RequireNoError(t, errors.Join(buildError, copyError))
		if !bytes.Equal(append(encodeProto(summary), encodeProto(&historypb.Block{Audits: block.Audits})...), encoded) {
			t.Fatal("summary and audits do not add up to the block")
		}
		if stored := readFromPages(t, 7, builder.pages[0]); !bytes.Equal(encodeProto(stored), encoded) {
			t.Fatalf("the pages hold {%v}, expected {%v}", stored, block)
		}
	})
}

func readFromPages(t *testing.T, sequence uint64, pages [partCount]pagelog.Page) *historypb.Block {
	var logs partLogs
	fileSystem := simulation.NewDisk(1).Mount()
	for p, page := range pages {
		var err error
		logs[p], err = pagelog.Open(fileSystem, "/", partNames[p], nil)
		testkit.RequireNoError(t, err)
		logs[p].AppendPage(page, 0)
	}
	block, err := pagedBlock{pages: newPageReader(&logs, new(atomic.Uint64)), sequence: sequence}.copyBlock(true)
	testkit.RequireNoError(t, err)
	return block
}

func BenchmarkHashBlock(b *testing.B) {
	block := (&group{}).addBlock(100)
	b.ReportAllocs()
	for b.Loop() {
		historyhash.HashBlock(block)
	}
}
