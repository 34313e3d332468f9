package disk_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// FuzzDecodeChecksummed checks that only the output of EncodeChecksummed decodes, and to its input.
func FuzzDecodeChecksummed(f *testing.F) {
	const maxVersion = 1
	f.Add(disk.EncodeChecksummed(maxVersion, nil))
	f.Add(disk.EncodeChecksummed(maxVersion+1, []byte("payload")))
	f.Add([]byte("RPRS"))
	f.Fuzz(func(t *testing.T, data []byte) {
		payload, version, err := disk.DecodeChecksummed(data, maxVersion)
		isRefused := errors.Is(err, platform.ErrCorrupt) || errors.Is(err, platform.ErrUnsupportedFormat)
		if !isRefused && (err != nil || !bytes.Equal(disk.EncodeChecksummed(version, payload), data)) {
			t.Fatalf("%x decodes to version %d and payload %x with error %v", data, version, payload, err)
		}
		if payload, _, err := disk.DecodeChecksummed(disk.EncodeChecksummed(maxVersion, data), maxVersion); err != nil || !bytes.Equal(payload, data) {
			t.Fatalf("the payload %x decodes to %x with error %v", data, payload, err)
		}
	})
}
