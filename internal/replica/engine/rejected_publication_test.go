package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

// Beside a branch, another choice follows the rejected publication, which therefore stays in the record.
func TestRejectedPublicationHidesNoEarlierOneFromAnotherFilter(t *testing.T) {
	for _, hasBranch := range []bool{false, true} {
		t.Run(fmt.Sprint("hasBranch ", hasBranch), func(t *testing.T) {
			runForEachGroup(t, func(c placementCluster, group int) {
				key := c.findKey("key", group)
				c.sendOrder(keyspace.Topic, key, "valid")
				c.runUntilIdle()
				c.sendInvalidOrder(waitInput{Kind: keyspace.Topic, Keys: []string{key}})
				id := c.runBody(0, func(tx *reprise.Tx) error {
					if hasBranch {
						tx.Go(func() error {
							for range 20 {
								tx.Now()
							}
							return nil
						})
					}
					for index, sender := range []string{"invalid", "invalid", "valid", "invalid"} {
						if isReceived := tx.Select(orderTopic.Key(key).From(sender), reprise.After(time.Second)) == 0; isReceived != (sender == "valid") {
							return reprise.Errorf(fmt.Sprint("wait_", index), "isReceived is %t", isReceived)
						}
					}
					return tx.Wait()
				})
				c.advanceTime(10 * time.Second)
				c.requireOutcome(id, "committed")
			})
		})
	}
}
