package payload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// maxProbedPaths bounds the probes of one value, each of which decodes it. Further paths are probed once per name.
const maxProbedPaths = 64

// FindDroppedField returns the path, such as "legs[].carrier", of a field of stored that is not null, and that reading
// and writing it as T would lose, or "". It returns an error if stored has fields and does not decode as T.
func (c Codec[T]) FindDroppedField(stored []byte) (path string, err error) {
	var flatValue T
	if len(stored) == 0 || c.DecodeFlat(stored, LenientPayload, &flatValue, &StringArena{}) {
		return "", nil
	}
	root, _ := Split(stored).parseValue()
	if !hasFields(root) {
		return "", nil
	}
	if err := Unmarshal(stored, new(T)); err != nil {
		return "", fmt.Errorf("the stored value has fields, and does not decode: %w", err)
	}
	return strings.TrimPrefix(findDroppedField(root, reflect.TypeFor[T](), Split(stored).Encoding), "."), nil
}

func findDroppedField(value item, valueType reflect.Type, encoding Encoding) (path string) {
	valueType = removePointers(valueType)
	switch {
	case !hasFields(value) || valueType.Kind() == reflect.Interface:
	case isOpaque(valueType):
		return probeDroppedField(value, valueType, encoding)
	case valueType.Kind() == reflect.Struct && value.major == majorMap:
		layout := getStructLayout(valueType)
		for name, child := range value.visitMembers {
			if member := layout.findMember(name, encoding != EncodingJSON); member != nil {
				if path := findDroppedField(child, member.Type, encoding); path != "" {
					return "." + name + path
				}
			} else if layout.unknownIndex == nil && !child.isNull() {
				return "." + cmp.Or(name, `""`)
			}
		}
	case hasElements(valueType):
		for _, child := range value.children {
			if path := findDroppedField(child, valueType.Elem(), encoding); path != "" {
				return "[]" + path
			}
		}
	}
	return ""
}

// probeDroppedField handles a type with its own methods. A dropped field is missing from the written value, and has no
// effect on the decoded one. So it is neither an omitted zero nor a former name that the type reads.
func probeDroppedField(value item, valueType reflect.Type, encoding Encoding) (path string) {
	prober := fieldProber{root: value, valueType: valueType}
	prober.usesCBOR = encoding == EncodingProtocol1 || prober.decodeValue(value) == nil
	decoded := prober.decodeValue(value)
	prober.goFields = MarshalGoFields(decoded)
	written, _ := Marshal(decoded)
	known, _ := Split(written).parseValue()
	isProbed := map[string]bool{}
	for index, path := range slices.Compact(slices.Sorted(slices.Values(appendMissingPaths(nil, "", value, known)))) {
		name := path[strings.LastIndex(path, "."):]
		if (index < maxProbedPaths || !isProbed[name]) && prober.isIgnored(path) {
			return path
		}
		isProbed[name] = true
	}
	return ""
}

func hasFields(value item) bool {
	return value.major == majorMap && len(value.children) > 0 || slices.ContainsFunc(value.children, hasFields)
}

// appendMissingPaths appends the path of each field of stored, at any depth, that is not null and that known lacks.
func appendMissingPaths(paths []string, path string, stored, known item) []string {
	if known.major != stored.major {
		known = item{}
	}
	switch stored.major {
	case majorArray:
		for index, element := range stored.children {
			var knownElement item
			if index < len(known.children) {
				knownElement = known.children[index]
			}
			paths = appendMissingPaths(paths, path+"[]", element, knownElement)
		}
	case majorMap:
		knownValues := matchMembers(stored, known)
		for name, value := range stored.visitMembers {
			knownValue, exists := knownValues[name]
			if !exists && !value.isNull() {
				paths = append(paths, path+"."+name)
			}
			paths = appendMissingPaths(paths, path+"."+name, value, knownValue)
		}
	}
	return paths
}

// fieldProber decodes modified copies of root.
type fieldProber struct {
	root      item
	valueType reflect.Type
	usesCBOR  bool
	// goFields describes the decoded root.
	goFields []byte
}

// decodeValue returns a pointer to the decoded value, or nil if decoding fails or panics.
func (p *fieldProber) decodeValue(value item) any {
	defer func() { _ = recover() }()
	pointer := reflect.New(p.valueType).Interface()
	if p.usesCBOR && unmarshalCBOR(value.encoded, pointer, false) != nil ||
		!p.usesCBOR && json.Unmarshal(appendJSON(nil, value), pointer) != nil {
		return nil
	}
	return pointer
}

// isIgnored compares decoded values, because errors alone prove nothing: an UnmarshalJSON method may suppress the
// error of a field that it reads, or parse a field that it then discards.
func (p *fieldProber) isIgnored(path string) bool {
	hasNoEffect := func(edit fieldEdit) bool {
		return bytes.Equal(MarshalGoFields(p.decodeValue(editPaths("", p.root, path, edit))), p.goFields)
	}
	return hasNoEffect(invalidateField) || hasNoEffect(removeField) && hasNoEffect(changeField)
}

func removeField(item) (item, bool) { return item{}, false }

// changeField returns another value of the same JSON type. Objects become undecodable, as their members have own paths.
func changeField(value item) (item, bool) {
	var encoded []byte
	_, isFloat := value.getFloat()
	switch {
	case value.isNull():
		return value, true
	case value.major == majorArray && len(value.children) > 0:
		elements := make([]item, len(value.children))
		for index, element := range value.children {
			elements[index], _ = changeField(element)
		}
		return newContainer(majorArray, len(elements), elements), true
	case value.major == majorText:
		encoded = appendString(nil, majorText, string(value.content)+"1")
	case isFloat || value.major == majorLiteral || value.getInteger() != nil:
		encoded = appendHead(nil, majorUnsigned, 1)
		if appendJSON(nil, value)[0] == '1' {
			encoded = appendHead(nil, majorUnsigned, 2)
		}
	case value.major == majorSimple && (value.info == infoFalse || value.info == infoTrue):
		encoded = appendHead(nil, majorSimple, uint64(infoFalse+infoTrue-value.info))
	default:
		return undecodableItem, true
	}
	changed, _ := parseItem(encoded)
	return changed, true
}

// undecodableItem is skipped as the value of an unknown field, but decodes into no type except json.RawMessage. In
// CBOR it is a time whose content is not text.
var undecodableItem = item{head: head{major: majorLiteral}, content: []byte("[1e999]"), encoded: []byte{0xc0, 0}}

// fieldEdit returns the replacement for the value of a field, or false to remove the field.
type fieldEdit func(value item) (replacement item, isKept bool)

func invalidateField(item) (item, bool) { return undecodableItem, true }

// editPaths applies edit to each field at selectedPath.
func editPaths(path string, value item, selectedPath string, edit fieldEdit) item {
	children := make([]item, 0, len(value.children))
	switch value.major {
	case majorArray:
		for _, child := range value.children {
			children = append(children, editPaths(path+"[]", child, selectedPath, edit))
		}
		return newContainer(majorArray, len(children), children)
	case majorMap:
		for member := range slices.Chunk(value.children, 2) {
			if fieldPath := path + "." + formatKey(member[0]); fieldPath != selectedPath {
				children = append(children, member[0], editPaths(fieldPath, member[1], selectedPath, edit))
			} else if replacement, isKept := edit(member[1]); isKept {
				children = append(children, member[0], replacement)
			}
		}
		return newContainer(majorMap, len(children)/2, children)
	}
	return value
}
