package engine

import (
	"bytes"
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// FuzzLoadDump checks that every failure to load a dump has a class on which the replica can act.
func FuzzLoadDump(f *testing.F) {
	newState := func() *State {
		state := New(0, 2)
		state.AttachData(mapData{})
		return state
	}
	sample := newState()
	sample.outbox.Put([]byte("key"), []byte("value"))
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
