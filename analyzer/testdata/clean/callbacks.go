package main

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise"
)

var fees = reprise.NewCounter("fees")

func visitEntries(m map[string]int64, visit func(string, int64)) {
	for key, value := range m {
		visit(key, value)
	}
}

func visitSortedKeys(m map[string]int64, visit func(string)) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		visit(key)
	}
}

func iterateThroughCallbacks(tx *reprise.Tx, m map[string]int64) (keys []string, total int64) {
	doubled := map[string]int64{}
	visitEntries(m, func(key string, value int64) {
		total += value
		doubled[key] = 2 * value
		keys = append(keys, key)
		_ = fees.Add(tx, key, value)
	})
	slices.Sort(keys)
	visitSortedKeys(m, func(key string) { fees.Get(tx, key) })
	return keys, total
}
