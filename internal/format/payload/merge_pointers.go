package payload

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
)

var errReassignedPointer = errors.New("a reassigned pointer would get another object's stored fields, which the type does not declare")

// PointerOrigins records where the pointers in decoded map values were stored. The encoding of an update does not
// distinguish the assignment of an object from a change in place, but the identity of a pointer does.
//
// It retains only the last decoded value of each key, which bounds its memory. The zero value is empty.
type PointerOrigins struct {
	byKey     map[string]*decodedValue
	byPointer map[any]pointerOrigin
}

type decodedValue struct {
	key       string
	valueType reflect.Type
	data      []byte
	pointers  pointerIndex
}

type pointerOrigin struct {
	value *decodedValue
	path  string
}

// RecordPointers notes that data, the stored value of key, has decoded to value.
func RecordPointers[T any](origins *PointerOrigins, key, data []byte, value T) {
	valueType := reflect.TypeFor[T]()
	if !getTraits(valueType).hasStructPointers {
		return
	}
	if origins.byKey == nil {
		origins.byKey, origins.byPointer = map[string]*decodedValue{}, map[any]pointerOrigin{}
	}
	if previous := origins.byKey[string(key)]; previous != nil {
		for _, path := range previous.pointers.listPaths() {
			delete(origins.byPointer, previous.pointers[path])
		}
	}
	decoded := &decodedValue{string(key), valueType, bytes.Clone(data), pointerIndex{}}
	decoded.pointers.addPointers("", reflect.ValueOf(value), nil)
	origins.byKey[decoded.key] = decoded
	for _, path := range decoded.pointers.listPaths() {
		origins.byPointer[decoded.pointers[path]] = pointerOrigin{decoded, path}
	}
}

// CheckPointers returns an error if merged, the result of KeepUnknownFields for value at key, gives the object of a
// recorded pointer an unknown field that it did not have at its origin.
func CheckPointers[T any](origins *PointerOrigins, key, merged []byte, value T) error {
	if len(origins.byPointer) == 0 {
		return nil
	}
	target := &decodedValue{string(key), reflect.TypeFor[T](), merged, pointerIndex{}}
	target.pointers.addPointers("", reflect.ValueOf(value), nil)
	m, indexes := merger{fieldTypes: map[fieldKey]reflect.Type{}}, map[*decodedValue]objectIndex{}
	findObject := func(decoded *decodedValue, path string) storedObject {
		if indexes[decoded] == nil {
			indexes[decoded] = m.indexObjects(decoded)
		}
		return indexes[decoded][path]
	}
	for _, path := range target.pointers.listPaths() {
		pointer := target.pointers[path]
		origin, isRecorded := origins.byPointer[pointer]
		if !isRecorded || origin.value.key == target.key && origin.path == path {
			continue
		}
		object := findObject(target, path)
		if m.findUnknownField(location{valueType: reflect.TypeOf(pointer)}, object.stored, object.known) &&
			!findObject(origin.value, origin.path).hasUnknownFieldsOf(object) {
			return prependPath(errReassignedPointer, Abbreviate(path))
		}
	}
	return nil
}

// formatMemberPath quotes name, so that different members have different paths.
func formatMemberPath(path, name string) string { return path + "[" + strconv.Quote(name) + "]" }

func formatElementPath(path string, index int) string { return path + "[" + strconv.Itoa(index) + "]" }

// pointerIndex has the pointers to structs in a Go value, by their paths in its encoding.
type pointerIndex map[string]any

func (p pointerIndex) listPaths() []string { return slices.Sorted(maps.Keys(p)) }

// addPointers skips the types with their own encoding, whose paths are unknown. ancestors has the pointers that lead to
// value, to end a cycle.
func (p pointerIndex) addPointers(path string, value reflect.Value, ancestors []any) {
	if !value.IsValid() || !getTraits(value.Type()).hasStructPointers ||
		hasCustomEncoding(value.Type()) || hasCustomDecoding(value.Type()) {
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		if slices.Contains(ancestors, value.Interface()) {
			return
		}
		ancestors = append(ancestors, value.Interface())
		// Distinct variables of size zero may share an address.
		if target := value.Elem(); target.Kind() == reflect.Struct && target.Type().Size() > 0 {
			p[path] = value.Interface()
		}
		p.addPointers(path, value.Elem(), ancestors)
	case reflect.Struct:
		for _, field := range listEncodedFields(value.Type()) {
			if member, err := value.FieldByIndexErr(field.Index); err == nil && member.CanInterface() {
				p.addPointers(formatMemberPath(path, field.Name), member, ancestors)
			}
		}
	case reflect.Slice, reflect.Array:
		for index := range value.Len() {
			p.addPointers(formatElementPath(path, index), value.Index(index), ancestors)
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			switch {
			case hasCustomEncoding(key.Type()):
			case key.CanInt():
				p.addPointers(formatMemberPath(path, strconv.FormatInt(key.Int(), 10)), element, ancestors)
			case key.CanUint():
				p.addPointers(formatMemberPath(path, strconv.FormatUint(key.Uint(), 10)), element, ancestors)
			case key.Kind() == reflect.String:
				p.addPointers(formatMemberPath(path, key.String()), element, ancestors)
			}
		}
	}
}

var encodedFieldsByType sync.Map

// listEncodedFields returns the fields of structure that encoding/json writes, with the JSON name as Name.
func listEncodedFields(structure reflect.Type) (fields []reflect.StructField) {
	if cached, exists := encodedFieldsByType.Load(structure); exists {
		return cached.([]reflect.StructField)
	}
	for _, field := range reflect.VisibleFields(structure) {
		tagName, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		field.Name = cmp.Or(tagName, field.Name)
		if _, found := findField(structure, field.Name, "json"); slices.Equal(found.Index, field.Index) {
			fields = append(fields, field)
		}
	}
	encodedFieldsByType.Store(structure, fields)
	return fields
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

// objectIndex has the objects of a stored value, by the paths of pointerIndex.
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
