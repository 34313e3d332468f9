package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// FuzzDecodeManifest gives each input its valid ID, and checks that an accepted manifest names only local files.
func FuzzDecodeManifest(f *testing.F) {
	for _, name := range []string{"memory", "../memory"} {
		encoded, err := json.Marshal(Manifest{Format: formatName, Version: manifestVersion, Executables: []File{{Name: "executables/a"}}, Groups: []Group{{
			Cut:        Cut{SentChunks: []uint64{0}, AcknowledgedChunks: []uint64{0}, ReceivedChunks: []uint64{0}},
			StateFiles: []File{{Name: name}}, History: File{Name: historyName}, Executables: []string{"executables/a"},
		}}})
		testkit.RequireNoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var input Manifest
		if json.Unmarshal(encoded, &input) == nil {
			input.ID, _ = input.computeID()
			encoded, _ = json.Marshal(input)
		}
		manifest, err := decodeManifest(encoded)
		if err != nil {
			return
		}
		for index, group := range manifest.Groups {
			for _, file := range append(group.ListFiles(), manifest.ListExecutables(index)...) {
				if !filepath.IsLocal(file.Name) {
					t.Fatalf("the manifest was accepted with the file name %q", file.Name)
				}
			}
		}
	})
}

// FuzzReadHistory checks that the memory for a history is proportional to its size.
func FuzzReadHistory(f *testing.F) {
	block := &historypb.Block{Sequence: 1, Outcomes: []*historypb.Outcome{{Id: "first"}}, Audits: [][]byte{[]byte("record")}}
	block.DetailsHash = historyhash.HashDetails(block)
	cut := Cut{HistorySequence: 1, HistoryHash: formatHash(historyhash.HashBlock(block))}
	f.Add(protowire.AppendBytes(nil, wire.Encode(block)))
	f.Add(binary.AppendUvarint(nil, maxBlockBytes))
	f.Fuzz(func(t *testing.T, content []byte) {
		visitCount := 0
		testkit.RequireAllocationLimit(t, 8<<20+1000*len(content), func() {
			err := cut.ReadHistory(bytes.NewReader(content), func([]byte) error {
				visitCount++
				return nil
			})
			if err == nil && visitCount != 1 {
				t.Fatalf("ReadHistory succeeded with %d blocks, expected 1", visitCount)
			}
		})
	})
}

// FuzzReadFile reads an arbitrary archive with a valid SHA-256, and checks that the content has the manifest's size.
func FuzzReadFile(f *testing.F) {
	directory := f.TempDir()
	sample, err := writeFile(directory, "sample", func(output io.Writer) error {
		_, err := output.Write(make([]byte, 1<<20))
		return err
	})
	testkit.RequireNoError(f, err)
	path := filepath.Join(directory, sample.Name+compressedSuffix)
	stored, err := os.ReadFile(path)
	testkit.RequireNoError(f, err)
	for _, contentBytes := range []int64{sample.Bytes, sample.Bytes + 1, 0} {
		f.Add(stored, uint32(contentBytes))
	}
	f.Add([]byte("\x28\xb5\x2f\xfd\x00\x98\x08\x00\x00a\x09\x00\x00a"), uint32(2)) // The frame has a window of 512 MiB.
	f.Fuzz(func(t *testing.T, stored []byte, contentBytes uint32) {
		testkit.RequireNoError(t, os.WriteFile(path, stored, 0o600))
		file := File{Name: sample.Name, Bytes: int64(contentBytes), StoredBytes: int64(len(stored)), SHA256: fmt.Sprintf("%x", sha256.Sum256(stored))}
		var readBytes int64
		var err error
		testkit.RequireAllocationLimit(t, 128<<20, func() {
			err = file.Read(directory, io.Discard, func(content io.Reader) (err error) {
				readBytes, err = io.Copy(io.Discard, content)
				return err
			})
		})
		if readBytes > file.Bytes+1 || err == nil && readBytes != file.Bytes {
			t.Fatalf("Read passed %d bytes with error %v, expected %d", readBytes, err, file.Bytes)
		}
	})
}
