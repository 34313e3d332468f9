package fetches

// A reply is checked against the types of one deployment. A migration that follows the reply in the log is void, because the
// record has grown. One that precedes it makes that check obsolete, so the check is repeated.

// migrationGuard exists while a transaction has a reply check or an unapplied migration.
type migrationGuard struct {
	referenceCount, unappliedCount, appliedCount int
}

type migrationGuards map[uint64]*migrationGuard

func (g migrationGuards) retainGuard(number uint64) *migrationGuard {
	if g[number] == nil {
		g[number] = &migrationGuard{}
	}
	g[number].referenceCount++
	return g[number]
}

func (g migrationGuards) releaseGuard(number uint64) {
	g[number].referenceCount--
	if g[number].referenceCount == 0 {
		delete(g, number)
	}
}

// beginCheck precedes the query for a check. The caller must call endCheck once, directly before it uses the result.
func (g migrationGuards) beginCheck(number uint64) (endCheck func() (isObsolete bool)) {
	guard := g.retainGuard(number)
	appliedCount := guard.appliedCount
	return func() bool {
		g.releaseGuard(number)
		return guard.unappliedCount > 0 || guard.appliedCount != appliedCount
	}
}

// BeginMigration precedes the proposal of a migration of the transaction with the given number, and endMigration follows its entry.
func (f *Scheduler) BeginMigration(number uint64) (endMigration func()) {
	guard := f.migrationGuards.retainGuard(number)
	guard.unappliedCount++
	return func() {
		guard.unappliedCount, guard.appliedCount = guard.unappliedCount-1, guard.appliedCount+1
		f.migrationGuards.releaseGuard(number)
	}
}
