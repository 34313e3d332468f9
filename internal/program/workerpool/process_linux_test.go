package workerpool

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestProcessInheritsTheTimerSlack(t *testing.T) {
	var output strings.Builder
	command := exec.Command("cat", "/proc/self/timerslack_ns")
	command.Stdout = &output
	testkit.RequireNoError(t, startCommand(command))
	testkit.RequireNoError(t, command.Wait())
	if expected := fmt.Sprintln(workerTimerSlack.Nanoseconds()); output.String() != expected {
		t.Errorf("the timer slack is %q, expected %q", output.String(), expected)
	}
}
