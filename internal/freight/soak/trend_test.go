package soak

import (
	"slices"
	"testing"
)

func TestReportNamesGrowingResources(t *testing.T) {
	for _, test := range []struct {
		name     string
		resource Resource
		means    []float64
		// expected is the name of the growing trend, if any.
		expected  string
		levelsOff bool
	}{
		{"warm-up", nodeMemory, []float64{10, 50, 90, 100, 101, 102, 103, 102, 104}, "", true},
		{"one outlier", logSize, []float64{100, 100, 100, 100, 100, 100, 100, 900, 100}, "", true},
		{"linear growth", nodeMemory, []float64{100, 105, 110, 115, 120, 125, 130, 135, 140}, "node MiB", false},
		{"growing log", logSize, []float64{1, 2, 3, 4, 5, 6}, "log MiB", false},
		{"growing history", historySize, []float64{1, 2, 3, 4, 5, 6}, "", true},
		{"too few intervals", nodeMemory, []float64{1, 1, 1, 1, 1}, "", false},
	} {
		var report Report
		for _, mean := range test.means {
			report.Intervals = append(report.Intervals, Interval{Resources: Resources{AllNodes: Statistics{test.resource: {Mean: mean}}}})
		}
		report.completeFields(&Config{}, nil)
		names := report.listGrowingNames()
		if report.LevelsOff != test.levelsOff || (test.expected == "") != (len(names) == 0) || len(names) > 0 && !slices.Equal(names, []string{test.expected}) {
			t.Errorf("%s: LevelsOff is %v and %q grow; expected %v and %q", test.name, report.LevelsOff, names, test.levelsOff, test.expected)
		}
	}
}
