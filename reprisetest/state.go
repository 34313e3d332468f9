package reprisetest

import (
	"fmt"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// The test's own access to counters, maps and message keys goes through the SDK, in a program of a
// deployment that is never activated. That program is not replayed.
const (
	setupDeployment = 1
	setupProgram    = "reprisetest"
)

func (c *Cluster) newSetupProgram() reprise.Program {
	return reprise.NewProgram(setupProgram, func(tx *reprise.Tx, _ struct{}) (struct{}, error) {
		return struct{}{}, c.setupFunction(tx)
	})
}

// prepareSetup makes function the body of the setup program, and returns a new transaction ID.
func (c *Cluster) prepareSetup(function func(*reprise.Tx) error) string {
	c.setupFunction = function
	c.setupCount++
	return fmt.Sprint("reprisetest/", c.setupCount)
}

// runSetup commits function as a transaction, without skipping time.
func (c *Cluster) runSetup(caller string, function func(*reprise.Tx) error) {
	c.t.Helper()
	c.runUntilIdle()
	id := c.prepareSetup(function)
	c.requireNoError(c.admitStart(&enginepb.Start{Id: id, Program: setupProgram, Deployment: setupDeployment}, false))
	c.runUntilIdle()
	if x := c.transactions[id]; x.outcome == nil {
		c.t.Fatalf("reprisetest: %s is blocked by an open transaction: it waits for %s", caller, x.DescribeWait())
	} else if x.outcome.ErrorCode != "" {
		c.t.Fatalf("reprisetest: %s: %s", caller, x.outcome.ErrorMessage)
	}
}

// GetCounter returns the committed value of counter at key. Reservations are not subtracted.
func (c *Cluster) GetCounter(counter reprise.Counter, key string) (amount int64) {
	c.t.Helper()
	c.runSetup("GetCounter", func(tx *reprise.Tx) error {
		amount = counter.Get(tx, key)
		return nil
	})
	return amount
}

// RequireCounter fails the test unless the committed value of counter at key is expected.
func (c *Cluster) RequireCounter(counter reprise.Counter, key string, expected int64) {
	c.t.Helper()
	if amount := c.GetCounter(counter, key); amount != expected {
		c.t.Fatalf("counter %s[%q] is %d, expected %d", counter.GetName(), key, amount, expected)
	}
}

// SetCounter sets counter at key to amount, which must cover the reservations of open transactions.
func (c *Cluster) SetCounter(counter reprise.Counter, key string, amount int64) {
	c.t.Helper()
	c.runSetup("SetCounter", func(tx *reprise.Tx) error {
		if amount < 0 {
			return fmt.Errorf("amount is %d, below the minimum of 0", amount)
		}
		excess := counter.Get(tx, key) - amount
		if excess <= 0 {
			return counter.Add(tx, key, -excess)
		}
		reservation, err := counter.Reserve(tx, key, excess)
		if err != nil {
			return fmt.Errorf("open transactions have reserved more than %d: %w", amount, err)
		}
		return reservation.Withdraw(excess)
	})
}

// GetMapValue returns the committed value of m at key.
func GetMapValue[Key reprise.MapKey, Value any](c *Cluster, m reprise.Map[Key, Value], key Key) (value Value, found bool) {
	c.t.Helper()
	c.runSetup("GetMapValue", func(tx *reprise.Tx) (err error) {
		value, found, err = m.GetUnlocked(tx, key)
		return err
	})
	return value, found
}

// SetMapValue stores value in m at key, which no open transaction may have locked.
func SetMapValue[Key reprise.MapKey, Value any](c *Cluster, m reprise.Map[Key, Value], key Key, value Value) {
	c.t.Helper()
	c.runSetup("SetMapValue", func(tx *reprise.Tx) error { return m.Set(tx, key, value) })
}

// GetUnlockedMapValue returns the committed value of m at key.
func GetUnlockedMapValue[Key reprise.MapKey, Value any](c *Cluster, m reprise.UnlockedMap[Key, Value], key Key) (value Value, found bool) {
	c.t.Helper()
	c.runSetup("GetUnlockedMapValue", func(tx *reprise.Tx) (err error) {
		value, found, err = m.Get(tx, key)
		return err
	})
	return value, found
}

// SetUnlockedMapValue stores value in m at key.
func SetUnlockedMapValue[Key reprise.MapKey, Value any](c *Cluster, m reprise.UnlockedMap[Key, Value], key Key, value Value) {
	c.t.Helper()
	c.runSetup("SetUnlockedMapValue", func(tx *reprise.Tx) error {
		m.Set(tx, key, value)
		return nil
	})
}
