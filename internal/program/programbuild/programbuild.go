// Package programbuild turns a program's source directory into the executable that is deployed.
package programbuild

import (
	"bytes"
	"cmp"
	"context"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
)

// Vet uses these settings too, so that it sees the same files as Build and shares its build cache.
const trimPathFlag = "-trimpath"

var targetEnvironment = []string{"CGO_ENABLED=0", "GOOS=linux"}

// Load returns the executable for path, which is the directory of a main package or an executable.
func Load(ctx context.Context, path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return Build(ctx, path)
	}
	return readExecutable(path)
}

// Build compiles the main package in directory for Linux, with the go command on PATH. GOARCH in the
// environment selects another architecture.
//
// A deployment is identified by its hash, so the result depends only on the sources and the toolchain:
// it contains no local path, version control state or C code.
func Build(ctx context.Context, directory string) ([]byte, error) {
	outputDirectory, err := os.MkdirTemp("", "reprise-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(outputDirectory)
	outputPath, err := filepath.Abs(filepath.Join(outputDirectory, "program"))
	if err != nil {
		return nil, err
	}
	// -buildmode=exe refuses a package other than main. Stack traces need no symbol table (-s).
	command := exec.CommandContext(ctx, "go", "build",
		"-buildmode=exe", trimPathFlag, "-buildvcs=false", "-ldflags=-s -buildid=", "-o", outputPath, ".")
	command.Dir = directory
	command.Env = slices.Concat(command.Environ(), targetEnvironment, []string{"GOTMPDIR=" + filepath.Dir(outputPath)})
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	if err := childprocess.Run(command, nil); err != nil {
		return nil, fmt.Errorf("build %s: %w\n%s", directory, cmp.Or(ctx.Err(), err), bytes.TrimSpace(output.Bytes()))
	}
	return readExecutable(outputPath)
}

func readExecutable(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	executable, err := io.ReadAll(io.LimitReader(file, limits.MaxExecutableBytes+1))
	if err != nil {
		return nil, err
	}
	if len(executable) > limits.MaxExecutableBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes for an executable", path, limits.MaxExecutableBytes)
	}
	if !bytes.HasPrefix(executable, []byte(elf.ELFMAG)) {
		return nil, fmt.Errorf("%s is neither a Linux executable nor the directory of a Go main package", path)
	}
	return executable, nil
}
