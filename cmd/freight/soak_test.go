package main

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func listSoakArguments(outputDirectory string, arguments ...string) []string {
	return slices.Concat([]string{
		"soak", "--out", outputDirectory, "--deploy", filepath.Join(binaryDirectory, "nextversion"),
		"--interval=2s", "--rate=50", "--suspended=200", "--shippers=20", "--carriers=5", "--proof-delay=200ms",
	}, arguments)
}

func TestSoakSettlesSuspendedContractsOnNextVersion(t *testing.T) {
	directory := t.TempDir()
	// A history of this size reaches the disk only with a snapshot.
	output := runFreight(t, 0, "",
		listSoakArguments(directory, "--duration=12s", "--fault-gap=500ms", "--setting=snapshot_log_bytes=65536")...)
	assertContains(t, output, "fault: ", "middle third", "200 contracts that were still suspended committed",
		`"refund":`, "check passed: 600 contracts in 6 intervals")
	assertContains(t, readFile(t, directory, "progress.log"), "i0005: check passed: true", "check passed: 600 contracts")
	var report struct {
		Passed    bool
		Recheck   struct{ Outcomes int }
		Intervals []struct {
			AllNodes map[string]struct{ Max float64 } `json:"all_nodes"`
		}
	}
	testkit.RequireNoError(t, json.Unmarshal([]byte(readFile(t, directory, "report.json")), &report))
	if !report.Passed || report.Recheck.Outcomes != 800 {
		t.Errorf("the report is %+v; expected a pass with 800 outcomes", report)
	}
	for _, resource := range []string{
		"node_resident_bytes", "worker_resident_bytes", "state_bytes", "open_transactions", "goroutines", "open_files",
		"log_bytes", "snapshot_bytes", "history_bytes",
	} {
		var highest float64
		for _, interval := range report.Intervals {
			highest = max(highest, interval.AllNodes[resource].Max)
		}
		if highest == 0 {
			t.Errorf("no interval has a value for %s", resource)
		}
	}
	if _, err := os.Stat(filepath.Join(directory, "cluster", "node-0-0", "data")); err == nil {
		t.Error("the data of node 0/0 remains after a passing run")
	}
	assertContains(t, runFreight(t, 1, "", listSoakArguments(directory)...), "expected an empty or new directory")
}

func TestSoakKeepsEvidenceWhenInterrupted(t *testing.T) {
	directory := t.TempDir()
	command := newCommand(t, listSoakArguments(directory, "--duration=1h", "--groups=1", "--fault-gap=0s")...)
	_, rest := startAndWait(t, command, "i0000: check passed")
	testkit.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
	output, _ := io.ReadAll(rest)
	assertContains(t, string(output), "terminated", "FAILED")
	if command.Wait() == nil {
		t.Error("soak exited with status 0")
	}
	assertContains(t, readFile(t, directory, "intervals.jsonl"), `"index":0`, `"passed":true`)
	assertContains(t, readFile(t, directory, "report.json"), `"passed": false`, `"index": 0`)
	assertContains(t, readFile(t, directory, "cluster", "node-0-0", "node.log"), "node is listening")
	readFile(t, directory, "cluster", "node-0-0", "data", "consensus", "identity")
}

// The request arrives between two traces or early in the second one.
func TestSoakFailsAtAFeedRequestForAnUnknownContract(t *testing.T) {
	feedAddress, _ := startFeed(t)
	arguments := listSoakArguments(t.TempDir(), "--duration=12s", "--groups=1", "--fault-gap=0s", "--feed", feedAddress)
	command := newCommand(t, arguments...)
	_, rest := startAndWait(t, command, "i0000: check passed")
	requestQuote(t, feedAddress, "c-unknown")
	output, _ := io.ReadAll(rest)
	assertContains(t, string(output), `contract "c-unknown" was fetched`, "FAILED")
	if command.Wait() == nil {
		t.Error("soak exited with status 0")
	}
}

func TestSoakRefusesBadArgumentsBeforeStarting(t *testing.T) {
	for argument, expected := range map[string]string{
		"--duration=3s":          "whole intervals of 2s",
		"--setting=retention=5s": "retention is 5s, but the checks need results for",
		"--deploy=" + filepath.Join(binaryDirectory, "freight"): "expected a different executable",
	} {
		if output := runFreight(t, 1, "", listSoakArguments("out", argument)...); !strings.Contains(output, expected) || strings.Contains(output, "starting") {
			t.Errorf("%s: the output is %q; expected only an error with %q", argument, output, expected)
		}
	}
}
