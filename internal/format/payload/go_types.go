package payload

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// The names of the members of a programpb.GoType that are not struct fields.
const (
	keyMemberName     = "(key)"
	elementMemberName = "(element)"
)

// TypeTable describes the Go types of values, which MarshalGoFields omits: equal numbers of different types have
// different arithmetic. The number of a type is 1 plus its index in Types. The zero value is an empty table.
type TypeTable struct {
	Types         []*programpb.GoType
	numbersByType map[reflect.Type]uint32
}

func (t *TypeTable) appendType(described *programpb.GoType) uint32 {
	t.Types = append(t.Types, described)
	return uint32(len(t.Types))
}

func (t *TypeTable) addStaticType(valueType reflect.Type) uint32 {
	valueType = removePointers(valueType)
	if number, exists := t.numbersByType[valueType]; exists {
		return number
	}
	if t.numbersByType == nil {
		t.numbersByType = map[reflect.Type]uint32{}
	}
	described := &programpb.GoType{Kind: valueType.Kind().String()}
	t.numbersByType[valueType] = t.appendType(described)
	addMember := func(name, jsonName string, memberType reflect.Type) {
		described.Members = append(described.Members, &programpb.GoMember{Name: name, JsonName: jsonName, Type: t.addStaticType(memberType)})
	}
	if valueType.Kind() == reflect.Struct && !hasHiddenFields(valueType) {
		for field := range valueType.Fields() {
			addMember(field.Name, foldName(getJSONName(field)), field.Type)
		}
	}
	if valueType.Kind() == reflect.Map {
		addMember(keyMemberName, "", valueType.Key())
	}
	if hasElements(valueType) {
		addMember(elementMemberName, "", valueType.Elem())
	}
	return t.numbersByType[valueType]
}

// hasHiddenFields reports whether MarshalGoFields omits the fields of structure.
func hasHiddenFields(structure reflect.Type) bool {
	return structure == reflect.TypeFor[time.Time]() || structure == reflect.TypeFor[time.Location]() ||
		structure == reflect.TypeFor[UnknownFields]()
}

// AddValue returns the number of the type of value, including the dynamic types of its interfaces.
// MarshalGoFields must have accepted value, which therefore has no cycle.
func (t *TypeTable) AddValue(value reflect.Value) uint32 {
	staticNumber := t.addStaticType(value.Type())
	static := t.Types[staticNumber-1]
	var dynamic []*programpb.GoMember
	addElement := func(element reflect.Value, formatName func() string) {
		if number := t.AddValue(element); number != t.addStaticType(element.Type()) {
			dynamic = append(dynamic, &programpb.GoMember{Name: "[" + formatName() + "]", Type: number})
		}
	}
	members := slices.Clone(static.Members)
	switch kind := value.Kind(); {
	case value.IsZero():
	case kind == reflect.Pointer:
		return t.AddValue(value.Elem())
	case kind == reflect.Interface:
		dynamic = append(dynamic, &programpb.GoMember{Name: elementMemberName, Type: t.AddValue(value.Elem())})
	case kind == reflect.Struct:
		for index, member := range members {
			if number := t.AddValue(value.Field(index)); number != member.Type {
				members[index] = &programpb.GoMember{Name: member.Name, JsonName: member.JsonName, Type: number}
			}
		}
	case kind == reflect.Map:
		for key, element := range value.Seq2() {
			addElement(element, func() string { return newDescriber().describeKey(key, maxDescribedDepth) })
		}
	case hasElements(value.Type()) && value.Type().Elem().Kind() != reflect.Uint8:
		for index := range value.Len() {
			addElement(value.Index(index), func() string { return strconv.Itoa(index) })
		}
	}
	slices.SortFunc(dynamic, func(a, b *programpb.GoMember) int { return strings.Compare(a.Name, b.Name) })
	members = append(members, dynamic...)
	if slices.Equal(members, static.Members) {
		return staticNumber
	}
	return t.appendType(&programpb.GoType{Kind: static.Kind, Members: members})
}

// TypeComparison compares the types of two tables.
type TypeComparison struct {
	sources, targets []*programpb.GoType
	isVisited        map[[2]uint32]bool
}

// NewTypeComparison takes two values of TypeTable.Types.
func NewTypeComparison(sources, targets []*programpb.GoType) TypeComparison {
	return TypeComparison{sources, targets, map[[2]uint32]bool{}}
}

// CompareTypes returns an error for the first member whose counterpart has another kind. It skips the pairs of types
// that an earlier call has visited. Members correspond as in CompareReadings, which decides about those without a
// counterpart. An earlier SDK has an empty table, which matches every type; see package readingcheck.
func (c TypeComparison) CompareTypes(sourceNumber, targetNumber uint32) error {
	pair := [2]uint32{sourceNumber, targetNumber}
	if sourceNumber-1 >= uint32(len(c.sources)) || targetNumber-1 >= uint32(len(c.targets)) || c.isVisited[pair] {
		return nil
	}
	c.isVisited[pair] = true
	source, target := c.sources[sourceNumber-1], c.targets[targetNumber-1]
	if source.Kind != target.Kind {
		return fmt.Errorf("its type was %s, and would be %s", source.Kind, target.Kind)
	}
	sourceMembers := indexMembers(source)
	counterparts := findCounterparts(sourceMembers, indexMembers(target))
	for _, name := range sourceMembers.names {
		if err := c.CompareTypes(sourceMembers.values[name], counterparts[name]); err != nil {
			return WithField(err, name)
		}
	}
	return nil
}

func indexMembers(described *programpb.GoType) namedMembers[uint32] {
	members := namedMembers[uint32]{values: map[string]uint32{}, jsonNames: map[string]string{}}
	for _, member := range described.Members {
		members.names = append(members.names, member.Name)
		members.values[member.Name], members.jsonNames[member.Name] = member.Type, member.JsonName
	}
	return members
}
