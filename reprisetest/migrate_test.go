package reprisetest_test

import (
	"errors"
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
	requireMigrationError(t, open, "call Deploy first")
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

type positiveNumber int

func (n positiveNumber) Validate() error {
	if n <= 0 {
		return errors.New("the number is not positive")
	}
	return nil
}

// newDivisionLoop returns a release that divides by each message until a timeout.
func newDivisionLoop[Divisor ~int]() reprisetest.Release {
	divisors := reprise.NewChannel[Divisor]("divisors")
	program := reprise.NewProgram("p", func(tx *reprise.Tx, quotient int) (int, error) {
		tx.HoldOnPanic()
		var divisor reprise.Message[Divisor]
		for tx.Select(divisors.Key(tx.ID()).Into(&divisor), reprise.After(time.Hour)) == 0 {
			quotient /= int(divisor.Value)
		}
		return quotient, nil
	})
	return reprisetest.Release{Programs: []reprise.Program{program}, Declarations: []reprisetest.Declaration{divisors}}
}

func TestMigrationRejectsOnlyTheMessageThatCausedAPanic(t *testing.T) {
	c := reprisetest.New(t)
	c.DeployRelease(newDivisionLoop[int]())
	startWith := func(divisors ...int) *reprisetest.Transaction {
		id := fmt.Sprint(divisors)
		x := c.Start(id, "p", 12)
		for _, divisor := range divisors {
			reprisetest.Send(c, reprise.NewChannel[int]("divisors").Key(id), divisor)
		}
		return x
	}
	waiting, heldLater, held := startWith(-2, 3), startWith(-2, 0), startWith(2, 0)
	c.DeployRelease(newDivisionLoop[positiveNumber]())
	requireMigrationError(t, waiting, "would reject the message that operation 0 has received: the number is not positive")
	requireMigrationError(t, heldLater, "would reject the message that operation 0 has received")
	held.Migrate()
	held.RequireCommit(6)
	waiting.RequireCommit(-2)
}
