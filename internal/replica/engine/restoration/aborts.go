package restoration

import (
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
)

// SourceAbort is a transaction that the source has aborted after the cut.
type SourceAbort struct {
	ID string `json:"id"`
	// StageCount is the number of its committed stages.
	StageCount uint32 `json:"stage_count,omitempty"`
	// ErrorCode is empty unless the restored group repeats the abort without an operator.
	ErrorCode string `json:"error_code,omitempty"`
}

// repeatedCodes has the codes with which a restored group repeats an abort. The first stands for all others. An item of sourceAborts
// has 1 plus the index above repeatedCodeShift, or zero if an operator decides on the abort.
var repeatedCodes = [...]string{abortcode.Terminated, abortcode.Cancelled, abortcode.Deadline}

const repeatedCodeShift = 32

// AddSourceAborts makes FindSourceAbort return aborts.
func (s *State) AddSourceAborts(aborts []SourceAbort) {
	for _, abort := range aborts {
		value := uint64(abort.StageCount)
		if abort.ErrorCode != "" {
			value |= uint64(1+max(0, slices.Index(repeatedCodes[:], abort.ErrorCode))) << repeatedCodeShift
		}
		s.sourceAborts.Insert(newTextItem(abort.ID, value))
	}
}

// FindSourceAbort returns the least StageCount with which any source has aborted the transaction id.
func (s *State) FindSourceAbort(id string) (abort SourceAbort, isAborted bool) {
	if s.sourceAborts.GetCount() == 0 {
		return abort, false
	}
	for _, value := range listBodyHashes(&s.sourceAborts, id) {
		if !isAborted || uint32(value) < abort.StageCount {
			abort.ID, abort.StageCount, isAborted = id, uint32(value), true
		}
		if codeNumber := value >> repeatedCodeShift; codeNumber != 0 {
			abort.ErrorCode = repeatedCodes[codeNumber-1]
		}
	}
	return abort, isAborted
}

// HasSourceAborted reports whether FindSourceAbort finds id.
func (s *State) HasSourceAborted(id string) bool {
	_, isAborted := s.FindSourceAbort(id)
	return isAborted
}

// DeleteSourceAbort is called when an operator has decided to undo the abort of the transaction id.
func (s *State) DeleteSourceAbort(id string) {
	for _, value := range listBodyHashes(&s.sourceAborts, id) {
		s.sourceAborts.Delete(newTextItem(id, value))
	}
}
