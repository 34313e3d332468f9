package payload

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
)

// UnknownFields holds the members of a stored object that the struct which embeds it does not declare. Only
// AttachUnknownFields and InsertUnknownFields see them.
type UnknownFields struct {
	// Each is empty, or the object for one part of the payload. Strings keep the struct comparable, and its copies independent.
	json, cbor string
	// isProtocol1 means that the members need that encoding, because their names and forms in JSON depend on their Go types.
	isProtocol1 bool
}

// ErrMixedEncodings means that no encoding represents both the unknown fields of a value and the rest of it.
var ErrMixedEncodings = errors.New("it keeps unknown fields of worker protocol 1, whose encoding would change another field")

func isUnknownFields(field reflect.StructField) bool {
	return field.Anonymous && field.Type == reflect.TypeFor[UnknownFields]()
}

// AttachUnknownFields fills each UnknownFields in *target, into which data has been decoded.
func AttachUnknownFields(data []byte, target any) {
	if !getTraits(reflect.TypeOf(target)).hasUnknownFields {
		return
	}
	parts := Split(data)
	for _, isCBOR := range []bool{false, true} {
		if !isCBOR && parts.Encoding == EncodingProtocol1 {
			continue
		}
		walker := structWalker{modifiesValues: true, usesCBORTags: isCBOR || parts.Encoding != EncodingJSON}
		walker.visitStruct = func(object item, layout *structLayout, unknown *UnknownFields) item {
			switch members := walker.selectUndeclared(object, layout); {
			case len(members) == 0:
			case isCBOR:
				unknown.cbor = string(newContainer(majorMap, len(members)/2, members).encoded)
				unknown.isProtocol1 = parts.Encoding == EncodingProtocol1
			default:
				unknown.json = string(appendJSON(nil, item{head: object.head, children: members}))
			}
			return object
		}
		walker.walkValue(parts.parsePart(isCBOR), reflect.ValueOf(target))
	}
}

// parsePart returns the value of valid parts, or the one that readers of protocol 1 get.
func (p Parts) parsePart(isCBOR bool) item {
	if isCBOR {
		p = Parts{CBOR: p.CBOR}
	}
	root, _ := p.parseValue()
	return root
}

// InsertUnknownFields returns data, the encoding of *source, with the members of each UnknownFields in it.
func InsertUnknownFields(data []byte, source any) ([]byte, error) {
	if !getTraits(reflect.TypeOf(source)).hasUnknownFields {
		return data, nil
	}
	var isChanged, needsProtocol1, needsJSON bool
	insertMembers := func(isCBOR bool) item {
		walker := structWalker{usesCBORTags: isCBOR}
		walker.visitStruct = func(object item, layout *structLayout, unknown *UnknownFields) item {
			if *unknown == (UnknownFields{}) {
				return object
			}
			kept := Parts{Encoding: EncodingJSON, JSON: []byte(unknown.json), CBOR: []byte(unknown.cbor)}
			object.children, isChanged = slices.Concat(object.children, walker.selectUndeclared(kept.parsePart(isCBOR), layout)), true
			needsProtocol1 = needsProtocol1 || unknown.isProtocol1
			needsJSON = needsJSON || isCBOR && needsProtocol1 && !haveEqualValues(kept.Join(), kept.CBOR, ShortestFloats)
			return object
		}
		return walker.walkValue(Split(data).parsePart(isCBOR), reflect.ValueOf(source))
	}
	root := insertMembers(false)
	if !isChanged {
		return data, nil
	}
	parts := newParts(appendJSON(nil, encodeItem(root)), encodeItem(insertMembers(true)).encoded)
	if needsProtocol1 {
		if needsJSON || !isExactInProtocol1(data, source) {
			return nil, ErrMixedEncodings
		}
		parts = Parts{CBOR: parts.CBOR}
	}
	return parts.Join(), parts.Validate()
}

// isExactInProtocol1 reports whether the CBOR part of data, the encoding of *source, decodes to *source or as data does.
func isExactInProtocol1(data []byte, source any) bool {
	valueType := reflect.TypeOf(source).Elem()
	expected, actual := reflect.New(valueType).Interface(), reflect.New(valueType).Interface()
	if errors.Join(Unmarshal(data, expected), Unmarshal(Split(data).CBOR, actual)) != nil {
		return false
	}
	goFields := MarshalGoFields(actual)
	return bytes.Equal(goFields, MarshalGoFields(expected)) || bytes.Equal(goFields, MarshalGoFields(source))
}

// encodeItem returns value, whose children have changed, with sorted members and its encoding.
func encodeItem(value item) item {
	if value.major != majorArray && value.major != majorMap {
		return value
	}
	for index, child := range value.children {
		value.children[index] = encodeItem(child)
	}
	if value.major == majorArray {
		return newContainer(majorArray, len(value.children), value.children)
	}
	pairs := slices.SortedFunc(slices.Chunk(value.children, 2), func(a, b []item) int { return bytes.Compare(a[0].encoded, b[0].encoded) })
	return newContainer(majorMap, len(pairs), slices.Concat(pairs...))
}

// structWalker walks an item together with the Go value that it encodes.
type structWalker struct {
	// visitStruct returns the replacement for the object of a struct that embeds unknown.
	visitStruct                  func(object item, layout *structLayout, unknown *UnknownFields) item
	modifiesValues, usesCBORTags bool
}

// walkValue modifies and returns encoded. It does not update the field item.encoded.
func (w *structWalker) walkValue(encoded item, value reflect.Value) item {
	for value.Kind() == reflect.Pointer {
		value = value.Elem()
	}
	switch kind := value.Kind(); {
	case !value.IsValid() || !getTraits(value.Type()).hasUnknownFields || isOpaque(value.Type()):
	case encoded.major == majorMap && kind == reflect.Struct:
		return w.walkStruct(encoded, value)
	case encoded.major == majorMap && kind == reflect.Map:
		w.walkEntries(encoded, value)
	case encoded.major == majorArray && (kind == reflect.Slice || kind == reflect.Array):
		for index := range min(len(encoded.children), value.Len()) {
			encoded.children[index] = w.walkValue(encoded.children[index], value.Index(index))
		}
	}
	return encoded
}

func (w *structWalker) walkStruct(object item, value reflect.Value) item {
	layout := getStructLayout(value.Type())
	for pair := range slices.Chunk(object.children, 2) {
		if member := layout.findMember(formatKey(pair[0]), w.usesCBORTags); member != nil {
			field, _ := value.FieldByIndexErr(member.Index) // It is invalid behind an embedded nil pointer.
			pair[1] = w.walkValue(pair[1], field)
		}
	}
	if unknown, err := value.FieldByIndexErr(layout.unknownIndex); err == nil && layout.unknownIndex != nil {
		return w.visitStruct(object, layout, unknown.Addr().Interface().(*UnknownFields))
	}
	return object
}

func (w *structWalker) walkEntries(object item, entries reflect.Value) {
	for pair := range slices.Chunk(object.children, 2) {
		keys := reflect.New(reflect.MapOf(entries.Type().Key(), reflect.TypeFor[int]()))
		_ = json.Unmarshal(append(appendJSONString([]byte("{"), formatKey(pair[0])), ":0}"...), keys.Interface())
		for key := range keys.Elem().Seq() { // There is one key, or none after an error.
			element := reflect.New(entries.Type().Elem()).Elem()
			if stored := entries.MapIndex(key); stored.IsValid() {
				element.Set(stored)
				pair[1] = w.walkValue(pair[1], element)
				if w.modifiesValues {
					entries.SetMapIndex(key, element)
				}
			}
		}
	}
}

// selectUndeclared returns the alternating names and values of the members of object that layout lacks.
func (w *structWalker) selectUndeclared(object item, layout *structLayout) (members []item) {
	for pair := range slices.Chunk(object.children, 2) {
		if layout.findMember(formatKey(pair[0]), w.usesCBORTags) == nil {
			members = append(members, pair...)
		}
	}
	return members
}
