package engine

// IncludeInFullAudit makes the next GetHash cover the present cached copy of an open transaction. An unmodified copy
// would not be written back. It does not change the state unless that copy is damaged.
func (s *State) IncludeInFullAudit(id string) {
	number, isOpen := s.FindTransactionNumber(id)
	if isOpen {
		s.FindTransaction(number).modified = true
	}
}
