package endtoend

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// countProcesses returns the number of processes whose command line contains text.
func countProcesses(text string) (count int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); strings.Contains(string(commandLine), text) {
			count++
		}
	}
	return count
}

func TestDevDeploysDirectoryAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for i, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT} {
		h := newHarness(t)
		command := exec.CommandContext(h.ctx, filepath.Join(binaryDirectory, "reprise"), "dev", "../../examples/freight", "--data-dir", directory)
		output, err := command.StdoutPipe()
		h.requireNoError(err)
		h.requireNoError(command.Start())
		var address string
		for lines := bufio.NewScanner(output); address == "" && lines.Scan(); {
			if match := regexp.MustCompile(`http://([0-9.:]+)/reprise`).FindStringSubmatch(lines.Text()); match != nil {
				address = match[1]
			}
		}
		h.connectClient([]string{address})
		h.depositFunds(accounts[i], 7)
		// The second run finds the data of the first.
		h.requireBalances(accounts, 7, int64(7*i))
		if count := countProcesses(directory); count < 6 {
			t.Fatalf("%d processes use %s, expected the command and five nodes", count, directory)
		}
		h.requireNoError(command.Process.Signal(signal))
		_ = command.Wait()
		h.waitUntil("no process is left", func() bool { return countProcesses(directory) == 0 })
	}
}
