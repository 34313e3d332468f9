package taskqueue

// HoldUntilCommit keeps the tasks that are added from now on from starting before HandleCommit has reached index.
func (q *Queue) HoldUntilCommit(index uint64) { q.requiredIndex = index }

// HandleCommit lets the next Flush start the tasks that wait for the log entries up to index.
func (q *Queue) HandleCommit(index uint64) { q.commitIndex = max(q.commitIndex, index) }

// isHeld is false for a dropped batch, which ends without being executed.
func (q *Queue) isHeld(b *batch) bool {
	return b.requiredIndex > q.commitIndex && b.generation == q.generation
}
