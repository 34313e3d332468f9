package leader

// RaiseFormatVersion writes version into every further entry. done gets true once the first of them is applied,
// or false if the term ends first.
func (l *Leader) RaiseFormatVersion(version uint32, done func(isApplied bool)) {
	l.FormatVersion = max(l.FormatVersion, version)
	l.proposer.reserveWithCallback(done)
}
