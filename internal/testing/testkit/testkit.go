// Package testkit holds helpers for tests and benchmarks that use real time.
package testkit

import (
	"bufio"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/childprocess"
)

// Timeout limits a wait for something that normally takes milliseconds.
const Timeout = 30 * time.Second

// WaitUntil polls condition, and fails the test if it is not true within Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// Receive returns the next value of channel, and fails the test if there is none within Timeout.
func Receive[Value any](t testing.TB, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(Timeout):
		t.Fatalf("timeout while waiting for a value of type %T", value)
	}
	return value
}

// RequireNoError fails the test unless err is nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// StartHelperProcess runs the test executable again with additional KEY=VALUE environment entries,
// which its TestMain must act on. It returns the process and the first line that it prints. The
// process is killed at the end of the test.
func StartHelperProcess(t testing.TB, environment ...string) (*os.Process, string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), environment...), os.Stderr
	output, err := command.StdoutPipe()
	RequireNoError(t, err)
	started, exited := make(chan *os.Process, 1), make(chan struct{})
	go func() {
		defer close(exited)
		_ = childprocess.Run(command, func() { started <- command.Process }) // A failure ends output.
	}()
	t.Cleanup(func() { <-exited })
	line, err := bufio.NewReader(output).ReadString('\n')
	RequireNoError(t, err)
	return <-started, strings.TrimSpace(line)
}

// GetCPUTime returns the user plus system time of this process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ReportCPUTime reports the CPU time of this process since startCPUTime, per item.
func ReportCPUTime(b *testing.B, startCPUTime time.Duration, itemCount int) {
	b.ReportMetric((GetCPUTime()-startCPUTime).Seconds()*1e6/float64(itemCount), "cpu-µs/item")
}

// ReportPercentiles sorts durations, and reports their median and 99th percentile.
func ReportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
}
