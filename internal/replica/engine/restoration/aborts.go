package restoration

// SourceAbort is a transaction whose abort the source has reported after the cut.
type SourceAbort struct {
	ID string `json:"id"`
	// StageCount is the number of its committed stages.
	StageCount uint32 `json:"stage_count,omitempty"`
}

// AddSourceAborts holds the requests of aborts, and makes FindSourceAbort return them.
func (s *State) AddSourceAborts(aborts []SourceAbort) {
	for _, abort := range aborts {
		s.sourceAborts.Insert(newTextItem(abort.ID, uint64(abort.StageCount)))
	}
}

// FindSourceAbort returns the least StageCount with which any source has aborted the transaction id.
func (s *State) FindSourceAbort(id string) (stageCount uint32, isAborted bool) {
	if s.sourceAborts.GetCount() == 0 {
		return 0, false
	}
	stageCounts := listBodyHashes(&s.sourceAborts, id)
	if len(stageCounts) == 0 {
		return 0, false
	}
	return uint32(stageCounts[0]), true
}

// HasSourceAborted reports whether FindSourceAbort finds id.
func (s *State) HasSourceAborted(id string) bool {
	_, isAborted := s.FindSourceAbort(id)
	return isAborted
}

// DeleteSourceAbort is called when an operator has decided to undo the abort of the transaction id.
func (s *State) DeleteSourceAbort(id string) {
	for _, stageCount := range listBodyHashes(&s.sourceAborts, id) {
		s.sourceAborts.Delete(newTextItem(id, stageCount))
	}
}
