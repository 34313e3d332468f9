package engine

import "github.com/gendry-freight/reprise/internal/format/formatversion"

// GetFormatVersion returns the group's active format version, or formatversion.MinActive before the first entry.
// During Apply it is that of the present entry.
func (s *State) GetFormatVersion() uint32 { return max(s.root.FormatVersion, formatversion.MinActive) }

// GetLastVersion2HistorySequence returns the last block of the history that precedes format version 3.
func (s *State) GetLastVersion2HistorySequence() uint64 {
	return s.root.LastVersion2HistorySequence
}
