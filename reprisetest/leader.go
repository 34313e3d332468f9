package reprisetest

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/deadlock"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	// maxRoundsPerInstant stops transactions that start each other forever without waiting.
	maxRoundsPerInstant = 200_000
	// entryBudget is the number of timers, and of waiters of a wake-up, that one entry handles.
	entryBudget = 1024
	// allAttesters stands for five matching replays.
	allAttesters = 0b11111
)

func (c *Cluster) runUntilIdle() {
	c.t.Helper()
	needsEntry := func(g *group) bool { return g.needsEntry(c.time) }
	for roundCount := 0; slices.ContainsFunc(c.groups, needsEntry); roundCount++ {
		if roundCount == maxRoundsPerInstant {
			c.t.Fatalf("reprisetest: transactions are still running after the limit of %d steps without a wait; "+
				"the latest is %q", maxRoundsPerInstant, c.startOrder[len(c.startOrder)-1].id)
		}
		c.runRound()
	}
}

// runRound advances each transaction by at most one step. The steps are executed only after all chunks have
// arrived, so that transactions stay in lockstep whichever groups own their keys.
func (c *Cluster) runRound() {
	c.t.Helper()
	for _, g := range c.groups {
		if g.needsEntry(c.time) {
			entry := g.nextEntry
			g.nextEntry = &enginepb.Entry{}
			c.applyEntry(g, entry)
		}
	}
	c.exchangeChunks()
	for _, g := range c.groups {
		c.queueSteps(g)
		c.queueStartChecks(g)
	}
}

// exchangeChunks returns when every chunk has been applied and acknowledged.
func (c *Cluster) exchangeChunks() {
	c.t.Helper()
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, g := range c.groups {
			if entry := g.newStreamEntry(c.groups); entry.SizeVT() > 0 {
				c.applyEntry(g, entry)
				hasProgress = true
			}
		}
	}
}

func (c *Cluster) applyEntry(g *group, entry *enginepb.Entry) {
	c.t.Helper()
	entry.FormatVersion, entry.Time = formatversion.Latest, c.time
	// Groups number their transactions alike, so equal seeds would give several transactions the same values.
	entry.RandomSeed = fmt.Append(nil, c.seed, g.index)
	entry.ControlAllowance, entry.BacklogAllowance = entryBudget, entryBudget
	// Apply may modify its entry, so it gets a copy, as it does from a real log.
	logged := &enginepb.Entry{}
	c.requireNoError(logged.UnmarshalVT(wire.Encode(entry)))
	c.handleResult(g, g.state.Apply(logged))
}

// handleResult does the leader's work that follows from an entry of g.
func (c *Cluster) handleResult(g *group, result *engine.Result) {
	c.t.Helper()
	c.checkResolutions(result.Resolutions)
	for _, outcome := range result.Block.Outcomes {
		id, stage := keyspace.SplitStageID(outcome.Id)
		c.transactions[id].recordOutcome(outcome)
		if stage != 0 {
			c.transactions[id].beginNextStage()
		}
	}
	for _, receipt := range result.Block.Messages {
		c.receipts[string(receipt.Digest)] = &messageReceipt{
			expiryTime:    receipt.ExpiryTime + limits.DeduplicationMargin.Microseconds(),
			contentDigest: receipt.ContentDigest,
		}
	}
	for _, t := range result.Runnable {
		g.runnableNumbers = append(g.runnableNumbers, t.Number)
	}
	for _, fetch := range slices.Concat(result.Fetches, result.Claimed) {
		if fetch.Transaction.FindPending(fetch.Operation.Id) != nil {
			c.startFetch(g, fetch)
		}
	}
	for _, t := range result.Replays {
		decision := &enginepb.Decision{Transaction: t.Number, Attesters: allAttesters}
		g.nextEntry.Decisions = append(g.nextEntry.Decisions, decision)
	}
	for _, sequence := range result.ScheduledStarts {
		c.admitScheduledStart(g, sequence)
	}
}

func (c *Cluster) queueSteps(g *group) {
	c.t.Helper()
	hasStep := map[uint64]bool{}
	for _, number := range g.runnableNumbers {
		if t := g.state.FindTransaction(number); t != nil && t.IsRunnable() && !hasStep[number] {
			hasStep[number] = true
			step := c.ensureTransaction(t).executeStep(t.NewTask(slices.Clone(t.Record)))
			step.Transaction, step.Deployment, step.RecordHash = number, t.Deployment, t.HashRecord(t.Record)
			g.nextEntry.Steps = append(g.nextEntry.Steps, step)
		}
	}
	g.runnableNumbers = nil
}

// queueDeadlockVictims runs a round of deadlock detection, and reports whether it has found a victim.
func (c *Cluster) queueDeadlockVictims() (hasVictims bool) {
	states := make([]deadlock.Group, len(c.groups))
	for index, g := range c.groups {
		states[index] = g.state
	}
	for index, victims := range deadlock.FindVictims(states) {
		c.groups[index].nextEntry.DeadlockVictims = victims
		hasVictims = hasVictims || len(victims) > 0
	}
	return hasVictims
}
