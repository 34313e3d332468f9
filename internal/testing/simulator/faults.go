package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

const (
	// maxWrongClocks is the number of a group's machines whose clocks may be wrong.
	maxWrongClocks = platform.GroupSize - platform.Majority
	// maxClockSkew is the error of a clock that counts as correct.
	maxClockSkew = 50 * time.Millisecond
)

// faultInjector injects random faults until endTime. Each fault ends by itself, except that altered
// workers may last until then.
type faultInjector struct {
	*Cluster
	endTime, meanInterval time.Duration
	kinds                 []func(*faultInjector, *Node)
	// wrongClocks lists, by group, the nodes whose clocks may jump.
	wrongClocks [][]*Node
	// alteredWorkers holds, by group, the one node whose executions may differ.
	alteredWorkers []*Node
	images         map[*Node]*simulation.Image
}

var faultKinds = []weighted[func(*faultInjector, *Node)]{
	{(*faultInjector).crashNode, 6}, {(*faultInjector).crashDuringWrite, 3}, {(*faultInjector).crashSeveralNodes, 2},
	{(*faultInjector).pauseNode, 4}, {(*faultInjector).deposePausedLeader, 1}, {(*faultInjector).transferLeadership, 4},
	{(*faultInjector).isolateMinority, 4}, {(*faultInjector).blockRandomLinks, 3}, {(*faultInjector).partitionGroups, 2},
	{(*faultInjector).degradeNetwork, 2}, {(*faultInjector).jumpClock, 3}, {(*faultInjector).stallStage, 6},
	{(*faultInjector).stallDisk, 2}, {(*faultInjector).fillDisk, 2}, {(*faultInjector).failSyncs, 2},
	{(*faultInjector).wipeDisk, 2}, {(*faultInjector).rollBackDisk, 3}, {(*faultInjector).corruptDisk, 2},
	{(*faultInjector).alterExecutions, 1}, {(*faultInjector).alterState, 2}, {(*faultInjector).damageState, 4},
	{(*faultInjector).pauseBeforeRequest, 2}, {(*faultInjector).slowDownTasks, 2}, {(*faultInjector).refuseConnections, 4},
}

// recoveryFaultKinds stress the rules for disks that may be empty or old.
var recoveryFaultKinds = []weighted[func(*faultInjector, *Node)]{
	{(*faultInjector).crashNode, 4}, {(*faultInjector).crashDuringWrite, 3}, {(*faultInjector).crashSeveralNodes, 1},
	{(*faultInjector).isolateMinority, 3}, {(*faultInjector).blockRandomLinks, 2}, {(*faultInjector).pauseNode, 2},
	{(*faultInjector).wipeDisk, 3}, {(*faultInjector).rollBackDisk, 4}, {(*faultInjector).loseBareMajority, 4},
	{(*faultInjector).corruptDisk, 1}, {(*faultInjector).transferLeadership, 1}, {(*faultInjector).degradeNetwork, 1},
}

func startFaults(c *Cluster, duration time.Duration, kinds []weighted[func(*faultInjector, *Node)]) *faultInjector {
	f := &faultInjector{
		Cluster: c, endTime: c.World.Now() + duration, images: map[*Node]*simulation.Image{},
		kinds: drawSubset(c.random, drawElement(c.random, 0.15, 0.4, 1), kinds),
	}
	f.meanInterval = drawElement(c.random, 100*time.Millisecond, 300*time.Millisecond, 600*time.Millisecond, time.Second)
	if duration >= longRunDuration {
		f.meanInterval *= 4
	}
	for _, nodes := range c.groups {
		var wrongClocks []*Node
		for _, slot := range c.random.Perm(platform.GroupSize)[:maxWrongClocks] {
			wrongClocks = append(wrongClocks, nodes[slot])
		}
		f.wrongClocks, f.alteredWorkers = append(f.wrongClocks, wrongClocks), append(f.alteredWorkers, nil)
		for _, node := range nodes {
			node.SetClockOffset(c.drawDuration(-maxClockSkew, maxClockSkew))
		}
	}
	drawRate := func(rate float64) float64 { return drawElement(c.random, 0, 0, rate/10, rate) }
	c.FetchFaults = FetchFaults{FailureProbability: drawRate(0.4), SlowProbability: drawRate(0.5)}
	c.WorkerFaults = WorkerFaults{FailureProbability: drawRate(0.1), SlowProbability: drawRate(0.1), ExhaustionProbability: drawRate(0.02)}
	c.clients.replyLossProbability = drawRate(0.2)
	timing := simulation.DefaultTiming
	timing.MaxJobDelay = drawElement(c.random, 100*time.Microsecond, time.Millisecond, 10*time.Millisecond)
	timing.MaxPostDelay = drawElement(c.random, 10*time.Microsecond, 100*time.Microsecond, 3*time.Millisecond)
	c.World.SetTiming(timing)
	if c.drawChance(0.3) {
		f.degradeNetwork(nil)
	}
	f.scheduleFault()
	return f
}

// scheduleFault injects the next fault at a random time, or at the first step of some transaction after it.
func (f *faultInjector) scheduleFault() {
	f.World.After(f.drawDuration(0, 2*f.meanInterval), func() {
		if f.World.Now() >= f.endTime {
			return
		}
		f.scheduleFault()
		inject := drawElement(f.random, f.kinds...)
		switch f.random.IntN(8) {
		case 0:
			f.injectAtEntry(&f.Hooks.OnProposal, inject)
		case 1:
			f.injectAtEntry(&f.Hooks.OnCommit, inject)
		case 2:
			f.injectAtFetch(inject)
		default:
			group := f.random.IntN(len(f.groups))
			node := f.drawTarget(group)
			if node == nil || f.drawChance(0.5) {
				node = drawElement(f.random, f.groups[group]...)
			}
			inject(f, node)
		}
	})
}

// injectAtEntry affects the node that next proposes or commits a transaction's progress. A short delay lets the
// entry reach some of the followers.
func (f *faultInjector) injectAtEntry(hook *func(*Node, *enginepb.Entry), inject func(*faultInjector, *Node)) {
	*hook = func(node *Node, entry *enginepb.Entry) {
		if len(entry.Starts)+len(entry.Messages)+len(entry.Chunks)+len(entry.Steps)+len(entry.FetchClaims)+len(entry.Decisions) == 0 || f.drawChance(0.5) {
			return
		}
		*hook = nil
		if f.drawChance(0.4) {
			inject(f, node)
		} else {
			f.runAfter(f.drawDuration(0, 2*time.Millisecond), func() { inject(f, node) })
		}
	}
}

func (f *faultInjector) injectAtFetch(inject func(*faultInjector, *Node)) {
	chosenStage := drawElement(f.random, FetchSending, FetchServed, FetchDelivered)
	f.Hooks.OnFetch = func(node *Node, stage FetchStage, _ platform.FetchRequest) {
		if stage == chosenStage {
			f.Hooks.OnFetch = nil
			inject(f, node)
		}
	}
}

// runAfter drops an action that would come after the end of the faults.
func (f *faultInjector) runAfter(delay time.Duration, action func()) {
	if f.World.Now()+delay < f.endTime {
		f.World.After(delay, action)
	}
}

// drawLength returns a duration below, around or above an election timeout.
func (f *faultInjector) drawLength() time.Duration {
	return f.drawDuration(0, drawElement(f.random, 100*time.Millisecond, time.Second, 3*time.Second))
}

// beginFault logs a fault, and calls end after a random time.
func (f *faultInjector) beginFault(name string, node *Node, end func()) {
	length := f.drawLength()
	f.logEvent("fault: "+name, "node", node.ID, "length", length)
	f.runAfter(length, end)
}

func (f *faultInjector) stopNode(node *Node, isPowerLoss bool) {
	length := f.drawLength()
	node.HoldDown(length)
	if isPowerLoss {
		f.logEvent("fault: power loss", "node", node.ID, "length", length)
		node.LosePower()
	} else {
		f.logEvent("fault: crash", "node", node.ID, "length", length)
		node.Crash()
	}
}

func (f *faultInjector) crashNode(node *Node) { f.stopNode(node, f.drawChance(0.4)) }

func (f *faultInjector) crashDuringWrite(node *Node) {
	operationCount, isPowerLoss := f.random.IntN(drawElement(f.random, 5, 60)), f.drawChance(0.6)
	f.logEvent("fault: crash during a write", "node", node.ID, "operations", operationCount, "is_power_loss", isPowerLoss)
	if isPowerLoss {
		node.LosePowerAfter(operationCount)
	} else {
		node.CrashAfter(operationCount)
	}
}

// crashSeveralNodes stops a part of the group, the group or the cluster at one instant.
func (f *faultInjector) crashSeveralNodes(node *Node) {
	nodes := drawElement(f.random, f.drawSide(node, 1+f.random.IntN(3)), f.groups[node.ID.Group], f.ListNodes())
	isPowerLoss := f.drawChance(0.7)
	f.logEvent("fault: several nodes stop")
	for _, stopped := range nodes {
		f.stopNode(stopped, isPowerLoss)
	}
}

// drawSide returns node and otherCount other nodes of its group.
func (f *faultInjector) drawSide(node *Node, otherCount int) []*Node {
	side := []*Node{node}
	for _, slot := range f.random.Perm(platform.GroupSize) {
		if slot != node.ID.Slot && len(side) <= otherCount {
			side = append(side, f.groups[node.ID.Group][slot])
		}
	}
	return side
}

func (f *faultInjector) pauseNode(node *Node) {
	node.Pause()
	f.beginFault("pause", node, node.Resume)
}

// pauseBeforeRequest pauses the next leader that connects for a claimed request, for longer than an election.
func (f *faultInjector) pauseBeforeRequest(*Node) {
	f.Hooks.OnFetch = func(node *Node, stage FetchStage, request platform.FetchRequest) {
		if stage == FetchSending && !endpoints[request.Endpoint].Idempotent && f.World.Now() < f.endTime {
			f.Hooks.OnFetch = nil
			f.logEvent("fault: pause before a request", "node", node.ID)
			node.Pause()
			f.runAfter(2*time.Second, node.Resume)
		}
	}
}

// stallStage stops one loop of node while its other loops continue. A stall can outlast a change of leader.
func (f *faultInjector) stallStage(node *Node) {
	stage := platform.StageID(f.random.IntN(int(platform.StageCount)))
	length := max(0, min(f.drawLength(), f.endTime-f.World.Now()))
	f.logEvent("fault: stalled stage", "node", node.ID, "stage", stage, "length", length)
	node.StallStage(stage, length)
	if f.drawChance(0.25) {
		f.isolateMinority(node)
	}
}

// deposePausedLeader pauses and isolates a leader until a successor has committed a deposit. It then asks the old
// leader about that deposit, before it can learn of the successor.
func (f *faultInjector) deposePausedLeader(node *Node) {
	if !node.isServing() {
		return
	}
	f.logEvent("fault: deposed leader", "node", node.ID)
	node.Pause()
	f.World.Isolate(node.ID)
	id := f.FindTransactionID(fmt.Sprint("successor-", int64(f.World.Now())), node.ID.Group)
	f.Start(id, settlement.DepositProgram, settlement.Deposit{Account: id, Amount: 1}, 0)
	f.OnOutcome(id, func(*reprisev1.Transaction) {
		node.Resume()
		f.ReadAt(node, []*reprisev1.ReadKey{{Counter: settlement.AccountsCounter, Key: id}}, func(*reprisev1.ReadResponse, *reprisev1.Error) {})
		f.LookupAt(node, []string{id}, func(*reprisev1.LookupResponse, *reprisev1.Error) {})
		f.runAfter(f.drawLength(), f.World.Heal)
	})
}

func (f *faultInjector) transferLeadership(node *Node) {
	f.logEvent("fault: leadership transfer", "node", node.ID)
	node.Post(0, func() { node.GetReplica().StepDown() })
}

// blockLinks blocks the links for which isBlocked is true, for a random time.
func (f *faultInjector) blockLinks(name string, node *Node, isBlocked func(from, to *Node) bool) {
	var links [][2]platform.NodeID
	nodes := f.ListNodes()
	for _, from := range nodes {
		for _, to := range nodes {
			if from != to && isBlocked(from, to) {
				links = append(links, [2]platform.NodeID{from.ID, to.ID})
			}
		}
	}
	setBlocked := func(isBlocked bool) {
		for _, link := range links {
			f.World.SetLinkBlocked(link[0], link[1], isBlocked)
		}
	}
	setBlocked(true)
	f.beginFault(name, node, func() { setBlocked(false) })
	f.logDetail("blocked", "links", links)
}

// isolateMinority cuts one or two nodes off in one or both directions, from their group or from everyone.
func (f *faultInjector) isolateMinority(node *Node) {
	isInside := map[*Node]bool{}
	for _, member := range f.drawSide(node, f.random.IntN(2)) {
		isInside[member] = true
	}
	direction, reachesOtherGroups := f.random.IntN(4), f.drawChance(0.5)
	f.blockLinks("isolated minority", node, func(from, to *Node) bool {
		return isInside[from] != isInside[to] && (from.ID.Group == to.ID.Group || !reachesOtherGroups) &&
			(direction > 1 || isInside[from] == (direction == 0))
	})
}

// refuseConnections makes the peers of node take it for dead, while it keeps running and reaches the endpoints.
func (f *faultInjector) refuseConnections(node *Node) {
	f.World.ReportUnreachable(node.ID)
	f.blockLinks("refused connections", node, func(from, to *Node) bool { return from == node || to == node })
}

func (f *faultInjector) blockRandomLinks(node *Node) {
	probability := drawElement(f.random, 0.1, 0.3, 0.6)
	f.blockLinks("partial partition", node, func(from, to *Node) bool {
		return (from.ID.Group == node.ID.Group || to.ID.Group == node.ID.Group) && f.drawChance(probability)
	})
}

func (f *faultInjector) partitionGroups(node *Node) {
	isOneWay := f.drawChance(0.5)
	f.blockLinks("partition between groups", node, func(from, to *Node) bool {
		return from.ID.Group != to.ID.Group && (from.ID.Group == node.ID.Group || (to.ID.Group == node.ID.Group && !isOneWay))
	})
}

func (f *faultInjector) degradeNetwork(*Node) {
	conditions := simulation.NetworkConditions{
		MinDelay: 50 * time.Microsecond, MaxDelay: drawElement(f.random, time.Millisecond, time.Millisecond, 20*time.Millisecond),
		LossProbability: drawElement(f.random, 0, 0.01, 0.2), DuplicateProbability: drawElement(f.random, 0, 0.02, 0.3),
		ReorderProbability: drawElement(f.random, 0, 0.02, 0.3),
		MaxReorderDelay:    drawElement(f.random, 5*time.Millisecond, 100*time.Millisecond, 2*time.Second),
	}
	f.logEvent("fault: degraded network", "conditions", conditions)
	f.World.SetNetworkConditions(conditions)
}

func (f *faultInjector) jumpClock(node *Node) {
	node = drawElement(f.random, f.wrongClocks[node.ID.Group]...)
	offset := drawElement(f.random, 0, 300*time.Millisecond, 3*time.Second, 2*time.Hour, 2*time.Hour, 400*time.Hour)
	if f.drawChance(0.5) {
		offset = -offset
	}
	f.logEvent("fault: clock jump", "node", node.ID, "offset", offset)
	node.SetClockOffset(offset)
}

func (f *faultInjector) stallDisk(node *Node) {
	node.SetDiskStalled(true)
	f.beginFault("stalled disk", node, func() { node.SetDiskStalled(false) })
}

func (f *faultInjector) fillDisk(node *Node) {
	node.GetDisk().SetFull(true)
	f.beginFault("full disk", node, func() { node.GetDisk().SetFull(false) })
}

func (f *faultInjector) failSyncs(node *Node) {
	f.logEvent("fault: failed sync", "node", node.ID)
	node.GetDisk().FailSyncsAfter(f.random.IntN(10), 1+f.random.IntN(3))
}

func (f *faultInjector) mayLoseData(node *Node) bool {
	return node.loss.isUnrecovered || f.CountLostDisks(node.ID.Group) < MaxLostDisks
}

func (f *faultInjector) wipeDisk(node *Node) {
	if f.mayLoseData(node) {
		node.WipeDisk()
		f.crashNode(node)
	}
}

// rollBackDisk takes a backup now and restores it a little later, or restores an earlier one.
func (f *faultInjector) rollBackDisk(node *Node) {
	restore := func() {
		if f.mayLoseData(node) {
			node.RollBackDisk(f.images[node])
			f.stopNode(node, f.drawChance(0.6))
		}
	}
	if f.images[node] != nil && f.drawChance(0.5) {
		restore()
	} else if !node.loss.isUnrecovered {
		f.images[node] = node.GetDisk().SaveImage()
		f.runAfter(f.drawLength(), restore)
	}
}

// loseBareMajority lets three nodes commit alone, and then rolls back one or two of them and cuts off the rest.
// The rolled-back nodes and the two that missed the commits must not elect a leader.
func (f *faultInjector) loseBareMajority(node *Node) {
	majority := f.drawSide(node, platform.Majority-1)
	faultTargets := majority[1+f.random.IntN(2):]
	if slices.ContainsFunc(faultTargets, func(faultTarget *Node) bool { return faultTarget.loss.isUnrecovered }) {
		return
	}
	var images []*simulation.Image
	for _, faultTarget := range faultTargets {
		images = append(images, faultTarget.GetDisk().SaveImage())
	}
	separate := func(side []*Node) func(from, to *Node) bool {
		return func(from, to *Node) bool { return slices.Contains(side, from) != slices.Contains(side, to) }
	}
	f.blockLinks("bare majority", node, separate(majority))
	f.runAfter(f.drawLength()/2, func() {
		f.World.Heal()
		f.blockLinks("isolated minority", node, separate(majority[:len(majority)-len(faultTargets)]))
		for i, faultTarget := range faultTargets {
			if f.mayLoseData(faultTarget) {
				faultTarget.RollBackDisk(images[i])
			}
			if f.drawChance(0.5) {
				faultTarget.LosePower()
			}
		}
	})
}

func (f *faultInjector) corruptDisk(node *Node) {
	if !f.mayLoseData(node) {
		return
	}
	node.CorruptDisk()
	if f.drawChance(0.7) {
		f.crashNode(node)
	}
}

func (f *faultInjector) alterExecutions(node *Node) {
	if f.alteredWorkers[node.ID.Group] == nil {
		f.alteredWorkers[node.ID.Group] = node
	}
	node = f.alteredWorkers[node.ID.Group]
	node.ExecutionAlteration = drawElement(f.random, AlteredEffects, AlteredChoices, AlteredRequests, CrashingSteps)
	// A faulty machine often stays faulty, and only a lasting fault leads to an exclusion.
	isLasting := f.drawChance(0.6)
	f.beginFault("altered executions", node, func() {
		if !isLasting {
			node.ExecutionAlteration = NoAlteration
		}
	})
}

func (f *faultInjector) alterState(node *Node) {
	if !f.mayLoseData(node) {
		return
	}
	node.AlterState(drawElement(f.random, nil, accounts[:1], accounts)...)
	// A restart before the damage is noticed removes it from the memory, but not from what was written.
	if f.drawChance(0.4) {
		f.runAfter(f.drawDuration(0, 500*time.Millisecond), func() { f.crashNode(node) })
	}
}
