package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
)

// A grant before the raise does not promote the other requests of its transaction.
func TestProbePromotesAHolderThatWaitsBehindAnotherWaiter(t *testing.T) {
	c := newPlacementCluster(t, 1)
	c.formatVersions[0] = formatversion.Version4 - 1
	c.runBody(0, newLockerBody(time.Hour, 3*time.Second, "key"))
	id := c.runBody(0, func(tx *reprise.Tx) error {
		tx.Go(func() error { return lockKey(tx, "key", time.Hour) })
		tx.Sleep(time.Second)
		return lockKey(tx, "key", time.Hour)
	})
	other := c.runBody(0, newLockerBody(time.Hour, 0, "key"))
	c.advanceTime(5 * time.Second)
	c.setFormatVersion(formatversion.Version4)
	c.advanceTime(10 * time.Minute)
	c.requireOutcome(id, "committed")
	c.requireOutcome(other, "committed")
	c.requireNoLeak()
}
