package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

// The grant of thirdKey changes the victim rank of the first transaction between the visits of two probes.
func TestGrantDuringProbesAbortsOneTransaction(t *testing.T) {
	c := newPlacementCluster(t, 2)
	firstKey, secondKey := c.findKey("first", 1), c.findKey("second", 1)
	thirdKey := c.findKey("third", 0)
	c.runBody(1, func(tx *reprise.Tx) error {
		err := lockKey(tx, thirdKey, time.Minute)
		tx.Select(orderChannel.Key(thirdKey))
		return err
	})
	firstID := c.runBody(0, func(tx *reprise.Tx) error {
		if err := newLockerBody(time.Minute, time.Second, firstKey)(tx); err != nil {
			return err
		}
		tx.Go(func() error { return lockKey(tx, thirdKey, 20*time.Second) })
		tx.Go(func() error { return lockKey(tx, secondKey, 40*time.Second) })
		return tx.Wait()
	})
	secondID := c.runBody(1, newLockerBody(30*time.Second, time.Second, secondKey, firstKey))
	c.advanceTime(time.Second)
	for round := range 10 {
		if round == 5 {
			c.time += firstProbeInterval.Microseconds()
		}
		if round == 1 {
			c.sendOrder(keyspace.Channel, thirdKey, "client")
		}
		c.runRound()
	}
	c.advanceTime(5 * time.Second)
	outcomes := []string{c.outcomes[firstID], c.outcomes[secondID]}
	if !slices.Contains(outcomes, "committed") || !slices.Contains(outcomes, "lock_timeout") {
		t.Fatalf("the outcomes are %q, expected one commit and one lock_timeout", outcomes)
	}
}
