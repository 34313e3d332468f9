package workload

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

func TestCheckClusterHealth(t *testing.T) {
	const signatureProblem = "node 1/0 has the alarm signature: a reply failed verification"
	healthy := &reprisev1.GroupReport{Health: reprisev1.Health_HEALTH_HEALTHY}
	addSecondGroup := func(health reprisev1.Health, problems ...string) []*reprisev1.GroupReport {
		return []*reprisev1.GroupReport{healthy, {Group: 1, Health: health, Problems: problems}}
	}
	for _, test := range []struct {
		name      string
		groups    []*reprisev1.GroupReport
		isHealthy bool
	}{
		{"healthy", addSecondGroup(reprisev1.Health_HEALTH_HEALTHY), true},
		{"only the alarm signature", addSecondGroup(reprisev1.Health_HEALTH_DEGRADED, signatureProblem), true},
		{"no groups", nil, false},
		{"missing group", []*reprisev1.GroupReport{healthy}, false},
		{"repeated group", []*reprisev1.GroupReport{healthy, healthy}, false},
		{"another problem", addSecondGroup(reprisev1.Health_HEALTH_DEGRADED, signatureProblem, "node 1/3 is unreachable"), false},
		{"degraded without a problem", addSecondGroup(reprisev1.Health_HEALTH_DEGRADED), false},
		{"no leader", addSecondGroup(reprisev1.Health_HEALTH_UNAVAILABLE, signatureProblem), false},
	} {
		if err := checkClusterHealth(&reprisev1.ClusterStatus{Groups: test.groups}, 2); (err == nil) != test.isHealthy {
			t.Errorf("%s: the error is %v, expected a healthy cluster: %t", test.name, err, test.isHealthy)
		}
	}
}
