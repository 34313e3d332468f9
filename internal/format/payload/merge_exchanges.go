package payload

import (
	"bytes"
	"reflect"
	"slices"
)

// An object outside a slice keeps its unknown fields when its known part changes. That is wrong if the program has
// exchanged it with another, or has moved another over it and cleared that one. The update alone cannot prove either,
// so it is refused. Objects whose strings are unchanged are exempt: a transfer between two amounts can exchange them.

// changedObject is an object in which the update changes a string.
type changedObject struct {
	location
	stored, known, updated, merged item
}

func appendStrings(buffer []byte, value item) []byte {
	if value.major == majorText {
		return append(buffer, value.encoded...)
	}
	for index, child := range value.children {
		if value.major != majorMap || index%2 == 1 {
			buffer = appendStrings(buffer, child)
		}
	}
	return buffer
}

func (s *moveSet) addChanged(object changedObject) {
	if !bytes.Equal(appendStrings(nil, object.known), appendStrings(nil, object.updated)) {
		s.changed = append(s.changed, object)
	}
}

type objectKey struct {
	valueType reflect.Type
	encoded   string
}

// exchangeGraph links each changed object to its sources: the changed objects that had its updated known part.
type exchangeGraph struct {
	// objects has no duplicates.
	objects     []changedObject
	byKnownPart map[string][]changedObject
	// isExchanged caches hasExchangedSource by the updated known part.
	isExchanged map[objectKey]bool
	merger      *merger
}

func (m *merger) newExchangeGraph() *exchangeGraph {
	graph := &exchangeGraph{byKnownPart: map[string][]changedObject{}, isExchanged: map[objectKey]bool{}, merger: m}
	isAdded := map[objectKey]bool{}
	for _, object := range m.moves.changed {
		if key := (objectKey{object.valueType, string(object.stored.encoded) + string(object.updated.encoded)}); !isAdded[key] {
			isAdded[key], graph.objects = true, append(graph.objects, object)
			graph.byKnownPart[string(object.known.encoded)] = append(graph.byKnownPart[string(object.known.encoded)], object)
		}
	}
	return graph
}

// isExchangedSource reports whether a chain from object through source reaches a cycle or a cleared object. A chain
// that ends with a new value is an ordinary update, such as states that all advance.
func (g *exchangeGraph) isExchangedSource(object, source changedObject) bool {
	return mayHaveSameType(object.location, source.location) &&
		(g.hasExchangedSource(source) || len(g.byKnownPart[string(source.updated.encoded)]) == 0 &&
			bytes.Equal(source.updated.encoded, g.merger.reencodeMember(source.location, nil).encoded))
}

func (g *exchangeGraph) hasExchangedSource(object changedObject) bool {
	key := objectKey{object.valueType, string(object.updated.encoded)}
	if _, isVisited := g.isExchanged[key]; !isVisited {
		g.isExchanged[key] = true // A chain that returns to key is a cycle.
		g.isExchanged[key] = slices.ContainsFunc(g.byKnownPart[key.encoded], func(source changedObject) bool {
			return g.isExchangedSource(object, source)
		})
	}
	return g.isExchanged[key]
}

// checkExchanges refuses an object that has got the known part of another in an exchange, and would get other unknown
// fields than that had.
func (m *merger) checkExchanges() error {
	graph := m.newExchangeGraph()
	for _, object := range graph.objects {
		if !graph.hasExchangedSource(object) {
			continue
		}
		for _, source := range graph.byKnownPart[string(object.updated.encoded)] {
			if !graph.isExchangedSource(object, source) {
				continue
			}
			moved, err := m.mergeItems(object.location, source.stored, source.known, source.known)
			if err != nil || !bytes.Equal(moved.encoded, object.merged.encoded) &&
				(m.findUnknownField(source.location, source.stored, source.known) ||
					m.findUnknownField(object.location, object.stored, object.known)) {
				return prependPath(errAmbiguousElement, Abbreviate(object.path))
			}
		}
	}
	return nil
}
