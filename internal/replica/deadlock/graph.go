package deadlock

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

// waitGraph has a node for each transaction and each lock, so that n upgrades of one lock have 2n edges instead of n². A
// wait leads from its transaction to its lock, and a hold from its lock to its transaction.
type waitGraph struct {
	// edges has one element per request.
	edges []edge
	// isTransaction has one element per node.
	isTransaction []bool
}

func newWaitGraph(requests []*peerpb.LockRequest) waitGraph {
	type nodeKey struct {
		id            uint64
		group         uint32
		isTransaction bool
	}
	g, nodes := waitGraph{edges: make([]edge, len(requests))}, make(map[nodeKey]int32, len(requests))
	ensureNode := func(key nodeKey) int32 {
		node, exists := nodes[key]
		if !exists {
			node = int32(len(nodes))
			nodes[key], g.isTransaction = node, append(g.isTransaction, key.isTransaction)
		}
		return node
	}
	for index, r := range requests {
		transaction, lock := ensureNode(nodeKey{r.Transaction, r.Home, true}), ensureNode(nodeKey{r.Lock, r.Owner, false})
		g.edges[index] = edge{lock, transaction}
		if r.IsWaiting {
			g.edges[index] = edge{transaction, lock}
		}
	}
	return g
}

// selectCycles returns the waits that are on a cycle of transactions, and the holds within the same components.
func selectCycles(requests []*peerpb.LockRequest) (selected []*peerpb.LockRequest) {
	g := newWaitGraph(requests)
	components := findComponents(len(g.isTransaction), g.edges)
	// An upgrade does not wait for its own hold. So each lock records its holders within its component.
	type lockSummary struct {
		holder                                        int32
		hasHolder, hasSeveralHolders, hasSelectedWait bool
	}
	locks := make([]lockSummary, len(components))
	for index, e := range g.edges {
		if lock := &locks[e.from]; !requests[index].IsWaiting && components[e.from] == components[e.to] {
			lock.hasSeveralHolders = lock.hasSeveralHolders || (lock.hasHolder && lock.holder != e.to)
			lock.holder, lock.hasHolder = e.to, true
		}
	}
	for index, e := range g.edges {
		lock := &locks[e.to]
		if requests[index].IsWaiting && components[e.from] == components[e.to] && (lock.hasSeveralHolders || lock.holder != e.from) {
			selected, lock.hasSelectedWait = append(selected, requests[index]), true
		}
	}
	for index, e := range g.edges {
		if locks[e.from].hasSelectedWait && components[e.from] == components[e.to] {
			selected = append(selected, requests[index])
		}
	}
	return selected
}

// selectVictims takes a result of selectCycles, and returns the waits of the victims. Those of one transaction are adjacent.
//
// It adds one transaction per step to the graph, in descending order of rank. A transaction has the lowest rank of a cycle exactly
// if its step joins it with another transaction.
func selectVictims(requests []*peerpb.LockRequest) (victims []*peerpb.LockRequest) {
	g := newWaitGraph(requests)
	var waits []int
	for index, r := range requests {
		if r.IsWaiting {
			waits = append(waits, index)
		}
	}
	slices.SortFunc(waits, func(first, second int) int {
		a, b := requests[first], requests[second]
		return cmp.Or(cmp.Compare(b.TimeoutTime, a.TimeoutTime), cmp.Compare(b.Home, a.Home), cmp.Compare(b.Transaction, a.Transaction))
	})
	// The step of a transaction is that of its last wait in this order. A lock has step zero.
	steps := make([]int32, len(g.isTransaction))
	for step, index := range waits {
		steps[g.edges[index].from] = int32(step)
	}
	edges := make([]timedEdge, len(g.edges))
	for index, e := range g.edges {
		edges[index] = timedEdge{e, max(steps[e.from], steps[e.to])}
	}
	hasTransaction, closesCycle := slices.Clone(g.isTransaction), make([]bool, len(waits))
	trackComponents(len(steps), len(waits), edges, func(step, root, mergedRoot int32) {
		closesCycle[step] = closesCycle[step] || (hasTransaction[root] && hasTransaction[mergedRoot])
		hasTransaction[root] = hasTransaction[root] || hasTransaction[mergedRoot]
	})
	for _, index := range waits {
		if closesCycle[steps[g.edges[index].from]] {
			victims = append(victims, requests[index])
		}
	}
	slices.SortFunc(victims, func(a, b *peerpb.LockRequest) int {
		return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Transaction, b.Transaction), cmp.Compare(a.Operation, b.Operation))
	})
	return victims
}
