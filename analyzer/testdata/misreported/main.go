package main

import (
	"slices"

	"github.com/gendry-freight/reprise"
)

func normalizeGroups(groups map[string][]string) {
	for _, group := range groups {
		slices.Sort(group)
	}
}

func groupByInitial(_ *reprise.Tx, amounts map[string]int64, groups map[string][]string) {
	for name := range amounts {
		groups[name[:1]] = append(groups[name[:1]], name)
	}
	normalizeGroups(groups)
}

func main() {}
