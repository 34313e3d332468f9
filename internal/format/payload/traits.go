package payload

import (
	"encoding"
	"encoding/json"
	"reflect"
	"regexp"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// typeTraits describe a Go type together with all types that it contains.
type typeTraits struct {
	// isPlain means that the CBOR library maps the type exactly as encoding/json does, so that no JSON text is
	// needed: booleans, integers and strings in pointers, slices, maps with string keys and simple structs.
	isPlain bool
	// hasReferences means a pointer, slice or map, whose previous content the two libraries reuse differently.
	hasReferences    bool
	hasUnknownFields bool
	// customizesCBOR means a cbor struct tag or a method UnmarshalCBOR.
	customizesCBOR bool
	// hasPointerEncoder means a method MarshalJSON or MarshalText with a pointer receiver.
	hasPointerEncoder bool
	// hasParsedKeys means a map in which different names can decode to one key.
	hasParsedKeys bool
}

var (
	traitsByType sync.Map
	plainTag     = regexp.MustCompile(`^\w*(,omitempty)?$`)

	// plainDecodeMode refuses every name that is not exactly a field's, which leaves those to encoding/json.
	plainDecodeMode = requireMode(cbor.DecOptions{
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		MaxNestedLevels:   limits.MaxPayloadDepth,
		TagsMd:            cbor.TagsForbidden,
		FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode())
)

func getTraits(valueType reflect.Type) typeTraits {
	if cached, exists := traitsByType.Load(valueType); exists {
		return cached.(typeTraits)
	}
	traits := typeTraits{isPlain: true}
	traits.visitType(valueType, map[reflect.Type]bool{})
	traitsByType.Store(valueType, traits)
	return traits
}

// visitType maps each visited type in isEnclosing, to true while its parts are visited.
func (t *typeTraits) visitType(valueType reflect.Type, isEnclosing map[reflect.Type]bool) {
	if isRecursive, isVisited := isEnclosing[valueType]; isVisited {
		t.isPlain = t.isPlain && !isRecursive // Only encoding/json detects a cyclic value.
		return
	}
	isEnclosing[valueType] = true
	t.customizesCBOR = t.customizesCBOR || hasMethods[cbor.Unmarshaler](valueType)
	if hasCustomDecoding(valueType) || hasCustomEncoding(valueType) || hasMethods[cbor.Marshaler](valueType) ||
		valueType == reflect.TypeFor[json.Number]() {
		t.isPlain = false
	}
	t.hasPointerEncoder = t.hasPointerEncoder || hasPointerMethods[json.Marshaler](valueType) ||
		hasPointerMethods[encoding.TextMarshaler](valueType)
	kind := valueType.Kind()
	t.hasReferences = t.hasReferences || kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map
	switch kind {
	case reflect.Struct:
		t.visitFields(valueType, isEnclosing)
	case reflect.Pointer:
		t.visitType(valueType.Elem(), isEnclosing)
	case reflect.Slice, reflect.Array:
		t.isPlain = t.isPlain && kind == reflect.Slice && valueType.Elem().Kind() != reflect.Uint8
		t.visitType(valueType.Elem(), isEnclosing)
	case reflect.Map:
		t.hasParsedKeys = t.hasParsedKeys || isParsedKey(valueType.Key())
		t.isPlain = t.isPlain && valueType.Key() == reflect.TypeFor[string]()
		t.visitType(valueType.Elem(), isEnclosing)
	default:
		t.isPlain = t.isPlain && (kind >= reflect.Bool && kind <= reflect.Uint64 || kind == reflect.String)
	}
	isEnclosing[valueType] = false
}

func (t *typeTraits) visitFields(structure reflect.Type, isEnclosing map[reflect.Type]bool) {
	isNameUsed := map[string]bool{}
	for field := range structure.Fields() {
		t.hasUnknownFields = t.hasUnknownFields || isUnknownFields(field)
		if isUnknownFields(field) && field.Tag == "" {
			continue
		}
		tag := field.Tag.Get("json")
		name, _, _ := strings.Cut(tag, ",")
		if name == "" {
			name = field.Name
		}
		_, hasCBORTag := field.Tag.Lookup("cbor")
		if hasCBORTag || field.Anonymous || !plainTag.MatchString(tag) || isNameUsed[name] {
			t.isPlain = false
		}
		t.customizesCBOR, isNameUsed[name] = t.customizesCBOR || hasCBORTag, true
		t.visitType(field.Type, isEnclosing)
	}
}

func hasMethods[Interface any](valueType reflect.Type) bool {
	return reflect.PointerTo(valueType).Implements(reflect.TypeFor[Interface]())
}

func hasPointerMethods[Interface any](valueType reflect.Type) bool {
	return hasMethods[Interface](valueType) && !valueType.Implements(reflect.TypeFor[Interface]())
}

func isParsedKey(keyType reflect.Type) bool {
	return keyType.Kind() != reflect.String || hasCustomDecoding(keyType)
}

func hasCustomEncoding(valueType reflect.Type) bool {
	return hasMethods[json.Marshaler](valueType) || hasMethods[encoding.TextMarshaler](valueType)
}

func hasCustomDecoding(valueType reflect.Type) bool {
	return hasMethods[cbor.Unmarshaler](valueType) || hasMethods[json.Unmarshaler](valueType) ||
		hasMethods[encoding.TextUnmarshaler](valueType)
}
