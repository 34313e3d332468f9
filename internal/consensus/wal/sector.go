package wal

import (
	"encoding/binary"
	"hash/crc32"
)

// A segment file is an array of sectors. Integers are little-endian.
//
//	checksum (4) | segment sequence (8) | synced sector count (4) | payload (496)
//
// The checksum is a CRC-32C of the rest of the sector, seeded with the sector's number. Entry data
// never occupies a header position, so it cannot imitate a sector. The sequence is never reused, so the
// previous contents of a recycled file are invalid. The synced sector count is the length of the
// segment's durable prefix when the sector was written: it proves that an invalid sector below that
// count is damaged and not torn.
const (
	sectorBytes        = 512
	sequenceOffset     = 4
	syncedCountOffset  = 12
	sectorHeaderBytes  = 16
	sectorPayloadBytes = sectorBytes - sectorHeaderBytes
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// countSectors returns the number of sectors that hold payloadBytes.
func countSectors(payloadBytes int64) int64 {
	return (payloadBytes + sectorPayloadBytes - 1) / sectorPayloadBytes
}

// appendPayload appends data to a buffer of sectors whose last may be incomplete. It leaves room for
// the headers.
func appendPayload(sectors, data []byte) []byte {
	for len(data) > 0 {
		if len(sectors)%sectorBytes == 0 {
			sectors = append(sectors, make([]byte, sectorHeaderBytes)...)
		}
		length := min(len(data), sectorBytes-len(sectors)%sectorBytes)
		sectors, data = append(sectors, data[:length]...), data[length:]
	}
	return sectors
}

// padBuffer appends zeros until buffer has the given length.
func padBuffer(buffer []byte, length int64) []byte {
	return append(buffer, make([]byte, length-int64(len(buffer)))...)
}

// writeSectorHeaders completes sectors, which start at sector number first.
func writeSectorHeaders(sectors []byte, sequence uint64, first, syncedCount int64) {
	for number := first; len(sectors) > 0; number, sectors = number+1, sectors[sectorBytes:] {
		binary.LittleEndian.PutUint64(sectors[sequenceOffset:], sequence)
		binary.LittleEndian.PutUint32(sectors[syncedCountOffset:], uint32(syncedCount))
		binary.LittleEndian.PutUint32(sectors, computeChecksum(sectors, number))
	}
}

func computeChecksum(sector []byte, number int64) uint32 {
	return crc32.Update(uint32(number), castagnoliTable, sector[sequenceOffset:sectorBytes])
}

func isValidSector(sector []byte, sequence uint64, number int64) bool {
	return len(sector) >= sectorBytes &&
		binary.LittleEndian.Uint64(sector[sequenceOffset:]) == sequence &&
		binary.LittleEndian.Uint32(sector) == computeChecksum(sector, number)
}

func getSyncedCount(sector []byte) int64 {
	return int64(binary.LittleEndian.Uint32(sector[syncedCountOffset:]))
}

// extractPayloads removes the headers of sectors in place.
func extractPayloads(sectors []byte) []byte {
	payloads := sectors[:0]
	for ; len(sectors) > 0; sectors = sectors[sectorBytes:] {
		payloads = append(payloads, sectors[sectorHeaderBytes:sectorBytes]...)
	}
	return payloads
}
