package payload

import (
	"bytes"
	"errors"
	"maps"
	"slices"
)

var errAmbiguousElement = errors.New("a changed element has stored fields that the type does not declare")

// KeepUnknownFields returns updated, an encoded T, with the fields of stored that T does not declare, at any depth.
// A stored value that does not decode as T contributes nothing.
//
// A field is unknown if it is missing after stored has been decoded and encoded again, which also covers types with
// their own JSON methods.
func KeepUnknownFields[T any](stored, updated []byte) ([]byte, error) {
	if len(stored) == 0 {
		return updated, nil
	}
	known := reencodeValue[T](stored)
	if known == nil || bytes.Equal(Split(known).CBOR, Split(stored).CBOR) {
		return updated, nil
	}
	m := merger{isKept: map[string]bool{}}
	merged, err := m.mergePayloads(stored, known, updated)
	expected := reencodeValue[T](updated)
	if err != nil || bytes.Equal(reencodeValue[T](merged), expected) {
		return merged, err
	}
	// T reads a field that it never writes, such as a former name. Keeping it would override the update.
	paths := slices.Sorted(maps.Keys(m.isKept))
	for _, path := range paths {
		m.isKept[path] = false
	}
	for _, path := range paths {
		m.isKept[path] = true
		merged, err = m.mergePayloads(stored, known, updated)
		m.isKept[path] = err == nil && bytes.Equal(reencodeValue[T](merged), expected)
	}
	return m.mergePayloads(stored, known, updated)
}

// reencodeValue returns nil after an error.
func reencodeValue[T any](data []byte) []byte {
	var value T
	if Unmarshal(data, &value) != nil {
		return nil
	}
	data, _ = Marshal(value)
	return data
}

// merger is a three-way merge of a stored value, its known part and the update of that part.
type merger struct {
	// isKept has the path of each unknown field that a merge has found. A new path starts as true.
	isKept map[string]bool
}

// mergePayloads merges the values, and separately the CBOR parts for the readers of protocol 1.
func (m merger) mergePayloads(stored, known, updated []byte) ([]byte, error) {
	var values, compatible [3]item
	for index, data := range [][]byte{stored, known, updated} {
		var err error
		values[index], err = Split(data).parseValue()
		if err != nil {
			return nil, err
		}
		compatible[index], _ = parseItem(Split(data).CBOR)
	}
	value, err := m.mergeItems("", values[0], values[1], values[2])
	if err != nil {
		return nil, err
	}
	compatibleValue, err := m.mergeItems("", compatible[0], compatible[1], compatible[2])
	if err != nil {
		return nil, err
	}
	parts := newParts(appendJSON(nil, value), compatibleValue.encoded)
	return parts.Join(), parts.checkJSONSize()
}

func (m merger) mergeItems(path string, stored, known, updated item) (item, error) {
	switch {
	case stored.major != known.major || known.major != updated.major || bytes.Equal(stored.encoded, known.encoded):
	case updated.major == majorMap:
		return m.mergeObjects(path, stored, known, updated)
	case updated.major == majorArray && len(stored.children) >= len(known.children):
		return m.mergeArrays(path, stored, known, updated)
	}
	return updated, nil
}

func (m merger) mergeObjects(path string, stored, known, updated item) (item, error) {
	var members [][]item
	storedValues, knownValues := matchMembers(known, stored), maps.Collect(known.visitMembers)
	for member := range slices.Chunk(updated.children, 2) {
		name, value := formatKey(member[0]), member[1]
		if storedValue, exists := storedValues[name]; exists {
			var err error
			value, err = m.mergeItems(path+"."+name, storedValue, knownValues[name], value)
			if err != nil {
				return item{}, WithField(err, name)
			}
		}
		members = append(members, []item{member[0], value})
	}
	knownValues, updatedValues := matchMembers(stored, known), matchMembers(stored, updated)
	for member := range slices.Chunk(stored.children, 2) {
		name := formatKey(member[0])
		_, isKnown := knownValues[name]
		_, isUpdated := updatedValues[name]
		if isKnown || isUpdated {
			continue
		}
		if isKept, isDecided := m.isKept[path+"."+name]; isKept || !isDecided {
			m.isKept[path+"."+name] = true
			members = append(members, member)
		}
	}
	slices.SortFunc(members, func(a, b []item) int { return bytes.Compare(a[0].encoded, b[0].encoded) })
	return newContainer(majorMap, len(members), slices.Concat(members...)), nil
}

// mergeArrays identifies an element by its known part, so elements may be added, removed and moved. A changed
// element cannot be told from a replaced one, so it is an error if it has unknown fields.
func (m merger) mergeArrays(path string, stored, known, updated item) (item, error) {
	unusedIndexes := map[string][]int{}
	for index, element := range known.children {
		unusedIndexes[string(element.encoded)] = append(unusedIndexes[string(element.encoded)], index)
	}
	allIndexes := maps.Clone(unusedIndexes)
	elements, hasNewElement := slices.Clone(updated.children), false
	for index, element := range updated.children {
		candidates := unusedIndexes[string(element.encoded)]
		if len(candidates) == 0 {
			hasNewElement = true
			continue
		}
		unusedIndexes[string(element.encoded)] = candidates[1:]
		var err error
		elements[index], err = m.mergeItems(path+"[]", stored.children[candidates[0]], element, element)
		if err != nil {
			return item{}, WithIndex(err, index)
		}
	}
	for index, element := range known.children {
		unused, all := unusedIndexes[string(element.encoded)], allIndexes[string(element.encoded)]
		if len(unused) == 0 || index < unused[0] {
			continue
		}
		// Of several elements with the same known part, it is unknown which one has been removed.
		isDifferent := func(other int) bool {
			return !bytes.Equal(stored.children[other].encoded, stored.children[index].encoded)
		}
		isOneOfSeveral := index == unused[0] && len(unused) < len(all) && slices.ContainsFunc(all, isDifferent)
		if isOneOfSeveral || hasNewElement && appendUnknownPaths(nil, "", stored.children[index], element) != nil {
			return item{}, WithIndex(errAmbiguousElement, index)
		}
	}
	return newContainer(majorArray, len(elements), elements), nil
}

// appendUnknownPaths appends the path of each field of stored that known lacks. A null is not counted, because it
// decodes like a missing field.
func appendUnknownPaths(paths []string, path string, stored, known item) []string {
	switch {
	case stored.major != known.major:
	case stored.major == majorArray:
		for index := range min(len(stored.children), len(known.children)) {
			paths = appendUnknownPaths(paths, path+"[]", stored.children[index], known.children[index])
		}
	case stored.major == majorMap:
		knownValues := matchMembers(stored, known)
		for name, value := range stored.visitMembers {
			if knownValue, exists := knownValues[name]; exists {
				paths = appendUnknownPaths(paths, path+"."+name, value, knownValue)
			} else if !value.isNull() {
				paths = append(paths, path+"."+name)
			}
		}
	}
	return paths
}

func newContainer(major byte, length int, children []item) item {
	encoded := appendHead(nil, major, uint64(length))
	for _, child := range children {
		encoded = append(encoded, child.encoded...)
	}
	return item{head: head{major: major}, encoded: encoded, children: children}
}
