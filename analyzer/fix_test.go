package analyzer

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/tools/go/packages"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// copyUnsortedProgram writes testdata/unsorted to a new module, and passes each file through encode.
func copyUnsortedProgram(t *testing.T, encode func([]byte) []byte) string {
	directory := t.TempDir()
	sdkDirectory, err := filepath.Abs("..")
	testkit.RequireNoError(t, err)
	moduleFile, err := os.ReadFile("../go.mod")
	testkit.RequireNoError(t, err)
	checksums, err := os.ReadFile("../go.sum")
	testkit.RequireNoError(t, err)
	files := map[string][]byte{
		"go.sum": checksums,
		"go.mod": fmt.Appendf(bytes.Replace(moduleFile, []byte(sdkPath), []byte("example.com/unsorted"), 1),
			"\nrequire %[1]s v0.0.0\nreplace %[1]s => %[2]q\n", sdkPath, sdkDirectory),
	}
	paths, err := filepath.Glob("testdata/unsorted/*.go")
	testkit.RequireNoError(t, err)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		testkit.RequireNoError(t, err)
		files[filepath.Base(path)] = encode(source)
	}
	for name, content := range files {
		testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return directory
}

func TestEveryUnsortedLoopIsReportedAndFixed(t *testing.T) {
	for name, encode := range map[string]func([]byte) []byte{
		"plain": bytes.Clone,
		"byte order mark and CRLF": func(source []byte) []byte {
			return append([]byte("\ufeff"), bytes.ReplaceAll(source, []byte("\n"), []byte("\r\n"))...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := packages.Config{Dir: copyUnsortedProgram(t, encode)}
			findings, err := CheckPackages(config, ".")
			testkit.RequireNoError(t, err)
			if len(findings) != 10 {
				t.Fatalf("got %d findings, expected one for each of the 10 loops: %v", len(findings), findings)
			}
			fixedPaths, err := ApplyFixes(findings)
			testkit.RequireNoError(t, err)
			findings, err = CheckPackages(config, ".")
			testkit.RequireNoError(t, err)
			if len(fixedPaths) != 4 || len(findings) > 0 {
				t.Fatalf("the fixes changed %q and left %v, expected 4 files and no finding", fixedPaths, findings)
			}
		})
	}
}
