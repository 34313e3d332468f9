package programbuild

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func writeModule(t *testing.T, source string) string {
	directory := t.TempDir()
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "go.mod"), []byte("module example.com/program\n\ngo 1.26\n"), 0o600))
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "main.go"), []byte(source), 0o600))
	return directory
}

func TestBuildDoesNotDependOnTheDirectory(t *testing.T) {
	const source = "package main\n\nfunc main() { panic(1) }\n"
	first, err := Load(t.Context(), writeModule(t, source))
	testkit.RequireNoError(t, err)
	second, err := Load(t.Context(), writeModule(t, source))
	testkit.RequireNoError(t, err)
	if !bytes.Equal(first, second) {
		t.Fatal("the same source gave different executables")
	}

	path := filepath.Join(t.TempDir(), "program")
	testkit.RequireNoError(t, os.WriteFile(path, first, 0o600))
	if loaded, err := Load(t.Context(), path); err != nil || !bytes.Equal(loaded, first) {
		t.Fatalf("Load of an executable returned %d bytes, %v", len(loaded), err)
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	library := writeModule(t, "package library\n")
	for path, expected := range map[string]string{
		writeModule(t, "package main\n\nfunc main() { missing() }\n"): "main.go:3:15: undefined: missing",
		library:                           "main package",
		filepath.Join(library, "main.go"): "neither a Linux executable nor the directory",
		filepath.Join(library, "absent"):  "no such file",
	} {
		if _, err := Load(t.Context(), path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load(%s) = %v, expected %q", path, err, expected)
		}
	}
}

func TestVetAdvisesTidyWithoutGoSum(t *testing.T) {
	directory := writeModule(t, "package main\n\nimport _ \"github.com/zeebo/xxh3\"\n\nfunc main() {}\n")
	module, err := os.ReadFile("../../../go.mod")
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "go.mod"), module, 0o600))
	if _, err := Vet(t.Context(), directory, "."); err == nil || !strings.Contains(err.Error(), "run 'go mod tidy'") || strings.Contains(err.Error(), "\n") {
		t.Fatalf("Vet = %v, expected one line that advises go mod tidy", err)
	}
}
