package main

import (
	"maps"
	"strings"
)

func joinNames(amounts map[string]float64, legs map[int]map[string]bool) string {
	var builder strings.Builder
	for name := range maps.Keys(amounts) {
		builder.WriteString(name)
	}
	for _, ports := range legs {
		for port := range ports {
			builder.WriteString(port)
		}
	}
	return builder.String() + getAnyKey(amounts)
}
