package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestBenchCasesReportTheirFigures(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ figure, flags string }{
		"feed-429":      {"feed_request_percent", "--duration=4s --capacity=1000 --scale=0.3"},
		"overload-json": {"goodput_percent", "--duration=100ms"},
		"child-starts":  {"others_p99_ms", "--duration=4s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flags := "bench --scale=0.01 --rate=100 --groups=1 --suspended=100 --shippers=20 --carriers=5 --case=" + name + " " + test.flags
			output := strings.TrimSpace(runFreight(t, 0, "", strings.Fields(flags)...))
			var result struct {
				Case struct{ Figures map[string]float64 }
			}
			testkit.RequireNoError(t, json.Unmarshal([]byte(output[strings.LastIndex(output, "\n")+1:]), &result))
			if result.Case.Figures[test.figure] <= 0 {
				t.Errorf("expected a positive %s in:\n%s", test.figure, output)
			}
		})
	}
}

func TestBenchRefusesInvalidCases(t *testing.T) {
	assertContains(t, runFreight(t, 1, "", "bench", "--case=outage"), `--case is "outage"`, "feed-outage")
	assertContains(t, runFreight(t, 1, "", "bench", "--case=Wake", "--scale=0"), "--scale")
	assertContains(t, runFreight(t, 1, "", "bench", "--case=overload-json", "--secure"), "--secure")
}
