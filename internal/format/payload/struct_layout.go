package payload

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// structLayout describes the members that encoding/json gives a struct type.
type structLayout struct {
	members []structMember
	// unknownIndex is the index sequence of the outermost embedded UnknownFields, or nil.
	unknownIndex []int
}

// structMember is a field, possibly a promoted one, whose Name is its JSON name.
type structMember struct {
	reflect.StructField
	// rank is lowest for the field that hides the others of its name.
	rank int
}

var layoutsByType sync.Map

func getStructLayout(structure reflect.Type) *structLayout {
	if cached, exists := layoutsByType.Load(structure); exists {
		return cached.(*structLayout)
	}
	layout := &structLayout{}
	layout.addFields([]reflect.Type{structure}, nil)
	candidates := slices.Clone(layout.members)
	layout.members = slices.DeleteFunc(layout.members, func(member structMember) bool {
		return slices.ContainsFunc(candidates, func(other structMember) bool {
			return other.Name == member.Name && other.rank <= member.rank && !slices.Equal(other.Index, member.Index)
		})
	})
	layoutsByType.Store(structure, layout)
	return layout
}

// addFields adds the fields of the last of structures, which the others embed at index.
func (l *structLayout) addFields(structures []reflect.Type, index []int) {
	for field := range structures[len(structures)-1].Fields() {
		field.Index = slices.Concat(index, field.Index)
		tagName, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch {
		case isUnknownFields(field):
			if l.unknownIndex == nil || len(field.Index) < len(l.unknownIndex) {
				l.unknownIndex = field.Index
			}
		case field.Tag.Get("json") == "-":
		case tagName == "" && isEmbeddedStruct(field):
			if embedded := removePointers(field.Type); !slices.Contains(structures, embedded) {
				outerIndex := l.unknownIndex
				l.addFields(append(structures, embedded), field.Index)
				if embedded != field.Type {
					l.unknownIndex = outerIndex // The pointer may be nil.
				}
			}
		case field.IsExported() || isEmbeddedStruct(field):
			field.Name = cmp.Or(tagName, field.Name)
			l.members = append(l.members, structMember{field, 2*len(field.Index) - min(len(tagName), 1)})
		}
	}
}

// findMember returns the member that decodes name, or nil. With usesCBORTags, it follows worker protocol 1.
func (l *structLayout) findMember(name string, usesCBORTags bool) (found *structMember) {
	for index := range l.members {
		member := &l.members[index]
		if usesCBORTags && name != "" && strings.HasPrefix(member.Tag.Get("cbor")+",", name+",") || member.Name == name {
			return member
		}
		if found == nil && strings.EqualFold(member.Name, name) {
			found = member
		}
	}
	return found
}

func removePointers(valueType reflect.Type) reflect.Type {
	for valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
	}
	return valueType
}

// isOpaque reports whether the members of a value do not follow from valueType.
func isOpaque(valueType reflect.Type) bool {
	return valueType.Kind() == reflect.Interface || hasCustomEncoding(valueType) || hasCustomDecoding(valueType)
}

func hasElements(valueType reflect.Type) bool {
	kind := valueType.Kind()
	return kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array
}
