package engine

import (
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
)

type body = func(*reprise.Tx)

func newRuntime(run body) *execution.Runtime {
	return execution.NewRuntime(append([]reprise.Program{reprise.NewProgram("program",
		func(tx *reprise.Tx, _ int) (int, error) {
			run(tx)
			return 0, nil
		})}, settlement.Programs...)...)
}

// startProgram returns a cluster with the open transaction "t" and the additional deployment 2.
func startProgram(t *testing.T, run body) *cluster {
	c := newCluster(t, 1)
	c.runtime = newRuntime(run)
	c.depositFunds("account", 100)
	c.startTransaction("t", "program", 0, 0)
	c.next[0].DeploymentChanges =
		[]*enginepb.DeploymentChange{{Digest: []byte("target"), Manifest: c.runtime.GetManifest()}}
	c.runUntilIdle()
	return c
}

func (c *cluster) findTransaction() *home.Transaction {
	number, _ := c.states[0].home.FindTransactionNumber("t")
	return c.states[0].home.FindTransaction(number)
}

func (c *cluster) checkReplay(run body) (*enginepb.Migration, string) {
	t := c.findTransaction()
	return t.CheckReplay(2, newRuntime(run).Execute(t.NewReplayTask()))
}

func (c *cluster) requireCounts(deployment uint32, openCount, heldCount uint64) {
	c.Helper()
	if d := c.states[0].catalog.GetDeployment(deployment); d.OpenTransactionCount != openCount ||
		d.HeldTransactionCount != heldCount {
		c.Fatalf("deployment %d has %d open and %d held transactions, expected %d and %d", deployment,
			d.OpenTransactionCount, d.HeldTransactionCount, openCount, heldCount)
	}
}

func reserveFunds(tx *reprise.Tx, amount int64) {
	_, _ = settlement.Accounts.Reserve(tx, "account", amount)
}

func startSleeper(tx *reprise.Tx) { tx.Go(func() error { tx.Sleep(time.Hour); return nil }) }

func TestCheckReplay(t *testing.T) {
	original := func(tx *reprise.Tx) { reserveFunds(tx, 10); tx.Sleep(time.Hour) }
	// race issues the same operations for each winner, and differs only in which sleep it cancels.
	race := func(winner int) body {
		return func(tx *reprise.Tx) {
			for index := range 2 {
				tx.Go(func() error {
					tx.Go(func() error { tx.Sleep(time.Hour); return nil })
					tx.Now()
					if index != winner {
						_ = tx.Wait()
					}
					return nil
				})
			}
			_ = tx.Wait()
		}
	}
	for name, test := range map[string]struct {
		source, target body
		expectedReason string
	}{
		"later code differs": {original, func(tx *reprise.Tx) { original(tx); panic("later") }, ""},
		"answered operation differs": {original, func(tx *reprise.Tx) { reserveFunds(tx, 11) },
			"replay differs at choice 0"},
		"pending operation differs": {original, func(tx *reprise.Tx) { reserveFunds(tx, 10); tx.Sleep(time.Minute) },
			"pending operation 1"},
		"pending kind differs": {original, func(tx *reprise.Tx) { reserveFunds(tx, 10); tx.Now() },
			"issues now"},
		"pending operation is missing": {original, func(tx *reprise.Tx) { reserveFunds(tx, 10) },
			"issued 1 operations"},
		"additional operation": {original, func(tx *reprise.Tx) {
			reserveFunds(tx,
				10)
			startSleeper(tx)
			tx.Sleep(time.Hour)
		}, "more than the 2 operations"},
		"panic": {original, func(tx *reprise.Tx) { reserveFunds(tx, 10); panic("bug") },
			"panic: bug"},
		"same cancellation":  {race(0), race(0), ""},
		"other cancellation": {race(0), race(1), "had cancelled others"},
		"no cancellation":    {race(0), race(2), "cancelled 0 operations"},
		"new cancellation":   {race(2), race(0), "had not cancelled"},
	} {
		t.Run(name, func(t *testing.T) {
			migration, reason := startProgram(t, test.source).checkReplay(test.target)
			if (migration != nil) != (test.expectedReason == "") || !strings.Contains(reason, test.expectedReason) {
				t.Fatalf("got the migration %v and the reason %q, expected %q", migration, reason, test.expectedReason)
			}
		})
	}
}

func TestMigrationOfAnotherRecordIsVoid(t *testing.T) {
	run := func(tx *reprise.Tx) { tx.Sleep(time.Second); tx.Sleep(time.Hour) }
	c := startProgram(t, run)
	stale, _ := c.checkReplay(run)
	c.time += 2_000_000
	c.runUntilIdle()
	c.next[0].Migrations = []*enginepb.Migration{stale}
	c.runUntilIdle()
	c.requireCounts(1, 1, 0)

	current, _ := c.checkReplay(run)
	c.next[0].Migrations = []*enginepb.Migration{current, current}
	c.runUntilIdle()
	c.requireCounts(1, 0, 0)
	c.requireCounts(2, 1, 0)
	c.requireNoLeak()
}

func TestHeldTransaction(t *testing.T) {
	// The step that panics also issues an operation, and cancels both that and an earlier one.
	newBody := func(panics bool) body {
		return func(tx *reprise.Tx) {
			tx.HoldOnPanic()
			startSleeper(tx)
			reserveFunds(tx, 100)
			tx.Go(func() error {
				if panics {
					panic("bug")
				}
				return nil
			})
			tx.Now()
		}
	}
	for name, end := range map[string]func(*cluster) string{
		"cancellation": func(c *cluster) string { c.next[0].Cancellations = []string{"t"}; return abortcode.Cancelled },
		"deadline": func(c *cluster) string {
			c.time =
				c.findTransaction().GetDeadline()
			return abortcode.Deadline
		},
		"migration": func(c *cluster) string {
			if _, reason := c.checkReplay(newBody(true)); !strings.Contains(reason, "panic: bug") {
				c.Fatalf("the faulty program is refused with %q", reason)
			}
			migration, _ := c.checkReplay(newBody(false))
			c.next[0].Migrations, c.runtime = []*enginepb.Migration{migration}, newRuntime(newBody(false))
			return "committed"
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startProgram(t, newBody(true))
			if held := c.findTransaction(); !held.IsHeld() || held.OperationCount != 2 || held.CancellationCount != 0 ||
				len(held.Pending) != 1 {
				t.Fatalf("the transaction is {%v}", &held.Transaction)
			}
			c.requireCounts(1, 1, 1)
			c.startContract("competitor", "account", "", 0)
			c.runUntilIdle()
			c.requireOutcome("competitor", "insufficient_funds")
			c.time += 2 * time.Hour.Microseconds() // The pending sleep is answered meanwhile.
			c.runUntilIdle()
			c.requireCounts(1, 1, 1)

			expected := end(c)
			c.runUntilIdle()
			c.requireOutcome("t", expected)
			c.requireCounts(1, 0, 0)
			c.requireCounts(2, 0, 0)
			c.requireNoLeak()
		})
	}
}

func TestRemovalIsVoidUnlessUnusedAndUnchanged(t *testing.T) {
	c := startProgram(t, func(tx *reprise.Tx) { tx.Sleep(time.Hour) })
	state := c.states[0]
	remove := func(revisionOffset uint64) (isRemoved bool) {
		c.next[0].DeploymentChanges = append(c.next[0].DeploymentChanges, &enginepb.DeploymentChange{
			Digest: []byte("digest"), Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_REMOVE,
			Revision: state.catalog.GetDeployment(1).Revision - revisionOffset,
		})
		c.runUntilIdle()
		return state.catalog.GetDeployment(1) == nil
	}
	c.next[0].DeploymentChanges = []*enginepb.DeploymentChange{{Digest: []byte("target")}}
	if remove(0) {
		t.Fatal("a deployment with an open transaction is removed")
	}
	c.requireNoLeak()
	if remove(1) || !remove(0) {
		t.Fatal("the revision does not decide the removal")
	}
}
