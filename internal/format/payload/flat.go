package payload

import (
	"encoding"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// maxFlatFields lets one uint64 hold a set of fields.
const maxFlatFields = 64

// flatStruct describes a struct whose fields are all exported strings, integers or booleans, and
// that has no marshaling methods. Every step decodes its input and replies again, so these common types
// bypass the libraries (journal/step-function.md).
//
// Invariant: a flat function either gives the library's result or reports false. After false, it has
// set only fields that the library sets too, unless the library fails.
type flatStruct struct {
	// fields is in the order of declaration, and sortedFields in that of deterministic CBOR.
	fields, sortedFields []flatField
}

var (
	// flatStructs maps a reflect.Type to its *flatStruct, which is nil if the type is not flat.
	flatStructs sync.Map
	flatName    = regexp.MustCompile(`^\w+$`)
)

// findFlatStruct returns the struct that value is or points to, and its description or nil.
func findFlatStruct(value any) (structPointer, *flatStruct) {
	if target := reflect.Indirect(reflect.ValueOf(value)); target.IsValid() {
		if flat := getFlatStruct(target.Type()); flat != nil {
			return getStructPointer(target), flat
		}
	}
	return structPointer{}, nil
}

// getFlatStruct returns the description of valueType, or nil if it is not a flat struct.
func getFlatStruct(valueType reflect.Type) *flatStruct {
	if valueType.Kind() != reflect.Struct {
		return nil
	}
	cached, found := flatStructs.Load(valueType)
	if !found {
		cached, _ = flatStructs.LoadOrStore(valueType, newFlatStruct(valueType))
	}
	return cached.(*flatStruct)
}

func newFlatStruct(structType reflect.Type) *flatStruct {
	if structType.NumField() > maxFlatFields || hasMarshalingMethod(structType) {
		return nil
	}
	flat := &flatStruct{}
	for index := range structType.NumField() {
		declared := structType.Field(index)
		if isUnknownFields(declared) && declared.Tag == "" {
			continue
		}
		name, options, _ := strings.Cut(declared.Tag.Get("json"), ",")
		if name == "" {
			name = declared.Name
		}
		field := flatField{
			name: name, offset: declared.Offset, size: declared.Type.Size(), kind: getFlatKind(declared.Type),
			omitEmpty: options == "omitempty",
			cborKey:   string(appendString(nil, majorText, name)), jsonKey: `"` + name + `":`,
		}
		isScalar := field.kind != reflect.Invalid
		isDuplicate := slices.ContainsFunc(flat.fields, func(other flatField) bool { return other.name == name })
		_, hasCBORTag := declared.Tag.Lookup("cbor")
		if !isScalar || isDuplicate || hasCBORTag || !declared.IsExported() || !flatName.MatchString(name) || options != "" && !field.omitEmpty {
			return nil
		}
		flat.fields = append(flat.fields, field)
	}
	flat.sortedFields = slices.SortedFunc(slices.Values(flat.fields), func(a, b flatField) int {
		return strings.Compare(a.cborKey, b.cborKey)
	})
	return flat
}

// getFlatKind returns reflect.Int for any signed integer, reflect.Uint for any unsigned one, reflect.String or
// reflect.Bool. It returns reflect.Invalid for a type that the libraries do not encode by its kind alone.
func getFlatKind(fieldType reflect.Type) reflect.Kind {
	switch kind := fieldType.Kind(); {
	case hasMarshalingMethod(fieldType) || !getTraits(fieldType).isPlain:
		return reflect.Invalid
	case kind >= reflect.Int && kind <= reflect.Int64:
		return reflect.Int
	case kind >= reflect.Uint && kind <= reflect.Uint64:
		return reflect.Uint
	case kind == reflect.String || kind == reflect.Bool:
		return kind
	}
	return reflect.Invalid
}

// hasMarshalingMethod avoids listing methods by reflection, which would make the linker keep all methods.
func hasMarshalingMethod(valueType reflect.Type) bool {
	switch reflect.New(valueType).Interface().(type) {
	case json.Marshaler, json.Unmarshaler, encoding.TextMarshaler, encoding.TextUnmarshaler, encoding.TextAppender,
		encoding.BinaryMarshaler, encoding.BinaryUnmarshaler, cbor.Marshaler, cbor.Unmarshaler:
		return true
	}
	return false
}

func (f *flatStruct) decodeData(data []byte, syntax Syntax, target structPointer, arena *StringArena) bool {
	if syntax == JSONText {
		return f.decodeJSON(data, target, arena)
	}
	parts := Split(data)
	return len(parts.JSON) == 0 && f.decodeCBOR(parts.CBOR, target, arena)
}

func hasPrefix(data []byte, prefix string) bool {
	return len(data) >= len(prefix) && string(data[:len(prefix)]) == prefix
}
