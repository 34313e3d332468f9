package main

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestBenchCasesReportTheirFigures(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ figure, flags string }{
		"feed-429":            {"feed_request_percent", "--duration=4s --capacity=1000 --scale=0.3"},
		"overload-json":       {"goodput_percent", "--duration=100ms"},
		"child-starts,Sleeps": {"others_p99_ms", "--duration=4s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flags := "bench --scale=0.01 --rate=100 --groups=1 --suspended=100 --shippers=20 --carriers=5 --case=" + name + " " + test.flags
			output := runFreight(t, 0, "", strings.Fields(flags)...)
			var measuredNames []string
			for _, line := range regexp.MustCompile(`(?m)^\{.*`).FindAllString(output, -1) {
				var result struct {
					Case struct {
						Name    string
						Figures map[string]float64
					}
				}
				testkit.RequireNoError(t, json.Unmarshal([]byte(line), &result))
				if result.Case.Figures[test.figure] > 0 {
					measuredNames = append(measuredNames, result.Case.Name)
				}
			}
			if strings.Join(measuredNames, ",") != strings.ToLower(name) {
				t.Errorf("the cases %q have a positive %s, expected all in:\n%s", measuredNames, test.figure, output)
			}
		})
	}
}

func TestBenchRefusesInvalidCases(t *testing.T) {
	assertContains(t, runFreight(t, 1, "", "bench", "--case=outage"), `--case is "outage"`, "feed-outage")
	assertContains(t, runFreight(t, 1, "", "bench", "--case=wake,followers"), "followers needs a cluster of its own")
	assertContains(t, runFreight(t, 1, "", "bench", "--case=Wake", "--scale=0"), "--scale")
	assertContains(t, runFreight(t, 1, "", "bench", "--case=overload-json", "--secure"), "--secure")
}
