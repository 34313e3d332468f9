package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestDumpOfAnotherSchemaIsRefusedAsIntact(t *testing.T) {
	version, fingerprint := uint32(formatversion.Latest), formatversion.GetFingerprint()
	for header, expected := range map[dumpHeader]error{
		{FormatVersion: version - 1, InvertedVersion: ^(version - 1)}:     platform.ErrUnsupportedFormat,
		{version, ^version, fingerprint + 1, ^(fingerprint + 1), 0, 0, 0}: platform.ErrUnsupportedFormat,
		{version, ^version, fingerprint + 1, ^fingerprint, 0, 0, 0}:       platform.ErrCorrupt,
	} {
		encoded, err := binary.Append(nil, binary.LittleEndian, header)
		testkit.RequireNoError(t, err)
		if err := New(0, 1).Load(bytes.NewReader(encoded)); !errors.Is(err, expected) {
			t.Errorf("the header %+v yields %v, expected %v", header, err, expected)
		}
	}
}

// FuzzLoadDump checks that every failure to load a dump has a class on which the replica can act.
func FuzzLoadDump(f *testing.F) {
	newState := func() *State {
		state := New(0, 2)
		state.AttachData(mapData{})
		return state
	}
	sample := newState()
	sample.registry.Find("exchange.outbox").(*memory.Table).Put([]byte("key"), []byte("value"))
	var dump bytes.Buffer
	testkit.RequireNoError(f, sample.Freeze().Dump(&dump))
	for length := range dump.Len() + 1 {
		f.Add(dump.Bytes()[:length])
	}
	f.Add(append(bytes.Clone(dump.Bytes()[:dump.Len()-1]), bytes.Repeat([]byte{0xff}, 11)...))
	f.Fuzz(func(t *testing.T, dump []byte) {
		var err error
		testkit.RequireAllocationLimit(t, 64<<20+1000*len(dump),
			func() { err = newState().Load(bytes.NewReader(dump)) })
		if err != nil && !errors.Is(err, platform.ErrCorrupt) && !errors.Is(err, platform.ErrUnsupportedFormat) {
			t.Fatalf("Load returned %v, expected nil, ErrCorrupt or ErrUnsupportedFormat", err)
		}
	})
}
