package engine

import (
	"maps"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// A step with a Failure aborts its transaction without a Decision. If it is void here, and the variants of its record
// exceed the search, it was either mispredicted or has aborted the transaction on the other release. A further step
// from that release proves the misprediction. A leader of this release has no such knowledge, so it logs the same
// Failure again.

// GetUnverifiedFailures maps the number of each transaction that the other release may have aborted to the Failure that
// the next leader must log.
func (s *State) GetUnverifiedFailures() map[uint64]*enginepb.Failure {
	if s.accounts.lostValues == nil {
		return nil
	}
	return maps.Clone(s.accounts.lostValues.unverifiedFailures)
}

func (l *lostValueTracker) addUnverifiedFailure(number uint64, code, message string) {
	l.unverifiedFailures[number] = &enginepb.Failure{Code: strings.Clone(code), Message: strings.Clone(message)}
}

// checkUnverifiedFailure is called for a transaction with an outcome. Without a further step that is an abort, whose
// code may differ from the acknowledged one. An intact log can have the same entries, so only other evidence of damage
// stops the replica here. A stored history that has the first abort stops it in any case.
func (s *State) checkUnverifiedFailure(number uint64) {
	tracker := s.accounts.lostValues
	if tracker == nil || tracker.unverifiedFailures[number] == nil {
		return
	}
	if s.HasLostMapValues() {
		s.failAssertion("the log may have aborted transaction number %d, but this replica cannot derive the values that it "+
			"has read; restore a backup, and %s", number, LostMapValuesRemedy)
	}
	delete(tracker.unverifiedFailures, number)
}
