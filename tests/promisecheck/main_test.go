package main

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/tests/promisecheck/checker"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// longScenarioClaims get their evidence only from scenarios that the short check leaves out.
var longScenarioClaims = []string{
	fullDiskClaim, "operations.upgrade", "operations.replace", "operations.old-machine-refuses", "operations.reload", "operations.retired-key-rejected",
	"monitoring.alarms-end", "releases.pause-stops", "restore.holds-timers", "retention.*", "overload.*",
}

// getShortCheckRate returns the operations per second. The load is open loop and must stay below the machine's capacity,
// and 200 per second saturate two CPUs. GOMAXPROCS, unlike NumCPU, follows a container's CPU limit.
func getShortCheckRate() int {
	const fullRate, minCPUCountForFullRate, ratePerCPU = 200, 4, 40
	if cpuCount := runtime.GOMAXPROCS(0); cpuCount < minCPUCountForFullRate {
		return ratePerCPU * cpuCount
	}
	return fullRate
}

// TestShortCheck runs the short scenarios at a low rate. It prints the measurements, but does not check them.
func TestShortCheck(t *testing.T) {
	if testing.Short() {
		t.Skip("the check starts ten node processes and takes about two minutes")
	}
	directory, err := os.MkdirTemp("", "promise-check-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record and the nodes' logs and data are in %s", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	scenarios := slices.DeleteFunc(listScenarios(), func(s scenario) bool { return !s.isShort })
	if _, err := runLocalCluster(t.Context(), localOptions{directory: directory, rate: getShortCheckRate(), seed: 1, scenarios: scenarios}, t.Output()); err != nil {
		t.Fatal(err)
	}
	history, err := record.Load(filepath.Join(directory, recordFileName))
	if err != nil {
		t.Fatal(err)
	}
	report := checker.CheckHistory(history)
	report.Print(t.Output())
	if failures := checker.GetFailures(report.Claims, longScenarioClaims); len(failures) > 0 {
		t.Errorf("violated or without evidence: %v", failures)
	}
}
