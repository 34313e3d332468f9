package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestDumpOfAnotherSchemaIsRefusedAsIntact(t *testing.T) {
	version, fingerprint := uint32(formatversion.Latest), formatversion.GetFingerprint()
	for header, expected := range map[dumpHeader]error{
		{FormatVersion: version - 1, InvertedVersion: ^(version - 1)}:  platform.ErrUnsupportedFormat,
		{version, ^version, fingerprint + 1, ^(fingerprint + 1), 0, 0}: platform.ErrUnsupportedFormat,
		{version, ^version, fingerprint + 1, ^fingerprint, 0, 0}:       platform.ErrCorrupt,
	} {
		encoded, err := binary.Append(nil, binary.LittleEndian, header)
		testkit.RequireNoError(t, err)
		if err := New(0, 1).Load(bytes.NewReader(encoded)); !errors.Is(err, expected) {
			t.Errorf("the header %+v yields %v, expected %v", header, err, expected)
		}
	}
}
