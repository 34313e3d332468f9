package main

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/checker"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// longScenarioClaims get their evidence only from scenarios that the short check leaves out.
var longScenarioClaims = []string{
	fullDiskClaim, "operations.upgrade", "operations.replace", "operations.old-machine-refuses", "operations.reload", "operations.retired-key-rejected",
	"monitoring.alarms-end", "releases.pause-stops", "restore.holds-timers", "retention.*", "overload.*",
}

// clockDependentClaims compare the recorder's monotonic clock with the times and deadlines of the nodes' wall clock.
var clockDependentClaims = []string{"time-accurate", "aborts-justified", "6.choices-valid", "operations.no-abort"}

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
	checkScenarios(t, func(s scenario) bool { return s.isShort }, longScenarioClaims)
}

// TestUpgradeCheck shows that the workload and the program read what the previous release's program has stored.
func TestUpgradeCheck(t *testing.T) {
	var optionalClaims []string
	for _, claim := range checker.CheckHistory(&record.History{}).Claims {
		if !slices.Contains([]string{"operations.upgrade", "2.reads-are-snapshots", "2.locks-serialize", "aborts-justified"}, claim.Name) {
			optionalClaims = append(optionalClaims, claim.Name)
		}
	}
	checkScenarios(t, func(s scenario) bool { return s.name == upgradeScenario }, optionalClaims)
}

// checkScenarios requires that the selected scenarios violate no claim, and that only optionalClaims lack evidence.
func checkScenarios(t *testing.T, isSelected func(scenario) bool, optionalClaims []string) {
	if testing.Short() {
		t.Skip("the check starts ten node processes and takes up to two minutes")
	}
	report, clockStep := recordScenarios(t, isSelected)
	// Whether a run is repeated does not depend on its report.
	if clockStep.Abs() > time.Second {
		for _, name := range checker.GetFailures(report.Claims, []string{"*"}) {
			if !slices.Contains(clockDependentClaims, name) {
				t.Errorf("the claim %s is violated in the first run", name)
			}
		}
		t.Logf("the machine's wall clock was stepped by %v, so the run is repeated", clockStep)
		report, _ = recordScenarios(t, isSelected)
	}
	if failures := checker.GetFailures(report.Claims, optionalClaims); len(failures) > 0 {
		t.Errorf("violated or without evidence: %v", failures)
	}
}

func recordScenarios(t *testing.T, isSelected func(scenario) bool) (report checker.Report, clockStep time.Duration) {
	record.ResetClock()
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
	scenarios := slices.DeleteFunc(listScenarios(), func(s scenario) bool { return !isSelected(s) })
	if _, err := runLocalCluster(t.Context(), localOptions{directory: directory, rate: getShortCheckRate(), seed: 1, scenarios: scenarios}, t.Output()); err != nil {
		t.Fatal(err)
	}
	history, err := record.Load(filepath.Join(directory, recordFileName))
	if err != nil {
		t.Fatal(err)
	}
	report = checker.CheckHistory(history)
	report.Print(t.Output())
	return report, record.ResetClock()
}
