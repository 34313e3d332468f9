package stateview

import "github.com/gendry-freight/reprise/internal/replica/engine"

// ContinueScan is engine.State.ContinueScan.
func (r Reader) ContinueScan(cursor *engine.ScanCursor, limit int, visit func(Transaction) bool) (isComplete bool) {
	return r.state.ContinueScan(cursor, limit, func(t *engine.Transaction) bool { return visit(viewTransaction(t)) })
}
