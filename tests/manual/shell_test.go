// Package manual runs the commands that the pages in docs/ show, outside the checkout and against real node processes.
//
// An `sh` block is run as it stands, except that free ports replace 7400 and 7500. Its lines that start with "# " are
// expected output, in which "..." stands for any text on the line. A block after "Save this as `NAME`" is written to that file.
package manual

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	// blockTimeout allows for compiling with an empty build cache on two cores.
	blockTimeout = 15 * time.Minute
	endMarker    = "\n--- end of block ---\n"
)

var (
	// blockPattern matches the text before a fenced block, the block's language and its content.
	blockPattern    = regexp.MustCompile("(?s)(.*?)```(\\w*)\n(.*?)```")
	fileNamePattern = regexp.MustCompile("Save this as `([^`]+)`")
)

// A shell is one bash process, so variables, functions and background jobs last from one block to the next.
// It exits at the first command that fails.
type shell struct {
	t            *testing.T
	input        io.Writer
	exited       chan struct{}
	outputPath   string
	outputOffset int
	portReplacer *strings.Replacer
}

// startShell starts bash in directory, with KEY=VALUE entries that override those of getBaseEnvironment.
func startShell(t *testing.T, directory string, environment ...string) *shell {
	s := &shell{t: t, exited: make(chan struct{}), outputPath: filepath.Join(t.TempDir(), "output")}
	ports := &loopback.Reservations{}
	t.Cleanup(ports.Release)
	reservePort := func() string {
		address, err := ports.Reserve(0)
		testkit.RequireNoError(t, err)
		_, port, _ := net.SplitHostPort(address)
		return port
	}
	s.portReplacer = strings.NewReplacer("7400", reservePort(), "7500", reservePort())

	output, err := os.Create(s.outputPath)
	testkit.RequireNoError(t, err)
	defer output.Close()
	command := exec.Command("bash", "-euo", "pipefail")
	command.Dir, command.Stdout, command.Stderr = directory, output, output
	command.Env = slices.Concat(getBaseEnvironment(t), environment)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	s.input, err = command.StdinPipe()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, command.Start())
	go func() {
		defer close(s.exited)
		_ = command.Wait() // runScript reports the exit.
	}()
	t.Cleanup(func() {
		select {
		case <-s.exited:
		default:
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGTERM)
			<-s.exited
		}
	})
	// The trap ends the background jobs, also when the death of the test process closes the input.
	s.runScript(`trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT`)
	return s
}

// runScript runs one block, checks its expected output and returns all of its output. If the block starts a
// background job, runScript waits until the expected output has appeared.
func (s *shell) runScript(script string) string {
	s.t.Helper()
	expectedOutput := compileExpectedOutput(script)
	_, _ = fmt.Fprintf(s.input, "{\n%s\n} </dev/null\nprintf %%s '%s'\n", script, endMarker) // A failure shows as an exit.
	for deadline := time.Now().Add(blockTimeout); ; {
		hasExited := false
		select {
		case <-s.exited:
			hasExited = true
		case <-time.After(10 * time.Millisecond):
		}
		content, err := os.ReadFile(s.outputPath)
		testkit.RequireNoError(s.t, err)
		before, after, hasEnded := strings.Cut(string(content[s.outputOffset:]), endMarker)
		output := before + after
		if hasEnded && expectedOutput.MatchString(output) {
			s.outputOffset = len(content)
			return output
		}
		if hasExited || (hasEnded && !strings.Contains(script, " &\n")) || time.Now().After(deadline) {
			s.t.Fatalf("a command failed or the expected output is missing.\nCommands:\n%s\nOutput:\n%s", script, output)
		}
	}
}

func compileExpectedOutput(script string) *regexp.Regexp {
	var patterns []string
	for line := range strings.Lines(script) {
		if text, isExpected := strings.CutPrefix(line, "# "); isExpected {
			patterns = append(patterns, strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(text)), `\.\.\.`, ".*"))
		}
	}
	return regexp.MustCompile(strings.Join(patterns, "(?s:.*)"))
}

// runSections follows the sections of a page in docs/ that have the given headings, and returns their output.
func (s *shell) runSections(pageName string, headings ...string) (output string) {
	s.t.Helper()
	for _, heading := range headings {
		for _, script := range s.listScripts(pageName, heading) {
			output += s.runScript(script)
		}
	}
	return output
}

// listScripts returns one script for each block of a section that has commands or the content of a file.
func (s *shell) listScripts(pageName, heading string) (scripts []string) {
	s.t.Helper()
	page, err := os.ReadFile(filepath.Join(checkoutDirectory, "docs", pageName))
	testkit.RequireNoError(s.t, err)
	_, section, _ := strings.Cut(s.portReplacer.Replace(string(page)), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := blockPattern.FindAllStringSubmatch(section, -1)
	if len(blocks) == 0 {
		s.t.Fatalf("%s has no section %q with a code block", pageName, heading)
	}
	for _, block := range blocks {
		introduction, language, content := block[1], block[2], block[3]
		if fileName := fileNamePattern.FindStringSubmatch(introduction); fileName != nil {
			scripts = append(scripts, fmt.Sprintf("cat >%s <<'END_OF_FILE'\n%sEND_OF_FILE", fileName[1], content))
		} else if language == "sh" {
			scripts = append(scripts, content)
		}
	}
	return scripts
}
