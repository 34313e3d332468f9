package pagelog

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"
)

// A segment has a file of pages, and a file with one locator per page. Integers are little-endian.
//
//	locator: first sequence (8) | last sequence (8) | offset (8) | length (8) | checksum (8)
//
// The checksum covers the page, the rest of the locator and the log's name, which exposes misdirected writes.
const (
	pageSuffix     = ".pages"
	locatorSuffix  = ".locators"
	checksumOffset = 32
	locatorBytes   = 40
)

type locator [locatorBytes]byte

func newLocator(page Page, offset int64, seed uint64) (l locator) {
	for index, word := range [...]uint64{page.First, page.Last, uint64(offset), uint64(len(page.Data))} {
		binary.LittleEndian.PutUint64(l[8*index:], word)
	}
	binary.LittleEndian.PutUint64(l[checksumOffset:], l.computeChecksum(page.Data, seed))
	return l
}

func (l *locator) getSequences() (first, last uint64) {
	return binary.LittleEndian.Uint64(l[0:]), binary.LittleEndian.Uint64(l[8:])
}

func (l *locator) getExtent() (offset, length uint64) {
	return binary.LittleEndian.Uint64(l[16:]), binary.LittleEndian.Uint64(l[24:])
}

func (l *locator) computeChecksum(data []byte, seed uint64) uint64 {
	return xxh3.HashSeed(l[:checksumOffset], seed^xxh3.Hash(data))
}

func (l *locator) isPageIntact(data []byte, seed uint64) bool {
	return binary.LittleEndian.Uint64(l[checksumOffset:]) == l.computeChecksum(data, seed)
}

// SegmentInfo describes a prefix of a segment. The caller of Log.Sync stores it, under its own format version.
type SegmentInfo struct {
	Number uint64 `json:"number"`
	// The pages cover the sequences from First to Last without a gap, in ascending or descending order.
	First        uint64 `json:"first"`
	Last         uint64 `json:"last"`
	IsDescending bool   `json:"descending,omitempty"`
	PageCount    uint32 `json:"page_count"`
	PageBytes    int64  `json:"page_bytes"`
	// StartTime is the Time of the page that was appended first, and ExpiryTime the highest of all pages.
	StartTime  int64 `json:"start_time"`
	ExpiryTime int64 `json:"expiry_time,omitempty"`
}

// canAppend reports whether page continues the segment's sequences in their order.
func (i SegmentInfo) canAppend(page Page) bool {
	return page.First == i.Last+1 && !i.IsDescending || page.Last+1 == i.First && (i.IsDescending || i.PageCount == 1)
}

type segment struct {
	// info is guarded by Log.mutex. The writer reads it without that.
	info            SegmentInfo
	pages, locators appendFile
}

func (s *segment) closeFiles() error { return errors.Join(s.pages.closeFile(), s.locators.closeFile()) }
