package leader

// RequestFullAudit makes the next audit cover the records of the open transactions.
func (l *Leader) RequestFullAudit() { l.proposer.lastFullAuditTime = l.Loop.Now() - fullAuditInterval }
