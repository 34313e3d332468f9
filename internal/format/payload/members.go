package payload

import (
	"maps"
	"strings"
)

// visitMembers iterates over the names and values of an item of majorMap.
func (i item) visitMembers(visit func(name string, value item) bool) {
	for index := 0; index < len(i.children); index += 2 {
		if !visit(formatKey(i.children[index]), i.children[index+1]) {
			return
		}
	}
}

// foldName returns equal results for the names that encoding/json matches to one field.
func foldName(name string) string { return strings.ToLower(strings.ToUpper(name)) }

// matchMembers returns the values of other by the names of object. A name that other lacks matches one that differs
// in letter case, unless object has that one too.
func matchMembers(object, other item) map[string]item {
	unmatched, matched := maps.Collect(other.visitMembers), map[string]item{}
	for name := range object.visitMembers {
		if value, exists := unmatched[name]; exists {
			matched[name] = value
			delete(unmatched, name)
		}
	}
	folded := map[string]item{}
	for name, value := range other.visitMembers {
		if _, isUnmatched := unmatched[name]; isUnmatched {
			folded[foldName(name)] = value
		}
	}
	for name := range object.visitMembers {
		_, isMatched := matched[name]
		if value, exists := folded[foldName(name)]; exists && !isMatched {
			matched[name] = value
		}
	}
	return matched
}
