package disk_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestDamagedCompressedStreamYieldsNoWrongByte(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456789"), 60_000)
	var stream bytes.Buffer
	writer := disk.NewCompressingWriter(&stream)
	_, err := writer.Write(expected)
	testkit.RequireNoError(t, errors.Join(err, writer.Close()))
	actual, err := io.ReadAll(disk.NewDecompressingReader(bytes.NewReader(stream.Bytes())))
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes with error %v, expected the %d written ones", len(actual), err, len(expected))
	}
	for offset := range stream.Len() {
		damaged := bytes.Clone(stream.Bytes())
		damaged[offset] ^= 1
		actual, err := io.ReadAll(disk.NewDecompressingReader(bytes.NewReader(damaged)))
		if !bytes.HasPrefix(expected, actual) || len(actual) < len(expected) && !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("damage at offset %d gave %d bytes and error %v, expected ErrCorrupt", offset, len(actual), err)
		}
	}
}
