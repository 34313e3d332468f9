package analyzer

import (
	"fmt"
	"go/ast"
	"go/types"
	"reflect"
	"slices"
	"strings"
)

// checkMapValue suggests reprise.UnknownFields for the structs in the valueType of the map at declaration.
func (w *walker) checkMapValue(declaration ast.Node, valueType types.Type) {
	names := listStructsWithoutUnknownFields(valueType, map[types.Type]bool{})
	if len(names) == 0 || w.isIgnored(declaration) {
		return
	}
	w.node.Violations = append(w.node.Violations, violation{
		Position: w.getPosition(declaration), IsSuggestion: true,
		Message: fmt.Sprintf("suggestion: embed reprise.UnknownFields in %s, so that this release can run beside one that adds a field",
			strings.Join(names, ", ")),
	})
}

func listStructsWithoutUnknownFields(t types.Type, isVisited map[types.Type]bool) (names []string) {
	if isVisited[t] || hasMember(t, "MarshalJSON") || hasMember(t, "MarshalText") {
		return nil
	}
	isVisited[t] = true
	switch underlying := t.Underlying().(type) {
	case *types.Struct:
		if !hasMember(t, "UnknownFields") {
			names = append(names, formatType(t))
		}
		for index := range underlying.NumFields() {
			field, tag := underlying.Field(index), reflect.StructTag(underlying.Tag(index)).Get("json")
			if tag == "-" || !field.Exported() && !field.Embedded() {
				continue
			}
			nested := listStructsWithoutUnknownFields(field.Type(), isVisited)
			if field.Embedded() && tag == "" {
				// Its members belong to the object of t.
				nested = slices.DeleteFunc(nested, func(name string) bool { return name == strings.TrimPrefix(formatType(field.Type()), "*") })
			}
			names = append(names, nested...)
		}
	case interface{ Elem() types.Type }:
		return listStructsWithoutUnknownFields(underlying.Elem(), isVisited)
	}
	return names
}

func hasMember(t types.Type, name string) bool {
	member, _, _ := types.LookupFieldOrMethod(t, true, nil, name)
	return member != nil
}

func formatType(t types.Type) string { return types.TypeString(t, (*types.Package).Name) }
