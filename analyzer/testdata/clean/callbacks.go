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

var settlementNotices = reprise.NewChannel[string]("settlement-notices")

func visitValuesAndKeys(m map[string]int64, visit func(int64, string)) {
	for key, value := range m {
		visit(value, key)
	}
}

func iterateValuesAndKeys(m map[string]int64) func(func(int64, string) bool) {
	return func(yield func(int64, string) bool) {
		for key, value := range m {
			if !yield(value, key) {
				return
			}
		}
	}
}

func writeByLastParameter(tx *reprise.Tx, m map[string]int64) map[string]int64 {
	result := map[string]int64{}
	visitValuesAndKeys(m, func(value int64, key string) { result[key] = value })
	for value, key := range iterateValuesAndKeys(m) {
		result[key] = value
	}
	return result
}

func sendEqualMessages(tx *reprise.Tx, partiesByRole map[string]string) {
	for _, party := range partiesByRole {
		settlementNotices.Key(party).Send(tx, "settled")
		message := "settled with " + party
		settlementNotices.Key(party).Send(tx, message)
	}
}
