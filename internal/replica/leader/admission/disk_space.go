package admission

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// The limits of the state do not cover the history, the data, the log or foreign files, so a node also measures its free
// space. A transaction that ends is copied to the history before a later snapshot frees its row. The reserve therefore has room
// for the state, for peerpb.DiskSpace.SnapshotBytes, and one margin for the log and for what is in flight.

const (
	diskMarginDivisor  = 10
	maxDiskMarginBytes = 512 << 20
	// With less above the reserve than these percentages of a margin, a node shortens its log and its group gets no shard, starts and large messages are
	// refused, and small steps wait. priorities.go has the exception.
	logMarginPercent, startMarginPercent, smallStepMarginPercent = 200, 100, -50
	// Large and then small answers stop earlier than the fetches and steps of the transactions that they do not concern.
	answerMarginPercent, smallAnswerMarginPercent = 50, 25
	// stateReservePercent covers the history of all open transactions, and the compaction that begins once half have ended.
	stateReservePercent = 150
	// Work of the highest priority has floorMarginPercent, and may also use the part of the reserve for the compaction.
	floorMarginPercent, compactionReservePercent = -60, 50
	// diskBytesPerLogByte counts the log, a row, and the row's part of the reserve.
	diskBytesPerLogByte = 3
	// diskBytesPerWriteByte covers a message, which has a row of its own and a copy in its receiver's.
	diskBytesPerWriteByte = 2 * diskBytesPerLogByte
)

// GetDiskMargin returns zero if space is nil, which stands for an unknown file system.
func GetDiskMargin(space *peerpb.DiskSpace) int {
	return min(int(space.GetSizeBytes())/diskMarginDivisor, maxDiskMarginBytes)
}

func scaleDiskMargin(space *peerpb.DiskSpace, percent int) int {
	return GetDiskMargin(space) * percent / 100
}

// GetSpareDiskBytes returns the available bytes above the reserve.
func GetSpareDiskBytes(space *peerpb.DiskSpace, usage engine.Usage) int {
	spareBytes := int(space.GetAvailableBytes()-space.GetSnapshotBytes()) - GetDiskMargin(space) - usage.RecordBytes*stateReservePercent/100
	if space != nil && space.StateBytes != nil {
		// A node that lags, or whose measurement does, has yet to store the rows that the state has gained.
		spareBytes -= max(0, usage.RecordBytes-int(*space.StateBytes))
	}
	return spareBytes
}

// getBorrowableBytes returns how far below the reserve the floor is.
func getBorrowableBytes(space *peerpb.DiskSpace, usage engine.Usage) int {
	return usage.RecordBytes*compactionReservePercent/100 - scaleDiskMargin(space, floorMarginPercent)
}

// CheckExecutableSize lets an executable use the disks down to the floor, since it may be what ends the open transactions. A
// follower briefly has two copies.
func CheckExecutableSize(space *peerpb.DiskSpace, usage engine.Usage, byteCount int) error {
	missingBytes := 2*byteCount - GetSpareDiskBytes(space, usage) - getBorrowableBytes(space, usage)
	if space == nil || missingBytes <= 0 {
		return nil
	}
	return fmt.Errorf("its disks have %d bytes available, and an executable of %d bytes needs %d", space.AvailableBytes, byteCount, int(space.AvailableBytes)+missingBytes)
}

// CheckDiskSpace returns the cause of an alarm if the node with space should shorten its log.
func CheckDiskSpace(space *peerpb.DiskSpace, usage engine.Usage) error {
	spareBytes := GetSpareDiskBytes(space, usage)
	if space == nil || spareBytes >= scaleDiskMargin(space, logMarginPercent) {
		return nil
	}
	return fmt.Errorf("the file system has %d bytes available, so the node keeps only a short log; "+
		"starts are refused unless a majority has %d", space.AvailableBytes, int(space.AvailableBytes)-spareBytes+scaleDiskMargin(space, startMarginPercent))
}
