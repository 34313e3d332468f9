// Package testbuild builds the executables that tests run, and links each of them once for all packages and runs.
package testbuild

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
)

// Build writes the executable of the main package at packagePath to outputPath. If outputPath is a directory, the file
// has the package's name. packagePath is relative to sourceDirectory, or to the working directory if that is empty.
// flags are flags of go build. The executable has no debug information.
//
// go build links on every call, whereas go run keeps the executable in the build cache. Build therefore uses go run,
// with cp as the command that receives the executable.
func Build(ctx context.Context, sourceDirectory, outputPath, packagePath string, flags ...string) error {
	outputPath, err := filepath.Abs(outputPath)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "go", slices.Concat([]string{"run", "-exec=cp"}, flags, []string{packagePath, outputPath})...)
	command.Dir = sourceDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s with the flags %q: %w\n%s", packagePath, flags, err, bytes.TrimSpace(output))
	}
	return nil
}

// BuildAll writes the executables of packagePaths to outputDirectory, each with its package's name.
func BuildAll(ctx context.Context, outputDirectory string, packagePaths ...string) error {
	for _, packagePath := range packagePaths {
		if err := Build(ctx, "", outputDirectory, packagePath); err != nil {
			return err
		}
	}
	return nil
}
