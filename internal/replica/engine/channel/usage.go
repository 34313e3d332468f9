package channel

import "github.com/gendry-freight/reprise/internal/replica/engine/tables"

// A message that transactions hold, and that no other can receive, is part of their state and not of the buffer. Their commits
// free it, so it must not count towards a limit that those wait for.

// heldUsage sums the cells of such messages.
type heldUsage struct{ count, byteCount int }

// getHeldBytes returns the size of the cell of m if it is only held, and otherwise zero.
func (m *StoredMessage) getHeldBytes() int {
	if m.Deleted || m.Listed || m.HeldCount == 0 {
		return 0
	}
	return tables.GetCellBytes(m.SizeVT(), 1)
}

// addCell takes a result of getHeldBytes, and adds it if sign is 1 or subtracts it if sign is -1.
func (u *heldUsage) addCell(heldBytes, sign int) {
	u.count, u.byteCount = u.count+sign*min(1, heldBytes), u.byteCount+sign*heldBytes
}

// updateHeldUsage is called when the cell of m is written or deleted.
func (s *State) updateHeldUsage(m *StoredMessage) {
	s.held.addCell(m.storedHeldBytes, -1)
	m.storedHeldBytes = m.getHeldBytes()
	s.held.addCell(m.storedHeldBytes, 1)
}

// GetMessageBytes returns the size of the buffered messages.
func (s *State) GetMessageBytes() int { return s.messages.GetLiveByteCount() - s.held.byteCount }

// GetMessageDiskBytes estimates the part of GetMessageBytes that is not in memory. It must not affect replicated state.
func (s *State) GetMessageDiskBytes() int {
	diskShare := float64(s.messages.Cells.GetDiskByteCount()) / float64(max(1, s.messages.GetLiveByteCount()))
	return int(diskShare * float64(s.GetMessageBytes()))
}

// GetMessageCount returns the number of buffered messages.
func (s *State) GetMessageCount() int { return s.messages.GetCount() - s.held.count }
