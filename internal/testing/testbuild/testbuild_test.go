package testbuild

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestBuildFollowsTheSourceAndTheFlags(t *testing.T) {
	directory := t.TempDir()
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "go.mod"), []byte("module example\n"), 0o600))
	for _, test := range []struct{ prefix, suffix string }{{"a", "1"}, {"a", "2"}, {"b", "2"}, {"a", "1"}} {
		source := `package main; var suffix string; func main() { print("` + test.prefix + `", suffix) }`
		testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "main.go"), []byte(source), 0o600))
		path := filepath.Join(t.TempDir(), "example")
		testkit.RequireNoError(t, Build(t.Context(), directory, path, ".", "-ldflags=-X main.suffix="+test.suffix))
		if output, err := exec.Command(path).CombinedOutput(); err != nil || string(output) != test.prefix+test.suffix {
			t.Errorf("the executable prints %q with the error %v, expected %q", output, err, test.prefix+test.suffix)
		}
	}
}

// This test also links both commands before the packages that run them begin.
func TestBuildAllNamesEachExecutableAfterItsPackage(t *testing.T) {
	directory := t.TempDir()
	testkit.RequireNoError(t, BuildAll(t.Context(), directory, "../../../cmd/reprise", "../../../cmd/freight"))
	for _, name := range []string{"reprise", "freight"} {
		if output, err := exec.Command(filepath.Join(directory, name), "version").Output(); err != nil || !strings.HasPrefix(string(output), name+" version") {
			t.Errorf("%s version prints %q with the error %v, expected its name", name, output, err)
		}
	}
}
