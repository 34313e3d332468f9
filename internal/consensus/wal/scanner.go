package wal

const scanWindowSectors = (1 << 20) / sectorBytes

// segmentScanner reads a segment once from its start.
type segmentScanner struct {
	segment     *segment
	sectorLimit int64
	nextSector  int64
	// recordEnd is the sector after the last complete record.
	recordEnd int64
	// syncedCount is the highest synced sector count in any valid sector so far.
	syncedCount int64

	buffer []byte
	window []byte // The unread part of buffer.
	record []byte
}

// scanSector returns the payload of the next sector, or nil if it is invalid or past the limit.
func (s *segmentScanner) scanSector() ([]byte, error) {
	if s.nextSector >= s.sectorLimit {
		return nil, nil
	}
	if len(s.window) == 0 {
		length := min(scanWindowSectors, s.sectorLimit-s.nextSector) * sectorBytes
		if s.buffer == nil {
			s.buffer = make([]byte, length)
		}
		s.window = s.buffer[:length]
		if byteCount, err := s.segment.file.ReadAt(s.window, s.nextSector*sectorBytes); byteCount < len(s.window) {
			return nil, err
		}
	}
	sector, number := s.window[:sectorBytes], s.nextSector
	s.window = s.window[sectorBytes:]
	s.nextSector++
	if !isValidSector(sector, s.segment.sequence, number) {
		return nil, nil
	}
	s.syncedCount = max(s.syncedCount, getSyncedCount(sector))
	return sector[sectorHeaderBytes:], nil
}

// scanRecord returns the next record, which is valid until the next call. It must not be called again
// after an incomplete record.
func (s *segmentScanner) scanRecord() (data []byte, isComplete bool, err error) {
	s.record = s.record[:0]
	for len(s.record) == 0 || int64(len(s.record)) < getRecordBytes(s.record) {
		payload, err := s.scanSector()
		if payload == nil {
			return nil, false, err
		}
		s.record = append(s.record, payload...)
	}
	s.recordEnd = s.nextSector
	return s.record[:getRecordBytes(s.record)], true, nil
}

// scanRemainingSectors updates syncedCount from the rest of the file.
func (s *segmentScanner) scanRemainingSectors() error {
	for s.nextSector < s.sectorLimit {
		if _, err := s.scanSector(); err != nil {
			return err
		}
	}
	return nil
}
