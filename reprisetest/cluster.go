// Package reprisetest runs programs inside go test, without a cluster.
//
// A [Cluster] applies the state machine and the step function of a real node to an in-memory log. Its
// clock moves only when the test skips time. After each call, every transaction has either ended or is
// waiting. Each transaction is replayed when it ends, and again at the end of the test; a replay that
// differs fails the test.
//
// All functions must be called from the goroutine that runs the test. They report misuse with Fatalf.
package reprisetest

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/engine"
	"github.com/gendry-freight/reprise/internal/execution"
	"github.com/gendry-freight/reprise/internal/limits"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/wire"
)

const (
	// maxEntriesPerInstant stops transactions that start each other forever without waiting.
	maxEntriesPerInstant = 200_000
	// entryBudget is the number of timers, and of waiters of a wake-up, that one entry handles.
	entryBudget = 1024
	// allAttesters stands for five matching replays.
	allAttesters = 0b11111
)

var initialTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Cluster is one simulated group whose leader never fails. Clusters are independent of each other.
type Cluster struct {
	t     testing.TB
	state *engine.State
	// runtimes holds the runtime of deployment number n at index n-1.
	runtimes []*execution.Runtime
	// nextEntry collects the commands of the next log entry.
	nextEntry *enginepb.Entry
	// time is in microseconds since the Unix epoch.
	time           int64
	seed           uint64
	replayCount    int
	isBatching     bool
	transactions   map[string]*Transaction
	startOrder     []*Transaction
	messageExpiry  map[string]int64
	endpoints      map[string]mockHandler
	delayedReplies []delayedReply
	// setupFunction is the body of the program of setupDeployment, and setupCount numbers its runs.
	setupFunction func(*reprise.Tx) error
	setupCount    int
}

// New returns an empty cluster on which programs are deployed. Its time is 2030-01-01 00:00 UTC.
func New(t testing.TB, programs ...reprise.Program) *Cluster {
	t.Helper()
	c := &Cluster{
		t: t, state: engine.New(0, 1), nextEntry: &enginepb.Entry{}, time: initialTime.UnixMicro(), replayCount: defaultReplayCount,
		transactions: map[string]*Transaction{}, messageExpiry: map[string]int64{}, endpoints: map[string]mockHandler{},
	}
	c.state.AttachData(memoryData{})
	c.registerDeployment(c.newSetupProgram())
	c.Deploy(programs...)
	t.Cleanup(c.replayAll)
	return c
}

// Deploy releases a new version of programs. Open transactions keep the version that started them,
// until [Transaction.Migrate].
func (c *Cluster) Deploy(programs ...reprise.Program) {
	c.t.Helper()
	digest := c.registerDeployment(programs...)
	c.nextEntry.DeploymentChanges = append(c.nextEntry.DeploymentChanges, &enginepb.DeploymentChange{Digest: digest})
	c.runUntilIdle()
}

func (c *Cluster) registerDeployment(programs ...reprise.Program) []byte {
	runtime := execution.NewRuntime(programs...)
	c.runtimes = append(c.runtimes, runtime)
	digest := sha256.Sum256(fmt.Append(nil, len(c.runtimes)))
	c.nextEntry.DeploymentChanges = append(c.nextEntry.DeploymentChanges, &enginepb.DeploymentChange{Digest: digest[:], Manifest: runtime.GetManifest()})
	return digest[:]
}

// SetSeed selects the values of later calls of [reprise.Tx.Random]. The default is 0, so tests repeat.
func (c *Cluster) SetSeed(seed uint64) { c.seed = seed }

// Now returns the cluster's time.
func (c *Cluster) Now() time.Time { return time.UnixMicro(c.time).UTC() }

// SkipTime moves the clock forward by duration. Timeouts, deadlines and expiries fire in order, each at
// its own time.
func (c *Cluster) SkipTime(duration time.Duration) {
	c.t.Helper()
	if duration < 0 {
		c.t.Fatalf("reprisetest: the duration to skip is %v, below the minimum of 0", duration)
	}
	c.runUntilIdle()
	for endTime := c.time + duration.Microseconds(); c.time < endTime; {
		c.skipToNextEvent(endTime)
	}
}

// RunConcurrently puts the starts, messages and cancellations that function issues into one log entry.
// The transactions that they concern then advance in lockstep, one operation each, which exposes races
// and deadlocks that do not occur when each runs until it waits.
func (c *Cluster) RunConcurrently(function func()) {
	c.t.Helper()
	wasBatching := c.isBatching
	c.isBatching = true
	function()
	c.isBatching = wasBatching
	c.finishWrite()
}

func (c *Cluster) finishWrite() {
	c.t.Helper()
	if !c.isBatching {
		c.runUntilIdle()
	}
}

// skipToNextEvent moves the clock to the first timer or delayed reply, but not beyond endTime.
func (c *Cluster) skipToNextEvent(endTime int64) {
	c.t.Helper()
	if len(c.delayedReplies) > 0 {
		endTime = min(endTime, c.delayedReplies[0].dueTime)
	}
	c.time += int64(sort.Search(int(endTime-c.time), func(offset int) bool { return c.state.HasDueTimer(c.time + int64(offset)) }))
	c.releaseDueReplies()
	c.runUntilIdle()
}

func (c *Cluster) runUntilIdle() {
	c.t.Helper()
	for entryCount := 0; c.nextEntry.SizeVT() > 0 || c.state.HasWakeUps() || c.state.HasDueTimer(c.time); entryCount++ {
		if entryCount == maxEntriesPerInstant {
			c.t.Fatalf("reprisetest: transactions are still running after the limit of %d log entries without a wait; the latest is %q",
				maxEntriesPerInstant, c.startOrder[len(c.startOrder)-1].id)
		}
		c.applyNextEntry()
	}
}

// applyNextEntry applies one entry, and does the leader's work that follows from it.
func (c *Cluster) applyNextEntry() {
	c.t.Helper()
	c.nextEntry.Time, c.nextEntry.RandomSeed = c.time, fmt.Append(nil, c.seed)
	c.nextEntry.TimerBudget, c.nextEntry.WakeBudget = entryBudget, entryBudget
	// Apply may modify its entry, so it gets a copy, as it does from a real log.
	entry := &enginepb.Entry{}
	c.requireNoError(entry.UnmarshalVT(wire.Encode(c.nextEntry)))
	c.nextEntry = &enginepb.Entry{}
	result := c.state.Apply(entry)

	for _, outcome := range result.Block.Outcomes {
		c.transactions[outcome.Id].recordOutcome(outcome)
	}
	for _, receipt := range result.Block.Messages {
		c.messageExpiry[string(receipt.Digest)] = receipt.ExpiryTime + limits.DeduplicationMargin.Microseconds()
	}
	// A transaction is listed once for each choice that it got.
	stepped := map[uint64]bool{}
	for _, t := range result.Runnable {
		if t.IsRunnable() && !stepped[t.Number] {
			stepped[t.Number] = true
			step := c.transactions[t.Id].executeStep(t.NewTask(slices.Clone(t.Record)))
			step.Transaction, step.Deployment, step.RecordHash = t.Number, t.Deployment, t.HashRecord(t.Record)
			c.nextEntry.Steps = append(c.nextEntry.Steps, step)
		}
	}
	for _, fetch := range result.Fetches {
		if fetch.Transaction.FindPending(fetch.Operation.Id) != nil {
			c.answerFetch(fetch)
		}
	}
	for _, t := range result.Replays {
		c.nextEntry.Verdicts = append(c.nextEntry.Verdicts, &enginepb.Verdict{Transaction: t.Number, Attesters: allAttesters})
	}
	for _, sequence := range result.ScheduledStarts {
		c.admitScheduledStart(sequence)
	}
}

func (c *Cluster) requireNoError(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatalf("reprisetest: %v", err)
	}
}

// memoryData implements engine.Data. Nothing compares its hash, because there is only one replica.
type memoryData map[string][]byte

func (d memoryData) Get(address []byte) []byte { return d[string(address)] }
func (d memoryData) GetHash() uint64           { return 0 }
func (d memoryData) Put(address, value []byte) {
	if len(value) == 0 {
		delete(d, string(address))
	} else {
		d[string(address)] = slices.Clone(value)
	}
}
