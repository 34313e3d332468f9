package payload

import (
	"cmp"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// formatMemberPath quotes name, so that different members have different paths.
func formatMemberPath(path, name string) string { return path + "[" + strconv.Quote(name) + "]" }

func formatElementPath(path string, index int) string { return path + "[" + strconv.Itoa(index) + "]" }

// pointerTree has the pointers to structs in a Go value, with their positions in its encoding. Node 0 is the root. The
// entries of a Go map are in random order.
type pointerTree []pointerNode

type pointerNode struct {
	parentIndex int32
	// elementIndex is -1 for the member with memberName.
	elementIndex int32
	memberName   string
	// pointer is nil unless the node is a pointer to a struct.
	pointer any
}

func newPointerTree[T any](value T) (tree pointerTree) {
	tree.addNode(pointerNode{}, reflect.ValueOf(value), getPointerLayout(reflect.TypeFor[T]()))
	return tree
}

func (p pointerTree) visitPointers(yield func(nodeIndex int32, pointer any) bool) {
	for index, node := range p {
		if node.pointer != nil && !yield(int32(index), node.pointer) {
			return
		}
	}
}

func (p pointerTree) formatPath(nodeIndex int32) string {
	switch node := p[nodeIndex]; {
	case nodeIndex == 0:
		return ""
	case node.elementIndex < 0:
		return formatMemberPath(p.formatPath(node.parentIndex), node.memberName)
	default:
		return formatElementPath(p.formatPath(node.parentIndex), int(node.elementIndex))
	}
}

// hasAncestor reports whether pointer is at nodeIndex or above it.
func (p pointerTree) hasAncestor(nodeIndex int32, pointer any) bool {
	return len(p) > 0 && (p[nodeIndex].pointer == pointer || nodeIndex > 0 && p.hasAncestor(p[nodeIndex].parentIndex, pointer))
}

// addNode adds value at the position of node, and its descendants. It stops at a cycle.
func (p *pointerTree) addNode(node pointerNode, value reflect.Value, layout *pointerLayout) {
	for ; layout != nil && value.Kind() == reflect.Pointer; value, layout = value.Elem(), layout.element {
		if value.IsNil() {
			return
		}
		if layout.isStructPointer {
			node.pointer = value.Interface()
		}
	}
	if node.pointer == nil && layout == nil || node.pointer != nil && p.hasAncestor(node.parentIndex, node.pointer) {
		return
	}
	child := pointerNode{parentIndex: int32(len(*p)), elementIndex: -1}
	*p = append(*p, node)
	if layout == nil {
		return
	}
	switch value.Kind() {
	case reflect.Struct:
		for _, field := range layout.fields {
			if member, err := value.FieldByIndexErr(field.index); err == nil && member.CanInterface() {
				child.memberName = field.name
				p.addNode(child, member, field.layout)
			}
		}
	case reflect.Slice, reflect.Array:
		*p = slices.Grow(*p, value.Len())
		for index := range value.Len() {
			child.elementIndex = int32(index)
			p.addNode(child, value.Index(index), layout.element)
		}
	case reflect.Map:
		*p = slices.Grow(*p, value.Len())
		key := reflect.New(value.Type().Key()).Elem()
		for entries := value.MapRange(); entries.Next(); {
			key.SetIterKey(entries)
			switch {
			case key.CanInt():
				child.memberName = strconv.FormatInt(key.Int(), 10)
			case key.CanUint():
				child.memberName = strconv.FormatUint(key.Uint(), 10)
			case key.Kind() == reflect.String:
				child.memberName = key.String()
			default:
				return
			}
			p.addNode(child, entries.Value(), layout.element)
		}
	}
}

// pointerLayout describes where a type has pointers to structs. It is nil for a type without any, and for one with its
// own encoding, whose paths are unknown.
type pointerLayout struct {
	isStructPointer bool
	element         *pointerLayout
	fields          []fieldLayout
}

type fieldLayout struct {
	name   string
	index  []int
	layout *pointerLayout
}

var pointerLayoutsByType sync.Map

func getPointerLayout(valueType reflect.Type) *pointerLayout {
	layout, exists := pointerLayoutsByType.Load(valueType)
	if !exists {
		layout = buildPointerLayout(valueType, map[reflect.Type]*pointerLayout{})
		pointerLayoutsByType.Store(valueType, layout)
	}
	return layout.(*pointerLayout)
}

func buildPointerLayout(valueType reflect.Type, visited map[reflect.Type]*pointerLayout) *pointerLayout {
	if !getTraits(valueType).hasStructPointers || hasCustomEncoding(valueType) || hasCustomDecoding(valueType) ||
		valueType.Kind() == reflect.Map && hasCustomEncoding(valueType.Key()) {
		return nil
	}
	if layout := visited[valueType]; layout != nil {
		return layout
	}
	layout := &pointerLayout{}
	visited[valueType] = layout
	if valueType.Kind() != reflect.Struct {
		element := valueType.Elem()
		// Distinct variables of size zero may share an address.
		layout.isStructPointer = valueType.Kind() == reflect.Pointer && element.Kind() == reflect.Struct && element.Size() > 0
		layout.element = buildPointerLayout(element, visited)
		return layout
	}
	for _, field := range listEncodedFields(valueType) {
		if member := buildPointerLayout(field.Type, visited); member != nil {
			layout.fields = append(layout.fields, fieldLayout{field.Name, field.Index, member})
		}
	}
	return layout
}

// listEncodedFields returns the fields of structure that encoding/json writes, with the JSON name as Name.
func listEncodedFields(structure reflect.Type) (fields []reflect.StructField) {
	for _, field := range reflect.VisibleFields(structure) {
		tagName, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		field.Name = cmp.Or(tagName, field.Name)
		if _, found := findField(structure, field.Name, "json"); slices.Equal(found.Index, field.Index) {
			fields = append(fields, field)
		}
	}
	return fields
}
