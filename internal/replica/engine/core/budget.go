package core

// The size of an entry and its allowances bound its work, except where one command, turn or timer affects much state. The
// commands, the backlog and the control work therefore each get a Budget. What exceeds it becomes a task.
const (
	// DefaultWorkLimit is the number of holds, effects, waiters and publications in a Budget.
	DefaultWorkLimit = 2048
	// FreeOutcomeWork holds and effects are covered by the command that ends their transaction.
	FreeOutcomeWork = 8
	// Copying bytesPerWork bytes counts as one item.
	bytesPerWork = 4 << 10
	// A Budget has these index seeks and bytes of answers for each item.
	seeksPerWork       = 64
	answerBytesPerWork = 2 << 10
)

// Budget counts three resources separately, so that a long search or a large value defers no commit.
type Budget struct{ UsedWork, RemainingSeekCount, UsedAnswerBytes int }

// RenewBudget returns the previous budget.
func (s *Shared) RenewBudget() (previous Budget) {
	previous, s.Budget = s.Budget, Budget{RemainingSeekCount: s.GetSeekLimit()}
	return previous
}

// GetSeekLimit returns the seeks of a new budget. The least WorkLimit permits one.
func (s *Shared) GetSeekLimit() int { return 1 + seeksPerWork*(s.WorkLimit-1) }

// HasWork reports whether any item of the budget is left.
func (s *Shared) HasWork() bool { return s.UsedWork < s.WorkLimit }

// TakeWork reports whether count is zero or any item is left, and then charges count. The last charge may exceed the budget.
func (s *Shared) TakeWork(count int) bool {
	if count > 0 && !s.HasWork() {
		return false
	}
	s.UsedWork += max(0, count)
	return true
}

// GetByteWork returns the charge for copying byteCount bytes.
func (s *Shared) GetByteWork(byteCount int) int { return byteCount / bytesPerWork }

// GetAnswerByteLimit returns the limit of UsedAnswerBytes.
func (s *Shared) GetAnswerByteLimit() int { return s.WorkLimit * answerBytesPerWork }

// TakeSeeks charges count seeks, and reports whether that many were left.
func (s *Shared) TakeSeeks(count int) bool {
	if s.RemainingSeekCount < count {
		return false
	}
	s.RemainingSeekCount -= count
	return true
}
