package stateview

import "github.com/gendry-freight/reprise/internal/replica/engine"

// MigrationCandidate is the present stage of an open transaction.
type MigrationCandidate struct {
	Transaction
	// IsEnding is set once its program has ended. Unless IsFinal is set too, a next stage or a follow-up may replace it.
	IsEnding, IsFinal bool
}

func viewCandidate(t *engine.Transaction) MigrationCandidate {
	return MigrationCandidate{viewTransaction(t), !t.CanMigrate(), !t.MayHaveSuccessor()}
}

// FindCandidate returns the open transaction with the given id.
func (r Reader) FindCandidate(id string) (candidate MigrationCandidate, isOpen bool) {
	number, isOpen := r.state.FindTransactionNumber(id)
	if !isOpen {
		return MigrationCandidate{}, false
	}
	return viewCandidate(r.state.FindTransaction(number)), true
}

// ScanCandidates is engine.State.ContinueScan.
func (r Reader) ScanCandidates(cursor *engine.ScanCursor, limit int, visit func(MigrationCandidate) bool) (isComplete bool) {
	return r.state.ContinueScan(cursor, limit, func(t *engine.Transaction) bool { return visit(viewCandidate(t)) })
}

// ScanFollowUps calls visit for the follow-ups with the scan numbers from *nextNumber to lastNumber until it returns false, and
// advances *nextNumber.
func (r Reader) ScanFollowUps(nextNumber *uint64, lastNumber uint64, visit func(MigrationCandidate) bool) (isComplete bool) {
	for {
		t, scanNumber := r.state.FindNextFollowUp(*nextNumber)
		if t == nil || scanNumber > lastNumber {
			return true
		}
		*nextNumber = scanNumber + 1
		if !visit(viewCandidate(t)) {
			return false
		}
	}
}
