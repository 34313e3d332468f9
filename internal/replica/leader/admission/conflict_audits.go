package admission

import "github.com/gendry-freight/reprise/internal/replica/fifo"

// maxAuditedBytes is the size of the rows at which the further audits of a request wait, since every replica loads them.
const maxAuditedBytes = 4 << 20

// conflictAudits holds the audits of one request.
type conflictAudits struct {
	waiting fifo.Queue[*write]
	// rowBytes covers those in unapplied entries.
	rowBytes int
}

// auditConflict keeps a damaged input from turning a retry into a conflict, which is final. It waits until a peer has
// confirmed a hash that covers the original, and then compares w again, because the damaged copy may have gone by then.
func (a *Controller) auditConflict(w *write) {
	audits := &conflictAudits{}
	if w.request != nil {
		audits = &w.request.audits
	}
	w.conflict, w.checkCount = nil, 1
	audits.waiting.Push(w)
	a.proposeAudits(audits)
}

func (a *Controller) proposeAudits(audits *conflictAudits) {
	for audits.waiting.Len() > 0 && audits.rowBytes < maxAuditedBytes {
		w := audits.waiting.Pop()
		if w.isAbandoned() {
			a.refuseAbandonedDuplicate(w)
			continue
		}
		rowBytes := w.original.rowBytes
		w.isAudited = true
		audits.rowBytes += rowBytes
		entry := a.Proposals.ReserveEntryWithCallback(len(w.start.Id), func(isApplied bool) {
			if isApplied {
				audits.rowBytes -= rowBytes
				a.Outputs.RunIfConfirmed(func() { a.transactionLookups = append(a.transactionLookups, w) })
				a.proposeAudits(audits)
			}
		})
		entry.AuditedIds = append(entry.AuditedIds, w.start.Id)
		a.Proposals.AddRowBytes(rowBytes)
	}
}
