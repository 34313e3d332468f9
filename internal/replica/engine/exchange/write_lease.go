package exchange

// WriteLease lets the owner of a key that is written without a lock stop waiting for the barrier to an unreachable home.
// A home commits such a write at most WriteLease above the clock of its PREPARE, or up to a timestamp that the owner has
// confirmed since. Both sides compare only hybrid logical clocks, so a wrong wall clock costs only time. It is in microseconds.
const WriteLease = 3_000_000

// GetWriteLeaseEnd bounds the timestamps of the unlocked writes that home has committed before this group's clock passed clock.
func (s *State) GetWriteLeaseEnd(home int, clock int64) int64 {
	stream := s.Root.Streams[home]
	return max(min(clock, stream.ReceivedClock)+WriteLease, stream.WriteLeaseEnd)
}

// ExtendWriteLease handles an EXPIRE of WriteLeaseOperation.
func (s *State) ExtendWriteLease(home int, request *Message) {
	stream := s.Root.Streams[home]
	stream.WriteLeaseEnd = max(stream.WriteLeaseEnd, request.Timestamp)
	s.SendOperationMessage(home, KindExpired, request.Transaction, WriteLeaseOperation)
}
