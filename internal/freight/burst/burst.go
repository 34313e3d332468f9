// Package burst makes many transactions of other programs runnable at once, beside the contracts of a trace.
package burst

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/freight/tally"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

// Kind is the cause of a burst.
type Kind int

// The kinds of bursts.
const (
	// Sleeps end in the same instant.
	Sleeps Kind = iota
	// LockGrants follow the release of an exclusive lock with shared waiters.
	LockGrants
	// Publications of one commit reach the subscribers of one key.
	Publications
	// ChildStarts come from parents that commit in the same instant.
	ChildStarts
	// SlowSteps belong to starts that each compute slowHashCount hashes.
	SlowSteps
)

const (
	subscribersPerPublication = 32
	childrenPerParent         = 500
	// slowHashCount takes about 50 ms.
	slowHashCount = 600_000
	// lockDelay lets the holder acquire its lock before the first reader starts.
	lockDelay = 500 * time.Millisecond
)

// Burst describes one burst.
type Burst struct {
	Kind Kind
	// Prefix starts each ID and key.
	Prefix           string
	TransactionCount int
	ReleaseTime      time.Time
}

// Run starts the transactions of b in the first half of the time until its release, and returns when all have committed.
func (b Burst) Run(ctx context.Context, cluster *client.Client) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	onResult := func(_ client.WriteResult, err error) {
		if err != nil {
			stop(err)
		}
	}
	commits, expectedCount := tally.New(cluster, completionsCounter, b.Prefix), 0
	startTransactions := func(program reprise.Program, transactionCount, inputCount int) {
		startTime, duration := time.Now(), time.Until(b.ReleaseTime)/2
		for index := range transactionCount {
			if delay := time.Until(startTime.Add(duration * time.Duration(index) / time.Duration(transactionCount))); delay > time.Millisecond {
				contexttime.Sleep(ctx, delay)
			}
			id := b.Prefix + strconv.Itoa(expectedCount)
			expectedCount++
			in := input{Key: b.Prefix, CounterKey: commits.GetKey(id), ReleaseTime: b.ReleaseTime, Count: inputCount}
			onResult(client.WriteResult{}, cluster.StartAsync(ctx, client.StartRequest{ID: id, Program: program.GetName(), Input: in}, onResult))
		}
	}
	switch b.Kind {
	case Sleeps:
		startTransactions(sleepProgram, b.TransactionCount, 0)
	case LockGrants:
		startTransactions(holderProgram, 1, 0)
		contexttime.Sleep(ctx, lockDelay)
		startTransactions(readerProgram, b.TransactionCount, 0)
	case Publications:
		startTransactions(publisherProgram, 1, max(b.TransactionCount/subscribersPerPublication, 1))
		startTransactions(subscriberProgram, b.TransactionCount, 0)
	case ChildStarts:
		childCount := min(b.TransactionCount, childrenPerParent)
		startTransactions(parentProgram, b.TransactionCount/childCount, childCount)
		expectedCount *= 1 + childCount
	case SlowSteps:
		contexttime.Sleep(ctx, time.Until(b.ReleaseTime))
		startTransactions(slowProgram, b.TransactionCount, slowHashCount)
	}
	if err := commits.WaitForSum(ctx, expectedCount, expectedCount); err != nil {
		return fmt.Errorf("burst: %w", err)
	}
	return nil
}
