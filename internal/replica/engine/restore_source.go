package engine

func (s *State) isIdempotent(endpoint string) bool { return s.findEndpoint(endpoint).GetIdempotent() }

// mayHaveRunInSourceCluster reports whether the source cluster of a restore may have sent the requests of the
// transaction with the given number after the backup.
func (s *State) mayHaveRunInSourceCluster(number uint64) bool {
	if s.root.Restoration == nil {
		return false
	}
	if s.precedesResumption(number) {
		return true
	}
	t := s.FindTransaction(number)
	return t != nil && t.MayHaveRunInSource
}

// mayHaveCommittedInSource reports whether the source cluster of a restore may have run the transactions that t starts.
func (s *State) mayHaveCommittedInSource(t *Transaction) bool {
	restoration := s.root.Restoration
	return s.mayHaveRunInSourceCluster(t.Number) &&
		(restoration.HoldsTimers || s.root.Time < restoration.InheritanceEndTime)
}
