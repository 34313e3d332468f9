package engine

import "github.com/gendry-freight/reprise/internal/format/formatversion"

// RaiseVersionForRestore activates checked cursors in a state that was loaded from a backup. It precedes MarkRestored
// and the first entry, because a plain cursor for any later block would also be a cursor of the source cluster.
func (s *State) RaiseVersionForRestore() {
	s.raiseFormatVersion(min(formatversion.CheckedCursors, formatversion.GetMax()))
}
