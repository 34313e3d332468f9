package simulator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

const (
	// operatorDelay is for how long a group may ask for an operator before one acts.
	operatorDelay = 3 * time.Second
	// probeDeadline is the deadline that measures the precision of the clock, and maxProbeDelay its allowed excess.
	probeDeadline = 50 * time.Millisecond
	maxProbeDelay = 500 * time.Millisecond
	// longRunDuration is the length from which a run also waits for idle topic subscriptions to end.
	longRunDuration = 20 * time.Second
)

// StopFaults ends every fault and removes the hooks. Wrong clocks stay wrong.
func (c *Cluster) StopFaults() {
	c.logDetail("faults stop")
	c.Hooks, c.FetchFaults, c.WorkerFaults, c.clients.replyLossProbability = Hooks{}, FetchFaults{}, WorkerFaults{}, 0
	c.World.Heal()
	c.World.SetMessageFilter(nil)
	c.World.SetNetworkConditions(simulation.DefaultNetworkConditions)
	c.World.SetTiming(simulation.DefaultTiming)
	for _, node := range c.ListNodes() {
		node.ExecutionAlteration = NoAlteration
		node.HoldDown(0)
		node.Resume()
		node.SetDiskStalled(false)
		node.GetDisk().SetFull(false)
		node.GetDisk().FailSyncs(0)
		node.GetDisk().CancelScheduledFault()
	}
}

// Finish stops the faults and requires that every request and transaction ends, that every replica recovers,
// and that nothing stays held. A scenario must therefore leave no transaction waiting for days.
func (c *Cluster) Finish() {
	c.StopFaults()
	c.waitUntilIdle()
	c.settledTime = c.World.Now()
	c.probeResources()
	c.probeAbsence()
	c.waitUntilIdle()

	ids := make([][]string, len(c.groups))
	for _, id := range c.Checker.ListTransactionIDs() {
		if home := c.Checker.GetShardMap().GetHome(id); !c.Checker.HasOutlastedRetention(id) {
			ids[home] = append(ids[home], id)
		}
	}
	for _, group := range c.listOwners() {
		c.Lookup(group, ids[group], nil)
		for _, node := range c.groups[group] {
			c.checkHistory(node, ids[group])
		}
	}
	c.waitUntilIdle()
	includeSubscriptions := c.World.Now() >= longRunDuration
	c.waitWhileBlocked(func() string { return c.Checker.DescribeLeak(includeSubscriptions) }, supervisionInterval)
	if c.options.HasArchive {
		c.checkArchiveRestore()
	}
}

// checkHistory requires that a replica, which need not lead, has the outcome of each of ids.
func (c *Cluster) checkHistory(node *Node, ids []string) {
	lastIndex := c.Checker.GetLastIndex(node.ID.Group)
	callUntilSuccess(c, func() *Node { return node }, requestTimeout, func(r *replica.Replica, reply func(bool, *reprisev1.Error)) {
		if r.GetReport().Consensus.AppliedIndex < lastIndex {
			reply(false, errNoReply)
			return
		}
		node.history.FindOutcomesUpTo(ids, true, math.MaxInt, nil, func(entries []history.Entry, err error) {
			if err != nil {
				reply(false, errNoReply)
				return
			}
			for i, entry := range entries {
				c.Checker.ObserveHistory(node.ID, ids[i], entry.Outcome, entry.Audit)
			}
			reply(true, nil)
		})
	}, nil)
}

func isHealthy(status *reprisev1.NodeStatus) bool {
	return (status.Role == "follower" || status.Role == "leader") && status.HistoryComplete &&
		(status.Reason == "" || strings.HasSuffix(status.Reason, "excluded from attesting"))
}

// waitUntilIdle runs until no client waits, the groups have no work, and all replicas are current voters.
func (c *Cluster) waitUntilIdle() {
	blockedTimes := make([]time.Duration, len(c.groups))
	c.waitWhileBlocked(func() (reason string) {
		for group := range c.groups {
			blockedTimes[group] += pollInterval
			if !c.needsOperator(group) {
				blockedTimes[group] = 0
			} else if blockedTimes[group] >= operatorDelay {
				c.markIntactDisksCurrent(group)
				blockedTimes[group] = 0
			}
		}
		if c.clients.pendingCount > 0 {
			return "requests of clients are unanswered"
		}
		return cmp.Or(c.Checker.DescribeUnfinishedWork(), c.describeUnhealthyReplica())
	}, pollInterval)
}

func (c *Cluster) describeUnhealthyReplica() string {
	for group, nodes := range c.groups[:c.Checker.GetShardMap().GetGroupCount()] {
		if c.clients.outcomeCounts[group] < c.Checker.GetOutcomeCount(group) {
			return fmt.Sprintf("the outcome stream of group %d is incomplete", group)
		}
		for _, node := range nodes {
			if status := node.GetStatus(); !isHealthy(status) || node.loss.alteration != notAltered || status.AppliedIndex+1 < c.Checker.GetLastIndex(group) {
				return fmt.Sprintf("node %v has not recovered (alteration %d): %v", node.ID, node.loss.alteration, status)
			}
		}
	}
	return ""
}

// needsOperator reports whether the group is in the one state that it cannot leave by itself while all nodes
// run: it has no leader, two disks are lost, and another node has rebooted and cannot verify its disk.
func (c *Cluster) needsOperator(group int) bool {
	return c.CountLostDisks(group) >= MaxLostDisks && c.FindLeader(group) == nil &&
		slices.ContainsFunc(c.groups[group], func(node *Node) bool { return strings.Contains(node.GetStatus().Reason, "vouch") })
}

func (c *Cluster) markIntactDisksCurrent(group int) {
	for _, node := range c.groups[group] {
		if node.loss.isUnrecovered {
			continue
		}
		if err := node.MarkDiskCurrent(); err != nil {
			checker.Fail(checker.CheckLiveness, "the operator cannot mark the disk of node %v as current: %v", node.ID, err)
		}
	}
}

// runProbe starts a script that must commit.
func (c *Cluster) runProbe(id string, branches [][]script.Instruction) {
	c.Start(id, script.ProgramName, script.Script{Instructions: []script.Instruction{{Kind: script.KindParallel, Branches: branches}}}, 0)
	c.OnOutcome(id, func(outcome *reprisev1.Transaction) {
		if outcome.ErrorCode != "" {
			checker.Fail(checker.CheckLeak, "the final transaction %q aborts with %s: %s", id, outcome.ErrorCode, outcome.ErrorMessage)
		}
	})
}

// probeResources verifies the balances, and then takes everything that must be free: each whole balance, each
// lock, and each message for each of its remaining consumers. What has leaked blocks or aborts a probe.
func (c *Cluster) probeResources() {
	keys := c.Checker.ListKeys()
	c.Read(keys, func(response *reprisev1.ReadResponse) {
		c.Checker.CheckConservation(keys, response)
		var branches [][]script.Instruction
		for i, key := range keys {
			if key.Counter == settlement.AccountsCounter {
				branches = append(branches, []script.Instruction{{Kind: script.KindTransfer, Key: key.Key, Amount: response.Values[i].Amount}})
			} else if key.Map != "" {
				branches = append(branches, []script.Instruction{newUpdate(key.Key, 2*livenessTimeout)})
			}
		}
		c.runProbe("probe-keys", branches)
	})
	// Each round takes every message that it can, so it must not overlap the next.
	for round := 0; ; round++ {
		var branches [][]script.Instruction
		sources, remainingCounts := c.Checker.ListAvailableMessages()
		for _, source := range sources {
			var receives []script.Instruction
			for _, remainingCount := range remainingCounts[source] {
				if remainingCount > 0 && (round == 0 || !source.IsTopic) {
					receive := newSelect(0, source)
					receive.IsUntyped = true
					receives = append(receives, receive)
				}
			}
			if len(receives) > 0 {
				branches = append(branches, receives)
			}
		}
		if len(branches) == 0 {
			c.waitUntilIdle()
			return
		}
		c.runProbe(fmt.Sprintf("probe-messages-%d", round), branches)
		c.waitUntilIdle()
	}
}

// probeAbsence waits once more on every channel key, so that the checker sees any message that is still
// available, and measures in each group how late a deadline is.
func (c *Cluster) probeAbsence() {
	var branches [][]script.Instruction
	sources, _ := c.Checker.ListAvailableMessages()
	for _, source := range sources {
		if !source.IsTopic {
			branches = append(branches, []script.Instruction{newSelect(probeDeadline, source)})
		}
	}
	c.runProbe("probe-absence", branches)

	for _, group := range c.listOwners() {
		id := c.FindTransactionID("probe-deadline", group)
		sleep := script.Script{Instructions: []script.Instruction{newSleep(time.Hour)}}
		c.Start(id, script.ProgramName, sleep, probeDeadline).OnResult = func(*reprisev1.WriteResult) {
			leader := c.FindLeader(group)
			c.Schedule(probeDeadline+maxProbeDelay, func() {
				state := c.Checker.GetState(group)
				if _, isOpen := state.FindTransactionNumber(id); isOpen && state.GetArchiveWait(id) == engine.ArchiveWaitNone && leader != nil && leader == c.FindLeader(group) {
					checker.Fail(checker.CheckTime, "transaction %q is open %v after its deadline", id, maxProbeDelay)
				}
			})
		}
		c.OnOutcome(id, func(outcome *reprisev1.Transaction) {
			if outcome.ErrorCode != abortcode.Deadline {
				checker.Fail(checker.CheckTime, "transaction %q ends with the code %q, expected %q", id, outcome.ErrorCode, abortcode.Deadline)
			}
		})
	}
}

// FindTransactionID returns the first name of the form PREFIX-NUMBER whose home is group. As a key of one part,
// that name belongs to the same group. For a group without shards it returns prefix.
func (c *Cluster) FindTransactionID(prefix string, group int) string {
	if c.Checker.GetShardMap().CountShards(group) == 0 {
		return prefix
	}
	for number := 0; ; number++ {
		if id := fmt.Sprintf("%s-%d", prefix, number); c.Checker.GetShardMap().GetHome(id) == group {
			return id
		}
	}
}
