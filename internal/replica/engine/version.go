package engine

import "github.com/gendry-freight/reprise/internal/format/formatversion"

// GetFormatVersion returns the group's active format version, or formatversion.MinActive before the first entry.
// During Apply it is that of the present entry.
func (s *State) GetFormatVersion() uint32 { return max(s.root.FormatVersion, formatversion.MinActive) }

// HasVersion4 reports whether the active format version is at least formatversion.Version4.
func (s *State) HasVersion4() bool { return s.root.FormatVersion >= formatversion.Version4 }

// GetLastVersion2HistorySequence returns the last block of the history that precedes format version 3.
func (s *State) GetLastVersion2HistorySequence() uint64 {
	return s.root.LastVersion2HistorySequence
}

func (s *State) raiseFormatVersion(version uint32) {
	s.resumeImportedWaiters(version)
	s.estimateLastOutcomeTimes(version)
	s.root.FormatVersion = max(s.root.FormatVersion, version)
}
