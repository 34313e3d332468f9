package endtoend

import (
	"context"
	"os"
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

// buildExecutable returns the path of a main package's executable. It builds each once, so the caller must not change the file.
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
	path, err := buildOnce.(func() (string, error))()
	testkit.RequireNoError(t, err)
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
