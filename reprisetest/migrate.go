package reprisetest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/program/readingcheck"
)

// Migrate moves an open or held transaction to the version of the latest [Cluster.Deploy], by the rules of
// `reprise deploy --migrate`. The test fails if the transaction does not replay on that version. A held transaction
// that is already on it is executed again.
func (x *Transaction) Migrate() {
	x.cluster.t.Helper()
	x.cluster.requireNoError(x.TryMigrate())
}

// TryMigrate is like [Transaction.Migrate], but returns the reason why the transaction keeps its version.
func (x *Transaction) TryMigrate() error {
	c := x.cluster
	c.t.Helper()
	t := x.findOpen()
	if t == nil {
		return fmt.Errorf("transaction %q cannot migrate, because it has ended: it %v", x.id, x.outcome)
	}
	target := uint32(len(c.runtimes))
	if target == x.deployment && !t.IsHeld() {
		return fmt.Errorf("transaction %q is already on the latest version; call Deploy first", x.id)
	}
	result := c.runtimes[target-1].Execute(t.NewReplayTask())
	migration, reason := t.CheckReplay(target, result)
	if migration == nil {
		if replayed := c.decodeStep(result); replayed.completion == nil && !t.IsHeld() && len(replayed.step.Operations) > 0 && !replayed.step.Held {
			var descriptions []string
			for _, operation := range replayed.step.Operations {
				if !slices.Contains(replayed.step.CancelledOperations, operation.Id) {
					descriptions = append(descriptions, programtext.FormatOperation(operation))
				}
			}
			reason += fmt.Sprintf("\n\tthe transaction waits for %s\n\tbut the new version for %s", x.DescribeWait(), strings.Join(descriptions, ", and for "))
		}
		return fmt.Errorf("transaction %q does not replay on the latest version: %s", x.id, reason)
	}
	if reason := x.home.state.CheckRemovalOfAllowAbort(t, migration, result); reason != "" {
		return fmt.Errorf("transaction %q cannot migrate: %s", x.id, reason)
	}
	status := readingcheck.Status{IsHeld: t.IsHeld(), IsRunnable: migration.NeedsStep}
	readingcheck.Run(t.NewReplayTask(), result, c.adaptDeployment(x.deployment), c.adaptDeployment(target), status,
		func(difference string) { reason = difference })
	if reason != "" {
		return fmt.Errorf("transaction %q does not replay on the latest version: %s", x.id, reason)
	}
	x.deployment = target
	x.home.nextEntry.Migrations = append(x.home.nextEntry.Migrations, migration)
	c.runUntilIdle()
	return nil
}

func (c *Cluster) adaptDeployment(number uint32) readingcheck.Deployment {
	return func(task *programpb.Task, done func(*programpb.TaskResult)) { done(c.runtimes[number-1].Execute(task)) }
}
