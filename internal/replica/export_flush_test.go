package replica

// RequestEntry makes the Leader propose an entry at its next flush.
func (r *Replica) RequestEntry() {
	r.leadership.leader.ProposeEntry(func(bool) {})
}

// StopWithError stops the replica as a failed read of the data store does.
func (r *Replica) StopWithError(cause error) { r.stopForReplacement(cause) }
