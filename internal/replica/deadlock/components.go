package deadlock

// edge connects two nodes of a directed graph, which are numbered from zero.
type edge struct{ from, to int32 }

// findComponents returns, for each node, a number that identifies its strongly connected component. It is Tarjan's algorithm
// without recursion, because a path may have millions of nodes.
func findComponents(nodeCount int, edges []edge) (components []int32) {
	// The unvisited edges of a node are a linked list. Its elements, and those of order and components, count from 1.
	firstEdge, nextEdge := make([]int32, nodeCount), make([]int32, len(edges))
	for index, e := range edges {
		nextEdge[index], firstEdge[e.from] = firstEdge[e.from], int32(index+1)
	}
	components = make([]int32, nodeCount)
	order, lowLink := make([]int32, nodeCount), make([]int32, nodeCount)
	var path, unassigned []int32
	var visitCount int32
	visitNode := func(node int32) {
		visitCount++
		order[node], lowLink[node] = visitCount, visitCount
		path, unassigned = append(path, node), append(unassigned, node)
	}
	for root := range int32(nodeCount) {
		if order[root] == 0 {
			visitNode(root)
		}
		for len(path) > 0 {
			node := path[len(path)-1]
			if index := firstEdge[node] - 1; index >= 0 {
				firstEdge[node] = nextEdge[index]
				if next := edges[index].to; order[next] == 0 {
					visitNode(next)
				} else if components[next] == 0 {
					lowLink[node] = min(lowLink[node], order[next])
				}
				continue
			}
			path = path[:len(path)-1]
			if lowLink[node] < order[node] {
				parent := path[len(path)-1]
				lowLink[parent] = min(lowLink[parent], lowLink[node])
				continue
			}
			for components[node] == 0 {
				components[unassigned[len(unassigned)-1]], unassigned = order[node], unassigned[:len(unassigned)-1]
			}
		}
	}
	return components
}

// timedEdge is added to a growing graph at step.
type timedEdge struct {
	edge
	step int32
}

// componentTracker finds the steps at which the strongly connected components of a growing graph merge. It bisects the
// steps for all edges at once, which takes O(edges × log(steps)).
type componentTracker struct {
	// parents is a disjoint-set forest of the components so far.
	parents []int32
	// labels is zero, except within splitEdges.
	labels []int32
	// handleMerge gets the roots of two components, in the order of the steps. root is that of their union.
	handleMerge func(step, root, mergedRoot int32)
}

// trackComponents calls handleMerge as componentTracker describes. It reorders edges.
func trackComponents(nodeCount, stepCount int, edges []timedEdge, handleMerge func(step, root, mergedRoot int32)) {
	t := &componentTracker{make([]int32, nodeCount), make([]int32, nodeCount), handleMerge}
	for node := range t.parents {
		t.parents[node] = int32(node)
	}
	t.mergeEdges(edges[:t.splitEdges(edges, int32(stepCount-1))], 0, int32(stepCount-1))
}

func (t *componentTracker) findRoot(node int32) int32 {
	for t.parents[node] != node {
		t.parents[node] = t.parents[t.parents[node]]
		node = t.parents[node]
	}
	return node
}

// mergeEdges takes the edges that first lie on a cycle at a step from firstStep to lastStep.
func (t *componentTracker) mergeEdges(edges []timedEdge, firstStep, lastStep int32) {
	if len(edges) > 0 && firstStep < lastStep {
		middleStep := (firstStep + lastStep) / 2
		count := t.splitEdges(edges, middleStep)
		t.mergeEdges(edges[:count], firstStep, middleStep)
		t.mergeEdges(edges[count:], middleStep+1, lastStep)
		return
	}
	for _, e := range edges {
		if root, mergedRoot := t.findRoot(e.from), t.findRoot(e.to); root != mergedRoot {
			t.parents[mergedRoot] = root
			t.handleMerge(firstStep, root, mergedRoot)
		}
	}
}

// splitEdges moves the edges that lie on a cycle at step to the front, and returns their number.
func (t *componentTracker) splitEdges(edges []timedEdge, step int32) (count int) {
	var roots []int32
	labelNode := func(node int32) int32 {
		root := t.findRoot(node)
		if t.labels[root] == 0 {
			roots = append(roots, root)
			t.labels[root] = int32(len(roots))
		}
		return t.labels[root] - 1
	}
	contracted := make([]edge, 0, len(edges))
	for _, e := range edges {
		if e.step <= step {
			contracted = append(contracted, edge{labelNode(e.from), labelNode(e.to)})
		}
	}
	components := findComponents(len(roots), contracted)
	for index, e := range edges {
		if e.step <= step && components[labelNode(e.from)] == components[labelNode(e.to)] {
			edges[count], edges[index] = e, edges[count]
			count++
		}
	}
	for _, root := range roots {
		t.labels[root] = 0
	}
	return count
}
