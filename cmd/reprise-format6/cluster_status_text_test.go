package main

import (
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestStatusOfLargeClusterIsShortAndBeginsWithTheWorstProblem(t *testing.T) {
	const groupCount = 48
	status := &reprisev1.ClusterStatus{ClusterId: "large", Health: reprisev1.Health_HEALTH_UNAVAILABLE}
	for index := range uint32(groupCount) {
		status.Groups = append(status.Groups, &reprisev1.GroupReport{
			Group: index, Health: reprisev1.Health_HEALTH_DEGRADED, LeaderSlot: new(uint32), Problems: []string{"an alarm with \x1b[2J\nin it"},
			Replicas: []*reprisev1.ReplicaReport{{StateHash: "a"}, {StateHash: "b"}, {}, {}, {}},
		})
	}
	last := status.Groups[groupCount-1]
	last.Health, last.LeaderSlot, last.Problems = reprisev1.Health_HEALTH_UNAVAILABLE, nil, []string{"no leader"}
	var builder strings.Builder
	testkit.RequireNoError(t, printClusterStatus(&builder, status, false))
	output := builder.String()
	for _, expected := range []string{"Problems:\n  no leader\n", "and 28 more", "DIFFERENT at", "groups with a leader 47/48, nodes ready 0/240"} {
		if !strings.Contains(output, expected) {
			t.Errorf("expected %q in:\n%s", expected, output)
		}
	}
	if lineCount := strings.Count(output, "\n"); lineCount > groupCount+maxPrintedProblems+6 || strings.Contains(output, "\x1b") {
		t.Errorf("the output has %d lines, or a control character:\n%q", lineCount, output)
	}
}
