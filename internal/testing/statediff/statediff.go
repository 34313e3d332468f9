// Package statediff compares the tables and indexes of two states of the engine, including those that no hash covers.
// It finds them by reflection, so a new index is compared without a change here.
package statediff

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// ignoredPaths has the fields of an engine.State that may differ between replicas.
var ignoredPaths = []string{
	"registry", "result", "cells", "movePreload",
	"shared.Budget", "shared.History", "shared.timerMargin",
	"home.acceptedStepCount", "home.requestsHash", "home.ended", "home.audit", "home.lastEndpoint", "home.peeked",
	"channel.scans", "channel.readAhead", "channel.emptyParticipation",
	"holds.answers.valueKeys",
}

// ignoredPackages has those whose types only hold memory for reuse, unless they are containers.
var ignoredPackages = []string{"allocator", "memory", "tables"}

// Compare takes two *engine.State whose cells are exact. It returns an error for each field that differs.
func Compare(actual, expected any) (err error) {
	actualFields, expectedFields := describeState(actual), describeState(expected)
	for _, path := range slices.Sorted(maps.Keys(expectedFields)) {
		if actualFields[path] != expectedFields[path] {
			err = errors.Join(err, fmt.Errorf("%s is %.300s, expected %.300s", path, actualFields[path], expectedFields[path]))
		}
	}
	return err
}

// descriptions is keyed by the path of a field.
type descriptions map[string]string

func describeState(state any) descriptions {
	fields := descriptions{}
	for field, value := range reflect.ValueOf(state).Elem().Fields() {
		fields.addValue(field.Name, reflect.Indirect(value))
	}
	return fields
}

// addValue follows no pointer, since those lead to other roles. It omits lists, which are buffers.
func (d descriptions) addValue(path string, value reflect.Value) {
	if slices.Contains(ignoredPaths, path) {
		return
	}
	exposed := reflect.NewAt(value.Type(), value.Addr().UnsafePointer())
	switch container := exposed.Interface().(type) {
	case tables.HashedContainer:
		d[path] = fmt.Sprintf("%d rows with the hash %016x", container.GetCount(), container.GetHash())
		if byShard := value.FieldByName("byShard"); byShard.IsValid() {
			d.addValue(path+".byShard", byShard)
		}
	case *tables.ShardIndex:
		d[path] = describeShardIndex(container)
	case *tables.AddressIndex:
		d[path] = fmt.Sprintf("%q", container.ListAddresses([]int{tables.AllShards}))
	case interface{ GetCount() int }:
		d[path] = fmt.Sprint(container.GetCount(), " rows")
	case interface{ Len() int }:
		d[path] = fmt.Sprint(container.Len(), " rows")
	default:
		d.addPlainValue(path, exposed.Elem())
	}
}

func (d descriptions) addPlainValue(path string, value reflect.Value) {
	isInPackage := func(name string) bool { return strings.HasSuffix(value.Type().PkgPath(), "/"+name) }
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface, reflect.Func, reflect.Slice, reflect.Array:
	case reflect.Struct:
		if slices.ContainsFunc(ignoredPackages, isInPackage) {
			return
		}
		for field, fieldValue := range value.Fields() {
			d.addValue(path+"."+field.Name, fieldValue)
		}
	case reflect.Map:
		var elements []string
		for key, element := range value.Seq2() {
			element = reflect.Indirect(element)
			// A share of the message buffer stays in its map when it becomes empty.
			if element.Kind() != reflect.Struct || !isZeroField(element, "ByteCount") {
				elements = append(elements, fmt.Sprintf("%v: %+v", key, element))
			}
		}
		slices.Sort(elements)
		d[path] = fmt.Sprint(elements)
	default:
		d[path] = fmt.Sprint(value)
	}
}

func isZeroField(value reflect.Value, name string) bool {
	field := value.FieldByName(name)
	return field.IsValid() && field.IsZero()
}

func describeShardIndex(index *tables.ShardIndex) string {
	numbersByShard := map[int][]uint64{}
	for shard := range keyspace.ShardCount {
		if numbers := index.ListNumbers(shard); len(numbers) > 0 {
			numbersByShard[shard] = numbers
		}
	}
	return fmt.Sprint(numbersByShard)
}
