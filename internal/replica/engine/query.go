package engine

// GetTime returns the time of the last entry, in microseconds since the Unix epoch.
func (s *State) GetTime() int64 { return s.root.Time }

// GetClock returns the hybrid logical clock. Every later prepare or decision to commit has a higher timestamp.
func (s *State) GetClock() int64 { return s.root.Clock }

// GetHistoryPosition returns the sequence and the hash of the last history block.
func (s *State) GetHistoryPosition() (sequence, hash uint64) {
	return s.root.HistorySequence, s.root.HistoryHash
}

// Usage is the size of the state. Except for OpenTransactionCount and OutboxBytes, it omits the changes
// that are only in a cache; there are none after GetHash.
type Usage struct {
	OpenTransactionCount int
	// ParticipationCount counts the transactions of any group that hold or wait for keys of this one, and
	// LeaderWorkCount those that wait for a step, a fetch or a decision.
	ParticipationCount, LeaderWorkCount int
	// RecordBytes is the size of the records of all tables, including MessageBytes and OutboxBytes.
	RecordBytes, MessageBytes, OutboxBytes int
}

// GetUsage returns the size of the state.
func (s *State) GetUsage() Usage {
	usage := Usage{
		OpenTransactionCount: s.indexes.transactionNumbers.GetCount(),
		ParticipationCount:   s.participations.cells.GetCount() + s.localParticipationCount,
		LeaderWorkCount:      s.leaderWork.GetCount(),
		MessageBytes:         s.messages.cells.GetLiveByteCount(),
		RecordBytes:          s.accounts.getLiveByteCount(),
		OutboxBytes:          s.outbox.GetLiveByteCount(),
	}
	for _, table := range s.listTables() {
		usage.RecordBytes += table.GetLiveByteCount()
	}
	for _, table := range s.listCellTables() {
		usage.RecordBytes += table.GetLiveByteCount()
	}
	return usage
}
