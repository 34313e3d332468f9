package analyzer

import (
	"cmp"
	"fmt"
	"go/token"
	"maps"
	"path/filepath"
	"slices"
)

// graph is the union of the summaries of a package and its dependencies.
type graph struct {
	nodes map[string]*node
	// ids is sorted, which makes the findings and their paths reproducible.
	ids []string
	// writtenLocations holds the locations that any code changes.
	writtenLocations map[string]bool
}

// visit is a node that is reached, and the last step of its path.
type visit struct {
	node *node
	// isInitializing is set if the node runs only to initialize a variable, where writes are permitted.
	isInitializing bool
	previous       *visit
	position       token.Position
}

func buildGraph(summaries []*summary) *graph {
	g := &graph{nodes: map[string]*node{}, writtenLocations: map[string]bool{}}
	var methodSets []methodSet
	for _, s := range summaries {
		methodSets = append(methodSets, s.MethodSets...)
	}
	for _, s := range summaries {
		for _, part := range s.Nodes {
			if g.nodes[part.ID] == nil {
				g.nodes[part.ID] = &node{ID: part.ID, Name: part.Name, Kind: part.Kind}
			}
			n := g.nodes[part.ID]
			n.Violations, n.Writes = append(n.Violations, part.Violations...), append(n.Writes, part.Writes...)
			for _, e := range part.Edges {
				n.Edges = append(n.Edges, resolveEdge(e, methodSets)...)
			}
		}
	}
	g.ids = slices.Sorted(maps.Keys(g.nodes))
	for previousCount := -1; previousCount != len(g.writtenLocations); {
		previousCount = len(g.writtenLocations)
		for _, n := range g.nodes {
			for _, w := range n.Writes {
				if g.isWrite(w) {
					g.writtenLocations[w.Location] = true
				}
			}
		}
	}
	return g
}

// resolveEdge replaces a call through an interface by a call of every implementation.
func resolveEdge(e edge, methodSets []methodSet) (edges []edge) {
	if e.Interface == nil {
		return []edge{e}
	}
	for _, methods := range methodSets {
		if !slices.ContainsFunc(e.Interface, func(name string) bool { return !slices.Contains(methods.Names, name) }) {
			edges = append(edges, edge{Target: methods.IDs[slices.Index(methods.Names, e.Target)], IsCall: e.IsCall, Position: e.Position})
		}
	}
	return edges
}

func (g *graph) isWrite(w write) bool { return w.IfWritten == "" || g.writtenLocations[w.IfWritten] }

// listVariableWrites returns the writes of n to declared variables that outlive an execution.
func (g *graph) listVariableWrites(n *node, isProgramCode map[string]bool) (writes []write) {
	for _, w := range n.Writes {
		// A variable without a node is ignored, or belongs to the standard library.
		isDeclared := g.nodes[w.Location] != nil || w.Owner != ""
		if w.Name != "" && isDeclared && g.isWrite(w) && !isProgramCode[w.Owner] {
			writes = append(writes, w)
		}
	}
	return writes
}

func (g *graph) listNodes(kind nodeKind) (nodes []*node) {
	for _, id := range g.ids {
		if g.nodes[id].Kind == kind {
			nodes = append(nodes, g.nodes[id])
		}
	}
	return nodes
}

// visitReachableNodes visits the nodes that roots reach, in breadth-first order for each set of roots.
func (g *graph) visitReachableNodes(rootSets ...[]*node) (visits []*visit) {
	type visitKey struct {
		node           *node
		isInitializing bool
	}
	isVisited := map[visitKey]bool{}
	addVisit := func(v *visit) {
		v.isInitializing = v.isInitializing || v.node.Kind == kindVariable || v.node.Kind == kindInit
		if key := (visitKey{v.node, v.isInitializing}); !isVisited[key] {
			isVisited[key], visits = true, append(visits, v)
		}
	}
	for _, roots := range rootSets {
		index := len(visits)
		for _, root := range roots {
			addVisit(&visit{node: root})
		}
		for ; index < len(visits); index++ {
			for _, e := range visits[index].node.Edges {
				if target := g.nodes[e.Target]; target != nil {
					addVisit(&visit{target, visits[index].isInitializing && e.IsCall, visits[index], e.Position})
				}
			}
		}
	}
	return visits
}

// linkInitializers makes each variable refer to the init functions that write it.
func (g *graph) linkInitializers() {
	for _, initializer := range g.listNodes(kindInit) {
		for _, v := range g.visitReachableNodes([]*node{initializer}) {
			for _, w := range g.listVariableWrites(v.node, nil) {
				if variable := g.nodes[w.Location]; variable != nil && v.isInitializing {
					variable.Edges = append(variable.Edges, edge{Target: initializer.ID, Position: w.Position})
				}
			}
		}
	}
}

// listPrograms separates the programs that no other program code refers to, so that paths start there.
func (g *graph) listPrograms() (outermost, all []*node) {
	all = g.listNodes(kindProgram)
	isCalled := map[string]bool{}
	for _, v := range g.visitReachableNodes(all) {
		for _, e := range v.node.Edges {
			isCalled[e.Target] = isCalled[e.Target] || e.Target != v.node.ID
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(n *node) bool { return isCalled[n.ID] }), all
}

func findViolations(summaries []*summary) (findings []Finding) {
	g := buildGraph(summaries)
	if len(g.listNodes(kindProgram)) == 0 {
		return nil
	}
	g.linkInitializers()
	visits := g.visitReachableNodes(g.listPrograms())
	isProgramCode := map[string]bool{}
	for _, v := range visits {
		isProgramCode[v.node.ID] = isProgramCode[v.node.ID] || !v.isInitializing
	}
	// A write by program code is reported where it happens, and any other where a program reads.
	otherWrites := map[string]token.Position{}
	for _, v := range g.visitReachableNodes(g.listNodes(kindMain)) {
		for _, w := range g.listVariableWrites(v.node, isProgramCode) {
			if _, exists := otherWrites[w.Location]; !exists && !v.isInitializing && !isProgramCode[v.node.ID] {
				otherWrites[w.Location] = w.Position
			}
		}
	}

	isReported := map[token.Position]bool{}
	addFinding := func(v *visit, found violation) {
		position := found.Position
		if isReported[position] {
			return
		}
		isReported[position] = true
		finding := Finding{Position: position, Message: found.Message, Fix: found.Fix, IsSuggestion: found.IsSuggestion}
		for ; v != nil; v, position = v.previous, v.position {
			finding.Path = append(finding.Path, Call{v.node.Name, position})
		}
		slices.Reverse(finding.Path)
		findings = append(findings, finding)
	}
	const advice = "keep state in a Counter or a Map"
	for _, v := range visits {
		for _, violation := range v.node.Violations {
			addFinding(v, violation)
		}
		if v.isInitializing {
			continue
		}
		for _, w := range g.listVariableWrites(v.node, isProgramCode) {
			addFinding(v, violation{Position: w.Position, Message: fmt.Sprintf("the program changes %s, which outlives the execution; %s", w.Name, advice)})
		}
		for _, e := range v.node.Edges {
			if position, isWritten := otherWrites[e.Target]; isWritten && g.nodes[e.Target] != nil {
				addFinding(v, violation{Position: e.Position, Message: fmt.Sprintf("the program reads %s, which %s:%d changes after initialization; %s",
					g.nodes[e.Target].Name, filepath.Base(position.Filename), position.Line, advice)})
			}
		}
	}
	slices.SortFunc(findings, compareFindings)
	return findings
}

func compareFindings(a, b Finding) int {
	return cmp.Or(cmp.Compare(a.Position.Filename, b.Position.Filename), cmp.Compare(a.Position.Offset, b.Position.Offset), cmp.Compare(a.Message, b.Message))
}
