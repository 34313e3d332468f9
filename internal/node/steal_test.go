package node

import "testing"

func TestParseCPUTicks(t *testing.T) {
	actual, err := parseCPUTicks("cpu  1 2 4 1000 2000 8 16 32 0 0\ncpu0 1 2 4 1000 2000 8 16 32 0 0\n")
	if expected := (cpuTicks{busy: 31, steal: 32}); err != nil || actual != expected {
		t.Errorf("parseCPUTicks returned %+v and %v, expected %+v", actual, err, expected)
	}
	if _, err := parseCPUTicks("cpu  1 2 4 1000\n"); err == nil {
		t.Error("parseCPUTicks accepted a line without steal time")
	}
}

func TestComputeStealPercent(t *testing.T) {
	earlier := cpuTicks{busy: 5000, steal: 700}
	for name, test := range map[string]struct {
		later    cpuTicks
		expected uint32
	}{
		"contended":         {cpuTicks{busy: 5750, steal: 950}, 25},
		"nearly idle":       {cpuTicks{busy: 5001, steal: 701}, 0},
		"counter decreased": {cpuTicks{busy: 5750, steal: 0}, 0},
	} {
		if actual := computeStealPercent(earlier, test.later); actual != test.expected {
			t.Errorf("%s: the result is %d%%, expected %d%%", name, actual, test.expected)
		}
	}
}
