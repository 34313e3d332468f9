package payload

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

var errAmbiguousElement = errors.New("a changed element has stored fields that the type does not declare")

// KeepUnknownFields returns updated, an encoded T, with the fields of stored that T does not declare, at any depth.
// It returns an error if it cannot tell where they belong, or if stored has fields and does not decode as T.
//
// A field is unknown if it is missing after stored has been decoded and encoded again, which also covers types with
// their own JSON methods.
func KeepUnknownFields[T any](stored, updated []byte) ([]byte, error) {
	if len(stored) == 0 {
		return updated, nil
	}
	valueType := reflect.TypeFor[T]()
	known, err := reencodeValue(valueType, stored)
	if err != nil {
		if root, _ := Split(stored).parseValue(); hasFields(root) {
			return nil, fmt.Errorf("the stored value does not decode, so its fields cannot be kept: %w", err)
		}
		return updated, nil
	}
	if bytes.Equal(Split(known).CBOR, Split(stored).CBOR) && bytes.Equal(Split(known).JSON, Split(stored).JSON) {
		return updated, nil
	}
	m := merger{valueType: valueType, isKept: map[string]bool{}, fieldTypes: map[fieldKey]reflect.Type{}}
	expected, _ := reencodeValue(valueType, updated)
	equalsUpdate := func(merged []byte) bool {
		actual, _ := reencodeValue(valueType, merged)
		return bytes.Equal(actual, expected)
	}
	merged, err := m.mergePayloads(stored, known, updated)
	if err != nil || equalsUpdate(merged) {
		return merged, err
	}
	// T reads a field that it never writes, such as a former name. Keeping it would override the update.
	setKept := func(paths []string, isKept bool) {
		for _, path := range paths {
			m.isKept[path] = isKept
		}
	}
	allPaths := slices.Sorted(maps.Keys(m.isKept))
	setKept(allPaths, false)
	selectPaths(allPaths, func(paths []string) bool {
		setKept(paths, true)
		merged, err := m.mergePayloads(stored, known, updated)
		areKept := err == nil && equalsUpdate(merged)
		setKept(paths, areKept)
		return areKept
	})
	return m.mergePayloads(stored, known, updated)
}

func reencodeValue(valueType reflect.Type, data []byte) ([]byte, error) {
	pointer := reflect.New(valueType)
	if err := Unmarshal(data, pointer.Interface()); err != nil {
		return nil, err
	}
	return Marshal(pointer.Elem().Interface())
}

func hasFields(value item) bool {
	return value.major == majorMap && len(value.children) > 0 || slices.ContainsFunc(value.children, hasFields)
}

// merger is a three-way merge of a stored value, its known part and the update of that part.
type merger struct {
	valueType  reflect.Type
	fieldTypes map[fieldKey]reflect.Type
	// isKept has the path of each unknown field that a merge has found. A new path starts as true.
	isKept map[string]bool
	// mergesCBORPart selects the part of the payloads that is being merged.
	mergesCBORPart bool
	moves          moveSet
}

type fieldKey struct {
	structure reflect.Type
	name      string
}

// location is a position in a value.
type location struct {
	path string
	// valueType is nil if it is unknown, as below an interface.
	valueType reflect.Type
	// isElement is set in a slice or an array, and isEntry in a Go map.
	isElement, isEntry bool
}

// getTargetType returns valueType without pointers, or nil for an interface.
func (l location) getTargetType() reflect.Type {
	target := l.valueType
	for target != nil && target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	if hasKind(target, reflect.Interface) {
		return nil
	}
	return target
}

func hasKind(valueType reflect.Type, kinds ...reflect.Kind) bool {
	return valueType != nil && slices.Contains(kinds, valueType.Kind())
}

func (l location) locateElement() location {
	element := location{path: l.path + "[]", isElement: true}
	if target := l.getTargetType(); hasKind(target, reflect.Slice, reflect.Array) {
		element.valueType = target.Elem()
	}
	return element
}

func (m *merger) locateMember(object location, name string) location {
	member := location{path: object.path + "." + name}
	switch target := object.getTargetType(); {
	case hasKind(target, reflect.Map):
		member = location{path: object.path + "[]", valueType: target.Elem()} // The type bounds the number of paths.
		member.isEntry = true
	case hasKind(target, reflect.Struct): // Most methods MarshalJSON of a struct encode its fields.
		key := fieldKey{target, name}
		if _, exists := m.fieldTypes[key]; !exists {
			_, field := findField(target, name, "json")
			m.fieldTypes[key] = field.Type
		}
		member.valueType = m.fieldTypes[key]
	}
	return member
}

// mergePayloads merges the values, and separately the CBOR parts for the readers of protocol 1.
func (m *merger) mergePayloads(stored, known, updated []byte) ([]byte, error) {
	var merged [2]item
	for partIndex := range merged {
		m.mergesCBORPart = partIndex == 1
		var roots [3]item
		var err error
		for index, data := range [][]byte{stored, known, updated} {
			roots[index], err = m.parsePart(data)
			if err != nil {
				return nil, err
			}
		}
		if Split(stored).Encoding == EncodingProtocol1 {
			roots[0] = m.renameCBORMembers(location{valueType: m.valueType}, roots[0])
		}
		merged[partIndex], err = m.mergeRoots(roots[0], roots[1], roots[2])
		if err != nil {
			return nil, err
		}
	}
	parts := newParts(appendJSON(nil, merged[0]), merged[1].encoded)
	return parts.Join(), parts.checkJSONSize()
}

// parsePart returns equal items for equal values, whether or not data has a JSON part.
func (m *merger) parsePart(data []byte) (item, error) {
	if m.mergesCBORPart {
		return Parts{CBOR: Split(data).CBOR}.parseValue()
	}
	text, err := ToJSON(data)
	if err != nil {
		return item{}, err
	}
	return parseJSON(text)
}

// mergeRoots makes one pass that finds the removed objects, and if necessary another that finds their targets.
func (m *merger) mergeRoots(stored, known, updated item) (item, error) {
	root := location{valueType: m.valueType}
	m.moves = moveSet{}
	merged, err := m.mergeItems(root, stored, known, updated)
	if err == nil && !m.mergesCBORPart {
		err = m.checkExchanges()
	}
	if err != nil || len(m.moves.removed) == 0 || !haveUnknownFields(m.moves.removed) && !m.findUnknownField(root, stored, known) {
		return merged, err
	}
	m.moves.beginMatching()
	merged, err = m.mergeItems(root, stored, known, updated)
	if err != nil {
		return item{}, err
	}
	return merged, m.moves.checkUnmatched()
}

func (m *merger) mergeItems(at location, stored, known, updated item) (item, error) {
	if stored.major != known.major || stored.major == majorArray && len(stored.children) < len(known.children) {
		stored = completeStoredItem(stored, known)
	}
	switch {
	case bytes.Equal(stored.encoded, known.encoded) && bytes.Equal(known.encoded, updated.encoded):
	case known.major != updated.major:
		m.addRemoved(at, stored, known, nil)
		return m.mergeAdded(at, updated)
	case updated.major == majorMap:
		merged, err := m.mergeObjects(at, stored, known, updated)
		if err == nil && !bytes.Equal(known.encoded, updated.encoded) && len(m.moves.listCandidates(at, updated).objects) > 0 &&
			m.findUnknownField(at, merged, updated) {
			return item{}, errAmbiguousElement // A removed object without unknown fields may have replaced this one.
		}
		m.moves.addChanged(changedObject{at, stored, known, updated, merged})
		return merged, err
	case updated.major == majorArray:
		return m.mergeArrays(at, stored, known, updated)
	}
	return updated, nil
}

// completeStoredItem gives stored the form of known, which has the zero elements that decoding adds to a Go array.
func completeStoredItem(stored, known item) item {
	if stored.major != known.major {
		return known
	}
	elements := slices.Concat(stored.children, known.children[len(stored.children):])
	return newContainer(majorArray, len(elements), elements)
}

func (m *merger) mergeObjects(at location, stored, known, updated item) (item, error) {
	if !bytes.Equal(known.encoded, updated.encoded) && m.moves.listCandidates(at, updated).hasUnknownFields {
		return item{}, errAmbiguousElement // The object was changed, or a removed one has replaced it.
	}
	var members [][]item
	storedValues, knownValues := matchMembers(known, stored), maps.Collect(known.visitMembers)
	knownByStoredName, updatedByStoredName := matchMembers(stored, known), matchMembers(stored, updated)
	var omittedMembers []item
	for member := range slices.Chunk(stored.children, 2) {
		name := formatKey(member[0])
		_, isKnown := knownByStoredName[name]
		switch _, isUpdated := updatedByStoredName[name]; {
		case isKnown:
		case isUpdated:
			omittedMembers = append(omittedMembers, member...)
		case m.shouldKeep(at.path + "." + name):
			members = append(members, member)
		}
	}
	omittedValues := matchMembers(updated, item{children: omittedMembers})
	for member := range slices.Chunk(updated.children, 2) {
		name, value := formatKey(member[0]), member[1]
		knownValue, isKnown := knownValues[name]
		delete(knownValues, name)
		var err error
		switch omittedValue, isOmitted := omittedValues[name]; {
		case isKnown:
			value, err = m.mergeItems(m.locateMember(at, name), storedValues[name], knownValue, value)
		case isOmitted:
			value, err = m.mergeOmitted(m.locateMember(at, name), omittedValue, value)
		default:
			value, err = m.mergeAdded(m.locateMember(at, name), value)
		}
		if err != nil {
			return item{}, WithField(err, name)
		}
		members = append(members, []item{member[0], value})
	}
	for member := range slices.Chunk(known.children, 2) {
		name := formatKey(member[0])
		if _, isCleared := knownValues[name]; !isCleared {
			continue
		}
		value, isKept, err := m.mergeCleared(at, name, storedValues[name], member[1])
		if err != nil {
			return item{}, WithField(err, name)
		}
		if isKept {
			members = append(members, []item{member[0], value})
		}
	}
	slices.SortFunc(members, func(a, b []item) int { return bytes.Compare(a[0].encoded, b[0].encoded) })
	return newContainer(majorMap, len(members), slices.Concat(members...)), nil
}

func (m *merger) shouldKeep(path string) bool {
	if _, isDecided := m.isKept[path]; !isDecided {
		m.isKept[path] = true
	}
	return m.isKept[path]
}

// mergeOmitted merges a member that the type declares, but omits for its stored value, as with omitzero.
func (m *merger) mergeOmitted(at location, stored, updated item) (item, error) {
	if !hasFields(stored) {
		return m.mergeAdded(at, updated)
	}
	return m.mergeItems(at, stored, m.getKnownPart(at, stored), updated)
}

// getKnownPart is reencodeMember for a parsed member.
func (m *merger) getKnownPart(at location, stored item) item {
	if m.mergesCBORPart {
		return m.reencodeMember(at, stored.encoded)
	}
	return m.reencodeMember(at, Parts{Encoding: EncodingJSON, CBOR: stored.encoded, JSON: appendJSON(nil, stored)}.Join())
}

// findUnknownField reports whether stored has a field that the type does not declare. A null is not counted.
func (m *merger) findUnknownField(at location, stored, known item) bool {
	if stored.major != known.major || bytes.Equal(stored.encoded, known.encoded) {
		return false
	}
	if stored.major == majorArray {
		for index := range min(len(stored.children), len(known.children)) {
			if m.findUnknownField(at.locateElement(), stored.children[index], known.children[index]) {
				return true
			}
		}
	}
	if stored.major != majorMap {
		return false
	}
	knownValues := matchMembers(stored, known)
	for name, value := range stored.visitMembers {
		member := m.locateMember(at, name)
		knownValue, isKnown := knownValues[name]
		switch {
		case isKnown || value.isNull():
		case member.valueType == nil || hasCustomEncoding(at.getTargetType()):
			return true
		default:
			knownValue = m.getKnownPart(member, value)
		}
		if m.findUnknownField(member, value, knownValue) {
			return true
		}
	}
	return false
}

// mergeCleared merges a member that the update omits. That removes a map entry and the content of a pointer or a slice.
// A struct still exists, with the zero value.
func (m *merger) mergeCleared(object location, name string, stored, known item) (merged item, isKept bool, err error) {
	at, objectType := m.locateMember(object, name), object.getTargetType()
	stillExists := hasKind(at.valueType, reflect.Struct, reflect.Array) || at.valueType == nil && known.major == majorMap
	if !stillExists || !hasKind(objectType, reflect.Struct) {
		m.addRemoved(at, stored, known, nil)
		return item{}, false, nil
	}
	zero := m.reencodeMember(at, nil)
	merged, err = m.mergeItems(at, stored, known, zero)
	return merged, !bytes.Equal(merged.encoded, zero.encoded), err
}

// reencodeMember returns the known part of data, or an empty object if the type of the member does not tell it.
func (m *merger) reencodeMember(at location, data []byte) item {
	if at.valueType != nil {
		if encoded, err := reencodeValue(at.valueType, data); err == nil {
			if known, err := m.parsePart(encoded); err == nil {
				return known
			}
		}
	}
	return newContainer(majorMap, 0, nil)
}

// mergeArrays identifies an element by its known part, so elements may be added, removed and moved.
func (m *merger) mergeArrays(array location, stored, known, updated item) (item, error) {
	at, unusedIndexes := array.locateElement(), map[string][]int{}
	for index, element := range known.children {
		unusedIndexes[string(element.encoded)] = append(unusedIndexes[string(element.encoded)], index)
	}
	allIndexes := maps.Clone(unusedIndexes)
	elements := make([]item, len(updated.children))
	for index, element := range updated.children {
		var err error
		if candidates := unusedIndexes[string(element.encoded)]; len(candidates) == 0 {
			elements[index], err = m.mergeAdded(at, element)
		} else {
			unusedIndexes[string(element.encoded)] = candidates[1:]
			elements[index], err = m.mergeItems(at, stored.children[candidates[0]], element, element)
		}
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
		hasUnknownField := func(other int) bool { return m.findUnknownField(at, stored.children[other], element) }
		if index == unused[0] && len(unused) < len(all) && slices.ContainsFunc(all, isDifferent) &&
			slices.ContainsFunc(all, hasUnknownField) {
			return item{}, WithIndex(errAmbiguousElement, index)
		}
		m.addRemoved(at, stored.children[index], element, nil)
	}
	return newContainer(majorArray, len(elements), elements), nil
}

func newContainer(major byte, length int, children []item) item {
	encoded := appendHead(nil, major, uint64(length))
	for _, child := range children {
		encoded = append(encoded, child.encoded...)
	}
	return item{head: head{major: major}, encoded: encoded, children: children}
}
