package leader

// RequestFullAudit makes the next audit cover the records of the open transactions.
func (l *Leader) RequestFullAudit() { l.proposer.lastFullAuditTime = l.Loop.Now() - fullAuditInterval }

// auditInheritedState makes the first entry a full audit, so that its confirmation covers the transactions whose
// fetches this Leader takes over.
func (l *Leader) auditInheritedState() {
	l.proposer.lastAuditTime = l.Loop.Now() - auditInterval
	l.RequestFullAudit()
}

// runAfterFullAudit calls release once a peer has confirmed a hash that covers the open transactions, unless the
// term ends first.
func (l *Leader) runAfterFullAudit(release func()) {
	next := l.proposer.reserveBytes(0)
	next.entry.FullAudit = true
	next.callbacks = append(next.callbacks, func(isApplied bool) {
		if isApplied {
			l.runIfConfirmed(release)
		}
	})
}
