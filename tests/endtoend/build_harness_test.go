package endtoend

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/internal/program/programbuild"
	"github.com/gendry-freight/reprise/internal/testing/testbuild"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

type buildKey struct{ packagePath, linkerFlags string }

// builds has a func() (string, error) for each buildKey.
var builds sync.Map

// buildExecutable builds a main package once, and returns the path of a copy that the caller may change.
func buildExecutable(t testing.TB, packagePath, linkerFlags string) string {
	t.Helper()
	buildOnce, _ := builds.LoadOrStore(buildKey{filepath.Clean(packagePath), linkerFlags}, sync.OnceValues(func() (string, error) {
		directory, err := os.MkdirTemp(binaryDirectory, "")
		if err != nil {
			return "", err
		}
		path := filepath.Join(directory, filepath.Base(packagePath))
		return path, testbuild.Build(context.Background(), packagePath, path, ".", "-ldflags="+linkerFlags)
	}))
	sharedPath, err := buildOnce.(func() (string, error))()
	testkit.RequireNoError(t, err)
	// If this process wrote the copy, a concurrent fork could inherit the open file, and its execution would fail with ETXTBSY.
	path := filepath.Join(t.TempDir(), filepath.Base(sharedPath))
	testkit.RequireNoError(t, exec.Command("cp", sharedPath, path).Run())
	return path
}

// loadedPrograms has a func() ([]byte, error) for each relative path that loadProgram has received.
var loadedPrograms sync.Map

// loadProgram returns what `reprise deploy` sends for path. A relative path is in the checkout, which no test changes, so it is loaded once.
func loadProgram(t testing.TB, path string) []byte {
	t.Helper()
	load := sync.OnceValues(func() ([]byte, error) { return programbuild.Load(context.Background(), path) })
	if !filepath.IsAbs(path) {
		sharedLoad, _ := loadedPrograms.LoadOrStore(filepath.Clean(path), load)
		load = sharedLoad.(func() ([]byte, error))
	}
	executable, err := load()
	testkit.RequireNoError(t, err)
	return executable
}
