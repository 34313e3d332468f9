package payload

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
)

// renameCBORMembers gives the members that worker protocol 1 has named by a cbor tag their present names.
func (m *merger) renameCBORMembers(at location, stored item) item {
	children, target := slices.Clone(stored.children), at.getTargetType()
	switch stored.major {
	case majorArray:
		for index, element := range children {
			children[index] = m.renameCBORMembers(at.locateElement(), element)
		}
		return newContainer(majorArray, len(children), children)
	case majorMap:
		presentNames := listPresentNames(target)
		for member := range slices.Chunk(children, 2) {
			if name := presentNames[formatKey(member[0])]; name != "" {
				member[0], _ = parseItem(appendString(nil, majorText, name))
			}
			member[1] = m.renameCBORMembers(m.locateMember(at, formatKey(member[0])), member[1])
		}
		return newContainer(majorMap, len(children)/2, children)
	}
	return stored
}

// listPresentNames maps the names in the cbor tags of structure to the JSON names of their fields.
func listPresentNames(structure reflect.Type) map[string]string {
	if !hasKind(structure, reflect.Struct) {
		return nil
	}
	names := map[string]string{}
	for _, field := range reflect.VisibleFields(structure) {
		cborName, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		jsonName, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if cborName != "" && field.Tag.Get("json") != "-" {
			names[cborName] = cmp.Or(jsonName, field.Name)
		}
	}
	return names
}
