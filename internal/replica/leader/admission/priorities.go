package admission

import (
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// The open transactions can be what takes a group to the reserve of its disks, and each may need further work in order to end. So
// the work of an open transaction that its margin refuses may borrow from the reserve, and the more the higher its priority. That rises
// with the record. Work that exhausts the space of one priority thus raises the priority of its transactions, whose next work passes.
// The largest transactions run to their end, which frees space for the others. Nothing is remembered, so a new leader continues alike.
//
// The priorities divide the space from answerMarginPercent down to a floor, at which the history of all open transactions still fits.

const (
	// A publication has endPriority too, since it is copied once for all of its waiters.
	endPriority = engine.EndPriority
	// A large publication has endPriority while its topic has less than maxLightTopicBytes.
	maxLightTopicBytes = 1 << 20
	// While only work with a priority passes, these bound the fetches in flight to each endpoint, and the answers from each group.
	borrowedReplyCount  = 8
	borrowedAnswerBytes = 128 << 10
)

// getMinPriority returns the least positive priority for which spareBytes suffice. It exceeds engine.MaxPriority below the floor.
func (m *LoadMeter) getMinPriority(spareBytes int) int {
	topBytes := scaleDiskMargin(m.diskSpace, answerMarginPercent)
	if spareBytes >= topBytes {
		return 1
	}
	rangeBytes := max(1, topBytes+getBorrowableBytes(m.diskSpace, m.State.Usage))
	return min(((topBytes-spareBytes)*engine.MaxPriority+rangeBytes-1)/rangeBytes, engine.MaxPriority+1)
}

// getMinBorrowerPriority also counts what was borrowed too recently for a measurement to show it.
func (m *LoadMeter) getMinBorrowerPriority() int {
	return m.getMinPriority(m.getSpareDiskBytes(0) - m.grants.getAmount(grantKey{kind: grantedBorrowedBytes}))
}

// borrowDiskBytes reports whether work of priority passes, and then counts byteCount, which includes the row that it rewrites.
func (m *LoadMeter) borrowDiskBytes(priority, byteCount int) bool {
	if priority < m.getMinBorrowerPriority() {
		return false
	}
	m.grants.addAmount(grantKey{kind: grantedBorrowedBytes}, diskBytesPerLogByte*byteCount)
	return true
}

// estimateRowBytes returns zero for the priorities of small work.
func estimateRowBytes(priority int) int {
	if priority > engine.MaxRecordPriority {
		return 0
	}
	return engine.EstimateRecordBytes(priority)
}

func (m *LoadMeter) getSpareReplyCount() int {
	return m.getSpareDiskBytes(0) / (diskBytesPerLogByte * limits.MaxPayloadBytes)
}

// GetMaxReplyCount returns how many fetches each endpoint may have in flight.
func (m *LoadMeter) GetMaxReplyCount() int {
	if count := m.getSpareReplyCount(); count > 0 {
		return count
	}
	return borrowedReplyCount
}

// GetMinFetchPriority returns zero while a reply of the largest size fits above the reserve.
func (m *LoadMeter) GetMinFetchPriority() int {
	if m.getSpareReplyCount() > 0 {
		return 0
	}
	return m.getMinBorrowerPriority()
}

// AdmitsFetch counts no bytes for the reply, because GetMaxReplyCount bounds those.
func (m *LoadMeter) AdmitsFetch(priority int) bool {
	return m.getSpareReplyCount() > 0 || m.borrowDiskBytes(priority, estimateRowBytes(priority))
}

// getPriority returns zero for a message that no transaction may be waiting for.
func (u *messageUsage) getPriority() int {
	switch isPublication := len(u.subscribedGroups) > 0; {
	case isPublication && u.isLight():
		return endPriority // Its waiters may be in other groups.
	case !u.hasMatchingWaiter:
		return 0
	case !u.isLarge && !isPublication:
		return engine.MaxPriority
	}
	return u.waiterPriority
}

// admitsMessage reports whether a message passes the limit that has refused those of its size.
func (m *LoadMeter) admitsMessage(usage *messageUsage, byteCount int) bool {
	priority := usage.getPriority()
	return priority == engine.MaxPriority ||
		priority >= m.Memory.getMinPriority(m.State.Usage, m.GetFetchCount()) && m.borrowDiskBytes(priority, byteCount+estimateRowBytes(priority))
}
