package payload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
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
	return replacePaths("", root, func(path string) bool {
		_, isListed := slices.BinarySearch(paths, path)
		return isListed
	})
}

// replacePaths returns value with undecodableItem in each field whose path is selected.
func replacePaths(path string, value item, isSelected func(path string) bool) item {
	children := slices.Clone(value.children)
	switch value.major {
	case majorArray:
		for index := range children {
			children[index] = replacePaths(path+"[]", children[index], isSelected)
		}
		return newContainer(majorArray, len(children), children)
	case majorMap:
		for member := range slices.Chunk(children, 2) {
			if fieldPath := path + "." + formatKey(member[0]); isSelected(fieldPath) {
				member[1] = undecodableItem
			} else {
				member[1] = replacePaths(fieldPath, member[1], isSelected)
			}
		}
		return newContainer(majorMap, len(children)/2, children)
	}
	return value
}

// ListIgnoredPaths returns the sorted paths of the fields that decoding into target, a pointer, has skipped. If the
// value cannot be analyzed, that is the empty path.
func (r Recorded) ListIgnoredPaths(target any) []string {
	root, err := r.parseValue()
	if err != nil {
		return []string{""}
	}
	candidates := r.ListPaths()
	if encoded, err := Marshal(target); err == nil {
		known, _ := Split(encoded).parseValue()
		candidates = slices.Compact(slices.Sorted(slices.Values(appendUnknownPaths(nil, "", root, known))))
	}
	// The type may read a candidate without writing it, as for a zero with omitempty. Then it fails on an invalid one.
	valueType := reflect.TypeOf(target).Elem()
	canDecode := func(value item) bool {
		return json.Unmarshal(appendJSON(nil, value), reflect.New(valueType).Interface()) == nil
	}
	if !r.IsReply && (Split(r.Data).Encoding == EncodingProtocol1 || !canDecode(root)) {
		canDecode = func(value item) bool {
			return unmarshalCBOR(value.encoded, reflect.New(valueType).Interface(), false) == nil
		}
	}
	return selectPaths(candidates, func(paths []string) bool { return canDecode(invalidatePaths(root, paths)) })
}

// selectPaths finds by bisection each path for which areIgnored holds.
func selectPaths(paths []string, areIgnored func([]string) bool) []string {
	switch middle := len(paths) / 2; {
	case len(paths) == 0 || areIgnored(paths):
		return paths
	case middle == 0:
		return nil
	default:
		return slices.Concat(selectPaths(paths[:middle], areIgnored), selectPaths(paths[middle:], areIgnored))
	}
}

// CompareFields returns an error for the first field that two payloads both have, with different values. With
// allowsAdditions, a null in source equals every value.
func CompareFields(source, target []byte, allowsAdditions bool) error {
	sourceRoot, err := Split(source).parseValue()
	if err != nil {
		return err
	}
	targetRoot, err := Split(target).parseValue()
	if err != nil {
		return err
	}
	return compareItems(sourceRoot, targetRoot, allowsAdditions)
}

func compareItems(source, target item, allowsAdditions bool) error {
	switch {
	case source.major == majorMap && target.major == majorMap:
		counterparts := matchMembers(source, target)
		for name, value := range source.visitMembers {
			counterpart, exists := counterparts[name]
			if !exists {
				continue
			}
			if err := compareItems(value, counterpart, allowsAdditions); err != nil {
				return WithField(err, name)
			}
		}
	case source.major == majorArray && target.major == majorArray && len(source.children) == len(target.children):
		for index, element := range source.children {
			if err := compareItems(element, target.children[index], allowsAdditions); err != nil {
				return WithIndex(err, index)
			}
		}
	case !bytes.Equal(source.encoded, target.encoded) && !(allowsAdditions && source.isNull()):
		return fmt.Errorf("it was %s, and would be %s", describeItem(source), describeItem(target))
	}
	return nil
}
