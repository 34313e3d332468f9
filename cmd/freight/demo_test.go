package main

import (
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestDemoPassesIfItsFaultIsLate(t *testing.T) {
	t.Parallel()
	command := newCommand(t, "demo")
	_, rest := startAndWait(t, command, "playing")
	// The leader is due to be killed at 5.5 s. If the pause misses that time, the test only checks less.
	time.Sleep(5 * time.Second)
	testkit.RequireNoError(t, command.Process.Signal(syscall.SIGSTOP))
	time.Sleep(2500 * time.Millisecond)
	testkit.RequireNoError(t, command.Process.Signal(syscall.SIGCONT))
	output, _ := io.ReadAll(rest)
	if err := command.Wait(); err != nil || !strings.Contains(string(output), "check passed") {
		t.Errorf("the demo has ended with %v, expected a passed check:\n%s", err, output)
	}
}
