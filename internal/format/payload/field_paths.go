package payload

import (
	"reflect"
	"slices"
	"strings"
)

// maxFieldPaths bounds a manifest, because nested types can have exponentially many paths.
const maxFieldPaths = 4096

var pathEscaper = strings.NewReplacer("~", "~0", "/", "~1")

// ListFieldPaths returns the sorted paths that valueType declares, such as "/legs/*/carrier". They are JSON pointers in
// lower case, in which "*" stands for every element or entry. openPaths lists the values that keep undeclared members,
// or whose members do not follow from the type.
func ListFieldPaths(valueType reflect.Type) (paths, openPaths []string) {
	var visitType func(path string, valueType reflect.Type, enclosing []reflect.Type)
	visitType = func(path string, valueType reflect.Type, enclosing []reflect.Type) {
		paths, valueType = append(paths, path), removePointers(valueType)
		switch kind := valueType.Kind(); {
		case isOpaque(valueType) || slices.Contains(enclosing, valueType) || len(paths) > maxFieldPaths:
			openPaths = append(openPaths, path)
		case hasElements(valueType):
			visitType(path+"/*", valueType.Elem(), append(enclosing, valueType))
		case kind == reflect.Struct:
			layout := getStructLayout(valueType)
			if layout.unknownIndex != nil {
				openPaths = append(openPaths, path)
			}
			for _, member := range layout.members {
				visitType(path+"/"+pathEscaper.Replace(foldName(member.Name)), member.Type, append(enclosing, valueType))
			}
		}
	}
	visitType("", valueType, nil)
	slices.Sort(paths)
	slices.Sort(openPaths)
	return slices.Compact(paths[1:]), openPaths
}
