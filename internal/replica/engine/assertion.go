package engine

import "fmt"

// failAssertion panics with a description of a broken invariant. It returns in two cases that are no defect:
// format version 2 does not validate a worker's addresses, and after a failed read of the data store the values
// are arbitrary and the replica discards its state.
func (s *State) failAssertion(format string, arguments ...any) {
	fallible, canFail := s.data.(interface{ Err() error })
	if !s.hasOrdering() || (canFail && fallible.Err() != nil) {
		return
	}
	panic(fmt.Sprintf("engine: group %d at time %d: %s", s.group, s.root.Time, fmt.Sprintf(format, arguments...)))
}

func (s *State) assertCounter(address []byte, reserved, value int64) {
	if reserved < 0 || reserved > value {
		s.failAssertion("%s has reserved=%d and value=%d, expected 0 <= reserved <= value", describeAddress(address), reserved, value)
	}
}
