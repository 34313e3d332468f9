package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A dump of a state without entries and a dump of format version 1 have the same version in their headers.
func TestDumpOfVersion1IsAcceptedOnlyForInitialState(t *testing.T) {
	dumpAndLoad := func(logTime int64) error {
		source, destination := New(0, 1), New(0, 1)
		source.AttachData(mapData{})
		destination.AttachData(mapData{})
		source.root.Time = logTime
		var dump bytes.Buffer
		testkit.RequireNoError(t, source.Freeze().Dump(&dump))
		if version := binary.LittleEndian.Uint32(dump.Bytes()); version != 1 {
			t.Fatalf("the header has version %d, expected 1", version)
		}
		return destination.Load(&dump)
	}
	testkit.RequireNoError(t, dumpAndLoad(0))
	err := dumpAndLoad(initialTime)
	if !errors.Is(err, platform.ErrUnsupportedFormat) || !strings.Contains(err.Error(), "has format version 1") {
		t.Errorf("Load returned %v, expected ErrUnsupportedFormat for format version 1", err)
	}
}
