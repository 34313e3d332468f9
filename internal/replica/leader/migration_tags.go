package leader

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/program/readingcheck"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// executableReader returns the content of a stored executable. It is called in a background job.
type executableReader = func(executables.Digest) ([]byte, error)

// tagComparison compares the struct tags of a source with those of a chunk's target, once for all its transactions.
type tagComparison struct {
	changes    readingcheck.TagChanges
	err        error
	isComplete bool
	waiters    []func(*tagComparison)
}

// checkTransaction returns the reason to refuse the migration of t, or "".
func (c *tagComparison) checkTransaction(t stateview.Transaction) (reason string) {
	if c.err != nil {
		return "under worker protocol 1 the types of the two executables must be compared, and one is unreadable: " + c.err.Error()
	}
	return c.changes.CheckTask(t.NewReplayTask())
}

// awaitTagComparison calls done once the comparison of source with the target of c is complete.
func (m *migrator) awaitTagComparison(c *migrationChunk, source uint32, done func(*tagComparison)) {
	switch comparison := c.tagComparisons[source]; {
	case comparison == nil:
		comparison = &tagComparison{waiters: []func(*tagComparison){done}}
		c.tagComparisons[source] = comparison
		m.findTagChanges(c, m.state.GetDeployment(source), func(changes readingcheck.TagChanges, err error) {
			comparison.changes, comparison.err, comparison.isComplete = changes, err, true
			for _, waiter := range comparison.waiters {
				waiter(comparison)
			}
		})
	case comparison.isComplete:
		done(comparison)
	default:
		comparison.waiters = append(comparison.waiters, done)
	}
}

// findTagChanges implements migratorConfig.findTagChanges.
func (l *Leader) findTagChanges(c *migrationChunk, source *enginepb.Deployment, done func(readingcheck.TagChanges, error)) {
	sourceDigest, targetDigest := executables.Digest(source.Digest), executables.Digest(c.target.Digest)
	l.config.Stage.Submit(platform.QueueTransfer, func() func() {
		sourceExecutable, sourceErr := c.readExecutable(sourceDigest)
		targetExecutable, targetErr := c.readExecutable(targetDigest)
		changes, err := readingcheck.FindTagChanges(sourceExecutable, targetExecutable)
		return func() {
			if !l.isClosed {
				done(changes, cmp.Or(sourceErr, targetErr, err))
			}
		}
	})
}
