package wal

import "go.etcd.io/raft/v3/raftpb"

const (
	// maxUnsyncedBytes forces a sync. It is small enough that all unsynced entries are in the cache, so
	// readers do not depend on pages that a failed sync has dropped.
	maxUnsyncedBytes = 256 << 10
	// maxRetainedBufferBytes bounds the buffer that a writer keeps between records.
	maxRetainedBufferBytes = 8 << 20
	pageBytes              = 4 << 10
	// While the mean record has at most maxPaddedRecordBytes, one that extends the file is followed by as many zeros as
	// the file already has bytes, up to maxGrowthBytes. That doubles the written bytes. See journal/log-segments.md.
	maxPaddedRecordBytes = 32 << 10
	maxGrowthBytes       = 512 << 10
	// averagedRecordCount is the inverse weight of a record in segmentWriter.meanRecordBytes.
	averagedRecordCount = 16
)

// segmentWriter appends records to the last segment.
//
// Unless needsRepair is set, the file has no valid sector from sectorCount on. Remains of a failed or
// torn record therefore never combine with, or follow, a later record.
type segmentWriter struct {
	segment *segment
	// targetBytes is Config.SegmentBytes, and alignsToPages is Config.AlignsToPages.
	targetBytes   int64
	alignsToPages bool
	fileBytes     int64
	sectorCount   int64
	// meanRecordBytes is an exponential moving average.
	meanRecordBytes int64
	// unsynced holds the last sectors of the segment, which may not be durable.
	unsynced []byte
	// needsRepair means that the file may lack unsynced, and may have valid sectors after it.
	needsRepair   bool
	hasNewRecords bool
	// hasRecoveredTail means that unsynced comes from an earlier process, so only Log.syncRecoveredTail may rewrite it.
	hasRecoveredTail bool
}

func (w *segmentWriter) getEndBytes() int64 { return w.sectorCount * sectorBytes }

func (w *segmentWriter) getSyncedCount() int64 {
	return w.sectorCount - int64(len(w.unsynced))/sectorBytes
}

func (w *segmentWriter) isFull() bool {
	return w.getEndBytes() >= w.targetBytes || w.endsInSyncedPage()
}

// endsInSyncedPage reports whether a further record would modify a page with synced records, as after a torn write or
// in a log of an earlier release.
func (w *segmentWriter) endsInSyncedPage() bool {
	return w.alignsToPages && w.getSyncedCount()*sectorBytes%pageBytes != 0
}

// appendRecord writes a record and returns the number of its first sector. After an error the record is
// not part of the segment.
func (w *segmentWriter) appendRecord(state hardState, entries []*raftpb.Entry, mustSync bool) (int64, error) {
	if w.needsRepair {
		if err := w.syncRecords(); err != nil {
			return 0, err
		}
	}
	firstSector, offset, start := w.sectorCount, w.getEndBytes(), len(w.unsynced)
	buffer := appendRecord(w.unsynced, state, entries)
	mustSync = mustSync || len(buffer) > maxUnsyncedBytes
	// Records without entries fill the page, because every release can read those.
	for mustSync && w.alignsToPages && (offset+int64(len(buffer)-start))%pageBytes != 0 {
		buffer = appendRecord(buffer, state, nil)
	}
	end := len(buffer)
	writeSectorHeaders(buffer[start:], w.segment.sequence, firstSector, w.getSyncedCount())
	w.meanRecordBytes += (int64(end-start) - w.meanRecordBytes) / averagedRecordCount
	writeEnd := w.computeWriteEnd(offset, offset+int64(end-start))
	buffer = padBuffer(buffer, int64(start)+writeEnd-offset)

	_, err := w.segment.file.WriteAt(buffer[start:], offset)
	if err == nil && mustSync {
		err = w.segment.file.Sync()
	}
	if err != nil {
		w.needsRepair = true
		// This keeps the record from a process that restarts before the repair, which truncates again.
		_ = w.segment.file.Truncate(offset)
		return 0, err
	}
	w.fileBytes = max(w.fileBytes, writeEnd)
	w.sectorCount += int64(end-start) / sectorBytes
	w.unsynced = buffer[:end]
	w.hasNewRecords = true
	if mustSync {
		w.clearUnsynced()
	}
	return firstSector, nil
}

// computeWriteEnd returns the offset up to which zeros follow the record at [start, end).
func (w *segmentWriter) computeWriteEnd(start, end int64) int64 {
	paddedEnd := end
	if end > w.fileBytes && w.meanRecordBytes <= maxPaddedRecordBytes {
		// The following records overwrite allocated blocks, so their syncs write no metadata.
		paddedEnd = roundUpToPage(end + min(end, maxGrowthBytes))
	} else if roundUpToPage(end) > roundUpToPage(start) {
		// The kernel would read a page of a recycled file from the disk before overwriting a part of it.
		paddedEnd = roundUpToPage(end)
	}
	return max(end, min(paddedEnd, w.targetBytes))
}

func roundUpToPage(offset int64) int64 { return (offset + pageBytes - 1) / pageBytes * pageBytes }

// syncRecords makes all records durable, and repairs the file if necessary.
func (w *segmentWriter) syncRecords() error {
	file := w.segment.file
	if w.needsRepair {
		if err := file.Truncate(w.getEndBytes()); err != nil {
			return err
		}
		w.fileBytes = w.getEndBytes()
		// A failed sync can mark pages clean without storing them, so they have to be written again.
		if _, err := file.WriteAt(w.unsynced, w.getSyncedCount()*sectorBytes); err != nil {
			return err
		}
	} else if len(w.unsynced) == 0 {
		return nil
	}
	err := file.Sync()
	w.needsRepair = err != nil
	if err == nil {
		w.clearUnsynced()
	}
	return err
}

func (w *segmentWriter) clearUnsynced() {
	w.unsynced = w.unsynced[:0]
	if cap(w.unsynced) > maxRetainedBufferBytes {
		w.unsynced = nil
	}
}
