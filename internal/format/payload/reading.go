package payload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

// Recorded is a value in a transaction's input or record. A migration compares how two deployments read it.
//
// A path names a field at any depth, such as ".legs[].carrier". The empty path is the whole value.
type Recorded struct {
	Data []byte
	// IsReply means that Data is JSON text instead of a payload.
	IsReply bool
}

// undecodableItem is skipped as the value of an unknown field, but decodes into no type except json.RawMessage. In
// CBOR it is a time whose content is not text.
var undecodableItem = item{head: head{major: majorLiteral}, content: []byte("[1e999]"), encoded: []byte{0xc0, 0}}

// GetDigest returns a hash that identifies the value, also after its reduction for a worker of protocol 1.
func (r Recorded) GetDigest() uint64 {
	if r.IsReply {
		return xxh3.HashSeed(r.Data, 1)
	}
	return xxh3.Hash(Split(r.Data).CBOR)
}

func (r Recorded) parseValue() (item, error) {
	if r.IsReply {
		return parseJSON(r.Data)
	}
	return Split(r.Data).parseValue()
}

// CanListPaths is false for a reply that encoding/json accepts but a payload cannot hold, such as one with invalid UTF-8.
func (r Recorded) CanListPaths() bool {
	_, err := r.parseValue()
	return err == nil || !json.Valid(r.Data)
}

// ListPaths returns the sorted paths of all fields.
func (r Recorded) ListPaths() []string {
	root, _ := r.parseValue()
	paths := map[string]bool{}
	replacePaths("", root, func(path string) bool {
		paths[path] = true
		return false
	})
	return slices.Sorted(maps.Keys(paths))
}

// ListMemberSets returns a predicate for each distinct set of member names among the objects in the value. It ignores
// letter case. A value whose paths cannot be listed has one object with every name.
func (r Recorded) ListMemberSets() (sets []func(name string) bool) {
	root, err := r.parseValue()
	if err != nil && !r.CanListPaths() {
		return append(sets, func(string) bool { return true })
	}
	isListed := map[string]bool{}
	for pending := []item{root}; len(pending) > 0; pending = append(pending[1:], pending[0].children...) {
		if pending[0].major != majorMap {
			continue
		}
		var names []string
		for name := range pending[0].visitMembers {
			names = append(names, foldName(name))
		}
		slices.Sort(names)
		if key := fmt.Sprintf("%q", names); !isListed[key] {
			isListed[key], sets = true, append(sets, func(name string) bool {
				_, exists := slices.BinarySearch(names, foldName(name))
				return exists
			})
		}
	}
	return sets
}

// InvalidatePaths returns the value for a worker of protocol 1, with an undecodable item at each of the sorted paths.
func (r Recorded) InvalidatePaths(paths []string) []byte {
	if !r.IsReply {
		r.Data = Split(r.Data).CBOR
	}
	root, _ := r.parseValue()
	root = invalidatePaths(root, paths)
	if r.IsReply {
		return appendJSON(nil, root)
	}
	return root.encoded
}

func invalidatePaths(root item, paths []string) item {
	if paths[0] == "" {
		return undecodableItem
	}
	return replacePaths("", root, newPathSelector(paths))
}

func newPathSelector(sortedPaths []string) func(path string) bool {
	return func(path string) bool {
		_, isListed := slices.BinarySearch(sortedPaths, path)
		return isListed
	}
}

// replacePaths returns value with undecodableItem in each field whose path is selected.
func replacePaths(path string, value item, isSelected func(path string) bool) item {
	return editPaths(path, value, isSelected, invalidateField)
}

// fieldEdit returns the replacement for the value of a field, or false to remove the field.
type fieldEdit func(value item) (replacement item, isKept bool)

func invalidateField(item) (item, bool) { return undecodableItem, true }

// editPaths applies edit to each field whose path is selected, and does not visit the fields inside it.
func editPaths(path string, value item, isSelected func(path string) bool, edit fieldEdit) item {
	children := make([]item, 0, len(value.children))
	switch value.major {
	case majorArray:
		for _, child := range value.children {
			children = append(children, editPaths(path+"[]", child, isSelected, edit))
		}
		return newContainer(majorArray, len(children), children)
	case majorMap:
		for member := range slices.Chunk(value.children, 2) {
			if fieldPath := path + "." + formatKey(member[0]); !isSelected(fieldPath) {
				children = append(children, member[0], editPaths(fieldPath, member[1], isSelected, edit))
			} else if replacement, isKept := edit(member[1]); isKept {
				children = append(children, member[0], replacement)
			}
		}
		return newContainer(majorMap, len(children)/2, children)
	}
	return value
}

// CompareFields returns an error for the first field that two payloads both have, with different values. With
// allowsAdditions, a null in source equals every value.
func CompareFields(source, target []byte, allowsAdditions bool) error {
	return fieldComparison{allowsAdditions: allowsAdditions, allowsRemovals: true}.comparePayloads(source, target)
}

// CompareAllFields is like CompareFields, but also requires that target has each field of source that is not null.
func CompareAllFields(source, target []byte, allowsAdditions bool) error {
	return fieldComparison{allowsAdditions: allowsAdditions}.comparePayloads(source, target)
}

// CompareDeclaredFields is like CompareAllFields, but also requires the fields of source that are null.
func CompareDeclaredFields(source, target []byte, allowsAdditions bool) error {
	return fieldComparison{allowsAdditions: allowsAdditions, requiresNullFields: true}.comparePayloads(source, target)
}

type fieldComparison struct{ allowsAdditions, allowsRemovals, requiresNullFields bool }

func (c fieldComparison) comparePayloads(source, target []byte) error {
	sourceRoot, err := Split(source).parseValue()
	if err != nil {
		return err
	}
	targetRoot, err := Split(target).parseValue()
	if err != nil {
		return err
	}
	return c.compareItems(sourceRoot, targetRoot)
}

func (c fieldComparison) compareItems(source, target item) error {
	switch {
	case source.major == majorMap && target.major == majorMap:
		counterparts := matchMembers(source, target)
		for name, value := range source.visitMembers {
			counterpart, exists := counterparts[name]
			if !exists && !c.allowsRemovals && (c.requiresNullFields || !value.isNull()) {
				return WithField(errors.New("it had a value, and would not exist"), name)
			}
			if !exists {
				continue
			}
			if err := c.compareItems(value, counterpart); err != nil {
				return WithField(err, name)
			}
		}
	case source.major == majorArray && target.major == majorArray && len(source.children) == len(target.children):
		for index, element := range source.children {
			if err := c.compareItems(element, target.children[index]); err != nil {
				return WithIndex(err, index)
			}
		}
	case (source.major == majorLiteral) != (target.major == majorLiteral) &&
		bytes.Equal(appendJSON(nil, source), appendJSON(nil, target)):
		// Only one of the payloads has a JSON part, whose numbers are literals.
	case !bytes.Equal(source.encoded, target.encoded) && !(c.allowsAdditions && source.isNull()):
		return fmt.Errorf("it was %s, and would be %s", describeItem(source), describeItem(target))
	}
	return nil
}
