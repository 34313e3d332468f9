package main

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// This is a small version of a case in journal/faults-at-peak-load.md. The delay appears only if it saturates the CPUs.
func TestKnownIssueFaultAtPeakLoadDelaysOtherContracts(t *testing.T) {
	t.Parallel()
	output, violation := newCommand(t, "bench", "--groups=2", "--rate=1000", "--duration=2s", "--suspended=1000",
		"--shippers=500", "--carriers=50", "--proof-delay=200ms",
		"--event=300ms,partition,group=0,sizes=2+2+1", "--event=1300ms,recover").CombinedOutput()
	if strings.Contains(string(output), "check FAILED") {
		t.Fatalf("the check of outcomes and balances has failed:\n%s", output)
	}
	if violation == nil {
		match := regexp.MustCompile(`in groups without a fault +p50 .*, p99 ([0-9.]+) ms`).FindSubmatch(output)
		if match == nil {
			t.Fatalf("the output lacks the p99 of the groups without a fault:\n%s", output)
		}
		p99Milliseconds, err := strconv.ParseFloat(string(match[1]), 64)
		testkit.RequireNoError(t, err)
		if p99Milliseconds > 250 {
			violation = fmt.Errorf("the group without a fault has a p99 of %v ms, expected at most 250", p99Milliseconds)
		}
	}
	testkit.AllowFailure(t, violation)
}
