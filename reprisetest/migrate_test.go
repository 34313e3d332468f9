package reprisetest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

// newDivision returns a version of the program "p" that panics if divisor is 0.
func newDivision(stockKey string, timeout time.Duration, divisor int) reprise.Program {
	return reprise.NewProgram("p", func(tx *reprise.Tx, _ order) (int, error) {
		tx.HoldOnPanic()
		stock.Get(tx, stockKey)
		tx.Select(orders.Key(tx.ID()), reprise.After(timeout))
		return 12 / divisor, nil
	})
}

func requireMigrationError(t *testing.T, x *reprisetest.Transaction, expected string) {
	t.Helper()
	if err := x.TryMigrate(); !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("TryMigrate = %v, expected %q", err, expected)
	}
}

func TestMigrateMovesSuspendedAndHeldTransactions(t *testing.T) {
	c := reprisetest.New(t, newDivision("a", time.Hour, 0))
	suspended, held, open := c.Start("suspended", "p", nil), c.Start("held", "p", nil), c.Start("open", "p", nil)
	reprisetest.Send(c, orders.Key("held"), order{})
	requireMigrationError(t, held, "call Deploy first")
	c.Deploy(newDivision("a", time.Hour, 0))
	requireMigrationError(t, held, "integer divide by zero")

	c.Deploy(newDivision("a", time.Hour, 3))
	suspended.Migrate()
	open.Migrate()
	held.Migrate()
	held.RequireCommit(4)
	suspended.RequireOpen()
	reprisetest.Send(c, orders.Key("suspended"), order{})
	suspended.RequireCommit(4)
	requireMigrationError(t, held, "has ended")
}

func TestRefusedMigrationDescribesTheRequest(t *testing.T) {
	c := reprisetest.New(t, newDivision("a", time.Hour, 1))
	x := c.Start("x", "p", nil)
	c.Deploy(newDivision("b", time.Hour, 2))
	requireMigrationError(t, x, `operation 0 (read) was recorded with other arguments; the program now requests the value of counter stock["b"]`)
	c.Deploy(newDivision("a", 2*time.Hour, 2))
	requireMigrationError(t, x, "a timeout of 1h0m0s\n\tbut the new version for a message on channel orders[\"x\"] or a timeout of 2h0m0s")
	x.RequireCommit(12)
}
