package payload

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
)

// maxProbedPaths bounds the values of which every field is probed, which takes quadratic time.
const maxProbedPaths = 256

// ListIgnoredPaths returns the sorted paths of the outermost fields that have no effect on decoding into target, a
// pointer. If the value cannot be analyzed, that is the empty path.
func (r Recorded) ListIgnoredPaths(target any) []string {
	root, err := r.parseValue()
	if err != nil {
		return []string{""}
	}
	candidates := listCandidatePaths(root, target)
	if len(candidates) == 0 {
		return nil
	}
	prober := fieldProber{root: root, valueType: reflect.TypeOf(target).Elem()}
	prober.usesCBOR = !r.IsReply && (Split(r.Data).Encoding == EncodingProtocol1 || prober.decodeFields(root) == nil)
	prober.goFields = prober.decodeFields(root)
	if prober.goFields == nil {
		return []string{""}
	}
	isIgnored, outermost := newPathSelector(selectPaths(candidates, prober.areIgnored)), map[string]bool{}
	replacePaths("", root, func(path string) bool {
		if isIgnored(path) {
			outermost[path] = true
		}
		return outermost[path]
	})
	return slices.Sorted(maps.Keys(outermost))
}

// listCandidatePaths returns the sorted paths of the fields of root that target may have ignored.
func listCandidatePaths(root item, target any) []string {
	listPaths := func(known item) []string {
		return slices.Compact(slices.Sorted(slices.Values(appendMissingPaths(nil, "", root, known))))
	}
	allPaths := listPaths(item{})
	encoded, err := Marshal(target)
	// A MarshalJSON method may write a field that the type does not read.
	if err != nil || !getTraits(reflect.TypeOf(target).Elem()).isPlain && len(allPaths) <= maxProbedPaths {
		return allPaths
	}
	known, _ := Split(encoded).parseValue()
	return listPaths(known)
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
	// goFields is the result of decodeFields for root.
	goFields []byte
}

// decodeFields returns MarshalGoFields of the decoded value, or nil if decoding fails or panics.
func (p *fieldProber) decodeFields(value item) []byte {
	defer func() { _ = recover() }()
	pointer := reflect.New(p.valueType).Interface()
	if p.usesCBOR && unmarshalCBOR(value.encoded, pointer, false) != nil ||
		!p.usesCBOR && json.Unmarshal(appendJSON(nil, value), pointer) != nil {
		return nil
	}
	return MarshalGoFields(pointer)
}

// areIgnored compares decoded values, because errors alone prove nothing: an UnmarshalJSON method may suppress the
// error of a field that it reads, or parse a field that it then discards.
func (p *fieldProber) areIgnored(sortedPaths []string) bool {
	hasNoEffect := func(edit fieldEdit) bool {
		return bytes.Equal(p.decodeFields(editPaths("", p.root, newPathSelector(sortedPaths), edit)), p.goFields)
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

// undecodableItem is skipped as the value of an unknown field, but decodes into no type except json.RawMessage. In
// CBOR it is a time whose content is not text.
var undecodableItem = item{head: head{major: majorLiteral}, content: []byte("[1e999]"), encoded: []byte{0xc0, 0}}

func newPathSelector(sortedPaths []string) func(path string) bool {
	return func(path string) bool {
		_, isListed := slices.BinarySearch(sortedPaths, path)
		return isListed
	}
}

// replacePaths returns value with undecodableItem in each field whose path is selected.
func replacePaths(path string, value item, isSelected func(path string) bool) item {
	return editPaths(path, value, isSelected, invalidateField)
}

// fieldEdit returns the replacement for the value of a field, or false to remove the field.
type fieldEdit func(value item) (replacement item, isKept bool)

func invalidateField(item) (item, bool) { return undecodableItem, true }

// editPaths applies edit to each field whose path is selected, and does not visit the fields inside it.
func editPaths(path string, value item, isSelected func(path string) bool, edit fieldEdit) item {
	children := make([]item, 0, len(value.children))
	switch value.major {
	case majorArray:
		for _, child := range value.children {
			children = append(children, editPaths(path+"[]", child, isSelected, edit))
		}
		return newContainer(majorArray, len(children), children)
	case majorMap:
		for member := range slices.Chunk(value.children, 2) {
			if fieldPath := path + "." + formatKey(member[0]); !isSelected(fieldPath) {
				children = append(children, member[0], editPaths(fieldPath, member[1], isSelected, edit))
			} else if replacement, isKept := edit(member[1]); isKept {
				children = append(children, member[0], replacement)
			}
		}
		return newContainer(majorMap, len(children)/2, children)
	}
	return value
}
