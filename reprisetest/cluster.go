// Package reprisetest runs programs inside go test, without a cluster.
//
// A [Cluster] applies the state machine and the step function of a real node to the in-memory logs of
// three groups, which divide keys and transactions among them as those of a real cluster do. Its
// clock moves only when the test skips time. After each call, every transaction has either ended or is
// waiting. Each transaction is replayed when it ends, and again at the end of the test; a replay that
// differs fails the test.
//
// All functions must be called from the goroutine that runs the test. They report misuse with Fatalf.
package reprisetest

import (
	"sort"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

const (
	// defaultGroupCount lets a transaction's home and the owners of two of its keys all differ.
	defaultGroupCount = 3
	maxGroupCount     = 64
)

var initialTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Cluster is a set of simulated groups whose leaders never fail. Clusters are independent of each other.
type Cluster struct {
	t      testing.TB
	groups []*group
	// runtimes holds the runtime of deployment number n at index n-1.
	runtimes []unlockedRuntime
	// time is in microseconds since the Unix epoch.
	time            int64
	seed            uint64
	replayCount     int
	isBatching      bool
	transactions    map[string]*Transaction
	startOrder      []*Transaction
	receipts        map[string]*messageReceipt
	endpoints       map[string]mockHandler
	declarations    map[string]*enginepb.EndpointDeclaration
	resolutionCount uint64
	delayedReplies  []delayedReply
	// setupFunction is the body of the program of setupDeployment, and setupCount numbers its runs.
	setupFunction func(*reprise.Tx) error
	setupCount    int
}

// New returns an empty cluster of three groups on which programs are deployed. Its time is 2030-01-01 00:00 UTC.
func New(t testing.TB, programs ...reprise.Program) *Cluster {
	t.Helper()
	return NewWithGroups(t, defaultGroupCount, programs...)
}

// NewWithGroups is like [New], for a cluster of 1 to 64 groups. Each key and transaction ID belongs to the same
// group as in a real cluster of that size.
func NewWithGroups(t testing.TB, groupCount int, programs ...reprise.Program) *Cluster {
	t.Helper()
	if groupCount < 1 || groupCount > maxGroupCount {
		t.Fatalf("reprisetest: groupCount is %d, expected 1 to %d", groupCount, maxGroupCount)
	}
	c := &Cluster{
		t: t, time: initialTime.UnixMicro(), replayCount: defaultReplayCount,
		transactions: map[string]*Transaction{}, receipts: map[string]*messageReceipt{},
		endpoints: map[string]mockHandler{}, declarations: map[string]*enginepb.EndpointDeclaration{},
	}
	for index := range groupCount {
		c.groups = append(c.groups, newGroup(index, groupCount))
	}
	c.stageRelease(Release{Programs: []reprise.Program{c.newSetupProgram()}})
	c.Deploy(programs...)
	t.Cleanup(c.replayAll)
	return c
}

func (c *Cluster) getHome(id string) *group { return c.groups[keyspace.GetHome(id, len(c.groups))] }

func (c *Cluster) getOwner(address []byte) *group {
	return c.groups[keyspace.GetOwner(address, len(c.groups))]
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

// RunConcurrently puts the starts, messages and cancellations that function issues into one log entry per group.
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

// skipToNextEvent moves the clock to the first timer or delayed reply, but not beyond endTime. If there are deadlocks,
// it ends them instead.
func (c *Cluster) skipToNextEvent(endTime int64) {
	c.t.Helper()
	if c.queueDeadlockVictims() {
		c.runUntilIdle()
		return
	}
	if len(c.delayedReplies) > 0 {
		endTime = min(endTime, c.delayedReplies[0].dueTime)
	}
	for _, g := range c.groups {
		isDue := func(offset int) bool { return g.state.HasDueTimer(c.time + int64(offset)) }
		endTime = c.time + int64(sort.Search(int(endTime-c.time), isDue))
	}
	c.time = endTime
	c.releaseDueReplies()
	c.runUntilIdle()
}

func (c *Cluster) requireNoError(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatalf("reprisetest: %v", err)
	}
}
