package core

const (
	// DefaultWorkBudget is the number of holds, effects, waiters and publications for the commands of one entry. Its
	// timers get as many again.
	DefaultWorkBudget = 2048
	// DefaultScanBudget is the number of seeks for the commands of one entry. The scanning waiters get as many again.
	DefaultScanBudget = 1 << 17
	// FreeOutcomeWork holds and effects are covered by the command that ends their transaction.
	FreeOutcomeWork = 8
	// Copying bytesPerWork bytes counts as one item.
	bytesPerWork = 4 << 10
)

// TakeWork reports whether any budget is left, and then charges count. The last charge may exceed the budget.
func (s *Shared) TakeWork(count int) bool {
	if count > 0 && s.UsedWork >= s.WorkBudget {
		return false
	}
	s.UsedWork += max(0, count)
	return true
}

// GetByteWork returns the charge for copying byteCount bytes.
func (s *Shared) GetByteWork(byteCount int) int {
	return byteCount / bytesPerWork
}

// TakeSeeks charges count to the scan budget, and reports whether that much was left.
func (s *Shared) TakeSeeks(count int) bool {
	if s.RemainingSeekCount < count {
		return false
	}
	s.RemainingSeekCount -= count
	return true
}
