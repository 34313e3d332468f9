package memory

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// FuzzLoad checks that a dump is either refused as damaged, or gives a container that survives another dump.
func FuzzLoad(f *testing.F) {
	for _, dump := range [][]byte{
		[]byte("\x02\x01\x02avv\x00\x00"),
		append([]byte{1}, make([]byte, itemBytes)...),
		append([]byte{2}, make([]byte, 2*itemBytes)...),
		binary.AppendUvarint(nil, 1<<40),
		binary.AppendUvarint([]byte{1, 0}, maxRecordBytes),
		bytes.Repeat([]byte{0xff}, binary.MaxVarintLen64+1),
	} {
		f.Add(dump)
	}
	f.Fuzz(func(t *testing.T, dump []byte) {
		for _, containers := range [][2]Container{{&Table{}, &Table{}}, {&Set{}, &Set{}}, {&CellTable{}, &CellTable{}}} {
			loaded, reloaded := containers[0], containers[1]
			var err error
			testkit.RequireAllocationLimit(t, 4*maxRecordBytes+1000*len(dump),
				func() { err = loaded.Load(bufio.NewReader(bytes.NewReader(dump))) })
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, ErrMalformed) {
				continue
			}
			testkit.RequireNoError(t, err)
			reloadView(t, loaded.FreezeContent(), reloaded)
			if reloaded.GetHash() != loaded.GetHash() {
				t.Fatalf("a %T has hash %x, but %x after another dump", loaded, loaded.GetHash(), reloaded.GetHash())
			}
		}
	})
}
