package engine

import "fmt"

// failAssertion panics with a description of a broken invariant. It returns after a failed read of the data store,
// which is no defect: the values are then arbitrary and the replica discards its state.
func (s *State) failAssertion(format string, arguments ...any) {
	fallible, canFail := s.data.(interface{ Err() error })
	if canFail && fallible.Err() != nil {
		return
	}
	panic(fmt.Sprintf("engine: group %d at time %d: %s", s.group, s.root.Time, fmt.Sprintf(format, arguments...)))
}
