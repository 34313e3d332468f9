package countercheck

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/countercheck/schema"
)

const (
	hotKeyCount, coldKeyCount = 4, 200
	// fullKey gets small credits all the time, and one client fills it up to largeAmount above them.
	fullKey     = "full"
	largeAmount = math.MaxInt64 - 1<<40
)

func getHotKey(index int) string { return fmt.Sprint("hot-", index) }

func drawKey() string {
	if rand.IntN(3) > 0 {
		return getHotKey(rand.IntN(hotKeyCount))
	}
	return fmt.Sprint("cold-", rand.IntN(coldKeyCount))
}

func newCredit(key string, amount int64) schema.Operation {
	return schema.Operation{Credits: map[string]int64{key: amount}}
}

func newWithdrawal(key string, amount int64) schema.Operation {
	return schema.Operation{Source: key, Reserved: amount, Withdrawn: amount}
}

// startWorkload returns a function that waits for the operations in progress. It may be called again.
func (c *check) startWorkload() (stop func()) {
	var clients sync.WaitGroup
	var isStopping atomic.Bool
	startClients := func(count int, pause time.Duration, runOperation func()) {
		for range count {
			clients.Go(func() {
				for !isStopping.Load() {
					runOperation()
					time.Sleep(rand.N(pause))
				}
			})
		}
	}
	startClients(*clientCount, 10*time.Millisecond, c.runTransfer)
	startClients(max(2, *clientCount/2), 10*time.Millisecond, c.spendFreshCredit)
	startClients(max(2, *clientCount/4), 20*time.Millisecond, func() { c.readKeys(drawKeys()...) })
	startClients(1, 100*time.Millisecond, c.fillPrivateKey)
	startClients(1, 300*time.Millisecond, c.fillHotKey)
	startClients(1, 2*time.Second, func() { _ = c.exportCounters() }) // verifyRecord requires one that succeeds.
	return func() {
		isStopping.Store(true)
		clients.Wait()
	}
}

func drawKeys() []string {
	keys := []string{drawKey()}
	for range rand.IntN(5) {
		keys = append(keys, []string{drawKey(), drawKey(), drawKey(), fullKey, schema.VersionKey}[rand.IntN(5)])
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

func drawTransfer() schema.Operation {
	amount := 1 + rand.Int64N(1000)
	transfer := newCredit(drawKey(), amount)
	if rand.IntN(4) > 0 {
		transfer.Source, transfer.Reserved, transfer.Withdrawn = drawKey(), amount+rand.Int64N(1000), amount
	}
	if rand.IntN(4) == 0 {
		transfer.Credits[fullKey] = 1
	}
	return transfer
}

// runTransfer reads the keys of a transfer as soon as it has the outcome.
func (c *check) runTransfer() {
	transfer := drawTransfer()
	switch rand.IntN(16) {
	case 0:
		transfer.IncrementsVersion = true
	case 1:
		transfer.Child = new(drawTransfer())
	case 2:
		transfer.NextStage = new(drawTransfer())
	case 3:
		transfer.Aborts = true
	case 4:
		transfer.ReadKey = drawKey()
	case 5, 6:
		transfer.Sleep = rand.N(200 * time.Millisecond)
	case 7, 8, 9:
		transfer.FetchedKey = drawKey()
	case 10:
		for range 40 {
			transfer.Credits[drawKey()] = 1
		}
	}
	outcome := c.runTransaction(transfer)
	c.checkRule("a transfer commits, or aborts for its own reason", slices.Contains([]string{"", "requested", abortcode.InsufficientFunds}, outcome.ErrorCode), outcome)
	if rand.IntN(2) == 0 {
		c.readKeys(slices.Collect(maps.Keys(transfer.Credits))...)
	}
	if transfer.Child != nil && outcome.Status == client.StatusCommitted {
		c.awaitOutcome(schema.GetChildID(outcome.ID))
	}
}

// requireOutcome takes the empty errorCode for a commit.
func (c *check) requireOutcome(rule string, outcome client.Transaction, errorCode string) bool {
	return c.checkRule(rule, outcome.Status != client.StatusOpen && outcome.ErrorCode == errorCode, outcome.ID, outcome.Status, outcome.ErrorCode, outcome.ErrorMessage)
}

// spendFreshCredit uses a key that no other client changes, so each answer is known.
func (c *check) spendFreshCredit() {
	const amount = 100
	key := c.newID("private")
	credit, withdrawal := newCredit(key, amount), newWithdrawal(key, amount)
	switch rand.IntN(6) {
	case 0:
		credit.Child = &withdrawal
		if parent := c.runTransaction(credit); c.requireOutcome("a credit commits", parent, "") {
			c.requireOutcome("a child can reserve its parent's credit", c.awaitOutcome(schema.GetChildID(parent.ID)), "")
		}
	case 1:
		credit.NextStage = &withdrawal
		c.requireOutcome("a stage can reserve the previous stage's credit", c.runTransaction(credit), "")
	default:
		c.requireOutcome("a credit commits", c.runTransaction(credit), "")
		if c.useCredit(key, amount) {
			c.requireOutcome("reported funds can be reserved", c.runTransaction(withdrawal), "")
		}
	}
	if rand.IntN(2) == 0 {
		c.readKeys(key)
	}
}

// useCredit leaves the amount of key as it is, and reports whether all of it is free.
func (c *check) useCredit(key string, amount int64) (isFree bool) {
	reservation := schema.Operation{Source: key, Reserved: amount}
	switch rand.IntN(6) {
	case 0:
		c.readKeys(key)
	case 1:
		var result schema.Result
		outcome := c.runTransaction(schema.Operation{ReadKey: key})
		err := outcome.Result.Decode(&result)
		c.checkRule("Get returns a reported credit", err == nil && result.ReadAmount == amount, outcome.ID, key, result, err)
	case 2:
		c.requireOutcome("reported funds can be reserved", c.runTransaction(reservation), "")
	case 3:
		c.requireOutcome("an excessive reservation is refused", c.runTransaction(newWithdrawal(key, amount+1)), abortcode.InsufficientFunds)
	case 4:
		id := c.newID("tx")
		reservation.Sleep = 1 + rand.N(30*time.Millisecond)
		c.startTransaction(id, reservation)
		time.Sleep(rand.N(40 * time.Millisecond))
		ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
		defer cancel()
		_, err := c.drawClient().Cancel(ctx, id)
		outcome := c.awaitOutcome(id)
		c.checkRule("a cancelled transaction has aborted", err != nil || outcome.Status == client.StatusAborted, outcome)
		return !outcome.ReleasePending
	}
	return true
}

// fillPrivateKey alternates between small and large credits, each directly after the previous outcome.
func (c *check) fillPrivateKey() {
	key := c.newID("private")
	for _, step := range []struct {
		operation schema.Operation
		errorCode string
	}{
		{newCredit(key, 1), ""}, {newCredit(key, math.MaxInt64), abortcode.Overflow}, {newCredit(key, math.MaxInt64-1), ""},
		{newCredit(key, 1), abortcode.Overflow}, {newWithdrawal(key, math.MaxInt64-5), ""}, {newWithdrawal(key, 5), ""},
		{newCredit(key, math.MaxInt64), ""},
	} {
		if !c.requireOutcome("a credit overflows exactly if it exceeds the limit", c.runTransaction(step.operation), step.errorCode) {
			return
		}
	}
}

func (c *check) fillHotKey() {
	c.requireOutcome("a large credit to a hot key commits", c.runTransaction(newCredit(fullKey, largeAmount)), "")
	c.requireOutcome("a second large credit overflows", c.runTransaction(newCredit(fullKey, largeAmount)), abortcode.Overflow)
	c.requireOutcome("reported funds can be reserved", c.runTransaction(newWithdrawal(fullKey, largeAmount)), "")
}
