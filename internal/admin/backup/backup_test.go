package backup

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

func requireErrorText(t *testing.T, name string, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || (err != nil && !strings.Contains(err.Error(), expectedText)) {
		t.Errorf("%s: the error is %v, expected %q", name, err, expectedText)
	}
}

func TestOnlyAValidManifestIsWritten(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(*Manifest)
		expectedText string
	}{
		"whole outbox in flight":   {func(m *Manifest) { m.Groups[1].ReceivedChunks[0] = 3 }, ""},
		"whole outbox received":    {func(m *Manifest) { m.Groups[1].ReceivedChunks[0] = 5 }, ""},
		"received but never sent":  {func(m *Manifest) { m.Groups[1].ReceivedChunks[0] = 6 }, "has received 6 chunks from group 0, expected 3 to 5"},
		"trimmed but not received": {func(m *Manifest) { m.Groups[1].ReceivedChunks[0] = 2 }, "has received 2 chunks"},
		"missing group":            {func(m *Manifest) { m.Groups = m.Groups[:1] }, "does not have the streams of 1 groups"},
		"missing executable":       {func(m *Manifest) { m.Groups[0].Executables = []string{"executables/a"} }, "0 of the 1 executables"},
		"name outside the backup":  {func(m *Manifest) { m.Groups[0].StateFiles = []File{{Name: "../memory"}} }, "leaves its directory"},
	} {
		manifest := &Manifest{Format: formatName, Version: manifestVersion, Groups: []Group{
			{Cut: Cut{SentChunks: []uint64{0, 5}, AcknowledgedChunks: []uint64{0, 3}, ReceivedChunks: []uint64{0, 0}}, History: File{Name: historyName}},
			{Cut: Cut{SentChunks: []uint64{0, 0}, AcknowledgedChunks: []uint64{0, 0}, ReceivedChunks: []uint64{4, 0}}, History: File{Name: historyName}},
		}}
		test.change(manifest)
		directory := t.TempDir()
		requireErrorText(t, name, manifest.writeToDirectory(directory), test.expectedText)
		if _, err := ReadManifest(directory); (err == nil) != (test.expectedText == "") {
			t.Errorf("%s: reading the manifest gives the error %v", name, err)
		}
	}
}

func TestHistoryMustBeTheChainOfItsCut(t *testing.T) {
	var blocks [][]byte
	var hash uint64
	for index, id := range []string{"first", "second", "third"} {
		block := &historypb.Block{Sequence: uint64(index + 1), PreviousHash: hash, Outcomes: []*historypb.Outcome{{Id: id}}, Audits: [][]byte{[]byte("record")}}
		block.DetailsHash = historyhash.HashDetails(block)
		blocks, hash = append(blocks, protowire.AppendBytes(nil, wire.Encode(block))), historyhash.HashBlock(block)
	}
	whole := slices.Concat(blocks...)
	replace := func(old, new string) []byte { return bytes.Replace(whole, []byte(old), []byte(new), 1) }
	for name, test := range map[string]struct {
		content      []byte
		expectedText string
	}{
		"intact":             {whole, ""},
		"missing last block": {slices.Concat(blocks[:2]...), "block 3 of 3: unexpected EOF"},
		"missing block":      {slices.Concat(blocks[0], blocks[2]), "in the position of block 2"},
		"further block":      {slices.Concat(whole, blocks[2]), "continues after block 3"},
		"altered ID":         {replace("first", "other"), "in the position of block 2"},
		"altered last ID":    {replace("third", "other"), "the history has the hash"},
		"altered record":     {replace("record", "RECORD"), "the records in history block 1"},
	} {
		cut := Cut{HistorySequence: 3, HistoryHash: formatHash(hash)}
		requireErrorText(t, name, cut.ReadHistory(bytes.NewReader(test.content), func([]byte) error { return nil }), test.expectedText)
	}
}
