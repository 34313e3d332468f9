package countercheck

import (
	"errors"
	"flag"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/tests/countercheck/schema"
)

// The default leaves time for a busy machine.
var idleDuration = flag.Duration("idle", time.Second, "the `DURATION` after which an idle home must have no intent")

func TestIntentsProtectCommitsAndEnd(t *testing.T) {
	c := startCheck(t)
	c.fillKeyUnderReusedIntent()
	c.spendCreditsInTransit()
	c.verifyRecord()
	c.useKeysOfIdleHome()
	c.verifyDurations()
}

// fillKeyUnderReusedIntent stalls unless the home gives up an intent that it uses all the time.
func (c *check) fillKeyUnderReusedIntent() {
	defer c.startCredits((getOwner(fullKey)+1)%groupCount, fullKey)()
	time.Sleep(300 * time.Millisecond)
	c.fillHotKey()
}

func (c *check) spendCreditsInTransit() {
	const home, owner, otherHome, amount = 1, 2, 0, 1 << 30
	key := c.newKeyIn(owner)
	defer c.startCredits(home, key)()
	for range 5 {
		time.Sleep(200 * time.Millisecond)
		leader, err := c.nodes.FindLeader(c.ctx, owner)
		testkit.RequireNoError(c, errors.Join(err, c.nodes.Pause(leader)))
		// The credit needs no answer of the paused leader, which then gets it at the same time as the requests.
		c.requireOutcome("a credit commits", c.runTransactionIn(home, newCredit(key, amount)), "")
		id := c.newIDIn(otherHome)
		c.startTransaction(id, newWithdrawal(key, amount))
		var reader sync.WaitGroup
		reader.Go(func() { c.readKeys(key) })
		time.Sleep(20 * time.Millisecond)
		testkit.RequireNoError(c, c.nodes.Resume(leader))
		c.requireOutcome("reported funds can be reserved", c.awaitOutcome(id), "")
		reader.Wait()
	}
}

// useKeysOfIdleHome kills that home, so it stalls if a reused, a used or an unused intent remains.
func (c *check) useKeysOfIdleHome() {
	const home, owner, otherHome = 1, 2, 0
	hotKey, coldKey, abortedKey := c.newKeyIn(owner), c.newKeyIn(owner), c.newKeyIn(owner)
	stopCredits := c.startCredits(home, hotKey)
	time.Sleep(300 * time.Millisecond)
	// The home's own credit overflows only after the intent on abortedKey was granted.
	ownKey, overflow := c.newKeyIn(home), newCredit(abortedKey, 1)
	overflow.Credits[ownKey] = largeAmount
	c.requireOutcome("a credit commits", c.runTransactionIn(home, newCredit(ownKey, largeAmount)), "")
	c.requireOutcome("a second large credit overflows", c.runTransactionIn(home, overflow), abortcode.Overflow)
	c.requireOutcome("a credit commits", c.runTransactionIn(home, newCredit(coldKey, 1)), "")
	stopCredits()
	time.Sleep(*idleDuration)

	for _, node := range listNodes(home) {
		testkit.RequireNoError(c, c.nodes.Kill(node))
	}
	c.readKeys(hotKey, coldKey, abortedKey)
	for _, key := range []string{hotKey, coldKey, abortedKey} {
		c.requireOutcome("an excessive reservation is refused", c.runTransactionIn(otherHome, newWithdrawal(key, largeAmount)), abortcode.InsufficientFunds)
	}
}

// startCredits keeps key hot in home, which uses no other key.
func (c *check) startCredits(home int, key string) (stop func()) {
	const clientCount = 32
	var clients sync.WaitGroup
	var isStopping atomic.Bool
	for range clientCount {
		clients.Go(func() {
			for !isStopping.Load() {
				c.requireOutcome("a credit commits", c.runTransactionIn(home, newCredit(key, 1)), "")
			}
		})
	}
	return func() {
		isStopping.Store(true)
		clients.Wait()
	}
}

// The remaining functions assume the first shard map.

func getOwner(key string) int {
	return keyspace.GetOwner(keyspace.NewAddress(keyspace.Counter, schema.Counter, key), groupCount)
}

func (c *check) newKeyIn(owner int) string {
	for {
		if key := c.newID("private"); getOwner(key) == owner {
			return key
		}
	}
}

func (c *check) newIDIn(home int) string {
	for {
		if id := c.newID("tx"); keyspace.GetHome(id, groupCount) == home {
			return id
		}
	}
}

func (c *check) runTransactionIn(home int, operation schema.Operation) client.Transaction {
	id := c.newIDIn(home)
	c.startTransaction(id, operation)
	return c.awaitOutcome(id)
}
