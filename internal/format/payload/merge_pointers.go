package payload

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
)

var errReassignedPointer = errors.New("a reassigned pointer would get another object's stored fields, which the type does not declare")

// maxIntermediateValues bounds the memory that a loop of reads retains.
const maxIntermediateValues = 16

// PointerOrigins records where the pointers in decoded map values were stored. The encoding of an update does not
// distinguish the assignment of an object from a change in place, but the identity of a pointer does.
//
// It retains the first and the last decoded value of each key, and the latest maxIntermediateValues others. The zero
// value is empty.
type PointerOrigins struct {
	lastByKey          map[string]*decodedValue
	intermediateValues []*decodedValue
	// A retained value is in unindexed until CheckPointers, which most programs never reach, moves it to byPointer.
	unindexed []*decodedValue
	byPointer map[any]pointerOrigin
}

type decodedValue struct {
	key       string
	valueType reflect.Type
	data      []byte
	pointers  pointerTree
	isFirst   bool
	// position is the index in PointerOrigins.unindexed, or -1.
	position int
}

type pointerOrigin struct {
	value     *decodedValue
	nodeIndex int32
}

// RecordPointers notes that data, the stored value of key, has decoded to value.
func RecordPointers[T any](origins *PointerOrigins, key, data []byte, value T) {
	valueType := reflect.TypeFor[T]()
	if !getTraits(valueType).hasStructPointers {
		return
	}
	if origins.lastByKey == nil {
		origins.lastByKey, origins.byPointer = map[string]*decodedValue{}, map[any]pointerOrigin{}
	}
	previous := origins.lastByKey[string(key)]
	if previous != nil && !previous.isFirst {
		origins.addIntermediateValue(previous)
	}
	decoded := &decodedValue{string(key), valueType, bytes.Clone(data), newPointerTree(value), previous == nil, len(origins.unindexed)}
	origins.lastByKey[decoded.key], origins.unindexed = decoded, append(origins.unindexed, decoded)
}

func (o *PointerOrigins) addIntermediateValue(value *decodedValue) {
	if len(o.intermediateValues) == maxIntermediateValues {
		o.removeValue(o.intermediateValues[0])
		o.intermediateValues = slices.Delete(o.intermediateValues, 0, 1)
	}
	o.intermediateValues = append(o.intermediateValues, value)
}

func (o *PointerOrigins) removeValue(value *decodedValue) {
	if value.position < 0 {
		for _, pointer := range value.pointers.visitPointers {
			delete(o.byPointer, pointer)
		}
		return
	}
	lastIndex := len(o.unindexed) - 1
	last := o.unindexed[lastIndex]
	o.unindexed[value.position], last.position = last, value.position
	o.unindexed = o.unindexed[:lastIndex]
}

func (o *PointerOrigins) indexPointers() {
	for _, value := range o.unindexed {
		value.position = -1
		for nodeIndex, pointer := range value.pointers.visitPointers {
			o.byPointer[pointer] = pointerOrigin{value, nodeIndex}
		}
	}
	o.unindexed = nil
}

// CheckPointers returns an error if merged, the result of KeepUnknownFields for value at key, gives the object of a
// recorded pointer an unknown field that it did not have at its origin.
func CheckPointers[T any](origins *PointerOrigins, key, merged []byte, value T) error {
	origins.indexPointers()
	if len(origins.byPointer) == 0 {
		return nil
	}
	target := &decodedValue{key: string(key), valueType: reflect.TypeFor[T](), data: merged, pointers: newPointerTree(value)}
	m, indexes := merger{fieldTypes: map[fieldKey]reflect.Type{}}, map[*decodedValue]objectIndex{}
	findObject := func(decoded *decodedValue, path string) storedObject {
		if indexes[decoded] == nil {
			indexes[decoded] = m.indexObjects(decoded)
		}
		return indexes[decoded][path]
	}
	var refusedPaths []string
	for nodeIndex, pointer := range target.pointers.visitPointers {
		origin, isRecorded := origins.byPointer[pointer]
		if !isRecorded {
			continue
		}
		path, originPath := target.pointers.formatPath(nodeIndex), origin.value.pointers.formatPath(origin.nodeIndex)
		if origin.value.key == target.key && originPath == path {
			continue
		}
		object := findObject(target, path)
		if m.findUnknownField(location{valueType: reflect.TypeOf(pointer)}, object.stored, object.known) &&
			!findObject(origin.value, originPath).hasUnknownFieldsOf(object) {
			refusedPaths = append(refusedPaths, path)
		}
	}
	if len(refusedPaths) > 0 {
		return prependPath(errReassignedPointer, Abbreviate(slices.Min(refusedPaths))) // Replicas must name the same path.
	}
	return nil
}

// storedObject is a part of a stored value, and its known part.
type storedObject struct{ stored, known item }

// visitObjects calls visit for each JSON object in o.
func (o storedObject) visitObjects(path string, visit func(path string, object storedObject)) {
	switch {
	case o.stored.major != o.known.major:
	case o.known.major == majorArray:
		for index := range min(len(o.stored.children), len(o.known.children)) {
			storedObject{o.stored.children[index], o.known.children[index]}.visitObjects(formatElementPath(path, index), visit)
		}
	case o.known.major == majorMap:
		visit(path, o)
		storedValues := matchMembers(o.known, o.stored)
		for name, value := range o.known.visitMembers {
			storedObject{storedValues[name], value}.visitObjects(formatMemberPath(path, name), visit)
		}
	}
}

// listUnknownFields returns the sorted paths and values of the members that only the stored part has.
func (o storedObject) listUnknownFields() (fields []string) {
	o.visitObjects("", func(path string, object storedObject) {
		knownValues := matchMembers(object.stored, object.known)
		for name, value := range object.stored.visitMembers {
			if _, isKnown := knownValues[name]; !isKnown && !value.isNull() {
				fields = append(fields, formatMemberPath(path, name)+string(value.encoded))
			}
		}
	})
	slices.Sort(fields)
	return fields
}

func (o storedObject) hasUnknownFieldsOf(other storedObject) bool {
	fields := o.listUnknownFields()
	return !slices.ContainsFunc(other.listUnknownFields(), func(field string) bool {
		_, exists := slices.BinarySearch(fields, field)
		return !exists
	})
}

// objectIndex has the objects of a stored value, by the paths of pointerTree.
type objectIndex map[string]storedObject

// indexObjects returns an empty index if value.data does not decode.
func (m *merger) indexObjects(value *decodedValue) objectIndex {
	knownData, _ := reencodeValue(value.valueType, value.data)
	stored, _ := m.parsePart(value.data)
	known, _ := m.parsePart(knownData)
	if Split(value.data).Encoding == EncodingProtocol1 {
		stored = m.renameCBORMembers(location{valueType: value.valueType}, stored)
	}
	objects := objectIndex{}
	storedObject{stored, known}.visitObjects("", func(path string, object storedObject) { objects[path] = object })
	return objects
}
