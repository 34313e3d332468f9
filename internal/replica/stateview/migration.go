package stateview

import "github.com/gendry-freight/reprise/internal/replica/engine"

// MigrationCandidate is the present stage of an open transaction.
type MigrationCandidate struct {
	Transaction
	// IsEnding is set once its program has ended. Unless IsFinal is set too, a next stage or a follow-up may replace it.
	IsEnding, IsFinal bool
	IsFollowUp        bool
}

func viewCandidate(t *engine.Transaction) MigrationCandidate {
	return MigrationCandidate{viewTransaction(t), !t.CanMigrate(), !t.MayHaveSuccessor(), len(t.ParentAbort) > 0}
}

// FindCandidate returns the open transaction with the given id.
func (r Reader) FindCandidate(id string) (candidate MigrationCandidate, isOpen bool) {
	number, isOpen := r.state.FindTransactionNumber(id)
	if !isOpen {
		return MigrationCandidate{}, false
	}
	return viewCandidate(r.state.FindTransaction(number)), true
}

// ScanCandidates is engine.State.ContinueScanAfter.
func (r Reader) ScanCandidates(cursor *engine.ScanCursor, previousLastNumber uint64, limit int, visit func(MigrationCandidate) bool) (isComplete bool) {
	return r.state.ContinueScanAfter(cursor, previousLastNumber, limit, func(t *engine.Transaction) bool { return visit(viewCandidate(t)) })
}
