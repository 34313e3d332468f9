package engine

import "github.com/gendry-freight/reprise/internal/format/formatversion"

// GetFormatVersion returns the group's active format version, or formatversion.Min before the first entry.
// During Apply it is that of the present entry.
func (s *State) GetFormatVersion() uint32 { return max(s.root.FormatVersion, formatversion.Min) }

func (s *State) raiseFormatVersion(version uint32) {
	s.root.FormatVersion = max(s.root.FormatVersion, version)
}

// GetLastVersion2HistorySequence returns the last block of the history that precedes format version 3.
func (s *State) GetLastVersion2HistorySequence() uint64 {
	if s.GetFormatVersion() < formatversion.CheckedCursors {
		return s.root.HistorySequence
	}
	return s.root.LastVersion2HistorySequence
}

// RaiseVersionForRestore activates checked cursors in a state that was loaded from a backup. It precedes MarkRestored
// and the first entry, because a plain cursor for any later block would also be a cursor of the source cluster.
func (s *State) RaiseVersionForRestore() {
	s.raiseFormatVersion(min(formatversion.CheckedCursors, formatversion.GetMax()))
}
