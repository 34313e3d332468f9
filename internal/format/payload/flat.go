package payload

import (
	"bytes"
	"encoding"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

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

type flatField struct {
	name      string
	index     int
	kind      reflect.Kind // The result of getFlatKind.
	omitEmpty bool
	cborKey   []byte
}

var (
	// flatStructs maps a reflect.Type to its *flatStruct, which is nil if the type is not flat.
	flatStructs sync.Map
	flatName    = regexp.MustCompile(`^\w+$`)
)

// findFlatStruct returns the struct that value is or points to, and its description or nil.
func findFlatStruct(value any) (reflect.Value, *flatStruct) {
	target := reflect.Indirect(reflect.ValueOf(value))
	if target.Kind() != reflect.Struct {
		return target, nil
	}
	cached, found := flatStructs.Load(target.Type())
	if !found {
		cached, _ = flatStructs.LoadOrStore(target.Type(), newFlatStruct(target.Type()))
	}
	return target, cached.(*flatStruct)
}

func newFlatStruct(structType reflect.Type) *flatStruct {
	if structType.NumField() > maxFlatFields || hasMarshalingMethod(structType) {
		return nil
	}
	flat := &flatStruct{}
	for index := range structType.NumField() {
		declared := structType.Field(index)
		name, options, _ := strings.Cut(declared.Tag.Get("json"), ",")
		if name == "" {
			name = declared.Name
		}
		field := flatField{name, index, getFlatKind(declared.Type), options == "omitempty", appendString(nil, majorText, name)}
		isScalar := field.kind != reflect.Invalid
		isDuplicate := slices.ContainsFunc(flat.fields, func(other flatField) bool { return other.name == name })
		_, hasCBORTag := declared.Tag.Lookup("cbor")
		if !isScalar || isDuplicate || hasCBORTag || !declared.IsExported() || !flatName.MatchString(name) || options != "" && !field.omitEmpty {
			return nil
		}
		flat.fields = append(flat.fields, field)
	}
	flat.sortedFields = slices.SortedFunc(slices.Values(flat.fields), func(a, b flatField) int { return bytes.Compare(a.cborKey, b.cborKey) })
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

// findField returns the field with exactly that name, or nil.
func (f *flatStruct) findField(name string) *flatField {
	for index := range f.fields {
		if f.fields[index].name == name {
			return &f.fields[index]
		}
	}
	return nil
}

func (f *flatStruct) encodePayload(source reflect.Value) ([]byte, bool) {
	var storage [256]byte
	body, fieldCount := storage[:0], uint64(0)
	for index := range f.sortedFields {
		field := &f.sortedFields[index]
		value := source.Field(field.index)
		if field.omitEmpty && value.IsZero() {
			continue
		}
		body, fieldCount = append(body, field.cborKey...), fieldCount+1
		switch {
		case field.kind == reflect.String && !utf8.ValidString(value.String()):
			return nil, false
		case field.kind == reflect.String:
			body = appendString(body, majorText, value.String())
		case field.kind == reflect.Bool && value.Bool():
			body = appendHead(body, majorSimple, infoTrue)
		case field.kind == reflect.Bool:
			body = appendHead(body, majorSimple, infoFalse)
		case field.kind == reflect.Uint:
			body = appendHead(body, majorUnsigned, value.Uint())
		case value.Int() < 0:
			body = appendHead(body, majorNegative, uint64(^value.Int()))
		default:
			body = appendHead(body, majorUnsigned, uint64(value.Int()))
		}
	}
	return append(appendHead(newHeader(EncodingJSON, len(body)+2), majorMap, fieldCount), body...), true
}

// decodeCBOR makes one copy of data, which all decoded strings share.
func (f *flatStruct) decodeCBOR(data []byte, target reflect.Value) bool {
	text := string(data)
	// cutItem reads a head of definite length and, after that of a text string, its content.
	cutItem := func() (next head, content string, ok bool) {
		if len(data) == 0 {
			return next, "", false
		}
		if info := data[0] & 31; info > infoFloat64 || info >= infoOneByte && len(data) <= 1<<(info-infoOneByte) {
			return next, "", false
		}
		next, data = readHead(data)
		if next.major != majorText {
			return next, "", true
		}
		if next.argument > uint64(len(data)) {
			return next, "", false
		}
		content, data = text[len(text)-len(data):][:next.argument], data[next.argument:]
		return next, content, true
	}
	root, _, ok := cutItem()
	if !ok || root.major != majorMap {
		return false
	}
	var seenFields uint64
	for range root.argument {
		_, name, _ := cutItem() // Anything but a text string has the empty name, which no field has.
		field := f.findField(name)
		next, content, ok := cutItem()
		if !ok || field == nil || seenFields&(1<<field.index) != 0 {
			return false
		}
		seenFields |= 1 << field.index
		value, number := target.Field(field.index), int64(next.argument)
		switch {
		case field.kind == reflect.String && next.major == majorText && utf8.ValidString(content):
			value.SetString(content)
		case field.kind == reflect.Bool && next.major == majorSimple && (next.info == infoTrue || next.info == infoFalse):
			value.SetBool(next.info == infoTrue)
		case field.kind == reflect.Uint && next.major == majorUnsigned && !value.OverflowUint(next.argument):
			value.SetUint(next.argument)
		case field.kind != reflect.Int || next.major > majorNegative || number < 0 || value.OverflowInt(number):
			return false
		case next.major == majorNegative:
			value.SetInt(^number)
		default:
			value.SetInt(number)
		}
	}
	return len(data) == 0
}
