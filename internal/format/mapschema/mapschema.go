// Package mapschema compares the value types of a deployment's maps with the fields that stored values may have.
package mapschema

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// Schema is the result of payload.ListFieldPaths for one value type of a map, in a manifest or in the API.
type Schema interface {
	GetName() string
	GetPaths() []string
	GetOpenPaths() []string
}

// keepsPath reports whether a value at path survives being read and written as the type of schema.
func keepsPath(schema Schema, path string) bool {
	declared := path
	for declared != "" && !containsSorted(schema.GetPaths(), declared) {
		declared = declared[:max(strings.LastIndex(declared, "/"), 0)]
	}
	return declared == path || containsSorted(schema.GetOpenPaths(), declared)
}

func containsSorted(paths []string, path string) bool {
	_, exists := slices.BinarySearch(paths, path)
	return exists
}

// FindLoss returns the first path of stored that one of schemas neither declares nor keeps. path is empty if there is none.
func FindLoss[S Schema](schemas, stored []S) (mapName, path string) {
	for _, fields := range stored {
		for _, schema := range schemas {
			if schema.GetName() != fields.GetName() {
				continue
			}
			for _, path := range fields.GetPaths() {
				if !keepsPath(schema, path) {
					return schema.GetName(), path
				}
			}
		}
	}
	return "", ""
}

// AddFields returns the fields of all maps after the activation of a deployment with schemas. It has one element per
// map, and omits the paths that the deployment drops, because its activation has permitted that. It modifies neither argument.
func AddFields(stored, schemas []*programpb.MapSchema) []*programpb.MapSchema {
	stored = slices.Clone(stored)
	for _, schema := range schemas {
		index := slices.IndexFunc(stored, func(fields *programpb.MapSchema) bool { return fields.Name == schema.Name })
		if index < 0 {
			index, stored = len(stored), append(stored, nil)
		}
		paths := slices.DeleteFunc(slices.Concat(stored[index].GetPaths(), schema.Paths), func(path string) bool { return !keepsPath(schema, path) })
		slices.Sort(paths)
		stored[index] = &programpb.MapSchema{Name: schema.Name, Paths: slices.Compact(paths), IsUnlocked: schema.IsUnlocked}
	}
	return stored
}
