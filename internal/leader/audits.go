package leader

// RequestFullAudit makes the next audit cover the records of the open transactions.
func (l *Leader) RequestFullAudit() { l.proposer.lastFullAuditTime = l.Loop.Now() - fullAuditInterval }

// auditInheritedState makes the first entry a full audit, so that its confirmation covers the transactions whose
// fetches this Leader takes over.
func (l *Leader) auditInheritedState() {
	l.proposer.lastAuditTime = l.Loop.Now() - auditInterval
	l.RequestFullAudit()
}
