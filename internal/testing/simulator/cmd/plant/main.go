// Command plant shows that the simulator can fail. For each known bug, or each that is named as an argument, it
// builds the simulator with that bug through "go build -overlay", and prints the lowest seed that catches it, or the
// failure of its test in scriptedTests.
// It runs in the repository's root, changes no source file, and exits with status 1 if a bug is not caught.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	firstSeed = flag.Int("first", 1, "the first `seed`")
	seedCount = flag.Int("count", 20_000, "the `number` of seeds after which a bug counts as missed")
)

var testMessagePattern = regexp.MustCompile(`(?:_test\.go:\d+|panic): (.*)`)

func main() {
	flag.Parse()
	if err := plantBugs(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "plant:", err)
		os.Exit(1)
	}
}

func plantBugs(names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			return fmt.Errorf("no bug has the name %q", name)
		}
	}
	directory, err := os.MkdirTemp("", "plant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var failures error
	for _, b := range bugs {
		if len(names) > 0 && !slices.Contains(names, b.name) {
			continue
		}
		if violation, err := b.findViolation(directory); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", b.name, err))
		} else {
			fmt.Printf("%-34s %s\n", b.name, violation)
		}
	}
	return failures
}

// readChangedSource returns the bug's file, below the repository's root, with the bug in it.
func (b bug) readChangedSource(root string) (path, source string, err error) {
	path = filepath.Join(root, "internal", b.path)
	content, err := os.ReadFile(path)
	if count := strings.Count(string(content), b.original); err == nil && count != 1 {
		err = fmt.Errorf("%s contains %q %d times, expected once", path, b.original, count)
	}
	return path, strings.Replace(string(content), b.original, b.replacement, 1), err
}

// findViolation returns the line that reports the bug. It uses directory for its files.
func (b bug) findViolation(directory string) (string, error) {
	path, source, err := b.readChangedSource(".")
	if err != nil {
		return "", err
	}
	sourcePath, overlayPath := filepath.Join(directory, "source.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: sourcePath}})
	err = errors.Join(err, os.WriteFile(sourcePath, []byte(source), 0o600), os.WriteFile(overlayPath, overlay, 0o600))
	if err != nil {
		return "", err
	}
	if test, isScripted := scriptedTests[b.name]; isScripted {
		return test.findFailure(overlayPath)
	}
	return findFailingSeed(overlayPath, filepath.Join(directory, "simulate"))
}

// findFailure returns the first message of the failed test.
func (t scriptedTest) findFailure(overlayPath string) (string, error) {
	output, _ := exec.Command(
		"go", "test", "-vet=off", "-overlay", overlayPath, "-run", "^"+t.name+"$", "./internal/"+t.packagePath,
	).CombinedOutput()
	_, failure, _ := strings.Cut(string(output), "--- FAIL: "+t.name)
	message := testMessagePattern.FindStringSubmatch(failure)
	if message == nil {
		return "", fmt.Errorf("%s does not catch it:\n%s", t.name, output)
	}
	return t.name + ": " + message[1], nil
}

// findFailingSeed builds the simulator as executable, and returns its line for the lowest failing seed.
func findFailingSeed(overlayPath, executable string) (string, error) {
	build := exec.Command(
		"go", "build", "-overlay", overlayPath, "-o", executable, "./internal/testing/simulator/cmd/simulate")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building: %w\n%s", err, output)
	}
	// Seeds start in order and always finish, so the lowest failing one is among the reported ones.
	output, err := exec.Command(
		executable, "-first", strconv.Itoa(*firstSeed), "-count", strconv.Itoa(*seedCount), "-max-failures", "1",
	).Output()
	lowestSeed, violation := 0, ""
	for line := range strings.Lines(string(output)) {
		var seed int
		if _, scanErr := fmt.Sscanf(line, "seed %d:", &seed); scanErr == nil && (violation == "" || seed < lowestSeed) {
			lowestSeed, violation = seed, strings.TrimSpace(line)
		}
	}
	if violation == "" {
		return "", errors.Join(fmt.Errorf("none of %d seeds catches it", *seedCount), err)
	}
	return violation, nil
}
