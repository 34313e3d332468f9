package simulator

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	clusterID = "simulated"
	// pollInterval is how often WaitUntil evaluates its condition.
	pollInterval = 10 * time.Millisecond
	// supervisionInterval is how often stopped processes are restarted and recoveries are noticed.
	supervisionInterval = 100 * time.Millisecond
	// livenessTimeout bounds each wait for something that must happen.
	livenessTimeout = 90 * time.Second
)

// Options describes a cluster. The zero value is one group with the default settings.
type Options struct {
	// CollectsStatistics enables Cluster.GetStatistics.
	CollectsStatistics bool
	Seed               uint64
	GroupCount         int
	// AddedGroupCount further groups run from the start, and wait for a resize that adds them.
	AddedGroupCount int
	Settings        topology.Settings
	// SegmentBytes is the size of a log segment.
	SegmentBytes int64
	// AddressHashBits is that of replica.Config.
	AddressHashBits int
	// MemoryBytes is that of replica.Config.
	MemoryBytes int
	// WorkBudget, unless zero, replaces the engine's bound on the work of one entry.
	WorkBudget int
	// HasDefaultDeadlines gives transactions the deadline that those of the first three SDKs keep after their migration.
	HasDefaultDeadlines bool
	// HasArchive gives the cluster an Archive from its start.
	HasArchive bool
	// PreferredSlots lists the nodes of each group that are in the leader_zone.
	PreferredSlots []int
	// OmitsFinish ends the run with its scenario, which may then leave work unfinished.
	OmitsFinish bool
	// LogOutput, unless nil, receives the logs of all replicas and the simulator's own.
	LogOutput io.Writer
	// recordEntry, unless nil, gets each committed entry with commands once.
	recordEntry func(c *Cluster, group int, data []byte)
}

// Result describes a finished run.
type Result struct {
	// Violation is nil if every check has passed.
	Violation *checker.Violation
	// Digest covers the time and order of every event, message and disk write.
	Digest     uint64
	EventCount uint64
	Duration   time.Duration
	// Coverage counts faults, rare branches and the replicas' log messages.
	Coverage checker.Coverage
}

// Hooks let a scenario act at exact moments. Each may be nil, and may inject any fault into the given node.
type Hooks struct {
	// OnProposal runs when a leader has proposed an entry, before it is written or sent.
	OnProposal func(node *Node, entry *enginepb.Entry)
	// OnCommit runs when the first replica is about to apply an entry. The checker has already applied it.
	OnCommit func(node *Node, entry *enginepb.Entry)
	// OnFetch runs at each stage of a request to an endpoint.
	OnFetch func(node *Node, stage FetchStage, request platform.FetchRequest)
}

// Cluster is a simulated cluster with its clients. A failed check panics, which Run turns into its result.
type Cluster struct {
	statistics *replica.Statistics

	// settledTime is zero until all replicas have recovered from the last fault.
	settledTime time.Duration
	// skippedTime is the sum of the arguments of SkipTime.
	skippedTime time.Duration
	// unstartableVersion, unless zero, is the version of the programs whose workers give no manifest.
	unstartableVersion int

	// World controls time and the network.
	World   *simulation.World
	Checker *checker.Checker
	Hooks   Hooks
	// FetchFaults and WorkerFaults may be changed at any time.
	FetchFaults  FetchFaults
	WorkerFaults WorkerFaults
	Archive      Archive

	options  Options
	random   *rand.Rand
	coverage checker.Coverage
	groups   [][]*Node
	runtimes *runtimeSet
	// replies holds what the idempotent endpoints have answered, by idempotency key.
	replies map[string]platform.FetchResult
	clients clientState
}

// Run starts a cluster, deploys version 1 of the programs, calls scenario and then Finish.
func Run(options Options, scenario func(*Cluster)) (result Result) {
	options.GroupCount, options.SegmentBytes = cmp.Or(options.GroupCount, 1), cmp.Or(options.SegmentBytes, 32<<10)
	c := newCluster(options)
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case *checker.Violation:
			result.Violation = failure
		default:
			result.Violation = &checker.Violation{Check: checker.CheckPanic, Message: fmt.Sprintf("%v\n%s", failure, debug.Stack())}
		}
		result.Digest, result.EventCount, result.Duration, result.Coverage = c.World.GetDigest(), c.World.GetEventCount(), c.World.Now(), c.coverage
	}()
	c.startNodes()
	c.Deploy(1)
	c.waitUntilIdle()
	scenario(c)
	if !options.OmitsFinish {
		c.Finish()
	}
	return result
}

func newCluster(options Options) *Cluster {
	world := simulation.NewWorld(options.Seed)
	c := &Cluster{
		World: world, options: options, random: world.Random(), coverage: checker.Coverage{},
		runtimes: newRuntimeSet(), replies: map[string]platform.FetchResult{},
	}
	if options.HasArchive {
		c.Archive.Declaration.URL, c.Archive.claimIndexes = ArchiveURL, map[string]uint64{}
		c.Archive.Latency, c.Archive.abortIndexes = ArchiveLatency, map[string]uint64{}
	}
	c.Checker = checker.New(checker.Config{
		GroupCount: options.GroupCount, AddedGroupCount: options.AddedGroupCount, Coverage: c.coverage, Execute: c.runtimes.executeReference,
		GetTrueTime: c.getTrueTime, AddressHashBits: options.AddressHashBits,
		SetWorkBudget: c.setWorkBudget, HasExhaustedWorkBudget: c.hasExhaustedWorkBudget, GetWorkBudget: getWorkBudget,
	})
	for group := range options.GroupCount + options.AddedGroupCount {
		nodes := make([]*Node, platform.GroupSize)
		for slot := range nodes {
			nodes[slot] = newNode(c, platform.NodeID{Group: group, Slot: slot})
		}
		c.groups = append(c.groups, nodes)
	}
	c.initializeClients()
	return c
}

func (c *Cluster) startNodes() {
	for _, node := range c.ListNodes() {
		node.initializeAndStart()
	}
	c.repeatEvery(supervisionInterval, func() {
		for _, nodes := range c.groups {
			for _, node := range nodes {
				node.superviseProcess()
			}
		}
	})
}

// GetGroupCount returns the number of groups.
func (c *Cluster) GetGroupCount() int { return len(c.groups) }

// GetGroup returns the nodes of a group by slot. The caller must not modify the slice.
func (c *Cluster) GetGroup(group int) []*Node { return c.groups[group] }

// ListNodes returns the nodes of all groups.
func (c *Cluster) ListNodes() (nodes []*Node) {
	for _, members := range c.groups {
		nodes = append(nodes, members...)
	}
	return nodes
}

// FindLeader returns the serving leader with the highest term that is not paused, or nil.
func (c *Cluster) FindLeader(group int) (leader *Node) {
	var highestTerm uint64
	for _, node := range c.groups[group] {
		if node.isServing() && !node.IsPaused() && node.GetStatus().Term > highestTerm {
			leader, highestTerm = node, node.GetStatus().Term
		}
	}
	return leader
}

// WaitForLeader runs until FindLeader returns a node.
func (c *Cluster) WaitForLeader(group int) *Node {
	c.WaitUntil(fmt.Sprintf("group %d has a leader", group), func() bool { return c.FindLeader(group) != nil })
	return c.FindLeader(group)
}

// WaitUntil runs until condition holds, which it evaluates every 10 ms. It fails the liveness check after 90 s.
// World.RunUntil evaluates a condition after every event.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.waitWhileBlocked(func() string {
		if condition() {
			return ""
		}
		return "waiting until " + description
	}, pollInterval)
}

// waitWhileBlocked runs until describeReason returns "".
func (c *Cluster) waitWhileBlocked(describeReason func() string, interval time.Duration) {
	for deadline := c.World.Now() + livenessTimeout; ; c.World.RunFor(interval) {
		reason := describeReason()
		if reason == "" {
			return
		}
		if c.World.Now() >= deadline {
			for _, node := range c.ListNodes() {
				c.logEvent("final status", "status", node.GetStatus())
			}
			for _, description := range c.Checker.DescribeOpenTransactions() {
				c.logEvent("final transaction", "description", description)
			}
			checker.Fail(checker.CheckLiveness, "after %v: %s", livenessTimeout, reason)
		}
	}
}

// WaitForOutcome runs until a client has seen the outcome of a transaction, and returns it.
func (c *Cluster) WaitForOutcome(id string) *reprisev1.Transaction {
	c.WaitUntil(fmt.Sprintf("transaction %q has an outcome", id), func() bool { return c.GetOutcome(id) != nil })
	return c.GetOutcome(id)
}

func (c *Cluster) repeatEvery(interval time.Duration, action func()) {
	c.World.After(interval, func() {
		action()
		c.repeatEvery(interval, action)
	})
}

func (c *Cluster) drawChance(probability float64) bool {
	return probability > 0 && c.random.Float64() < probability
}

// drawDuration returns a uniform duration in [low, high].
func (c *Cluster) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.random.Int64N(int64(high-low)+1))
}

// drawElement returns one of choices. Repeating a choice raises its weight.
func drawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
