package parallel

import (
	"slices"
	"testing"
)

func TestEachIndexIsVisitedOnce(t *testing.T) {
	for _, count := range []int{0, 1, 9, 10, 11, 1000} {
		visitCounts := make([]int, count)
		VisitIndexes(count, 10, func(index int) { visitCounts[index]++ })
		if !slices.Equal(visitCounts, slices.Repeat([]int{1}, count)) {
			t.Errorf("the visit counts of %d indexes are %v", count, visitCounts)
		}
	}
}
