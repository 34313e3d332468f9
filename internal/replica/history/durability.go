package history

import (
	"errors"
	"fmt"
)

// ErrContradiction is matched by the argument of Config.OnCorruption if the stored blocks are undamaged, but are not
// those that the state machine produces.
var ErrContradiction = errors.New("the history contradicts the state machine")

// NewStopped returns a store without files that behaves as after Stop. It stands in for one that does not open.
func NewStopped(config Config, cause error) *Store {
	return &Store{config: config, storage: &storage{}, err: cause}
}

// Stop makes the store ignore writes, fail queries and end its maintenance, so that its files stay as they are.
func (s *Store) Stop(cause error) {
	if s.err == nil {
		s.err = cause
		s.failSyncs(cause)
	}
}

// IsDurablyComplete reports whether IsComplete would hold again after a power loss and a replay of the log.
func (s *Store) IsDurablyComplete() bool {
	return s.IsComplete() && s.durablePrefixLength >= s.backfill.anchorSequence
}

// GetDurablePrefixLength returns the number of blocks before the first gap that a power loss would leave.
func (s *Store) GetDurablePrefixLength() uint64 { return s.durablePrefixLength }

func (s *Store) mayCommit() bool { return s.config.MayCommit == nil || s.config.MayCommit() }

// reportContradiction has no effect if err is nil.
func (s *Store) reportContradiction(err error) {
	if err != nil {
		s.handleError("compare", fmt.Errorf("%w: %w", ErrContradiction, err))
	}
}
