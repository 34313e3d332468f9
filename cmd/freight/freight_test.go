package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testbuild"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// binaryDirectory holds the freight, reprise and nextversion executables, which these tests run as a user would.
var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	binaryDirectory, err = os.MkdirTemp("", "freight-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	if err := testbuild.BuildAll(context.Background(), binaryDirectory, ".", "../reprise", "../../internal/freight/soak/nextversion"); err != nil {
		panic(err)
	}
	m.Run()
}

// newCommand returns a command outside the checkout and without a Go toolchain. The test fails if the
// command leaves temporary data or a process behind.
func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command, temporaryDirectory := exec.Command(filepath.Join(binaryDirectory, "freight"), arguments...), t.TempDir()
	command.Dir, command.Env = t.TempDir(), []string{"TMPDIR=" + temporaryDirectory}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	t.Cleanup(func() {
		if entries, _ := os.ReadDir(temporaryDirectory); len(entries) > 0 {
			t.Errorf("freight %s left %v in TMPDIR", arguments[0], entries)
		}
		if command.Process != nil {
			defer syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
			testkit.WaitUntil(t, "the process group is empty", func() bool { return len(listProcessGroup(command.Process.Pid)) == 0 })
		}
	})
	return command
}

// listProcessGroup returns the command lines of the live processes in a group, by process ID.
func listProcessGroup(group int) map[int]string {
	processes := map[int]string{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		var id int
		if _, err := fmt.Sscan(entry.Name(), &id); err == nil {
			commandLine, _ := os.ReadFile(filepath.Join("/proc", entry.Name(), "cmdline"))
			if actual, _ := syscall.Getpgid(id); actual == group && len(commandLine) > 0 {
				processes[id] = strings.ReplaceAll(string(commandLine), "\x00", " ")
			}
		}
	}
	return processes
}

// runFreight returns the combined output, and requires the given exit status.
func runFreight(t *testing.T, status int, input string, arguments ...string) string {
	t.Helper()
	command := newCommand(t, arguments...)
	command.Stdin = strings.NewReader(input)
	output, _ := command.CombinedOutput()
	if command.ProcessState.ExitCode() != status {
		t.Errorf("freight %s: %v; expected status %d:\n%s", arguments[0], command.ProcessState, status, output)
	}
	return string(output)
}

func generateTrace(t *testing.T, arguments ...string) string {
	return runFreight(t, 0, "", append([]string{"generate", "--rate=100", "--duration=1s", "--suspended=20", "--shippers=20", "--carriers=5", "--proof-delay=200ms"}, arguments...)...)
}

func assertContains(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Errorf("expected %q in:\n%s", part, text)
		}
	}
}

func readFile(t *testing.T, path ...string) string {
	content, err := os.ReadFile(filepath.Join(path...))
	testkit.RequireNoError(t, err)
	return string(content)
}

func TestPlaySettlesEdgeCases(t *testing.T) {
	longName, output := strings.Repeat("é", 128), t.TempDir()
	formatContract := func(id, shipper string, base, fuelLitres, escrow, deadline int64) string {
		return fmt.Sprintf(`{"at_ms":0,"op":"contract","id":%q,"shipper":%q,"carrier":"k","lane":"l","base":%d,"fuel_litres":%d,"escrow":%d,"deadline_ms":%d,"voyage":"v"}`+"\r\n",
			id, shipper, base, fuelLitres, escrow, deadline)
	}
	const hour = 3_600_000
	text := "\ufeff" + `{"op":"account","account":"` + longName + `","balance":9007199254740993}` + "\r\n\r\n" +
		formatContract(longName, longName, 2, 0, 10, hour) + formatContract(longName, longName, 7, 0, 10, hour) +
		formatContract("free", "k", 0, 0, 0, hour) + formatContract("unfunded", "nobody", 1, 0, 1, hour) +
		formatContract("overflowing", longName, 1, 1<<62, 10, hour) + formatContract("expired", longName, 1, 0, 1, 0) +
		strings.Replace(formatContract("<cancelled>", longName, 1, 0, 1, hour), `"v"`, `"w"`, 1) +
		`{"at_ms":0,"op":"cancel","contract":"<cancelled>"}
{"at_ms":1000,"op":"arrival","id":"a","voyage":"v","carrier":"k"}
{"at_ms":1000,"op":"read","accounts":["k","unused"]}`
	assertContains(t, runFreight(t, 0, text, "play", "-", "--out", output), "check passed")
	assertContains(t, readFile(t, output, "balances.jsonl"), `"balance":9007199254740991}`, `"balance":2}`, `"account":"unused"`)
	assertContains(t, readFile(t, output, "outcomes.jsonl"), `"payout":2`, `"payout":0`,
		"aborted:insufficient_funds", "aborted:escrow_exceeded", "aborted:deadline", "aborted:cancelled")
	assertContains(t, readFile(t, output, "summary.json"), `"passed": true`)
}

func TestPlayRefusesMalformedTraceBeforeStarting(t *testing.T) {
	output := runFreight(t, 1, "\n"+`{"at_ms":0,"op":"fault","action":"kill","group":2}`, "play", "-", "--out", "out")
	if expected := `freight: standard input: line 2: field "group" is 2, but --groups is 2`; !strings.HasPrefix(output, expected) {
		t.Errorf("the output is %q; expected %q", output, expected)
	}
}

func TestPlayAppliesFaultsAndFeedModes(t *testing.T) {
	text := generateTrace(t, "--duration=2s", "--event=0s,feed,error_percent=5", "--event=200ms,partition,group=0,sizes=3+2",
		"--event=500ms,pause,group=0,followers=1", "--event=1s,recover", "--event=1500ms,kill,group=0,followers=1")
	output := runFreight(t, 0, text, "play", "-", "--out", "out", "--groups=1", "--feed-no-deduplication", "--feed-forge-percent=10", "--feed-replay-percent=10")
	assertContains(t, output, "partitioned group 0", "paused followers", "restarted", "killed followers", "aborted:quote_failed", "check passed")
}

// startAndWait starts command, and returns once it has printed a line that contains text.
func startAndWait(t *testing.T, command *exec.Cmd, text string) (line string, rest io.Reader) {
	pipe, err := command.StdoutPipe()
	testkit.RequireNoError(t, err)
	command.Stderr = command.Stdout
	testkit.RequireNoError(t, command.Start())
	reader := bufio.NewReader(pipe)
	for !strings.Contains(line, text) {
		line, err = reader.ReadString('\n')
		testkit.RequireNoError(t, err)
	}
	return line, reader
}

func TestPlayStopsAtSignalOrNodeExit(t *testing.T) {
	for expected, interrupt := range map[string]func(playerID int){
		"terminated": func(playerID int) { syscall.Kill(playerID, syscall.SIGTERM) },
		"interrupt":  func(playerID int) { syscall.Kill(-playerID, syscall.SIGINT) },
		"node 0/4 exited unexpectedly": func(playerID int) {
			for id, commandLine := range listProcessGroup(playerID) {
				if strings.Contains(commandLine, "--slot 4") {
					syscall.Kill(id, syscall.SIGKILL)
				}
			}
		},
	} {
		command := newCommand(t, "play", "-", "--out", "out", "--groups=1")
		command.Stdin = strings.NewReader(generateTrace(t, "--duration=60s", "--rate=10"))
		_, rest := startAndWait(t, command, "playing")
		interrupt(command.Process.Pid)
		output, _ := io.ReadAll(rest)
		assertContains(t, string(output), expected)
		if command.Wait() == nil {
			t.Errorf("%s: play exited with status 0", expected)
		}
	}
}

// startFeed runs a feed until the test ends.
func startFeed(t *testing.T) (address, publicKey string) {
	feedCommand := newCommand(t, "feed", "--listen=127.0.0.1:0")
	announcement, _ := startAndWait(t, feedCommand, "listening")
	t.Cleanup(func() {
		_ = feedCommand.Process.Signal(syscall.SIGTERM)
		_ = feedCommand.Wait()
	})
	_, err := fmt.Sscanf(announcement, runner.FeedAnnouncementFormat, &address, &publicKey)
	testkit.RequireNoError(t, err)
	return address, publicKey
}

func requestQuote(t *testing.T, feedAddress, contractID string) {
	body := strings.NewReader(fmt.Sprintf(`{"contract":%q,"lane":"CNSHA-NLRTM"}`, contractID))
	request, _ := http.NewRequest(http.MethodPost, "http://"+feedAddress+"/quote", body)
	request.Header.Set("Idempotency-Key", "other")
	response, err := http.DefaultClient.Do(request)
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
		t.Errorf("the quote of %q has the response %v and the error %v, expected status 200", contractID, response, err)
	}
}

func TestPlayersShareTraceOnRunningCluster(t *testing.T) {
	address, publicKey := startFeed(t)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: filepath.Join(binaryDirectory, "reprise"), Directory: t.TempDir(), GroupCount: 1,
		Endpoints: map[string]topology.Endpoint{"fuel-price": {URL: "http://" + address + "/quote", ReadOnly: new(true), PublicKeys: []string{publicKey}}},
	})
	testkit.RequireNoError(t, err)
	defer cluster.Stop()

	// The first feed gets no request, and its clock begins later, so the check passes only with the converted log of the second.
	idleAddress, _ := startFeed(t)
	text, directories := generateTrace(t, "--read-percent=20"), []string{t.TempDir(), t.TempDir()}
	// A contract that is not in the trace uses the feed throughout the run.
	var foreignRequests sync.WaitGroup
	ctx, stopForeignRequests := context.WithCancel(t.Context())
	defer foreignRequests.Wait()
	defer stopForeignRequests()
	foreignRequests.Go(func() {
		for ; ctx.Err() == nil && !t.Failed(); time.Sleep(20 * time.Millisecond) {
			requestQuote(t, address, "~other/1")
		}
	})
	outputs := make(chan string)
	for index, directory := range directories {
		go func() {
			outputs <- runFreight(t, 0, text, "play", "-", "--out", directory, "--cluster", cluster.GetClientAddresses()[index], "--feed", idleAddress+","+address, fmt.Sprintf("--shard=%d/2", index))
		}()
	}
	for range directories {
		assertContains(t, <-outputs, "check passed for this shard")
	}
	assertContains(t, readFile(t, directories[0], "summary.json"), `"trigger": "wake_up"`, `"name": "replication"`)
	assertContains(t, runFreight(t, 0, text, "check", "-", directories[0], directories[1]), "check passed: 120 contracts")
	assertContains(t, runFreight(t, 1, text, "check", "-", directories[0]), "has no line")
}

func TestBenchTrialsShareSuspendedContracts(t *testing.T) {
	directory := t.TempDir()
	// No trial meets this p99, so the search halves the rate once and ends.
	runFreight(t, 1, "", "bench", "--start-rate=200", "--max-p99=1ms", "--duration=1s", "--suspended=300", "--groups=1",
		"--shippers=20", "--carriers=5", "--proof-delay=200ms", "--out", directory)
	var previous map[string]string
	for _, name := range []string{"load", "rate-200", "rate-100"} {
		assertContains(t, readFile(t, directory, name, "summary.json"), `"violation_counts": {}`)
		outcomes, suspendedCount, inheritedCount, resumedCount := map[string]string{}, 0, 0, 0
		for text := range strings.Lines(readFile(t, directory, name, "outcomes.jsonl")) {
			var line struct{ ID, Outcome string }
			testkit.RequireNoError(t, json.Unmarshal([]byte(text), &line))
			outcomes[line.ID] = line.Outcome
			if line.Outcome == "suspended" {
				suspendedCount++
			}
			if previous[line.ID] == "suspended" {
				inheritedCount++
				if line.Outcome == "committed" {
					resumedCount++
				}
			}
		}
		if suspendedCount != 300 || previous != nil && (inheritedCount != 300 || resumedCount < 60) {
			t.Errorf("%s leaves %d suspended, inherits %d and commits %d of those; expected 300, 300 and at least 60",
				name, suspendedCount, inheritedCount, resumedCount)
		}
		previous = outcomes
	}
}

func TestBenchEndsWithResultLine(t *testing.T) {
	command := newCommand(t, "bench", "--rate=100", "--duration=1s", "--suspended=200", "--groups=1", "--shippers=20", "--proof-delay=200ms", "--max-p99=1m",
		"--carriers=5", "--history=500", "--setting=batch_interval=2ms", "--setting=max_open_transactions=100000")
	var log bytes.Buffer
	command.Stderr = &log
	output, err := command.Output()
	var result struct {
		Passed bool
		Rate   int
		P99    float64 `json:"p99_ms"`

		AttestedPercent *float64 `json:"attested_by_all_percent"`
		StealSeconds    *float64 `json:"steal_cpu_s"`
	}
	if err != nil || json.Unmarshal(output, &result) != nil || !result.Passed || result.Rate != 100 || result.P99 < 5 ||
		result.AttestedPercent == nil || *result.AttestedPercent == 0 || result.StealSeconds == nil {
		t.Errorf("bench returned %v and printed %s after:\n%s", err, output, &log)
	}
	assertContains(t, log.String(), "resumptions of settle after a wake_up", "  admission ", "  fetch ", "  attestation ", "  confirmation ", "  apply_queue ")
}
