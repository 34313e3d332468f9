package engine

import "github.com/gendry-freight/reprise/internal/format/formatversion"

// GetFormatVersion returns the group's active format version. During Apply it is that of the present entry.
// Package formatversion has the constants to compare it with.
func (s *State) GetFormatVersion() uint32 { return max(s.root.FormatVersion, 1) }

func (s *State) hasOrdering() bool { return s.root.FormatVersion >= formatversion.Ordering }

// raiseFormatVersion leaves the root unchanged under version 1, whose state hash has no such field.
func (s *State) raiseFormatVersion(version uint32) {
	if version <= s.GetFormatVersion() {
		return
	}
	hadOrdering := s.hasOrdering()
	s.root.FormatVersion = version
	if !hadOrdering && s.hasOrdering() {
		s.root.LastVersion2Sequence, s.root.LastVersion2HistorySequence = s.root.Sequence, s.root.HistorySequence
		s.queueVersion2WakeUps()
	}
}

// GetLastVersion2HistorySequence returns the last block of the history that precedes format version 3.
func (s *State) GetLastVersion2HistorySequence() uint64 {
	if s.GetFormatVersion() < formatversion.CheckedCursors {
		return s.root.HistorySequence
	}
	return s.root.LastVersion2HistorySequence
}
