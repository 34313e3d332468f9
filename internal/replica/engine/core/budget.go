package core

// The size of an entry and its allowances bound its work, except where one command, turn or timer affects much state. The
// commands, the backlog and the control work therefore each get a Budget. What exceeds it becomes a task. Shared.Loads counts the
// bytes that they load.
const (
	// DefaultWorkLimit is the number of holds, effects, waiters and publications in a Budget.
	DefaultWorkLimit = 2048
	// FreeOutcomeWork holds and effects are covered by the command that ends their transaction.
	FreeOutcomeWork = 8
	// Copying bytesPerWork bytes counts as one item.
	bytesPerWork = 4 << 10
	// The canonical form of hashedBytesPerWork bytes of a payload counts as one item.
	hashedBytesPerWork = 256
	// A Budget has these index seeks and bytes of answers for each item.
	seeksPerWork       = 64
	answerBytesPerWork = 2 << 10
)

// Budget counts three resources separately, so that a long search or a large value defers no commit.
type Budget struct {
	UsedWork, RemainingSeekCount, UsedAnswerBytes int
	// firstTurnItem is zero, or 1 plus UsedWork at the start of the present turn of a task.
	firstTurnItem int
}

// RenewBudget returns the previous budget.
func (s *Shared) RenewBudget() (previous Budget) {
	previous, s.Budget = s.Budget, Budget{RemainingSeekCount: s.GetSeekLimit()}
	s.Loads.RenewBudget()
	return previous
}

// RenewWork renews only the items and the loads.
func (s *Shared) RenewWork() {
	s.UsedWork = 0
	s.Loads.RenewBudget()
}

// GetSeekLimit returns the seeks of a new budget. The least WorkLimit permits one.
func (s *Shared) GetSeekLimit() int { return 1 + seeksPerWork*(s.WorkLimit-1) }

// BeginTurn and EndTurn enclose the turn of a task.
func (s *Shared) BeginTurn() { s.firstTurnItem = s.UsedWork + 1 }

// EndTurn follows BeginTurn.
func (s *Shared) EndTurn() { s.firstTurnItem = 0 }

// MayLoad reports whether the next item may load its records. The first of a turn may, whatever the turn has loaded to find it.
// Otherwise a task could lose its position, or repeat that search for ever.
func (s *Shared) MayLoad() bool { return s.Loads.HasBudget() || s.firstTurnItem == s.UsedWork+1 }

// HasWork reports whether the budget permits a further item, and what that loads.
func (s *Shared) HasWork() bool { return s.UsedWork < s.WorkLimit && s.MayLoad() }

// TakeWork reports whether HasWork holds, for which a count of zero needs no item, and then charges count. The last charge may
// exceed the budget.
func (s *Shared) TakeWork(count int) bool {
	if count > 0 && s.UsedWork >= s.WorkLimit || !s.MayLoad() {
		return false
	}
	s.UsedWork += max(0, count)
	return true
}

// GetByteWork returns the charge for copying byteCount bytes.
func (s *Shared) GetByteWork(byteCount int) int { return byteCount / bytesPerWork }

// ChargePayloadHash charges the digest of a payload of byteCount bytes.
func (s *Shared) ChargePayloadHash(byteCount int) { s.UsedWork += byteCount / hashedBytesPerWork }

// GetAnswerByteLimit returns the limit of UsedAnswerBytes.
func (s *Shared) GetAnswerByteLimit() int { return s.WorkLimit * answerBytesPerWork }

// HasSeeks reports whether a search may make count further seeks, and load their results.
func (s *Shared) HasSeeks(count int) bool {
	return s.RemainingSeekCount >= count && s.Loads.HasSearchBudget()
}

// TakeSeeks is HasSeeks that charges count.
func (s *Shared) TakeSeeks(count int) bool {
	if !s.HasSeeks(count) {
		return false
	}
	s.RemainingSeekCount -= count
	return true
}
