package replica

import (
	"cmp"
	"time"
)

const (
	// A node keeps at most this fraction of its memory in results that wait for the disk, within these two sizes.
	writeBacklogDivisor  = 8
	minWriteBacklogBytes = 4 << 20
	maxWriteBacklogBytes = 256 << 20

	writeBacklogPollInterval = 2 * time.Millisecond
)

// awaitWriteBacklog reports whether the next entry may be applied, and otherwise calls resume later. Admission limits only
// the leader's backlog, and only that of new writes. A replay of the log, or a follower, can outrun its disk.
//
// Apply does not wait for a store that fails, since the entries may free the space that it lacks.
func (r *Replica) awaitWriteBacklog(resume func()) (isReady bool) {
	if r.machine.state == nil {
		return true
	}
	limit := cmp.Or(r.config.MemoryBytes/writeBacklogDivisor, maxWriteBacklogBytes)
	backlogBytes := r.machine.cells.GetBacklogBytes() + r.machine.data.GetBacklogBytes() + r.history.GetBacklogBytes()
	if backlogBytes <= min(max(limit, minWriteBacklogBytes), maxWriteBacklogBytes) || !r.rows.isStateUsable() || r.findStoreFault() != nil {
		return true
	}
	r.config.Loop.After(writeBacklogPollInterval, resume)
	return false
}
