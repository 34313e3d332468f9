package disk

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/gendry-freight/reprise/internal/platform"
)

// A checksummed file has this layout in every version. Integers are little-endian.
//
//	magic (4) | version (4) | payload | CRC-32C of all preceding bytes (4)
const (
	checksummedMagic       = "RPRS"
	checksummedHeaderBytes = 8
	checksumBytes          = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// WriteChecksummedFile atomically and durably writes a small file that holds version and payload.
func WriteChecksummedFile(fileSystem platform.FileSystem, path string, version uint32, payload []byte) error {
	return WriteFileAtomically(fileSystem, path, EncodeChecksummed(version, payload))
}

// ReadChecksummedFile returns the payload and version of a file from WriteChecksummedFile. The error
// matches fs.ErrNotExist for a missing file, and is otherwise as for DecodeChecksummed.
func ReadChecksummedFile(fileSystem platform.FileSystem, path string, maxVersion uint32) (payload []byte, version uint32, err error) {
	data, err := ReadFile(fileSystem, path)
	if err != nil {
		return nil, 0, err
	}
	payload, version, err = DecodeChecksummed(data, maxVersion)
	if err != nil {
		return nil, 0, fmt.Errorf("read %s: %w", path, err)
	}
	return payload, version, nil
}

// EncodeChecksummed returns the contents of a checksummed file.
func EncodeChecksummed(version uint32, payload []byte) []byte {
	data := make([]byte, 0, checksummedHeaderBytes+len(payload)+checksumBytes)
	data = append(data, checksummedMagic...)
	data = binary.LittleEndian.AppendUint32(data, version)
	data = append(data, payload...)
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

// DecodeChecksummed reverses EncodeChecksummed. The error matches platform.ErrCorrupt if data is
// damaged, and platform.ErrUnsupportedFormat if it is intact and its version exceeds maxVersion.
func DecodeChecksummed(data []byte, maxVersion uint32) (payload []byte, version uint32, err error) {
	payloadEnd := len(data) - checksumBytes
	if payloadEnd < checksummedHeaderBytes || string(data[:len(checksummedMagic)]) != checksummedMagic {
		return nil, 0, fmt.Errorf("%w: no valid header in %d bytes", platform.ErrCorrupt, len(data))
	}
	stored, computed := binary.LittleEndian.Uint32(data[payloadEnd:]), crc32.Checksum(data[:payloadEnd], castagnoliTable)
	if stored != computed {
		return nil, 0, fmt.Errorf("%w: checksum is %08x, expected %08x", platform.ErrCorrupt, computed, stored)
	}
	version = binary.LittleEndian.Uint32(data[len(checksummedMagic):])
	if version > maxVersion {
		return nil, 0, fmt.Errorf("%w: format version is %d, the highest supported is %d", platform.ErrUnsupportedFormat, version, maxVersion)
	}
	return data[checksummedHeaderBytes:payloadEnd], version, nil
}
